package io.snaproll.change;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A row of an arrangement without its key, or a change of one, in an array that never changes. It
 * has, in variable-length integers:
 *
 * <ol>
 *   <li>twice the length of the values, plus 1 unless the accumulators are a weight of 1;
 *   <li>the {@link ArrangedValues} of the fields outside the key;
 *   <li>in that case, the length of the {@link Accumulators}, and their bytes.
 * </ol>
 */
public final class EncodedRow {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  public final byte[] array;
  public final int offset;
  public final int valuesOffset;
  public final int valuesEnd;
  public final int end;

  public EncodedRow(byte[] array, int offset) {
    this.array = array;
    this.offset = offset;
    int header = readLength(array, offset);
    valuesOffset = offset + countLengthBytes(header);
    valuesEnd = valuesOffset + (header >>> 1);
    end = findEnd(array, offset);
  }

  /** Returns the end of the row at {@code offset}. */
  public static int findEnd(byte[] array, int offset) {
    int valuesEnd = skipField(array, offset, 1);
    return (array[offset] & 1) == 0 ? valuesEnd : skipField(array, valuesEnd, 0);
  }

  /** Returns the end of a field whose length has {@code flagBitCount} low bits of flags. */
  private static int skipField(byte[] array, int offset, int flagBitCount) {
    int header = array[offset];
    if (header >= 0) {
      return offset + 1 + (header >>> flagBitCount);
    }
    header = readLength(array, offset);
    return offset + countLengthBytes(header) + (header >>> flagBitCount);
  }

  /**
   * Returns the first 8 bytes of the values of the row at {@code offset}, padded with zeros. Where
   * two differ as unsigned numbers, the rows have that order.
   */
  public static long readPrefix(byte[] array, int offset) {
    int header = readLength(array, offset);
    int start = offset + countLengthBytes(header);
    int length = Math.min(Long.BYTES, header >>> 1);
    long word = 0;
    if (start + Long.BYTES <= array.length) {
      word = (long) WORD.get(array, start);
    } else {
      for (int i = 0; i < length; i++) {
        word |= (array[start + i] & 0xFFL) << (Byte.SIZE * (Long.BYTES - 1 - i));
      }
    }
    return length == Long.BYTES ? word : word & ~(-1L >>> (Byte.SIZE * length));
  }

  /**
   * Returns true only if the row at {@code offset} precedes the rows that have {@code prefix}. It
   * costs one comparison, and may return false for a row that does.
   */
  public static boolean isBelowPrefix(byte[] array, int offset, long prefix) {
    // The bytes that follow short values can only make the word greater than the row's prefix.
    return array[offset] >= 0
        && offset + Long.BYTES < array.length
        && Long.compareUnsigned((long) WORD.get(array, offset + 1), prefix) < 0;
  }

  private static int readLength(byte[] array, int offset) {
    return array[offset] >= 0 ? array[offset] : new ByteReader(array, offset).readUnsignedInt();
  }

  private static int countLengthBytes(int length) {
    return length < 0x80 ? 1 : Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(length), 7);
  }

  /** Returns a row with these encoded values and a weight of 1. */
  public static EncodedRow ofValues(byte... values) {
    return createRow(values, 0, values.length, 1);
  }

  /** Returns a plain row with these values. {@code weight} is not 0. */
  public EncodedRow withWeight(long weight) {
    return createRow(array, valuesOffset, countValueBytes(), weight);
  }

  private static EncodedRow createRow(byte[] values, int offset, int length, long weight) {
    Accumulators sums = new Accumulators(1);
    sums.setProducts(new long[] {1}, weight);
    ByteWriter row = new ByteWriter();
    sums.writeRow(values, offset, length, row);
    return new EncodedRow(row.toByteArray(), 0);
  }

  public int countBytes() {
    return end - offset;
  }

  public int countValueBytes() {
    return valuesEnd - valuesOffset;
  }

  /** Returns the only accumulator of a plain arrangement's row. */
  public long readWeight() {
    return valuesEnd == end ? 1 : new ByteReader(array, valuesEnd + 1).readSigned();
  }

  /** Returns whether accumulator 0 is 0, which it can be for a while within a snapshot. */
  public boolean hasZeroCount() {
    return valuesEnd != end && array[findSumsOffset()] == 0;
  }

  /** The accumulators are not a weight of 1. */
  int findSumsOffset() {
    return valuesEnd + countLengthBytes(readLength(array, valuesEnd));
  }

  public int compareValues(EncodedRow other) {
    return Arrays.compareUnsigned(
        array, valuesOffset, valuesEnd, other.array, other.valuesOffset, other.valuesEnd);
  }

  /** Returns this row in an array of its own, which retains no page. */
  public EncodedRow copyRow() {
    return new EncodedRow(Arrays.copyOfRange(array, offset, end), 0);
  }
}
