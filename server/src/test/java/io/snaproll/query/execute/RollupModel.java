package io.snaproll.query.execute;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.common.ErrorCode;
import io.snaproll.query.RollupFixture;
import io.snaproll.query.RuleViews;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.Measure;
import io.snaproll.schema.ValueText;
import io.snaproll.schema.View;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;

/** A random query, and its answer computed naively from live rows with BigInteger. */
final class RollupModel {
  /** A live row's contribution. A dimension is a Long, a String or null. */
  record Fact(View view, List<Object> dimensions, long[] accumulators, Object[] row) {
    static Fact of(RollupFixture fixture, View view, Object[] row) {
      Contribution contribution = fixture.evaluateRow(view, row);
      return new Fact(
          view,
          RuleViews.listDimensions(view, contribution),
          contribution.accumulators().clone(),
          row);
    }
  }

  private final View view;
  private final Random random;
  private final StringJoiner parameters = new StringJoiner("&");
  private final List<Integer> groupBy = new ArrayList<>();
  private final List<String> columnNames = new ArrayList<>();
  private final List<ColumnType> columnTypes = new ArrayList<>();
  private final List<Measure> measures;
  private final List<Integer> mergedDimensions = new ArrayList<>();
  private final List<Integer> listedDimensions = new ArrayList<>();
  private Predicate<Fact> filter;
  private Predicate<Fact> firstDimensionFilter = _ -> true;
  private Comparator<List<Object>> order = (_, _) -> 0;
  private int limit = Integer.MAX_VALUE;

  /**
   * Draws a query whose filter values come from {@code samples}, which are facts of the view. With
   * {@code narrow} it is probably a point query.
   */
  RollupModel(View view, List<Fact> samples, Random random, boolean narrow) {
    this.view = view;
    this.random = random;
    filter = fact -> fact.view().equals(view);
    for (int i = 0; i < view.dimensions().size(); i++) {
      boolean singleValue =
          narrow ? drawNarrowFilter(i, samples) : drawFilter(i, samples, random.nextInt(8));
      firstDimensionFilter = i == 0 ? filter : firstDimensionFilter;
      if (random.nextBoolean()
          || (narrow && random.nextBoolean())
          || (i == view.unitDimensionIndex() && !singleValue)) {
        groupBy.add(i);
      } else if (!singleValue) {
        mergedDimensions.add(i);
      }
    }
    Collections.shuffle(groupBy, random);
    for (int dimension : groupBy) {
      columnNames.add(view.dimensions().get(dimension).name());
      columnTypes.add(view.dimensions().get(dimension).type());
    }
    parameters.add("group_by=" + String.join(",", columnNames));
    measures = new ArrayList<>(view.measures());
    if (view.errorCountIndex() >= 0 && random.nextInt(4) > 0) {
      Collections.shuffle(measures, random);
      int count = random.nextInt(groupBy.isEmpty() ? 1 : 0, Math.min(4, measures.size() + 1));
      measures.subList(count, measures.size()).clear();
    }
    if (!measures.equals(view.measures())) {
      parameters.add("measures=" + String.join(",", measures.stream().map(Measure::name).toList()));
    }
    for (Measure measure : measures) {
      columnNames.add(measure.name());
      columnTypes.add(measure.type());
    }
    drawOrder(narrow && random.nextBoolean() ? 0 : random.nextInt(3));
    if (random.nextInt(narrow ? 4 : 2) == 0) {
      limit = random.nextInt(random.nextBoolean() ? 4 : 30);
      parameters.add("limit=" + limit);
    }
  }

  String getText() {
    return view.name() + "?" + parameters;
  }

  /** Returns false only if a measure may be inexact under the grouping. */
  boolean mustBeAccepted() {
    return measures.stream()
        .allMatch(
            measure ->
                switch (measure.rule()) {
                  case NONE -> mergedDimensions.isEmpty();
                  case DISTINCT_COUNT ->
                      mergedDimensions.stream()
                          .allMatch(
                              i ->
                                  i == view.rangeDimensionIndex() && !listedDimensions.contains(i));
                  default -> true;
                });
  }

