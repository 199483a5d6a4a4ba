package io.snaproll.tool.load;

import com.dynatrace.hash4j.hashing.HashSink;
import io.snaproll.ingest.parse.EventFormat;
import io.snaproll.ingest.parse.EventParser;
import io.snaproll.ingest.parse.ParseOptions;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import io.snaproll.schema.TableDescription;
import java.io.ByteArrayInputStream;
import java.io.IOException;

/**
 * Hashes rows as a node parses them, so that the result depends neither on their format nor on
 * columns that are added later. The hashes name cursors, so they are a stored format.
 */
final class ValueHasher {
  private static final int MAX_BATCH_CELL_COUNT = 1 << 20;

  private final Table table;
  private final EventParser parser;

  ValueHasher(TableDescription description) {
    Schema schema = description.createSchema();
    table = schema.tables().getFirst();
    parser = new EventParser(schema, WorkLimits.NONE, ParseOptions.FILE_CHUNK);
  }

  /** Throws RequestException for an invalid row. */
  void hashRows(Chunk chunk, HashSink hash) throws IOException {
    EventFormat format =
        chunk.contentType().equals(Chunk.CSV) ? EventFormat.CSV : EventFormat.JSON_LINES;
    int batchRowCount = MAX_BATCH_CELL_COUNT / table.columns().size();
    for (int start = 0; start < chunk.countRows(); start += batchRowCount) {
      Chunk slice = chunk.sliceRows(start, Math.min(chunk.countRows(), start + batchRowCount));
      for (RowBatch rows : parser.parse(new ByteArrayInputStream(slice.body()), format, table)) {
        for (int i = 0; i < rows.rowCount(); i++) {
          hashRow(rows, i, hash);
        }
      }
    }
  }

  private void hashRow(RowBatch rows, int rowIndex, HashSink hash) {
    for (int i = 0; i < table.columns().size(); i++) {
      if (!rows.isNull(i, rowIndex)) {
        hash.putInt(i);
        if (table.columns().get(i).type().isVarchar()) {
          hash.putByteArray(rows.getBytes(i, rowIndex));
        } else {
          hash.putLong(rows.getLong(i, rowIndex));
        }
      }
    }
    hash.putInt(-1).putBoolean(rows.isDeleted(rowIndex));
  }
}
