package io.snaproll.sql.execute;

import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.Floats;
import io.snaproll.sql.value.Numbers;
import io.snaproll.sql.value.SqlType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Groups its input by the first {@code keyCount} columns, and returns these and the result of each
 * call. Every call skips NULLs, so FILTER and {@code COUNT(*)} are expressed by its argument.
 * Immutable.
 */
public record Aggregate(Operator input, int keyCount, List<Call> calls) implements Operator {
  /** The aggregate functions. AVG is a quotient of two. */
  public enum Kind {
    COUNT,
    SUM,
    MIN,
    MAX,
    PERCENTILE_DISC,
    PERCENTILE_CONT
  }

  /** {@code fraction} is the constant of a percentile. */
  public record Call(
      Kind kind, SqlType type, SortKey argument, boolean isDistinct, @Nullable Scalar fraction) {
    public Call(Kind kind, SqlType type, int column, boolean isDistinct) {
      this(kind, type, new SortKey(column, kind == Kind.MAX, false), isDistinct, null);
    }
  }

  @Override
  public Batch execute(Execution execution) {
    Batch rows = input.execute(execution);
    List<Vector> keys = new ArrayList<>();
    while (keys.size() < keyCount) {
      keys.add(rows.getColumn(keys.size()));
    }
    Grouping keyGroups = Grouping.of(keys, rows.rowCount, execution);
    // Without GROUP BY there is one group, even of no rows.
    Grouping groups = keyCount == 0 ? new Grouping(keyGroups.ids(), 1) : keyGroups;
    int[] firstRows = keyGroups.listFirstRows(execution);
    return new Batch(
        groups.groupCount(),
        keyCount + calls.size(),
        column ->
            column < keyCount
                ? keys.get(column).select(firstRows, execution)
                : evaluateCall(calls.get(column - keyCount), rows, groups, execution));
  }

  @Override
  public Operator replaceInputs(UnaryOperator<Operator> replacer) {
    return new Aggregate(replacer.apply(input), keyCount, calls);
  }

  private static Vector evaluateCall(Call call, Batch rows, Grouping allRows, Execution execution) {
    Vector values = rows.getColumn(call.argument.column());
    Grouping groups = allRows;
    if (call.isDistinct) {
      int[] firstRows =
          allRows.refine(Grouping.of(values, execution), execution).listFirstRows(execution);
      values = values.select(firstRows, execution);
      groups = new Grouping(Selections.compose(allRows.ids(), firstRows), allRows.groupCount());
    }
    return switch (call.kind) {
      case COUNT -> countValues(values, groups, execution);
      case SUM -> sumValues(call.type, values, groups, execution);
      case MIN, MAX -> findExtremes(call, values, groups, execution);
      case PERCENTILE_DISC, PERCENTILE_CONT -> findPercentiles(call, values, groups, execution);
    };
  }

  private static Vector countValues(Vector values, Grouping groups, Execution execution) {
    long[] counts = execution.allocateLongs(groups.groupCount());
    for (int row = 0; row < values.size(); row++) {
      counts[groups.ids()[row]] += values.isNull(row) ? 0 : 1;
    }
    return Vector.ofLongs(SqlType.BIGINT, counts);
  }

  private static Vector sumValues(
      SqlType type, Vector values, Grouping groups, Execution execution) {
    long[] longs = values.isBoxed ? null : trySumLongs(values.longs, groups, execution);
    if (longs != null) {
      return Vector.ofLongs(type, longs, values.scale);
    }
    execution.reserve(groups.groupCount(), Execution.BOXED_BYTES);
    @Nullable Object[] sums = new Object[groups.groupCount()];
    for (int row = 0; row < values.size(); row++) {
      execution.checkActivePeriodically();
      Object value = values.getValue(row);
      int id = groups.ids()[row];
      if (value != null) {
        BigDecimal number = Numbers.toDecimal(value);
        sums[id] = sums[id] instanceof BigDecimal sum ? sum.add(number) : number;
      }
    }
    return convertSums(type, sums, execution);
  }

