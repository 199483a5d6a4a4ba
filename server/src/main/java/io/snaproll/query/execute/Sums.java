package io.snaproll.query.execute;

import com.google.common.math.BigIntegerMath;
import com.google.common.math.LongMath;
import io.snaproll.query.plan.RowLayout;
import io.snaproll.schema.Measure;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;

/**
 * A growable array of 128-bit sums. A sum is {@code value + carry * 2^64} with a signed value, so
 * the carry is 0 exactly when the sum fits a long. The carries are allocated at the first overflow.
 */
public final class Sums {
  /** Stands for a value that is this number itself or beyond 64 bits. */
  public static final long NO_LONG = Long.MIN_VALUE;

  private static final long[] EMPTY = {};
  private static final long AVERAGE_FACTOR = Math.powExact(10L, Measure.AVERAGE_EXTRA_SCALE);
  private static final long MAX_SCALED_OPERAND = Long.MAX_VALUE / AVERAGE_FACTOR - 1;

  private long[] values = EMPTY;
  private long[] carries = EMPTY;

  /** Makes {@code addends} the sums, without copying them. These have no carries. */
  void wrap(long[] addends) {
    values = addends;
  }

  /** Changes the capacity; added sums are 0. */
  void resize(int capacity) {
    values = Arrays.copyOf(values, capacity);
    if (carries.length > 0) {
      carries = Arrays.copyOf(carries, capacity);
    }
  }

  /** Like {@link #resize}, but keeps a larger capacity, which recycled sums may have. */
  void growTo(int capacity) {
    if (values.length < capacity) {
      resize(capacity);
    }
  }

  /** Ensures a capacity, and keeps the sums. */
  void reserve(int capacity) {
    if (values.length < capacity) {
      resize(Math.max(capacity, 2 * values.length));
    }
  }

  public long getValue(int index) {
    return values[index];
  }

  /** Returns whether a measure is NULL in the row whose sums start at {@code firstIndex}. */
  public boolean isNull(Measure measure, int firstIndex) {
    return measure.nonNullCountIndex() >= 0
        && values[firstIndex + measure.nonNullCountIndex()] == 0;
  }

  /** Returns the unscaled value of a measure that is not NULL, or {@link #NO_LONG}. */
  public long computeLong(Measure measure, int firstIndex) {
    int index = firstIndex + measure.accumulatorIndex();
    if (getCarry(index) != 0) {
      return NO_LONG;
    }
    if (measure.rule() != Measure.Rule.AVERAGE) {
      return values[index];
    }
    int countIndex = firstIndex + measure.nonNullCountIndex();
    long count = values[countIndex];
    long quotient = values[index] / count;
    if (getCarry(countIndex) != 0
        || count > MAX_SCALED_OPERAND
        || quotient > MAX_SCALED_OPERAND
        || quotient < -MAX_SCALED_OPERAND) {
      return NO_LONG;
    }
    long scaledRemainder = values[index] % count * AVERAGE_FACTOR;
    return quotient * AVERAGE_FACTOR
        + LongMath.divide(scaledRemainder, count, RoundingMode.HALF_UP);
  }

  /** Returns the value of a measure that is not NULL. */
  public BigDecimal computeDecimal(Measure measure, int firstIndex) {
    BigInteger sum = toBigInteger(firstIndex + measure.accumulatorIndex());
    if (measure.rule() == Measure.Rule.AVERAGE) {
      sum =
          BigIntegerMath.divide(
              sum.multiply(BigInteger.valueOf(AVERAGE_FACTOR)),
              toBigInteger(firstIndex + measure.nonNullCountIndex()),
              RoundingMode.HALF_UP);
    }
    return new BigDecimal(sum, measure.type().scale());
  }

