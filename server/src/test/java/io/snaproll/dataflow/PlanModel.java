package io.snaproll.dataflow;

import static java.util.Objects.requireNonNull;

import io.snaproll.schema.Measure;
import io.snaproll.schema.Scalar;
import io.snaproll.schema.ViewPlan;
import io.snaproll.schema.ViewPlan.Arrangement;
import io.snaproll.schema.ViewPlan.Flow;
import io.snaproll.schema.ViewPlan.JoinType;
import io.snaproll.schema.ViewPlan.Source;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Recomputes the view of one of {@link PlanGenerator}'s plans from the tables' rows, by the letter
 * of {@link ViewPlan}. It shares no code with the operators or the expression compiler. A value is
 * a Long, a String, a BigDecimal or a {@link Special}.
 */
final class PlanModel {
  enum Special {
    ERROR,
    NULL
  }

  /** {@code cells} has the accumulators by the dimensions. */
  record Result(Map<List<Object>, List<BigInteger>> cells, long viewErrorCount) {}

  private static final Comparator<List<Object>> LAST_VALUE_ORDER =
      Comparator.<List<Object>>comparingInt(
              row -> List.of(Special.ERROR, Special.NULL).indexOf(row.getLast()))
          .thenComparingLong(row -> row.getLast() instanceof Long number ? number : 0);

  private final List<Collection<List<Object>>> tables;
  private final Map<Integer, Arrangement> arrangementsById = new HashMap<>();
  private final Map<Integer, Map<List<Object>, Long>> rowsByArrangementId = new HashMap<>();
  private final Map<Source, Map<List<Object>, Long>> rowsBySource = new HashMap<>();
  private final boolean limitsRanks;
  private long viewErrorCount;

  private PlanModel(List<Collection<List<Object>>> tables, boolean limitsRanks) {
    this.limitsRanks = limitsRanks;
    this.tables = tables;
  }

  static Result computeView(ViewPlan plan, List<Collection<List<Object>>> tables) {
    return computeView(plan, tables, true);
  }

  /** Without {@code limitsRanks}, a partition has any number of ranked rows, as in SQL. */
  static Result computeView(
      ViewPlan plan, List<Collection<List<Object>>> tables, boolean limitsRanks) {
    PlanModel model = new PlanModel(tables, limitsRanks);
    plan.arrangements().forEach(model::computeArrangement);
    Map<List<Object>, List<BigInteger>> cells = new HashMap<>();
    plan.output().flows().forEach(flow -> model.addFlow(flow, true, flow.columns().size(), cells));
    return new Result(cells, model.viewErrorCount);
  }

  static void addSums(
      Map<List<Object>, List<BigInteger>> cells, List<Object> key, long[] addends, long weight) {
    List<BigInteger> sums =
        cells.computeIfAbsent(
            key, _ -> new ArrayList<>(Collections.nCopies(addends.length, BigInteger.ZERO)));
    for (int i = 0; i < addends.length; i++) {
      BigInteger product = BigInteger.valueOf(addends[i]).multiply(BigInteger.valueOf(weight));
      sums.set(i, sums.get(i).add(product));
    }
    if (sums.stream().allMatch(BigInteger.ZERO::equals)) {
      cells.remove(key);
    }
  }

  private void computeArrangement(Arrangement arrangement) {
    Map<List<Object>, List<BigInteger>> entries = new HashMap<>();
    int strictCount =
        arrangement.isGrouped()
            ? arrangement.fields().size()
            : arrangement.keyColumnCount() + arrangement.sortOrders().size();
    arrangement.flows().forEach(flow -> addFlow(flow, false, strictCount, entries));
    Map<List<Object>, Long> rows = new HashMap<>();
    entries.forEach(
        (fields, sums) -> {
          List<Object> row = new ArrayList<>(fields);
          arrangement.measures().forEach(measure -> row.add(computeMeasure(measure, sums)));
          rows.put(row, arrangement.isGrouped() ? 1 : sums.getFirst().longValueExact());
        });
    arrangementsById.put(arrangement.id(), arrangement);
    rowsByArrangementId.put(arrangement.id(), rows);
  }

  private static Object computeMeasure(Measure measure, List<BigInteger> sums) {
    if (sums.getLast().signum() != 0) {
      return Special.ERROR;
    }
    if (measure.nonNullCountIndex() >= 0 && sums.get(measure.nonNullCountIndex()).signum() == 0) {
      return Special.NULL;
    }
    BigInteger sum = sums.get(measure.accumulatorIndex());
    if (measure.rule() != Measure.Rule.AVERAGE) {
      return sum.bitLength() < Long.SIZE ? sum.longValue() : Special.ERROR;
    }
    BigDecimal count = new BigDecimal(sums.get(measure.nonNullCountIndex()));
    BigDecimal average = new BigDecimal(sum).divide(count, 6, RoundingMode.HALF_UP);
    return average.unscaledValue().bitLength() < Long.SIZE ? average : Special.ERROR;
  }

