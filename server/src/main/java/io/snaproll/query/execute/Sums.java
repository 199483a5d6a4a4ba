package io.snaproll.query.execute;

import io.snaproll.query.plan.ResultColumn;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * A growable array of 128-bit sums. A sum is {@code value + carry * 2^64} with a signed value, so
 * the carry is 0 exactly when the sum fits a long. The carries are allocated at the first overflow.
 */
public final class Sums {
  private static final long[] EMPTY = {};

  private long[] values = EMPTY;
  private long[] carries = EMPTY;

  /** Changes the capacity; added sums are 0. */
  void resize(int capacity) {
    values = Arrays.copyOf(values, capacity);
    if (carries.length > 0) {
      carries = Arrays.copyOf(carries, capacity);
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
  public boolean isNull(ResultColumn measure, int firstIndex) {
    return measure.nonNullCountIndex() >= 0
        && values[firstIndex + measure.nonNullCountIndex()] == 0;
  }

  public boolean hasCarries() {
    return carries.length > 0;
  }

  public long getCarry(int index) {
    return carries.length == 0 ? 0 : carries[index];
  }

  public BigInteger toBigInteger(int index) {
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

  int compare(int index, Sums other, int otherIndex) {
    int order = Long.compare(getCarry(index), other.getCarry(otherIndex));
    return order != 0 ? order : Long.compare(values[index], other.values[otherIndex]);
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
