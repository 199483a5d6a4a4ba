package io.snaproll.query;

/** Receives the rows of a result in their order. */
interface RowSink {
  /** The row's sums start at {@code sumIndex}, and are valid only during the call. */
  void appendRow(RowLayout layout, int keyIndex, long time, Sums sums, int sumIndex);
}
