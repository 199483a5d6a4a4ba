package io.snaproll.common;

import java.util.Arrays;
import java.util.Objects;

/** Decodes what {@link ByteWriter} wrote. Truncated input throws IndexOutOfBoundsException. */
public final class ByteReader {
  private final byte[] bytes;
  private int position;

  public ByteReader(byte[] bytes) {
    this.bytes = bytes;
  }

  public ByteReader(byte[] bytes, int position) {
    this.bytes = bytes;
    this.position = position;
  }

  public int readByte() {
    return bytes[position++] & 0xFF;
  }

  public long readUnsigned() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[position++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  public int readUnsignedInt() {
    return Math.toIntExact(readUnsigned());
  }

  public long readSigned() {
    long encoded = readUnsigned();
    return (encoded >>> 1) ^ -(encoded & 1);
  }

  public byte[] readBytes() {
    int length = readUnsignedInt();
    skip(length);
    return Arrays.copyOfRange(bytes, position - length, position);
  }

  public void skip(int byteCount) {
    position = Objects.checkFromIndexSize(position, byteCount, bytes.length) + byteCount;
  }

  public void seek(int newPosition) {
    position = newPosition;
  }

  public int position() {
    return position;
  }

  public byte[] array() {
    return bytes;
  }

  public boolean hasRemaining() {
    return position < bytes.length;
  }
}
