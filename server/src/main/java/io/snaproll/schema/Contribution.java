package io.snaproll.schema;

import java.util.Arrays;

/**
 * What one row adds to a view or an arrangement: the dimension values of its group, or the
 * arrangement's columns, and one addend for each accumulator. {@link Projection#evaluate}
 * overwrites it, so one thread owns it and reuses it.
 */
public final class Contribution {
  /** Each bucket and each spill thread has several copies of a group's key at once. */
  private static final int MAX_TEXT_BYTES = 1 << 18;

  private static final byte[] EMPTY = new byte[0];

  final Register register = new Register();
  private final boolean[] varchars;
  private final boolean[] nulls;
  private final long[] longs;
  private final byte[][] bytes;
  private final long[] accumulators;

  public Contribution(Projection projection) {
    int dimensionCount = projection.columns().size();
    varchars = new boolean[dimensionCount];
    nulls = new boolean[dimensionCount];
    longs = new long[dimensionCount];
    bytes = new byte[dimensionCount][];
    accumulators = new long[projection.accumulatorCount()];
    for (int i = 0; i < dimensionCount; i++) {
      varchars[i] = projection.columns().get(i).type().isVarchar();
      bytes[i] = EMPTY;
    }
  }

  public int dimensionCount() {
    return varchars.length;
  }

  public boolean isVarchar(int dimensionIndex) {
    return varchars[dimensionIndex];
  }

  public boolean isNull(int dimensionIndex) {
    return nulls[dimensionIndex];
  }

  /** Returns whether a dimension that {@link #isNull} is an error value instead. */
  public boolean isError(int dimensionIndex) {
    return longs[dimensionIndex] != 0;
  }

  /** Returns the value of a dimension that is not a VARCHAR; 0 if it is NULL. */
  public long getLong(int dimensionIndex) {
    return longs[dimensionIndex];
  }

  /** Returns the value of a VARCHAR dimension, empty if it is NULL. The array is immutable. */
  public byte[] getBytes(int dimensionIndex) {
    return bytes[dimensionIndex];
  }

  /** Returns the addends. Index 0 is the row count, 1; a NULL argument adds 0. */
  public long[] accumulators() {
    return accumulators;
  }

  /**
   * Multiplies the addends by the largest factor up to {@code maxFactor}, which is positive, at
   * which none overflows, and returns that factor.
   */
  public long multiplyAddends(long maxFactor) {
    long factor = maxFactor;
    for (int i = 0; i < accumulators.length && factor > 1; i++) {
      if (accumulators[i] != 0) {
        factor = Math.clamp(Math.abs(Long.MAX_VALUE / accumulators[i]), 1, factor);
      }
    }
    for (int i = 0; i < accumulators.length; i++) {
      accumulators[i] *= factor;
    }
    return factor;
  }

  /**
   * Treats too much text as an overflow, which refuses an event and fails a backfill. A table's row
   * has one of the view's equal shares of {@link #MAX_TEXT_BYTES}. A text that a join computes is
   * no longer than such a row, so it has one too.
   *
   * @throws ArithmeticException if the text exceeds that share
   */
  public void checkTextSize(View view) {
    long textBytes = countTextBytes();
    int shareCount = view.countTextShares();
    if (textBytes * shareCount > MAX_TEXT_BYTES) {
      throw new ArithmeticException(
          "the text %s have %d bytes, above the limit of %d"
              .formatted(
                  shareCount == 1 ? "dimensions of a group" : "values that a row adds to a join",
                  textBytes,
                  MAX_TEXT_BYTES / shareCount));
    }
  }

  boolean exceedsTextLimit() {
    return countTextBytes() > MAX_TEXT_BYTES;
  }

  private long countTextBytes() {
    long textBytes = 0;
    for (byte[] text : bytes) {
      textBytes += text.length;
    }
    return textBytes;
  }

  /** Drops the references to the last row's texts, which no memory pool counts. */
  public void releaseTexts() {
    Arrays.fill(bytes, EMPTY);
    register.bytes = EMPTY;
  }

  void setError(int dimensionIndex) {
    setDimension(dimensionIndex, false);
    longs[dimensionIndex] = 1;
  }

  void setDimension(int dimensionIndex, boolean present) {
    nulls[dimensionIndex] = !present;
    if (varchars[dimensionIndex]) {
      bytes[dimensionIndex] = present ? register.bytes : EMPTY;
      longs[dimensionIndex] = 0;
    } else {
      longs[dimensionIndex] = present ? register.number : 0;
    }
  }
}