  /** Returns the error that a read of some shard has, or null. */
  ErrorCode findError(List<Fact> facts) {
    if (facts.stream()
        .anyMatch(fact -> RuleViews.hasAmount(fact.row, RuleViews.JOIN_BUDGET_AMOUNT))) {
      return ErrorCode.VIEW_FAILED;
    }
    return facts.stream()
            .anyMatch(
                fact ->
                    RuleViews.hasAmount(fact.row, RuleViews.VIEW_OVERFLOW_AMOUNT)
                        || (RuleViews.hasAmount(fact.row, RuleViews.RANK_LIMIT_AMOUNT)
                            && firstDimensionFilter.test(fact))
                        || (RuleViews.hasAmount(fact.row, RuleViews.CELL_ERROR_AMOUNT)
                            && filter.test(fact)))
        ? ErrorCode.VIEW_OVERFLOW
        : null;
  }

  private BigInteger computeMeasure(Measure measure, List<Fact> group) {
    if (view.errorCountIndex() >= 0) {
      return RuleViews.computeMeasure(measure, group.stream().map(Fact::row).toList());
    }
    int countIndex = measure.nonNullCountIndex();
    return countIndex >= 0 && sumAccumulator(group, countIndex).signum() == 0
        ? null
        : sumAccumulator(group, measure.accumulatorIndex());
  }

  private static BigInteger sumAccumulator(List<Fact> group, int index) {
    return group.stream()
        .map(fact -> BigInteger.valueOf(fact.accumulators()[index]))
        .reduce(BigInteger.ZERO, BigInteger::add);
  }

  String computeJson(List<Fact> facts) {
    Map<List<Object>, List<Fact>> groups = new HashMap<>();
    if (view.dimensions().isEmpty()) {
      groups.put(List.of(), new ArrayList<>());
    }
    for (Fact fact : facts.stream().filter(filter).toList()) {
      groups
          .computeIfAbsent(
              groupBy.stream().map(fact.dimensions()::get).toList(), _ -> new ArrayList<>())
          .add(fact);
    }
    List<List<Object>> rows = new ArrayList<>();
    groups.forEach(
        (key, group) -> {
          List<Object> row = new ArrayList<>(key);
          measures.forEach(measure -> row.add(computeMeasure(measure, group)));
          rows.add(row);
        });
    return "\"columns\":%s,\"rows\":[%s]"
        .formatted(
            JsonMapper.shared().writeValueAsString(columnNames),
            String.join(
                ",", rows.stream().sorted(order).limit(limit).map(this::formatRow).toList()));
  }

  /** Lists shard values or leaves them open, and bounds the time. */
  private boolean drawNarrowFilter(int dimension, List<Fact> samples) {
    if (dimension == view.timeDimensionIndex()
        && random.nextInt(4) > 0
        && drawValue(dimension, samples) instanceof Long time
        && Math.abs(time / view.timeBucketWidth()) < 100_000) {
      long first = time - random.nextInt(50) * view.timeBucketWidth();
      long last = time + random.nextInt(50) * view.timeBucketWidth();
      String name = view.dimensions().get(dimension).name();
      parameters.add(name + ".gte" + encode(dimension, first));
      parameters.add(name + ".lte" + encode(dimension, last));
      filter =
          filter.and(
              fact ->
                  fact.dimensions().get(dimension) instanceof Long value
                      && value >= first
                      && value <= last);
      return false;
    }
    boolean listed =
        dimension == view.timeDimensionIndex()
            || random.nextInt(4) < (dimension == view.shardDimensionIndex() ? 3 : 1);
    return listed && drawFilter(dimension, samples, 1 + random.nextInt(2));
  }

