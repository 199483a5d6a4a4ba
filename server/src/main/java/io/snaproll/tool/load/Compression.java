package io.snaproll.tool.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.ZstdInputStream;
import com.google.common.io.ByteStreams;
import io.snaproll.ingest.parse.GzipInput;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;

/** The compression of a stream, which its first bytes show. */
enum Compression {
  NONE,
  GZIP,
  ZSTD;

  private static final int BUFFER_BYTES = 64 << 10;

  /** Consumes nothing of {@code stored}. */
  static Compression detectCompression(BufferedInputStream stored) throws IOException {
    String signature = peekText(stored, 4);
    if (signature.startsWith("\u001f\u008b")) {
      return GZIP;
    }
    return signature.equals("(\u00b5/\u00fd") || signature.endsWith("*M\u0018") ? ZSTD : NONE;
  }

  /** A checksum follows the data that it covers, so no row is trusted before this has returned. */
  static void verifyChecksums(SourceFile file) throws IOException {
    try (BufferedInputStream stored = new BufferedInputStream(file.openStream(), BUFFER_BYTES)) {
      Compression compression = detectCompression(stored);
      if (compression != NONE || file.entryName() != null) {
        try (InputStream content = compression.openContent(stored)) {
          ByteStreams.exhaust(content);
        }
      }
    }
  }

  BufferedInputStream openContent(BufferedInputStream stored) throws IOException {
    return switch (this) {
      case NONE -> stored;
      case GZIP -> new BufferedInputStream(new GzipInput(stored), BUFFER_BYTES);
      case ZSTD -> new BufferedInputStream(new ZstdInputStream(stored), BUFFER_BYTES);
    };
  }

  static String peekText(BufferedInputStream input, int byteCount) throws IOException {
    input.mark(byteCount);
    byte[] prefix = input.readNBytes(byteCount);
    input.reset();
    return new String(prefix, ISO_8859_1);
  }
}
