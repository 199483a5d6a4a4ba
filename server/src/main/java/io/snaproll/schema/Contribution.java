package io.snaproll.schema;

import java.util.Arrays;

/**
 * What one row adds to a view: the dimension values of its group and one addend for each
 * accumulator. {@link View#evaluate} overwrites it, so one thread owns it and reuses it.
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

  public Contribution(View view) {
    int dimensionCount = view.dimensions().size();
    varchars = new boolean[dimensionCount];
    nulls = new boolean[dimensionCount];
    longs = new long[dimensionCount];
    bytes = new byte[dimensionCount][];
    accumulators = new long[view.accumulatorCount()];
    for (int i = 0; i < dimensionCount; i++) {
      varchars[i] = view.dimensions().get(i).type().isVarchar();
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
   * Treats a group with too much text as an overflow, which refuses an event and fails a backfill.
   *
   * @throws ArithmeticException if the text exceeds {@link #MAX_TEXT_BYTES}
   */
  public void checkTextSize() {
    long textBytes = 0;
    for (byte[] text : bytes) {
      textBytes += text.length;
    }
    if (textBytes > MAX_TEXT_BYTES) {
      throw new ArithmeticException(
          "the text dimensions of a group have %d bytes, above the limit of %d"
              .formatted(textBytes, MAX_TEXT_BYTES));
    }
  }

  /** Drops the references to the last row's texts, which no memory pool counts. */
  public void releaseTexts() {
    Arrays.fill(bytes, EMPTY);
    register.bytes = EMPTY;
  }

  void setDimension(int dimensionIndex, boolean present) {
    nulls[dimensionIndex] = !present;
    if (varchars[dimensionIndex]) {
      bytes[dimensionIndex] = present ? register.bytes : EMPTY;
    } else {
      longs[dimensionIndex] = present ? register.number : 0;
    }
  }
}
