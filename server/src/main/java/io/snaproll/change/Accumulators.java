package io.snaproll.change;

import io.snaproll.common.ByteWriter;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The sums of one row of an arrangement, each of 128 bits. They are encoded as zigzag
 * variable-length integers, without the trailing zeros. One thread owns and reuses an instance.
 */
public final class Accumulators {
  private static final int MAX_VARINT_BYTES = 19;

  private final long[] lows;
  private final long[] highs;
  private final ByteWriter encoded;
  private final ByteWriter rowBytes = new ByteWriter();

  public Accumulators(int count) {
    lows = new long[count];
    highs = new long[count];
    encoded = new ByteWriter(count * MAX_VARINT_BYTES);
  }

  /** Sets the sums to {@code weight} times {@code addends}. */
  void setProducts(long[] addends, long weight) {
    for (int i = 0; i < lows.length; i++) {
      lows[i] = addends[i] * weight;
      highs[i] = Math.multiplyHigh(addends[i], weight);
    }
  }

  public void setSums(EncodedRow row) {
    Arrays.fill(lows, 0);
    Arrays.fill(highs, 0);
    addSums(row);
  }

  public void addSums(EncodedRow row) {
    if (row.valuesEnd == row.end) {
      add(0, 1, 0);
      return;
    }
    byte[] array = row.array;
    int offset = row.findSumsOffset();
    for (int i = 0; offset < row.end; i++) {
      long low = 0;
      long high = 0;
      for (int shift = 0, next = 0x80; next >= 0x80; shift += 7) {
        next = array[offset++] & 0xFF;
        long bits = next & 0x7F;
        if (shift < Long.SIZE) {
          low |= bits << shift;
          high |= shift == 63 ? bits >>> 1 : 0;
        } else {
          high |= bits << (shift - Long.SIZE);
        }
      }
      long sign = -(low & 1);
      add(i, ((low >>> 1) | (high << 63)) ^ sign, (high >>> 1) ^ sign);
    }
  }

  /** Returns a row with these sums and the values of {@code row}, or null if all sums are 0. */
  public @Nullable EncodedRow createRow(EncodedRow row) {
    if (countSignificantSums() == 0) {
      return null;
    }
    ByteWriter target = row.countBytes() < 1024 ? rowBytes : new ByteWriter();
    target.clear();
    writeRow(row.array, row.valuesOffset, row.countValueBytes(), target);
    return new EncodedRow(target.toByteArray(), 0);
  }

  /** Appends an {@link EncodedRow} with these sums, which are not all 0. */
  void writeRow(byte[] values, int offset, int length, ByteWriter target) {
    int count = countSignificantSums();
    boolean isUnit = count == 1 && lows[0] == 1 && highs[0] == 0;
    target.writeUnsigned(2L * length + (isUnit ? 0 : 1));
    target.writeRaw(values, offset, length);
    if (!isUnit) {
      encoded.clear();
      for (int i = 0; i < count; i++) {
        writeSum(lows[i], highs[i]);
      }
      target.writeUnsigned(encoded.size());
      target.writeRaw(encoded.array(), 0, encoded.size());
    }
  }

  public boolean isZero(int index) {
    return (lows[index] | highs[index]) == 0;
  }

  public boolean fitsLong(int index) {
    return highs[index] == lows[index] >> 63;
  }

  /** Returns the low 64 bits. */
  public long getLong(int index) {
    return lows[index];
  }

  public BigInteger getBigInteger(int index) {
    BigInteger high = BigInteger.valueOf(highs[index] + (lows[index] >>> 63));
    return high.shiftLeft(Long.SIZE).add(BigInteger.valueOf(lows[index]));
  }

  private void add(int index, long low, long high) {
    lows[index] += low;
    highs[index] += high + (Long.compareUnsigned(lows[index], low) < 0 ? 1 : 0);
  }

  private int countSignificantSums() {
    int count = lows.length;
    while (count > 0 && isZero(count - 1)) {
      count--;
    }
    return count;
  }

  private void writeSum(long signedLow, long signedHigh) {
    long sign = signedHigh >> 63;
    long low = (signedLow << 1) ^ sign;
    for (long high = ((signedHigh << 1) | (signedLow >>> 63)) ^ sign; high != 0; high >>>= 7) {
      encoded.writeByte((int) low | 0x80);
      low = (low >>> 7) | (high << (Long.SIZE - 7));
    }
    encoded.writeUnsigned(low);
  }
}
