package io.snaproll.ingest.parse;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.ZipException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/**
 * Decompresses all members of a gzip stream, and throws if anything but padding follows the last.
 * The JDK's GZIPInputStream reports the end of the stream there. One thread uses it.
 */
public final class GzipInput extends InputStream {
  /** The decoder holds a member's file name and comment in memory, whatever their length. */
  private static final int MAX_HEADER_BYTES = 1 << 20;

  private final GzipCompressorInputStream decoder;
  private boolean inHeader = true;
  private long headerByteCount;

  public GzipInput(InputStream compressed) throws IOException {
    // The decoder reads a stream that supports marks no further than a member's end.
    InputStream input = new BufferedInputStream(new HeaderLimit(compressed));
    try {
      decoder =
          GzipCompressorInputStream.builder()
              .setInputStream(input)
              .setDecompressConcatenated(true)
              .setOnMemberStart(_ -> inHeader = false)
              .setOnMemberEnd(
                  _ -> {
                    skipPadding(input);
                    inHeader = true;
                    headerByteCount = 0;
                  })
              .get();
    } catch (EOFException e) {
      throw createTruncationError(e);
    }
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    try {
      return decoder.read(target, offset, length);
    } catch (EOFException e) {
      throw createTruncationError(e);
    }
  }

  @Override
  public int read() throws IOException {
    byte[] target = new byte[1];
    return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
  }

  @Override
  public void close() throws IOException {
    decoder.close();
  }

  /** An archiver may fill its last block with zeros, and a script may print a line break. */
  private static void skipPadding(InputStream input) throws IOException {
    input.mark(1);
    if (!isPadding(input.read())) {
      input.reset();
      return;
    }
    for (int value = input.read(); value >= 0; value = input.read()) {
      if (!isPadding(value)) {
        throw new ZipException("other data follows the padding behind a gzip member");
      }
    }
  }

  private static boolean isPadding(int value) {
    return value == 0 || value == '\r' || value == '\n';
  }

  private static IOException createTruncationError(EOFException cause) {
    return new IOException("the compressed data is truncated", cause);
  }

  private final class HeaderLimit extends InputStream {
    private final InputStream compressed;

    HeaderLimit(InputStream compressed) {
      this.compressed = compressed;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      int byteCount = compressed.read(target, offset, length);
      if (inHeader && (headerByteCount += byteCount) > MAX_HEADER_BYTES) {
        throw new ZipException("a gzip header has over " + MAX_HEADER_BYTES + " bytes");
      }
      return byteCount;
    }

    @Override
    public int read() throws IOException {
      byte[] target = new byte[1];
      return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
    }

    @Override
    public void close() throws IOException {
      compressed.close();
    }
  }
}
