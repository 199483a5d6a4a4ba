package io.snaproll.sql.execute;

import io.snaproll.sql.value.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Orders its input by the partition and the order of one window, and appends a column for each
 * call. Immutable.
 */
public record Window(
    Operator input, List<SortKey> partition, List<SortKey> order, Frame frame, List<Call> calls)
    implements Operator {

  /** The window functions. LEAD is a LAG by the negated offset. */
  public enum Kind {
    ROW_NUMBER,
    RANK,
    DENSE_RANK,
    LAG,
    FIRST_VALUE,
    LAST_VALUE,
    COUNT,
    SUM,
    MIN,
    MAX
  }

  /** LAG has a value, an offset and a default as its {@code arguments}. */
  public record Call(Kind kind, SqlType type, List<Scalar> arguments) {}

  /** A bound is null if it is UNBOUNDED. */
  public record Frame(boolean countsRows, @Nullable Bound start, @Nullable Bound end) {}

  /** A bound of a frame. */
  public sealed interface Bound {}

  public record CurrentRow() implements Bound {}

  /** {@code count} is a constant. */
  public record RowOffset(Scalar count, boolean isPreceding) implements Bound {}

  /** The row's ordering value and that value moved by the offset, both of one type. */
  public record ValueOffset(Scalar key, Scalar movedKey) implements Bound {}

  @Override
  public Batch execute(Execution execution) {
    WindowRows rows = new WindowRows(this, input.execute(execution), execution);
    return rows.sorted.appendColumns(
        new Batch(
            rows.sorted.rowCount, calls.size(), index -> rows.evaluateCall(calls.get(index))));
  }

  @Override
  public Operator replaceInputs(UnaryOperator<Operator> replacer) {
    return new Window(replacer.apply(input), partition, order, frame, calls);
  }

  /** Returns the scalars of its calls and bounds. */
  List<Scalar> listScalars() {
    List<Scalar> scalars = new ArrayList<>();
    calls.forEach(call -> scalars.addAll(call.arguments));
    for (Bound bound : Arrays.asList(frame.start, frame.end)) {
      if (bound instanceof ValueOffset offset) {
        scalars.add(offset.movedKey);
      }
    }
    return scalars;
  }
}
