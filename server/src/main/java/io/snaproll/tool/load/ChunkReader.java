package io.snaproll.tool.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.CountingInputStream;
import io.snaproll.ingest.parse.Utf8Input;
import io.snaproll.schema.TableDescription;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** Splits a file into chunks, always into the same ones. One thread uses it. */
interface ChunkReader extends Closeable {
  int BUFFER_BYTES = 64 << 10;

  /** Returns null after the last chunk. */
  @Nullable Chunk readChunk() throws IOException;

  /** Recognizes the compression and the format by the content, whatever the file's name. */
  static ChunkReader open(Path file, TableDescription table, @Nullable ZoneId timeZone)
      throws IOException {
    CountingInputStream stored = new CountingInputStream(Files.newInputStream(file));
    try {
      InputStream content = new BufferedInputStream(stored);
      boolean compressed = peekText(content, 2).equals("\u001f\u008b");
      if (compressed) {
        content = new BufferedInputStream(new GZIPInputStream(content, BUFFER_BYTES));
      }
      if (peekText(content, 4).equals("PAR1")) {
        try (InputStream parquet = content) {
          return ParquetChunkReader.open(file, compressed ? parquet : null, table, timeZone);
        }
      }
      InputStream text = new BufferedInputStream(Utf8Input.open(content));
      boolean json = peekText(text, BUFFER_BYTES).matches("(?s)\\s*(\\[\\s*)?\\{.*");
      return new TextChunkReader(
          file, text, json, PartitionValues.parsePath(file, table), stored::getCount);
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
