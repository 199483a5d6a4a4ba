package io.snaproll.sql;

import io.snaproll.runtime.WorkLimits;
import io.snaproll.sql.Expression.Call;
import io.snaproll.sql.Expression.Literal;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** GROUP BY and aggregates over rows that are not yet the groups. Immutable. */
record Grouping(List<Term> keys, List<Aggregate> aggregates) {
  private static final int MAX_AGGREGATE_COUNT = 256;
  private static final Comparator<@Nullable Object> VALUE_ORDER =
      Comparator.nullsLast(Values::compare);

  /** The operand of COUNT(*) is never NULL. */
  record Aggregate(Operator operator, Term operand) {
    SqlType type() {
      return switch (operator) {
        case COUNT, COUNT_DISTINCT -> SqlType.BIGINT;
        case SUM -> operand.type().compareTo(SqlType.BIGINT) < 0 ? SqlType.BIGINT : SqlType.NUMERIC;
        case AVG -> SqlType.NUMERIC;
        default -> operand.type();
      };
    }
  }

  static Grouping compile(List<Expression> keys, List<Call> calls, ExpressionCompiler compiler) {
    if (calls.size() > MAX_AGGREGATE_COUNT) {
      throw SqlState.STATEMENT_TOO_COMPLEX.createError(
          "the statement has more than " + MAX_AGGREGATE_COUNT + " aggregates");
    }
    List<Aggregate> aggregates = new ArrayList<>();
    for (Call call : calls) {
      Expression operand =
          call.operands().isEmpty() ? new Literal(SqlType.BOOLEAN, true) : call.getOperand(0);
      boolean adds = call.operator() == Operator.SUM || call.operator() == Operator.AVG;
      aggregates.add(
          new Aggregate(
              call.operator(),
              adds ? compiler.compileNumber(operand) : compiler.compileValue(operand)));
    }
    return new Grouping(keys.stream().map(compiler::compileValue).toList(), aggregates);
  }

  /** Returns the types of a group's row: its keys, and then its aggregates. */
  List<SqlType> listTypes() {
    return Stream.concat(keys.stream().map(Term::type), aggregates.stream().map(Aggregate::type))
        .toList();
  }

  /** Groups {@code rows} of the frame. Without keys there is one group, even of no rows. */
  RowSet groupRows(int[] rows, Frame frame, WorkLimits limits) {
    Map<@Nullable Object[], Accumulator[]> groups =
        new TreeMap<>((left, right) -> Arrays.compare(left, right, VALUE_ORDER));
    Function<@Nullable Object[], Accumulator[]> groupFactory =
        _ -> {
          Values.reserveMemory(limits, 2 + keys.size() + 2 * aggregates.size());
          return aggregates.stream().map(Accumulator::new).toArray(Accumulator[]::new);
        };
    if (keys.isEmpty()) {
      groups.computeIfAbsent(new Object[0], groupFactory);
    }
    for (int row : rows) {
      limits.checkActivePeriodically();
      frame.row = row;
      @Nullable Object[] key = new Object[keys.size()];
      for (int i = 0; i < key.length; i++) {
        key[i] = keys.get(i).evaluate(frame);
      }
      for (Accumulator accumulator : groups.computeIfAbsent(key, groupFactory)) {
        accumulator.addRow(frame, limits);
      }
    }
    List<@Nullable Object[]> results = new ArrayList<>(groups.size());
    groups.forEach(
        (key, accumulators) -> {
          @Nullable Object[] result = Arrays.copyOf(key, key.length + accumulators.length);
          for (int i = 0; i < accumulators.length; i++) {
            result[key.length + i] = accumulators[i].getResult();
          }
          results.add(result);
        });
    return RowSet.of(results);
  }

  /** The state of one aggregate in one group. */
  private static final class Accumulator {
    private final Aggregate aggregate;
    private final Set<Object> distinctValues;
    private long count;
    private @Nullable Object value;

    Accumulator(Aggregate aggregate) {
      this.aggregate = aggregate;
      distinctValues =
          aggregate.operator() == Operator.COUNT_DISTINCT
              ? new TreeSet<>(Values::compare)
              : Set.of();
    }

    void addRow(Frame frame, WorkLimits limits) {
      Object operand = aggregate.operand().evaluate(frame);
      if (operand == null) {
        return;
      }
      count++;
      switch (aggregate.operator()) {
        case SUM, AVG ->
            value =
                Numbers.apply(
                    Operator.ADD,
                    value == null ? BigDecimal.ZERO : value,
                    operand,
                    aggregate.type());
        case MIN -> value = value == null || Values.compare(operand, value) < 0 ? operand : value;
        case MAX -> value = value == null || Values.compare(operand, value) > 0 ? operand : value;
        case COUNT_DISTINCT -> Values.reserveMemory(limits, distinctValues.add(operand) ? 2 : 0);
        default -> {}
      }
    }

    @Nullable Object getResult() {
      return switch (aggregate.operator()) {
        case COUNT -> count;
        case COUNT_DISTINCT -> (long) distinctValues.size();
        case AVG ->
            value == null ? null : Numbers.apply(Operator.DIVIDE, value, count, SqlType.NUMERIC);
        default -> value;
      };
    }
  }
}
