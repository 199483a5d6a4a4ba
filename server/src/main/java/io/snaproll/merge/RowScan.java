package io.snaproll.merge;

import io.snaproll.common.ByteReader;
import io.snaproll.merge.index.IndexScan;
import io.snaproll.merge.index.KeyRange;
import io.snaproll.merge.index.RankRange;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a bucket's current rows in a range of ranks, in index order. It decodes only the tables and
 * the columns that some views read. One thread at a time uses it.
 */
final class RowScan {
  /** The entries of one bucket. */
  interface Source {
    IndexScan openScan(RankRange range, long keyTags) throws IOException;

    default void closeScan() {}
  }

  /** {@code keyEncoder} is null unless a column of the key is read. */
  private record ReadTable(boolean[] readColumns, @Nullable KeyEncoder keyEncoder) {}

  private final Source entries;
  private final RowCodecCache codecs;
  private final KeyRange bucketKeys;
  private final @Nullable ReadTable[] tablesById;
  private final IndexScan scan;

  RowScan(
      Source entries,
      RowCodecCache codecs,
      Schema schema,
      KeyRange bucketKeys,
      BucketBackfills.Scan request)
      throws IOException {
    this.entries = entries;
    this.codecs = codecs;
    this.bucketKeys = bucketKeys;
    tablesById = new ReadTable[schema.tables().size()];
    long keyTags = 0;
    for (View view : request.views()) {
      for (Table table : view.tables()) {
        if (tablesById[table.id()] == null) {
          tablesById[table.id()] = selectColumns(schema.tables().get(table.id()), request.views());
          keyTags |= KeyEncoder.computeKeyTag(table.id());
        }
      }
    }
    scan = entries.openScan(request.ranks(), keyTags);
  }

  private static ReadTable selectColumns(Table table, List<View> views) {
    boolean[] readColumns = new boolean[table.columns().size()];
    for (View view : views) {
      for (int i = 0; i < readColumns.length; i++) {
        readColumns[i] |= view.readsColumn(table.id(), i);
      }
    }
    boolean readsKey = table.keyColumnIndexes().stream().anyMatch(i -> readColumns[i]);
    return new ReadTable(readColumns, readsKey ? new KeyEncoder(table) : null);
  }

  /** Returns a batch of one row, which the next call overwrites, or null at the end. */
  @Nullable RowBatch readNextRow() throws IOException {
    while (scan.advance()) {
      ByteReader reader = new ByteReader(scan.getArray());
      reader.seek(scan.getKeyOffset());
      int tableId = KeyEncoder.readTableId(reader);
      ReadTable table = tableId >= 0 && tableId < tablesById.length ? tablesById[tableId] : null;
      if (table != null && bucketKeys.containsHash(scan.getKeyHash())) {
        RowBatch row =
            codecs
                .getCodec(tableId)
                .decodeColumns(
                    scan.getArray(),
                    scan.getValueOffset(),
                    scan.getValueEnd(),
                    table.readColumns());
        if (row != null) {
          if (table.keyEncoder() != null) {
            table.keyEncoder().readColumns(reader, row, 0);
          }
          return row;
        }
      }
    }
    entries.closeScan();
    return null;
  }

  long getKeyHash() {
    return scan.getKeyHash();
  }

  int getEntryBytes() {
    return scan.getValueEnd() - scan.getKeyOffset();
  }
}
