package io.snaproll.ingest.parse;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.ZipException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/**
 * Decompresses all members of a gzip stream, and throws if anything else follows one. The JDK's
 * GZIPInputStream reports the end of the stream there. One thread uses it.
 */
public final class GzipInput extends InputStream {
  /** The decoder holds a member's file name and comment in memory, whatever their length. */
  private static final int MAX_HEADER_BYTES = 1 << 20;

  private final GzipCompressorInputStream decoder;
  private boolean inHeader = true;
  private long headerByteCount;

  public GzipInput(InputStream compressed) throws IOException {
    try {
      decoder =
          GzipCompressorInputStream.builder()
              .setInputStream(new HeaderLimit(compressed))
              .setDecompressConcatenated(true)
              .setOnMemberStart(_ -> inHeader = false)
              .setOnMemberEnd(
                  _ -> {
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
