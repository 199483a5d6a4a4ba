package io.snaproll.lake;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;

/**
 * Encoded {@link IdempotencyKeys}, in commit order. A full chunk is in native memory, because the
 * limit of keys is the same for every heap. Immutable.
 */
public final class KeyChunk {
  /** A chunk ends with the first key that reaches this size. */
  static final int FULL_BYTES = 64 << 10;

  private final ByteBuffer bytes;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  KeyChunk(byte[] encoded) {
    bytes =
        encoded.length < FULL_BYTES
            ? ByteBuffer.wrap(encoded)
            : ByteBuffer.allocateDirect(encoded.length).put(0, encoded);
  }

  @JsonValue
  byte[] toByteArray() {
    return copyRange(0, size());
  }

  int size() {
    return bytes.limit();
  }

  /** Returns fewer than {@code length} bytes if the chunk ends. */
  byte[] copyRange(int offset, int length) {
    byte[] copy = new byte[Math.min(length, size() - offset)];
    bytes.get(offset, copy);
    return copy;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof KeyChunk chunk && bytes.equals(chunk.bytes);
  }

  @Override
  public int hashCode() {
    return bytes.hashCode();
  }
}