  /**
   * Draws one value ({@code kind} 0 or 1), a list (2), a range (3) or no filter, and returns
   * whether it selects exactly one value.
   */
  private boolean drawFilter(int dimension, List<Fact> samples, int kind) {
    String name = view.dimensions().get(dimension).name();

    List<Object> values = new ArrayList<>();
    int valueCount = kind == 0 || kind == 1 ? 1 : kind == 2 ? 2 + random.nextInt(6) : 0;
    for (int i = 0; i < valueCount; i++) {
      Object value = drawValue(dimension, samples);
      values.add(value);
      parameters.add(value == null ? name + ".is_null=true" : name + encode(dimension, value));
    }
    if (!values.isEmpty()) {
      listedDimensions.add(dimension);
      filter = filter.and(fact -> values.contains(fact.dimensions().get(dimension)));
    }
    for (int i = kind == 3 ? 1 + random.nextInt(3) : kind == 2 ? random.nextInt(2) : 0;
        i > 0;
        i--) {
      Object bound = drawValue(dimension, samples);
      int operator = random.nextInt(4);
      parameters.add(
          bound == null
              ? name + ".is_null=false"
              : name
                  + List.of(".gt", ".gte", ".lt", ".lte").get(operator)
                  + encode(dimension, bound));
      filter = filter.and(fact -> isWithin(fact.dimensions().get(dimension), operator, bound));
    }
    return valueCount == 1;
  }

  private static boolean isWithin(Object value, int operator, Object bound) {
    if (value == null || bound == null) {
      return value != null;
    }
    int order = compareValues(value, bound);
    return List.of(order > 0, order >= 0, order < 0, order <= 0).get(operator);
  }

  private Object drawValue(int dimension, List<Fact> samples) {
    return samples.get(random.nextInt(samples.size())).dimensions().get(dimension);
  }

  private String encode(int dimension, Object value) {
    ColumnType type = view.dimensions().get(dimension).type();
    String text = value instanceof Long number ? ValueText.format(type, number) : (String) value;
    return "=" + URLEncoder.encode(text, UTF_8);
  }

  private void drawOrder(int columnCount) {
    List<Integer> columns =
        new ArrayList<>(IntStream.range(0, columnNames.size()).boxed().toList());
    Collections.shuffle(columns, random);
    StringJoiner orderBy = new StringJoiner(",", "order_by=", "");
    for (int column : columns.subList(0, Math.min(columns.size(), columnCount))) {
      boolean descending = random.nextBoolean();
      orderBy.add((descending ? "-" : "") + columnNames.get(column));
      addOrder(column, descending);
    }
    parameters.add(orderBy.toString());
    IntStream.range(0, groupBy.size()).forEach(column -> addOrder(column, false));
  }

  private void addOrder(int column, boolean descending) {
    Comparator<Object> values = RollupModel::compareValues;
    order =
        order.thenComparing(
            row -> row.get(column), Comparator.nullsLast(descending ? values.reversed() : values));
  }

  private static int compareValues(Object left, Object right) {
    return switch (left) {
      case Long number -> number.compareTo((Long) right);
      case BigInteger sum -> sum.compareTo((BigInteger) right);
      default ->
          Arrays.compareUnsigned(((String) left).getBytes(UTF_8), ((String) right).getBytes(UTF_8));
    };
  }

  private String formatRow(List<Object> row) {
    StringJoiner cells = new StringJoiner(",", "[", "]");
    for (int i = 0; i < row.size(); i++) {
      ColumnType type = columnTypes.get(i);
      String quote = type.isTemporal() ? "\"" : "";
      cells.add(
          switch (row.get(i)) {
            case Long number -> quote + ValueText.format(type, number) + quote;
            case BigInteger time when type.isTemporal() ->
                quote + ValueText.format(type, time.longValueExact()) + quote;
            case BigInteger sum -> new BigDecimal(sum, type.scale()).toPlainString();
            case String text -> JsonMapper.shared().writeValueAsString(text);
            case null, default -> "null";
          });
    }
    return cells.toString();
  }
}
