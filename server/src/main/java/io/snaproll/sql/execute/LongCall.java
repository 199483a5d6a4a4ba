package io.snaproll.sql.execute;

import io.snaproll.sql.value.Floats;
import io.snaproll.sql.value.Numbers;
import io.snaproll.sql.value.SqlType;
import io.snaproll.sql.value.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A call that runs on longs without boxing them. Where its operands are boxed or it overflows, it
 * is {@code general}, which defines its value. Immutable.
 */
public record LongCall(Kind kind, ScalarCall general) implements Scalar {
  private static final int LESS_BIT = 1;
  private static final int EQUAL_BIT = 2;
  private static final int GREATER_BIT = 4;

  /** The operations that have a loop of their own. */
  public enum Kind {
    ADD(0),
    SUBTRACT(0),
    MULTIPLY(0),
    /** A cast of an integer to a wider one, or to NUMERIC. */
    WIDEN(0),
    TO_DOUBLE(0),
    LESS(LESS_BIT),
    AT_MOST(LESS_BIT | EQUAL_BIT),
    EQUAL(EQUAL_BIT),
    NOT_EQUAL(LESS_BIT | GREATER_BIT),
    AT_LEAST(EQUAL_BIT | GREATER_BIT),
    GREATER(GREATER_BIT);

    /** For a comparison, the orders that satisfy it. */
    private final int orderBits;

    Kind(int orderBits) {
      this.orderBits = orderBits;
    }

    private long test(int order) {
      return (orderBits >> (Integer.signum(order) + 1)) & 1;
    }
  }

  /** The operands have one type, or are both integers. */
  public static Scalar compare(Kind kind, Scalar left, Scalar right) {
    return Scalar.fold(
        new LongCall(
            kind,
            new ScalarCall(
                SqlType.BOOLEAN,
                List.of(left, right),
                (values, _) -> kind.test(Values.compare(values[0], values[1])) == 1)));
  }

  @Override
  public SqlType type() {
    return general.type();
  }

  @Override
  public List<Scalar> operands() {
    return general.operands();
  }

  @Override
  public Vector evaluate(Batch rows, Execution execution) {
    Vector[] inputs = new Vector[operands().size()];
    for (int i = 0; i < inputs.length; i++) {
      inputs[i] = operands().get(i).evaluate(rows, execution);
    }
    Vector result =
        switch (kind) {
          case WIDEN -> Vector.ofLongs(type(), inputs[0].longs);
          case TO_DOUBLE -> tryConvertToDouble(inputs[0], execution);
          case ADD, SUBTRACT, MULTIPLY -> tryCalculate(inputs[0], inputs[1], execution);
          default -> compareRows(inputs[0], inputs[1], execution);
        };
    return result != null ? result : general.applyToRows(inputs, rows.rowCount, execution);
  }

  private static @Nullable Vector tryConvertToDouble(Vector input, Execution execution) {
    if (input.isBoxed || input.scale != 0) {
      return null;
    }
    long[] results = execution.allocateLongs(input.size());
    for (int row = 0; row < results.length; row++) {
      long value = input.longs[row];
      results[row] = value == Vector.NULL ? value : Floats.fromInteger(value);
    }
    return Vector.ofLongs(SqlType.DOUBLE, results);
  }

  private @Nullable Vector tryCalculate(Vector left, Vector right, Execution execution) {
    boolean isProduct = kind == Kind.MULTIPLY;
    int scale = isProduct ? left.scale + right.scale : Math.max(left.scale, right.scale);
    long[] first = left.tryRescale(isProduct ? left.scale : scale, execution);
    long[] second = right.tryRescale(isProduct ? right.scale : scale, execution);
    if (first == null || second == null || scale > Numbers.MAX_DIGIT_COUNT) {
      return null;
    }
    long bound =
        switch (type()) {
          case SMALLINT -> Short.MAX_VALUE;
          case INTEGER -> Integer.MAX_VALUE;
          default -> Long.MAX_VALUE;
        };
    long sign = kind == Kind.SUBTRACT ? -1 : 1;
    long[] results = execution.allocateLongs(first.length);
    try {
      for (int row = 0; row < results.length; row++) {
        long result = Vector.NULL;
        if (first[row] != Vector.NULL && second[row] != Vector.NULL) {
          result =
              isProduct
                  ? Math.multiplyExact(first[row], second[row])
                  : Math.addExact(first[row], sign * second[row]);
          if (result > bound || result < -bound) {
            return null;
          }
        }
        results[row] = result;
      }
    } catch (ArithmeticException _) {
      return null;
    }
    return Vector.ofLongs(type(), results, scale);
  }

  private Vector compareRows(Vector left, Vector right, Execution execution) {
    int scale = Math.max(left.scale, right.scale);
    long[] first = left.tryRescale(scale, execution);
    long[] second = first == null ? null : right.tryRescale(scale, execution);
    long[] results = execution.allocateLongs(left.size());
    if (first != null && second != null) {
      for (int row = 0; row < results.length; row++) {
        results[row] =
            first[row] == Vector.NULL || second[row] == Vector.NULL
                ? Vector.NULL
                : kind.test(Long.compare(first[row], second[row]));
      }
    } else {
      for (int row = 0; row < results.length; row++) {
        Object value = left.getValue(row);
        Object other = right.getValue(row);
        results[row] =
            value == null || other == null ? Vector.NULL : kind.test(Values.compare(value, other));
      }
    }
    return Vector.ofLongs(SqlType.BOOLEAN, results);
  }
}