  /** The first {@code strictCount} columns cannot store an error value. */
  private void addFlow(
      Flow flow, boolean isOutput, int strictCount, Map<List<Object>, List<BigInteger>> entries) {
    getRows(flow.source())
        .forEach(
            (row, weight) -> {
              Object filter = evaluate(flow.filter().expression(), row);
              if (filter != Special.ERROR && !filter.equals(1L)) {
                return;
              }
              List<Object> columns = evaluateAll(flow.columns(), row);
              if (columns.subList(0, strictCount).contains(Special.ERROR)
                  || (filter == Special.ERROR && !isOutput)) {
                viewErrorCount += weight;
                return;
              }
              List<Object> values = evaluateAll(flow.addends(), row);
              boolean fails = filter == Special.ERROR || values.contains(Special.ERROR);
              long[] addends = new long[values.size() + 2];
              addends[0] = 1;
              for (int i = 0; i < values.size() && !fails; i++) {
                addends[i + 1] = values.get(i) instanceof Long number ? number : 0;
              }
              addends[addends.length - 1] = fails ? 1 : 0;
              addSums(entries, columns, addends, weight);
            });
  }

  private Map<List<Object>, Long> getRows(Source source) {
    return rowsBySource.computeIfAbsent(source, this::computeRows);
  }

  private Map<List<Object>, Long> computeRows(Source source) {
    Map<List<Object>, Long> rows = new HashMap<>();
    switch (source) {
      case ViewPlan.Scan(int tableId) -> tables.get(tableId).forEach(row -> rows.put(row, 1L));
      case ViewPlan.Read(int id) -> rows.putAll(getArrangedRows(id));
      case ViewPlan.Extreme(int id, boolean isGreatest) -> {
        for (List<List<Object>> sorted : sortRowsByKey(id)) {
          boolean hasError = sorted.getLast().getLast() == Special.ERROR;
          rows.put(isGreatest || hasError ? sorted.getLast() : sorted.getFirst(), 1L);
        }
      }
      case ViewPlan.Lag(int id) -> {
        for (List<List<Object>> sorted : sortRowsByKey(id)) {
          for (int i = 0; i < sorted.size(); i++) {
            Object previous = i == 0 ? Special.NULL : sorted.get(i - 1).getLast();
            rows.put(concatenate(sorted.get(i), List.of(previous)), 1L);
          }
        }
      }
      case ViewPlan.Rank rank -> addRankedRows(rank, rows);
      case ViewPlan.Join join -> addJoinedRows(join, rows);
    }
    return rows;
  }

  private void addRankedRows(ViewPlan.Rank rank, Map<List<Object>, Long> rows) {
    Arrangement arrangement = getArrangement(rank.arrangementId());
    int keyCount = arrangement.keyColumnCount();
    Comparator<List<Object>> order = (_, _) -> 0;
    for (int i = 0; i < arrangement.sortOrders().size(); i++) {
      int index = keyCount + i;
      ViewPlan.SortOrder direction = arrangement.sortOrders().get(i);
      order = order.thenComparing(row -> row.get(index), (a, b) -> compareSorted(a, b, direction));
    }
    Comparator<List<Object>> storedOrder = order;
    for (int i = keyCount + arrangement.sortOrders().size(); i < arrangement.fields().size(); i++) {
      int index = i;
      storedOrder = storedOrder.thenComparing(row -> row.get(index), PlanModel::compareStored);
    }
    Map<List<Object>, List<List<Object>>> partitions = new HashMap<>();
    getArrangedRows(rank.arrangementId())
        .forEach(
            (row, weight) ->
                partitions
                    .computeIfAbsent(row.subList(0, keyCount), _ -> new ArrayList<>())
                    .addAll(Collections.nCopies(Math.toIntExact(weight), row)));
    for (List<List<Object>> partition : partitions.values()) {
      partition.sort(storedOrder);
      long value = 0;
      for (int i = 0; i < partition.size(); i++) {
        boolean isPeer = i > 0 && order.compare(partition.get(i - 1), partition.get(i)) == 0;
        value =
            switch (rank.function()) {
              case ROW_NUMBER -> i + 1;
              case RANK -> isPeer ? value : i + 1;
              case DENSE_RANK -> isPeer ? value : value + 1;
            };
        if (value <= rank.maxRank() && (i < rank.maxRowCount() || !limitsRanks)) {
          rows.merge(concatenate(partition.get(i), List.of(value)), 1L, Long::sum);
        }
        viewErrorCount += value <= rank.maxRank() && i == rank.maxRowCount() ? 1 : 0;
      }
    }
  }

  private static int compareSorted(Object first, Object second, ViewPlan.SortOrder order) {
    if (first == Special.NULL || second == Special.NULL) {
      int nullsLast = Boolean.compare(first == Special.NULL, second == Special.NULL);
      return order.nullsFirst() ? -nullsLast : nullsLast;
    }
    int ascending =
        first instanceof Long number
            ? number.compareTo((Long) second)
            : ((String) first).compareTo((String) second);
    return order.descends() ? -ascending : ascending;
  }

