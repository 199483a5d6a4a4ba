package io.snaproll.sql.execute;

import io.snaproll.change.DimensionValue;
import io.snaproll.sql.value.SessionZone;
import io.snaproll.sql.value.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A function of boxed values, which is NULL if an operand is. With one operand that varies, it is
 * computed once for each distinct value: millions of rows have a few hundred days. Immutable.
 */
public record ScalarCall(SqlType type, List<Scalar> operands, Body body) implements Scalar {
  /** Takes and returns values in the form of {@link SqlType}. */
  public interface Body {
    Object apply(Object[] values, SessionZone zone);
  }

  static int estimateSizeBytes(@Nullable Object value) {
    return Execution.BOXED_BYTES
        + (value instanceof DimensionValue text ? text.countTextBytes() : 0);
  }

  @Override
  public Vector evaluate(Batch rows, Execution execution) {
    Vector[] inputs = new Vector[operands.size()];
    int varyingIndex = -1;
    int varyingCount = 0;
    for (int i = 0; i < inputs.length; i++) {
      boolean isConstant = operands.get(i).isConstant();
      inputs[i] = operands.get(i).evaluate(isConstant ? Batch.ONE_ROW : rows, execution);
      varyingIndex = isConstant ? varyingIndex : i;
      varyingCount += isConstant ? 0 : 1;
    }
    // Equal NUMERICs may differ in their scales, and few are equal.
    if (varyingCount != 1 || inputs[varyingIndex].type == SqlType.NUMERIC) {
      return applyToRows(inputs, rows.rowCount, execution);
    }
    Grouping values = Grouping.of(inputs[varyingIndex], execution);
    inputs[varyingIndex] = inputs[varyingIndex].select(values.listFirstRows(execution), execution);
    return applyToRows(inputs, values.groupCount(), execution).select(values.ids(), execution);
  }

  /** An input with one row is a constant. */
  Vector applyToRows(Vector[] inputs, int rowCount, Execution execution) {
    @Nullable Object[] results = execution.allocateObjects(rowCount);
    Object[] values = new Object[inputs.length];
    for (int row = 0; row < rowCount; row++) {
      int count = 0;
      while (count < inputs.length) {
        Object value = inputs[count].getValue(inputs[count].size() == 1 ? 0 : row);
        if (value == null) {
          break;
        }
        values[count++] = value;
      }
      if (count == inputs.length) {
        results[row] = body.apply(values, execution.arguments().zone());
        execution.reserve(1, estimateSizeBytes(results[row]));
      }
    }
    return Vector.ofValues(type, results, execution);
  }
}
