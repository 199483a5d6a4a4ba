package io.snaproll.schema;

/** Reads one column. It has a class of its own so that {@link Projection} can call it directly. */
record ColumnEvaluator(int columnIndex, boolean isVarchar) implements Evaluator {
  @Override
  public boolean evaluate(RowBatch rows, int rowIndex, Register result) {
    if (isVarchar) {
      result.bytes = rows.getBytes(columnIndex, rowIndex);
    } else {
      result.number = rows.getLong(columnIndex, rowIndex);
    }
    return !rows.isNull(columnIndex, rowIndex);
  }
}
