package io.snaproll.common;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growable buffer for the variable-length encodings that {@link ByteReader} decodes. */
public final class ByteWriter {
  static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final long CONTINUATION_BITS = 0x8080_8080_8080_8080L;

  private static final int MAX_VARINT_BYTES = 10;

  private byte[] bytes;
  private int size;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int initialCapacity) {
    bytes = new byte[initialCapacity];
  }

  public void writeByte(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
  }

  /** Writes {@code value} as an unsigned LEB128 integer. */
  public void writeUnsigned(long value) {
    reserve(MAX_VARINT_BYTES);
    if (value >>> 7 == 0) {
      bytes[size++] = (byte) value;
    } else if (value >>> 56 == 0) {
      long word = (value & 0x0FFF_FFFFL) | (value << 4 & 0x0FFF_FFFF_0000_0000L);
      word = (word & 0x0000_3FFF_0000_3FFFL) | (word << 2 & 0x3FFF_0000_3FFF_0000L);
      word = (word & 0x007F_007F_007F_007FL) | (word << 1 & 0x7F00_7F00_7F00_7F00L);
      int unusedByteCount = Long.numberOfLeadingZeros(word) >>> 3;
      WORD.set(bytes, size, word | CONTINUATION_BITS >>> (Byte.SIZE * (unusedByteCount + 1)));
      size += Long.BYTES - unusedByteCount;
    } else {
      writeBytewise(value);
    }
  }

  private void writeBytewise(long value) {
    while ((value & ~0x7FL) != 0) {
      bytes[size++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    bytes[size++] = (byte) value;
  }

  /** Writes {@code value} in zigzag encoding. */
  public void writeSigned(long value) {
    writeUnsigned((value << 1) ^ (value >> 63));
  }

  /** Writes the length of {@code value}, then its bytes. */
  public void writeBytes(byte[] value) {
    writeUnsigned(value.length);
    writeRaw(value, 0, value.length);
  }

  public void writeRaw(byte[] source, int offset, int length) {
    if (length <= 2 * Long.BYTES
        && length >= 0
        && offset <= source.length - 2 * Long.BYTES
        && size <= bytes.length - 2 * Long.BYTES) {
      // Two words, whatever the length, cost less than the call and its branches on the length.
      WORD.set(bytes, size, (long) WORD.get(source, offset));
      WORD.set(bytes, size + Long.BYTES, (long) WORD.get(source, offset + Long.BYTES));
    } else {
      reserve(length);
      System.arraycopy(source, offset, bytes, size, length);
    }
    size += length;
  }

  public int size() {
    return size;
  }

  /** Returns the backing array, whose first {@link #size} bytes are valid until the next write. */
  public byte[] array() {
    return bytes;
  }

  public void clear() {
    size = 0;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** Like {@link #toByteArray}, without a copy of a full buffer. No write may follow. */
  public byte[] takeByteArray() {
    return size == bytes.length ? bytes : toByteArray();
  }

  private void reserve(int byteCount) {
    if (bytes.length - size < byteCount) {
      bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, byteCount), size + size / 2));
    }
  }
}
