package io.snaproll.tool.load;

import io.snaproll.common.Json;
import io.snaproll.ingest.parse.EventFormat;
import io.snaproll.ingest.parse.EventParser;
import io.snaproll.ingest.parse.ParseOptions;
import io.snaproll.ingest.parse.ValueFormat;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import io.snaproll.schema.TableDescription;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Passes a file through the loader and the node's parser. */
public final class LoadFixture {
  private LoadFixture() {}

  /** The load starts under {@code startSchema}, and its chunks arrive under {@code schema}. */
  public static List<RowBatch> loadFile(
      Path path, LoadOptions.Columns columns, Schema startSchema, Schema schema)
      throws IOException {
    List<SourceFile> files = new ArrayList<>();
    SourceFile.addFiles(path, files);
    String description =
        Json.MAPPER.writeValueAsString(TableDescription.of(startSchema.tables().getFirst()));
    Table table = schema.tables().getFirst();
    EventParser parser = new EventParser(schema, WorkLimits.NONE, ParseOptions.FILE_CHUNK);
    List<RowBatch> batches = new ArrayList<>();
    try (ChunkSequence chunks =
        new ChunkSequence(
            Json.MAPPER.readValue(description, TableDescription.class),
            files,
            new LoadOptions(columns, LoadOptions.Layout.CSV, ValueFormat.UNSPECIFIED, null))) {
      for (Chunk chunk = chunks.readChunk(); chunk != null; chunk = chunks.readChunk()) {
        EventFormat format =
            chunk.contentType().equals(Chunk.CSV) ? EventFormat.CSV : EventFormat.JSON_LINES;
        batches.addAll(parser.parse(new ByteArrayInputStream(chunk.body()), format, table));
      }
    }
    return batches;
  }
}
