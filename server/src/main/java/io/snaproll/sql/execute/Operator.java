package io.snaproll.sql.execute;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A step of a plan, which computes all its rows at once. The order of its rows follows from that of
 * its inputs, so a statement has one result at a snapshot. Immutable.
 */
public interface Operator {
  Batch execute(Execution execution);

  /** Returns this step over other inputs. It does not enter the subqueries of its scalars. */
  Operator replaceInputs(UnaryOperator<Operator> replacer);

  /** A step without an input of its own. */
  interface Leaf extends Operator {
    @Override
    default Operator replaceInputs(UnaryOperator<Operator> replacer) {
      return this;
    }
  }

  /** The rows of a view, which the caller supplies. */
  record Scan(int viewIndex, int columnCount, int shardColumn) implements Leaf {
    @Override
    public Batch execute(Execution execution) {
      return execution.getRows(this);
    }
  }

  /**
   * The rows that {@code fragment} has for each part of {@code scan}, which the caller supplies.
   */
  record Exchange(Scan scan, Operator fragment) implements Leaf {
    @Override
    public Batch execute(Execution execution) {
      return execution.getRows(this);
    }
  }

  /** A list of rows, each with a scalar for each column; there is at least one. */
  record Rows(List<List<Scalar>> rows) implements Leaf {
    @Override
    public Batch execute(Execution execution) {
      List<Batch> parts = new ArrayList<>();
      for (List<Scalar> row : rows) {
        parts.add(Project.evaluateAll(row, Batch.ONE_ROW, execution));
      }
      return Batch.concatenate(parts, execution);
    }
  }

  /** One column of values in the form of {@link SqlType}, such as those of an array. */
  record Elements(SqlType type, Function<Execution, List<@Nullable Object>> values)
      implements Leaf {
    @Override
    public Batch execute(Execution execution) {
      List<@Nullable Object> elements = values.apply(execution);
      execution.reserve(elements.size(), Execution.BOXED_BYTES);
      return Batch.of(
          elements.size(), List.of(Vector.ofValues(type, elements.toArray(), execution)));
    }
  }

  /** Runs its input once, however often it is read. */
  record Shared(Operator input) implements Leaf {
    @Override
    public Batch execute(Execution execution) {
      return execution.getRows(this);
    }
  }

  record Filter(Operator input, List<Scalar> conditions) implements Operator {
    @Override
    public Batch execute(Execution execution) {
      Batch rows = input.execute(execution);
      return Selections.restrict(rows, findMatches(rows, conditions, execution), execution);
    }

    static int[] findMatches(Batch rows, List<Scalar> conditions, Execution execution) {
      int[] matches = Selections.listAll(rows.rowCount, execution);
      for (Scalar condition : conditions) {
        Vector tests = condition.evaluate(Selections.restrict(rows, matches, execution), execution);
        matches = Selections.compose(matches, Selections.findRows(tests.longs, 1, true, execution));
      }
      return matches;
    }

    @Override
    public Operator replaceInputs(UnaryOperator<Operator> replacer) {
      return new Filter(replacer.apply(input), conditions);
    }
  }

  /** If {@code keepsInput}, the outputs follow the columns of the input. */
  record Project(Operator input, List<Scalar> outputs, boolean keepsInput) implements Operator {
    @Override
    public Batch execute(Execution execution) {
      Batch rows = input.execute(execution);
      Batch results = evaluateAll(outputs, rows, execution);
      return keepsInput ? rows.appendColumns(results) : results;
    }

    static Batch evaluateAll(List<Scalar> scalars, Batch rows, Execution execution) {
      return new Batch(
          rows.rowCount, scalars.size(), column -> scalars.get(column).evaluate(rows, execution));
    }

    @Override
    public Operator replaceInputs(UnaryOperator<Operator> replacer) {
      return new Project(replacer.apply(input), outputs, keepsInput);
    }
  }

