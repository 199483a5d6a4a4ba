package io.snaproll.tool.load;

import static io.snaproll.tool.load.Compression.peekText;

import com.google.common.io.CountingInputStream;
import io.snaproll.ingest.parse.Utf8Input;
import io.snaproll.schema.TableDescription;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Splits a file into chunks, always into the same ones. One thread uses it. */
interface ChunkReader extends Closeable {
  int BUFFER_BYTES = 64 << 10;

  /** Returns null after the last chunk. */
  @Nullable Chunk readChunk() throws IOException;

  /** Recognizes the compression and the format by the content, whatever the file's name. */
  static ChunkReader open(SourceFile file, TableDescription table, LoadOptions options)
      throws IOException {
    ColumnMapping mapping = new ColumnMapping(table, options, file.directories());
    CountingInputStream stored = new CountingInputStream(file.openStream());
    try {
      BufferedInputStream buffered = new BufferedInputStream(stored);
      Compression compression = Compression.detectCompression(buffered);
      BufferedInputStream content = compression.openContent(buffered);
      if (peekText(content, 4).equals("PAR1")) {
        boolean seekable = compression == Compression.NONE && file.entryName() == null;
        try (InputStream parquet = content) {
          return new MappedChunkReader(
              file, ParquetRows.open(file, seekable ? null : parquet, mapping, options), mapping);
        }
      }
      BufferedInputStream utf8 = new BufferedInputStream(Utf8Input.open(content));
      String prefix = peekText(utf8, BUFFER_BYTES);
      InputStream text = utf8;
      // After a comment or a Markdown fence, the JSON parser has the clearer error.
      boolean json =
          prefix.matches("(?s)((//|#|```)[^\n,]*\n)?\\s*(\\[\\s*)?\\{.*|\\s*\\[\\s*\\]\\s*");
      // An array, an indented object, or an object of columns.
      boolean document =
          prefix.matches("(?s)\\s*(\\[|\\{ *[\r\n]|\\{\\s*\"[^\"]*\"\\s*:\\s*\\{).*");
      if (!json && options.layout().declaredDialect() == null && SparkCsvInput.hasSparkName(file)) {
        text = new SparkCsvInput(text);
      }
      if (mapping.isIdentity() && !(json && document)) {
        return new TextChunkReader(file, text, json, stored::getCount);
      }
      return new MappedChunkReader(
          file,
          json
              ? new JsonRows(text, prefix, mapping, stored::getCount)
              : new DelimitedRows(text, mapping, options, stored::getCount),
          mapping);
    } catch (IOException | RuntimeException e) {
      stored.close();
      throw e;
    }
  }
}
