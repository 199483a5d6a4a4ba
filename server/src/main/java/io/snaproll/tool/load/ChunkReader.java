package io.snaproll.tool.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.ZstdInputStream;
import com.google.common.io.CountingInputStream;
import io.snaproll.ingest.parse.Utf8Input;
import io.snaproll.schema.TableDescription;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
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
      InputStream content = new BufferedInputStream(stored);
      String signature = peekText(content, 4);
      if (signature.startsWith("\u001f\u008b")) {
        content = new BufferedInputStream(new GZIPInputStream(content, BUFFER_BYTES));
      } else if (signature.equals("(\u00b5/\u00fd") || signature.endsWith("*M\u0018")) {
        content = new BufferedInputStream(new ZstdInputStream(content), BUFFER_BYTES);
      }
      if (peekText(content, 4).equals("PAR1")) {
        boolean seekable = signature.equals("PAR1") && file.entryName() == null;
        try (InputStream parquet = content) {
          return new MappedChunkReader(
              file, ParquetRows.open(file, seekable ? null : parquet, mapping, options), mapping);
        }
      }
      InputStream text = new BufferedInputStream(Utf8Input.open(content));
      String prefix = peekText(text, BUFFER_BYTES);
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

  private static String peekText(InputStream input, int byteCount) throws IOException {
    input.mark(byteCount);
    byte[] prefix = input.readNBytes(byteCount);
    input.reset();
    return new String(prefix, ISO_8859_1);
  }
}
