package io.snaproll.ingest.parse;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;

/**
 * Decodes UTF-8. Unlike InputStreamReader, it delivers all the text before an invalid byte and
 * throws IllegalArgumentException only on the next read, so the parser is at the line that has the
 * error.
 */
public final class StrictUtf8Reader extends Reader {
  private static final int BUFFER_SIZE = 4096;

  private final InputStream input;
  private final CharsetDecoder decoder = UTF_8.newDecoder();
  private final byte[] byteArray = new byte[BUFFER_SIZE];
  private final ByteBuffer bytes = ByteBuffer.wrap(byteArray).flip();
  private final CharBuffer chars = CharBuffer.allocate(BUFFER_SIZE).flip();
  private boolean atEnd;

  public StrictUtf8Reader(InputStream input) {
    this.input = input;
  }

  @Override
  public int read(char[] target, int offset, int length) throws IOException {
    while (!chars.hasRemaining()) {
      CoderResult result = decoder.decode(bytes, chars.clear(), atEnd);
      if (chars.flip().hasRemaining()) {
        break;
      }
      if (result.isError()) {
        throw new IllegalArgumentException(
            "byte 0x%02X is not valid UTF-8; save the text as UTF-8".formatted(bytes.get()));
      }
      if (atEnd) {
        return -1;
      }
      fillBytes();
    }
    int count = Math.min(length, chars.remaining());
    chars.get(target, offset, count);
    return count;
  }

  private void fillBytes() throws IOException {
    bytes.compact();
    int count = input.read(byteArray, bytes.position(), bytes.remaining());
    atEnd = count < 0;
    bytes.position(bytes.position() + Math.max(count, 0)).flip();
  }

  /** The caller owns the stream. */
  @Override
  public void close() {}
}