  /** Stored text is ordered by the encoding of its length, and the UUID, of 36, follows all. */
  private static int compareStored(Object first, Object second) {
    return Comparator.comparingInt(value -> List.of(Special.ERROR, Special.NULL).indexOf(value))
        .thenComparingLong(
            value ->
                switch (value) {
                  case Long number -> number;
                  case String text -> List.of(5_000, 252, 36).indexOf(text.length());
                  default -> 0;
                })
        .thenComparing(Object::toString)
        .compare(first, second);
  }

  private void addJoinedRows(ViewPlan.Join join, Map<List<Object>, Long> rows) {
    int keyCount = getArrangement(join.leftId()).keyColumnCount();
    Map<List<Object>, Long> unmatchedLeft = new HashMap<>(getArrangedRows(join.leftId()));
    Map<List<Object>, Long> unmatchedRight = new HashMap<>(getArrangedRows(join.rightId()));
    for (Map.Entry<List<Object>, Long> left : getArrangedRows(join.leftId()).entrySet()) {
      List<Object> key = left.getKey().subList(0, keyCount);
      for (Map.Entry<List<Object>, Long> right : getArrangedRows(join.rightId()).entrySet()) {
        if (key.contains(Special.NULL) || !key.equals(right.getKey().subList(0, keyCount))) {
          continue;
        }
        List<Object> pair = concatenate(left.getKey(), right.getKey());
        Object condition = evaluate(join.condition().expression(), pair);
        long weight = left.getValue() * right.getValue();
        viewErrorCount += condition == Special.ERROR ? weight : 0;
        if (condition.equals(1L)) {
          rows.merge(pair, weight, Long::sum);
          unmatchedLeft.remove(left.getKey());
          unmatchedRight.remove(right.getKey());
        }
      }
    }
    if (join.type() != JoinType.INNER) {
      unmatchedLeft.forEach(
          (row, weight) ->
              rows.merge(concatenate(row, listNulls(join.rightId())), weight, Long::sum));
    }
    if (join.type() == JoinType.FULL) {
      unmatchedRight.forEach(
          (row, weight) ->
              rows.merge(concatenate(listNulls(join.leftId()), row), weight, Long::sum));
    }
  }

  private Collection<List<List<Object>>> sortRowsByKey(int id) {
    return getArrangedRows(id).keySet().stream()
        .sorted(LAST_VALUE_ORDER)
        .collect(Collectors.groupingBy(row -> row.subList(0, row.size() - 1)))
        .values();
  }

  private List<Object> listNulls(int id) {
    Arrangement arrangement = getArrangement(id);
    return Collections.nCopies(
        arrangement.fields().size() + arrangement.measures().size(), Special.NULL);
  }

  private Arrangement getArrangement(int id) {
    return requireNonNull(arrangementsById.get(id));
  }

  private Map<List<Object>, Long> getArrangedRows(int id) {
    return requireNonNull(rowsByArrangementId.get(id));
  }

  private static List<Object> concatenate(List<Object> first, List<Object> second) {
    List<Object> row = new ArrayList<>(first);
    row.addAll(second);
    return row;
  }

  private static List<Object> evaluateAll(List<Scalar> values, List<Object> row) {
    return values.stream().map(value -> evaluate(value.expression(), row)).toList();
  }

  private static Object evaluate(Expression node, List<Object> row) {
    return switch (node) {
      case Expression.Slot(int index) -> row.get(index);
      case Expression.BooleanLiteral(boolean value) -> value ? 1L : 0L;
      case Expression.NumberLiteral(String text) -> Long.valueOf(text);
      case Expression.StringLiteral(String text) -> text;
      case Call call ->
          evaluateCall(call, call.operands().stream().map(next -> evaluate(next, row)).toList());
      default -> node;
    };
  }

  private static Object evaluateCall(Call call, List<Object> operands) {
    if (operands.contains(Special.ERROR)) {
      return Special.ERROR;
    }
    Object first = operands.getFirst();
    return switch (call.operator()) {
      case IS_NULL -> first == Special.NULL ? 1L : 0L;
      case COALESCE -> first == Special.NULL ? operands.getLast() : first;
      default -> operands.contains(Special.NULL) ? Special.NULL : evaluateNumbers(call, operands);
    };
  }

  private static Object evaluateNumbers(Call call, List<Object> operands) {
    BigDecimal first = new BigDecimal(operands.getFirst().toString());
    BigDecimal second = BigDecimal.valueOf(operands.getLast() instanceof Long number ? number : 0);
    BigDecimal result =
        switch (call.operator()) {
          case NOT -> BigDecimal.ONE.subtract(first);
          case NEGATE -> first.negate();
          case ADD -> first.add(second);
          case MULTIPLY -> first.multiply(second);
          case ROUND, CAST -> first.setScale(0, RoundingMode.HALF_UP);
          case AT_MOST -> first.compareTo(second) <= 0 ? BigDecimal.ONE : BigDecimal.ZERO;
          case NOT_EQUAL -> first.compareTo(second) == 0 ? BigDecimal.ZERO : BigDecimal.ONE;
          default -> throw new IllegalArgumentException("the model lacks " + call.operator());
        };
    if (result.unscaledValue().bitLength() >= Long.SIZE) {
      return Special.ERROR;
    }
    return result.scale() == 0 ? (Object) result.longValue() : result;
  }
}
