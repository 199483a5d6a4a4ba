package io.snaproll.api.http;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import java.io.IOException;
import java.io.InputStream;

/** Limits and hashes the decompressed body of an event request. The parsing thread owns it. */
final class EventBody extends InputStream {
  private final InputStream source;
  private final HashStream64 digest = Hashing.xxh3_64().hashStream();
  private long byteCount;

  EventBody(InputStream source) {
    this.source = source;
  }

  /** Returns the hash of the bytes read so far. Log entries store it, so it is a stored format. */
  long getDigest() {
    return digest.getAsLong();
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int count = source.read(target, offset, length);
    if (count > 0) {
      byteCount += count;
      if (byteCount > EventEndpoints.MAX_BODY_BYTES) {
        throw new RequestException(
            ErrorCode.TOO_LARGE,
            "the decompressed body is above the limit of %d bytes"
                .formatted(EventEndpoints.MAX_BODY_BYTES));
      }
      digest.putBytes(target, offset, count);
    }
    return count;
  }

  @Override
  public int read() throws IOException {
    byte[] target = new byte[1];
    return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
  }

  @Override
  public void close() throws IOException {
    source.close();
  }
}
