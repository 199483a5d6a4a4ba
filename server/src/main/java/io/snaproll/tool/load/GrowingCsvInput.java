package io.snaproll.tool.load;

import java.io.IOException;
import java.io.InputStream;

/**
 * Refuses UTF-8 text that ends without a line break if its file has changed since it was listed:
 * the last value may lack digits. It reads nothing after the first end of file. One thread uses it.
 */
final class GrowingCsvInput extends InputStream {
  private final SourceFile file;
  private final InputStream input;
  private int lastByte = -1;
  private boolean reachedEnd;

  GrowingCsvInput(SourceFile file, InputStream input) {
    this.file = file;
    this.input = input;
  }

  @Override
  public int read() throws IOException {
    return read(new byte[1], 0, 1) < 0 ? -1 : lastByte;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int count = reachedEnd && length > 0 ? -1 : input.read(target, offset, length);
    if (count > 0) {
      lastByte = Byte.toUnsignedInt(target[offset + count - 1]);
    } else if (count < 0 && !reachedEnd) {
      if (lastByte >= 0 && lastByte != '\n' && lastByte != '\r' && file.hasChanged()) {
        throw new IOException(
            "the file was modified during the load, and its last row has no line break, so that row"
                + " may be incomplete");
      }
      reachedEnd = true;
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