  /** Compares a measure, which is not NULL, of two rows. */
  int compare(Measure measure, int firstIndex, Sums other, int otherFirstIndex) {
    long value = computeLong(measure, firstIndex);
    long otherValue = other.computeLong(measure, otherFirstIndex);
    return value != NO_LONG && otherValue != NO_LONG
        ? Long.compare(value, otherValue)
        : computeDecimal(measure, firstIndex)
            .compareTo(other.computeDecimal(measure, otherFirstIndex));
  }

  /** Combines a row of {@code source} into the row that starts at {@code firstIndex}. */
  void combineRow(RowLayout layout, int firstIndex, Sums source, int sourceFirstIndex) {
    for (Measure extreme : layout.extremes()) {
      int countIndex = Math.max(0, extreme.nonNullCountIndex());
      int index = firstIndex + extreme.accumulatorIndex();
      long value = source.values[sourceFirstIndex + extreme.accumulatorIndex()];
      if (source.values[sourceFirstIndex + countIndex] != 0
          && (values[firstIndex + countIndex] == 0
              || (extreme.rule() == Measure.Rule.MAXIMUM
                  ? value > values[index]
                  : value < values[index]))) {
        values[index] = value;
      }
    }
    for (int i : layout.summedIndexes()) {
      add(firstIndex + i, source.values[sourceFirstIndex + i]);
      addCarry(firstIndex + i, source.getCarry(sourceFirstIndex + i));
    }
  }

  public boolean hasCarries() {
    return carries.length > 0;
  }

  public long getCarry(int index) {
    return carries.length == 0 ? 0 : carries[index];
  }

  private BigInteger toBigInteger(int index) {
    return BigInteger.valueOf(getCarry(index))
        .shiftLeft(Long.SIZE)
        .add(BigInteger.valueOf(values[index]));
  }

  void add(int index, long addend) {
    long value = values[index];
    long sum = value + addend;
    values[index] = sum;
    if (((value ^ sum) & (addend ^ sum)) < 0) {
      addCarry(index, addend < 0 ? -1 : 1);
    }
  }

  /** Sets {@code count} sums from {@code index} on, which have no carries. */
  void setAll(int index, long[] source, int count) {
    System.arraycopy(source, 0, values, index, count);
  }

  /** Sets {@code count} sums from {@code index} on, which are 0, to those of {@code source}. */
  void setAll(int index, Sums source, int sourceIndex, int count) {
    for (int i = 0; i < count; i++) {
      values[index + i] = source.values[sourceIndex + i];
      addCarry(index + i, source.getCarry(sourceIndex + i));
    }
  }

  /** Adds {@code count} addends, each times 2^{@code shift}, to the sums from {@code index} on. */
  void addAll(int index, long[] addends, int offset, int count, int shift) {
    long overflowBits = 0;
    for (int i = 0; i < count; i++) {
      long value = values[index + i];
      long addend = addends[offset + i];
      long sum = value + addend;
      overflowBits |= (value ^ sum) & (addend ^ sum);
      values[index + i] = sum;
    }
    if (overflowBits < 0 || shift != 0) {
      for (int i = 0; i < count; i++) {
        values[index + i] -= addends[offset + i];
        addShifted(index + i, addends[offset + i], shift);
      }
    }
  }

  private void addShifted(int index, long addend, int shift) {
    long low = addend << shift;
    add(index, low);
    if (shift != 0) {
      addCarry(index, (addend >> (Long.SIZE - shift)) + (low >>> (Long.SIZE - 1)));
    }
  }

  void addCarry(int index, long carry) {
    if (carry != 0) {
      if (carries.length == 0) {
        carries = new long[values.length];
      }
      carries[index] += carry;
    }
  }

  void copy(int sourceIndex, int targetIndex, int count) {
    System.arraycopy(values, sourceIndex, values, targetIndex, count);
    if (carries.length > 0) {
      System.arraycopy(carries, sourceIndex, carries, targetIndex, count);
    }
  }

  void clear(int fromIndex, int toIndex) {
    Arrays.fill(values, fromIndex, toIndex, 0);
    if (carries.length > 0) {
      Arrays.fill(carries, fromIndex, toIndex, 0);
    }
  }
}
