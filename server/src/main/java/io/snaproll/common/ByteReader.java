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

  /** Up to 8 bytes are decoded without a loop, whose varying length would be mispredicted. */
  public long readUnsigned() {
    byte first = bytes[position];
    if (first >= 0) {
      position++;
      return first;
    }
    long word =
        position <= bytes.length - Long.BYTES ? (long) ByteWriter.WORD.get(bytes, position) : -1;
    long lastByteFlags = ~word & ByteWriter.CONTINUATION_BITS;
    if (lastByteFlags == 0) {
      return readBytewise();
    }
    position += (Long.numberOfTrailingZeros(lastByteFlags) + 1) >>> 3;
    word &= lastByteFlags ^ (lastByteFlags - 1);
    word = (word & 0x007F_007F_007F_007FL) | (word & 0x7F00_7F00_7F00_7F00L) >>> 1;
    word = (word & 0x0000_3FFF_0000_3FFFL) | (word & 0x3FFF_0000_3FFF_0000L) >>> 2;
    return (word & 0x0FFF_FFFFL) | (word & 0x0FFF_FFFF_0000_0000L) >>> 4;
  }

  private long readBytewise() {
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
