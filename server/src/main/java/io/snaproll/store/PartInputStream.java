package io.snaproll.store;

import io.snaproll.store.ObjectStore.PartSource;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;

/** The concatenation of the parts of a {@link PartSource}. One thread reads it. */
public final class PartInputStream extends InputStream {
  private final PartSource source;
  private ByteArrayInputStream part = new ByteArrayInputStream(new byte[0]);
  private boolean isAtLastPart;

  public PartInputStream(PartSource source) {
    this.source = source;
  }

  @Override
  public int read() throws IOException {
    return getUnreadPart().read();
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    return length == 0 ? 0 : getUnreadPart().read(buffer, offset, length);
  }

  private ByteArrayInputStream getUnreadPart() throws IOException {
    while (part.available() == 0 && !isAtLastPart) {
      byte[] next = source.readNextPart();
      if (next == null) {
        isAtLastPart = true;
      } else {
        part = new ByteArrayInputStream(next);
      }
    }
    return part;
  }
}
