package io.snaproll.tool.load;

import io.snaproll.schema.TableDescription;
import io.snaproll.tool.load.FileContent.Format;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Splits a file into chunks. One thread uses it. */
interface ChunkReader extends Closeable {
  int BUFFER_BYTES = 64 << 10;

  /** Returns null after the last chunk. */
  @Nullable Chunk readChunk() throws IOException;

  static ChunkReader open(SourceFile file, TableDescription table, LoadOptions options)
      throws IOException {
    ColumnMapping mapping = new ColumnMapping(table, options, file.directories());
    FileContent content = FileContent.openFile(file, options);
    try {
      if (mapping.isIdentity()
          && (content.format() == Format.CSV || content.format() == Format.JSON_LINES)) {
        return new TextChunkReader(
            file, content.input(), content.isJson(), content.stored()::getCount);
      }
      return new MappedChunkReader(file, content.openRows(mapping, options), mapping);
    } catch (IOException | RuntimeException e) {
      content.close();
      throw e;
    }
  }
}
