package io.snaproll.change;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.common.UuidText;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.RowBatch;
import java.util.Arrays;

/**
 * The encoding of the fields of an arrangement. Equal values have equal bytes, whatever the width
 * and the nullability of their columns, and the bytes of numbers are ordered like the numbers. The
 * first byte is a tag:
 *
 * <ul>
 *   <li>0xFF is NULL, and 0xFE an error value;
 *   <li>for text, 0xFD precedes the 16 bytes of a lowercase UUID, 0xFC a variable-length integer
 *       with the length, and any other tag is the length;
 *   <li>for a number, it gives the count of the big-endian bytes that follow: 8 to 1 for a negative
 *       one from 0x00, and then from {@link #FIRST_TAGS}, to which the highest bits are added.
 * </ul>
 */
public final class ArrangedValues {
  public static final int ERROR_TAG = 0xFE;

  private static final int NULL_TAG = 0xFF;
  private static final int UUID_TAG = 0xFD;
  private static final int LONG_TEXT_TAG = 0xFC;

  /** By the count of following bytes, for a number that is not negative. */
  private static final int[] FIRST_TAGS = {0x08, 0x48, 0xC8, 0xE8, 0xF8, 0xF9, 0xFA, 0xFB, 0xFC};

  private static final int[] MAX_BIT_COUNTS = {6, 15, 21, 28, 32, 40, 48, 56, 63};
  private static final byte[] BYTE_COUNTS_BY_BIT_COUNT = new byte[Long.SIZE];
  private static final byte[] BYTE_COUNTS_BY_TAG = new byte[UUID_TAG];

  static {
    for (int count = Long.BYTES; count >= 0; count--) {
      Arrays.fill(BYTE_COUNTS_BY_BIT_COUNT, 0, MAX_BIT_COUNTS[count] + 1, (byte) count);
      int endTag = count == Long.BYTES ? UUID_TAG : FIRST_TAGS[count + 1];
      Arrays.fill(BYTE_COUNTS_BY_TAG, FIRST_TAGS[count], endTag, (byte) count);
    }
    for (int tag = 0; tag < Long.BYTES; tag++) {
      BYTE_COUNTS_BY_TAG[tag] = (byte) (Long.BYTES - tag);
    }
  }

  private ArrangedValues() {}

  /** {@code packedUuid} is a buffer of {@link UuidText#PACKED_BYTES}. */
  static void writeValue(Contribution row, int index, byte[] packedUuid, ByteWriter target) {
    if (row.isNull(index)) {
      target.writeByte(row.isError(index) ? ERROR_TAG : NULL_TAG);
    } else if (row.isVarchar(index)) {
      writeText(row.getBytes(index), packedUuid, target);
    } else {
      writeNumber(row.getLong(index), target);
    }
  }

  /** Sets a cell of {@code target} to the next value. */
  public static void readValue(
      ByteReader reader, boolean isText, RowBatch target, int columnIndex, int rowIndex) {
    int tag = reader.readByte();
    if (tag == NULL_TAG) {
      target.setNull(columnIndex, rowIndex);
    } else if (tag == ERROR_TAG) {
      target.setError(columnIndex, rowIndex);
    } else if (isText) {
      target.setBytes(columnIndex, rowIndex, readText(tag, reader));
    } else {
      target.setLong(columnIndex, rowIndex, readNumber(tag, reader));
    }
  }

  /** Returns whether the skipped value is NULL. */
  public static boolean skipValue(ByteReader reader, boolean isText) {
    int tag = reader.readByte();
    if (tag < ERROR_TAG) {
      reader.skip(isText ? readTextLength(tag, reader) : BYTE_COUNTS_BY_TAG[tag]);
    }
    return tag == NULL_TAG;
  }

  static void writeNumber(long value, ByteWriter target) {
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(value ^ (value >> 63));
    int byteCount;
    if (value < 0) {
      byteCount = Math.max(1, Math.ceilDiv(bitCount, Byte.SIZE));
      target.writeByte(Long.BYTES - byteCount);
    } else {
      byteCount = BYTE_COUNTS_BY_BIT_COUNT[bitCount];
      long highBits = byteCount == Long.BYTES ? 0 : value >>> (Byte.SIZE * byteCount);
      target.writeByte(FIRST_TAGS[byteCount] + (int) highBits);
    }
    for (int shift = Byte.SIZE * (byteCount - 1); shift >= 0; shift -= Byte.SIZE) {
      target.writeByte((int) (value >>> shift));
    }
  }

  static long readNumber(int tag, ByteReader reader) {
    int byteCount = BYTE_COUNTS_BY_TAG[tag];
    long value = tag < Long.BYTES ? -1 : tag - FIRST_TAGS[byteCount];
    for (int i = 0; i < byteCount; i++) {
      value = (value << Byte.SIZE) | reader.readByte();
    }
    return value;
  }

  private static void writeText(byte[] text, byte[] packedUuid, ByteWriter target) {
    if (UuidText.pack(text, packedUuid)) {
      target.writeByte(UUID_TAG);
      target.writeRaw(packedUuid, 0, UuidText.PACKED_BYTES);
    } else if (text.length < LONG_TEXT_TAG) {
      target.writeByte(text.length);
      target.writeRaw(text, 0, text.length);
    } else {
      target.writeByte(LONG_TEXT_TAG);
      target.writeBytes(text);
    }
  }

  private static byte[] readText(int tag, ByteReader reader) {
    int length = readTextLength(tag, reader);
    int offset = reader.position();
    reader.skip(length);
    return tag == UUID_TAG
        ? UuidText.unpack(reader.array(), offset)
        : Arrays.copyOfRange(reader.array(), offset, offset + length);
  }

  private static int readTextLength(int tag, ByteReader reader) {
    return tag < LONG_TEXT_TAG
        ? tag
        : tag == UUID_TAG ? UuidText.PACKED_BYTES : reader.readUnsignedInt();
  }
}