  /** Keeps the first of the rows that are equal in {@code keyColumns}. */
  record Distinct(Operator input, List<Integer> keyColumns) implements Operator {
    @Override
    public Batch execute(Execution execution) {
      Batch rows = input.execute(execution);
      Grouping groups =
          Grouping.of(Lists.transform(keyColumns, rows::getColumn), rows.rowCount, execution);
      return Selections.restrict(rows, groups.listFirstRows(execution), execution);
    }

    @Override
    public Operator replaceInputs(UnaryOperator<Operator> replacer) {
      return new Distinct(replacer.apply(input), keyColumns);
    }
  }

  /** Orders the rows, and returns those before the end of {@code range}. */
  record Sort(Operator input, List<SortKey> keys, Range range) implements Operator {
    @Override
    public Batch execute(Execution execution) {
      Batch rows = input.execute(execution);
      int endRow = (int) Math.min(rows.rowCount, range.evaluateEnd(execution));
      if (endRow > 0 && endRow < rows.rowCount / 2) {
        long[] ranks = computeRanks(keys.subList(0, 1), rows, execution).getFirst();
        rows = rows.select(Sorter.findLeadingRows(ranks, endRow, execution), execution);
      }
      int[] order = Sorter.sortRows(computeRanks(keys, rows, execution), rows.rowCount, execution);
      return rows.select(Arrays.copyOf(order, endRow), execution);
    }

    static List<long[]> computeRanks(List<SortKey> keys, Batch rows, Execution execution) {
      List<long[]> ranks = new ArrayList<>();
      keys.forEach(key -> ranks.add(key.computeRanks(rows.getColumn(key.column()), execution)));
      return ranks;
    }

    @Override
    public Operator replaceInputs(UnaryOperator<Operator> replacer) {
      return new Sort(replacer.apply(input), keys, range);
    }
  }

  record Limit(Operator input, Range range) implements Operator {
    @Override
    public Batch execute(Execution execution) {
      return range.selectRows(input.execute(execution), 0, execution);
    }

    @Override
    public Operator replaceInputs(UnaryOperator<Operator> replacer) {
      return new Limit(replacer.apply(input), range);
    }
  }

  /** UNION ALL of inputs that have the same types. */
  record Append(List<Operator> inputs) implements Operator {
    @Override
    public Batch execute(Execution execution) {
      return Batch.concatenate(
          inputs.stream().map(input -> input.execute(execution)).toList(), execution);
    }

    @Override
    public Operator replaceInputs(UnaryOperator<Operator> replacer) {
      return new Append(inputs.stream().map(replacer).toList());
    }
  }

  /** OFFSET and LIMIT: constants of type BIGINT, which are NULL if they are absent. */
  record Range(Scalar offset, Scalar limit) {
    public static final Range ALL =
        new Range(Scalar.ofValue(SqlType.BIGINT, null), Scalar.ofValue(SqlType.BIGINT, null));

    /** Returns OFFSET plus LIMIT. */
    public long evaluateEnd(Execution execution) {
      return LongMath.saturatedAdd(
          evaluateCount(offset, 0, execution), evaluateCount(limit, Long.MAX_VALUE, execution));
    }

    /**
     * Returns those of {@code rows} that are in the range, if {@code firstRow} rows precede them.
     */
    public Batch selectRows(Batch rows, long firstRow, Execution execution) {
      return rows.selectRange(
          Math.clamp(evaluateCount(offset, 0, execution) - firstRow, 0, rows.rowCount),
          Math.clamp(evaluateEnd(execution) - firstRow, 0, rows.rowCount),
          execution);
    }

    private static long evaluateCount(Scalar count, long defaultCount, Execution execution) {
      long value = execution.evaluateConstant(count) instanceof Long number ? number : defaultCount;
      if (value < 0) {
        throw SqlState.INVALID_PARAMETER_VALUE.createError(
            "LIMIT and OFFSET must not be negative; got " + value);
      }
      return value;
    }
  }
}
