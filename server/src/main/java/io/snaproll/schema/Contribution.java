package io.snaproll.schema;

/**
 * What one row adds to a view: the dimension values of its group and one addend for each
 * accumulator. {@link View#evaluate} overwrites it, so one thread owns it and reuses it.
 */
public final class Contribution {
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

  void setDimension(int dimensionIndex, boolean present) {
    nulls[dimensionIndex] = !present;
    if (varchars[dimensionIndex]) {
      bytes[dimensionIndex] = present ? register.bytes : EMPTY;
    } else {
      longs[dimensionIndex] = present ? register.number : 0;
    }
  }
}