  /** The SUM of small integers is a BIGINT. */
  static Vector convertSums(SqlType type, @Nullable Object[] sums, Execution execution) {
    for (int i = 0; type != SqlType.NUMERIC && i < sums.length; i++) {
      sums[i] = sums[i] instanceof BigDecimal sum ? Numbers.toInteger(sum, type) : null;
    }
    return Vector.ofValues(type, sums, execution);
  }

  private static long @Nullable [] trySumLongs(
      long[] values, Grouping groups, Execution execution) {
    long[] sums = execution.allocateLongs(groups.groupCount());
    Arrays.fill(sums, Vector.NULL);
    int[] ids = groups.ids();
    for (int row = 0; row < values.length; row++) {
      long value = values[row];
      if (value != Vector.NULL) {
        long previous = sums[ids[row]] == Vector.NULL ? 0 : sums[ids[row]];
        long sum = previous + value;
        if (((previous ^ sum) & (value ^ sum)) < 0 || sum == Vector.NULL) {
          return null;
        }
        sums[ids[row]] = sum;
      }
    }
    return sums;
  }

  /** Of equal values it takes the last, as PostgreSQL does. */
  private static Vector findExtremes(
      Call call, Vector values, Grouping groups, Execution execution) {
    long[] ranks = call.argument.computeRanks(values, execution);
    int[] rows = execution.allocateInts(groups.groupCount());
    Arrays.fill(rows, -1);
    for (int row = 0; row < ranks.length; row++) {
      int id = groups.ids()[row];
      rows[id] = rows[id] < 0 || ranks[row] <= ranks[rows[id]] ? row : rows[id];
    }
    return values.select(rows, execution);
  }

  private static Vector findPercentiles(
      Call call, Vector values, Grouping groups, Execution execution) {
    if (!(execution.evaluateConstant(Objects.requireNonNull(call.fraction))
            instanceof Long fraction)
        || !Floats.isFraction(fraction)) {
      throw SqlState.NUMERIC_VALUE_OUT_OF_RANGE.createError("a percentile is not from 0 to 1");
    }
    long[] ranks = call.argument.computeRanks(values, execution);
    int[] present = Selections.findNulls(values, false, execution);
    int[] starts = groups.computeStarts(present, execution);
    int[] rows = groups.orderRows(present, starts, execution);
    long[] groupedRanks = Vector.ofLongs(values.type, ranks).select(rows, execution).longs;
    boolean isDiscrete = call.kind == Kind.PERCENTILE_DISC;
    int[] resultRows = execution.allocateInts(isDiscrete ? groups.groupCount() : 0);
    long[] results = execution.allocateLongs(isDiscrete ? 0 : groups.groupCount());
    Arrays.fill(resultRows, -1);
    Arrays.fill(results, Vector.NULL);
    long sign = call.argument.isDescending() ? -1 : 1;
    for (int id = 0; id < groups.groupCount(); id++) {
      int start = starts[id];
      int end = starts[id + 1];
      int count = end - start;
      if (count > 0 && isDiscrete) {
        int index = start + Floats.findDiscreteIndex(fraction, count);
        long rank = Sorter.selectValue(groupedRanks, start, end, index);
        while (ranks[rows[start]] != rank) {
          start++;
        }
        resultRows[id] = rows[start];
      } else if (count > 0) {
        int lower = start + Floats.findContinuousIndex(fraction, count, false);
        int upper = start + Floats.findContinuousIndex(fraction, count, true);
        long first = Sorter.selectValue(groupedRanks, start, end, lower);
        // The selection has left the later values behind the lower one.
        long second = Arrays.stream(groupedRanks, upper, end).min().orElseThrow();
        results[id] = Floats.interpolate(fraction, count, sign * first, sign * second);
      }
    }
    return isDiscrete ? values.select(resultRows, execution) : Vector.ofLongs(call.type, results);
  }
}
