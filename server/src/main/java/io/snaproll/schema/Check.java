package io.snaproll.schema;

import org.jspecify.annotations.Nullable;

/**
 * A condition that ingestion applies to each event.
 *
 * @param constraint null unless it is a CHECK constraint
 */
record Check(SqlFragment source, Evaluator condition, @Nullable CheckConstraint constraint) {
  Check(SqlFragment source, Evaluator condition) {
    this(source, condition, null);
  }

  Check withConstraint(CheckConstraint newConstraint) {
    return new Check(source, condition, newConstraint);
  }

  /**
   * As in SQL, only FALSE violates a constraint; NULL does not.
   *
   * @throws ArithmeticException naming the condition and the values, if it fails or overflows
   */
  void checkRow(RowBatch rows, int rowIndex, Register register) {
    boolean isViolated;
    try {
      isViolated = condition.evaluate(rows, rowIndex, register) && register.number == 0;
    } catch (ArithmeticException e) {
      throw new ArithmeticException(source.sql() + ": " + e.getMessage());
    }
    if (isViolated) {
      throw new ArithmeticException(
          source.sql() + " fails " + source.describeValues(rows, rowIndex));
    }
  }
}
