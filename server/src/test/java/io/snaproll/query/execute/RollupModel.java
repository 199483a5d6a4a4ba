package io.snaproll.query.execute;

import static java.nio.charset.StandardCharsets.UTF_8;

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
  record Fact(View view, List<Object> dimensions, long[] accumulators) {
    static Fact of(View view, Contribution contribution) {
      List<Object> dimensions = new ArrayList<>();
      for (int i = 0; i < view.dimensions().size(); i++) {
        Object value =
            view.dimensions().get(i).type().isVarchar()
                ? new String(contribution.getBytes(i), UTF_8)
                : (Object) contribution.getLong(i);
        dimensions.add(contribution.isNull(i) ? null : value);
      }
      return new Fact(view, dimensions, contribution.accumulators().clone());
    }
  }

  private final View view;
  private final Random random;
  private final StringJoiner parameters = new StringJoiner("&");
  private final List<Integer> groupBy = new ArrayList<>();
  private final List<String> columnNames = new ArrayList<>();
  private final List<ColumnType> columnTypes = new ArrayList<>();
  private Predicate<Fact> filter;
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
      if (random.nextBoolean()
          || (narrow && random.nextBoolean())
          || (i == view.unitDimensionIndex() && !singleValue)) {
        groupBy.add(i);
      }
    }
    Collections.shuffle(groupBy, random);
    for (int dimension : groupBy) {
      columnNames.add(view.dimensions().get(dimension).name());
      columnTypes.add(view.dimensions().get(dimension).type());
    }
    parameters.add("group_by=" + String.join(",", columnNames));
    for (Measure measure : view.measures()) {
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

  String computeJson(List<Fact> facts) {
    Map<List<Object>, BigInteger[]> groups = new HashMap<>();
    for (Fact fact : facts.stream().filter(filter).toList()) {
      BigInteger[] sums =
          groups.computeIfAbsent(
              groupBy.stream().map(fact.dimensions()::get).toList(),
              _ ->
                  Collections.nCopies(view.accumulatorCount(), BigInteger.ZERO)
                      .toArray(BigInteger[]::new));
      Arrays.setAll(sums, i -> sums[i].add(BigInteger.valueOf(fact.accumulators()[i])));
    }
    List<List<Object>> rows = new ArrayList<>();
    groups.forEach(
        (key, sums) -> {
          List<Object> row = new ArrayList<>(key);
          for (Measure measure : view.measures()) {
            int countIndex = measure.nonNullCountIndex();
            boolean isNull = countIndex >= 0 && sums[countIndex].signum() == 0;
            row.add(isNull ? null : sums[measure.accumulatorIndex()]);
          }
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
            case BigInteger sum -> new BigDecimal(sum, type.scale()).toPlainString();
            case String text -> JsonMapper.shared().writeValueAsString(text);
            case null, default -> "null";
          });
    }
    return cells.toString();
  }
}
