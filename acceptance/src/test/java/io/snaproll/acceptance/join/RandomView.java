package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.join.Draws.drawItem;
import static java.util.stream.Collectors.joining;

import io.snaproll.acceptance.join.RandomAggregates.Aggregate;
import io.snaproll.acceptance.join.RandomAggregates.Regrouping;
import io.snaproll.acceptance.join.View.Query;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** A random view that the server must accept, which draws queries of itself. Immutable. */
final class RandomView {
  private static final int MAX_SCAN_COUNT = 14;

  private final GroupedSelect select;
  private final String with;
  private final List<RandomView> parents;
  private final int shardIndex;
  private final View view;

  /** It may read {@code earlierViews}. If it {@code mayOverflow}, its reads may get 409. */
  RandomView(
      Random random,
      List<Table> tables,
      List<RandomView> earlierViews,
      String name,
      boolean mayOverflow) {
    RandomSources sources =
        new RandomSources(
            random,
            tables,
            earlierViews.stream().map(other -> other.select.toSource(other.view.name())).toList(),
            mayOverflow);
    GroupedSelect drawn;
    do {
      drawn = sources.drawGroupedSelect(drawItem(random, List.of(0, 1, 1, 2)), true);
    } while (drawn.countScans() > MAX_SCAN_COUNT);
    select = drawn;
    with = sources.formatWith(select.formatSql());
    parents =
        earlierViews.stream()
            .filter(
                other -> RandomSources.mentionsName(with + select.formatSql(), other.view.name()))
            .toList();
    int dimensionCount = select.dimensions().size();
    shardIndex = dimensionCount > 0 && random.nextBoolean() ? random.nextInt(dimensionCount) : 0;
    view =
        new View(
            name,
            dimensionCount == 0 ? "" : "WITH (shard_column = 'd%d')".formatted(shardIndex),
            addDefinitions(select.formatSql()),
            select.listDimensionNames(),
            select.listMeasureNames());
  }

  View getView() {
    return view;
  }

  boolean readsView(RandomView other) {
    return parents.contains(other);
  }

  /** Returns a query that drops dimensions, filters them or keeps the first groups by a measure. */
  Query drawQuery(Random random) {
    List<Value> dimensions = select.dimensions();
    if (dimensions.isEmpty()) {
      return view.selectAllGroups();
    }
    int timeIndex =
        IntStream.range(0, dimensions.size())
            .filter(index -> index != shardIndex && dimensions.get(index).type().isTemporal())
            .findFirst()
            .orElse(-1);
    boolean dropsOnlyTime = random.nextBoolean();
    List<Integer> keptIndexes = new ArrayList<>();
    List<String> conditions = new ArrayList<>();
    StringBuilder parameters = new StringBuilder();
    for (int index = 0; index < dimensions.size(); index++) {
      if (dropsOnlyTime ? index != timeIndex : random.nextBoolean()) {
        keptIndexes.add(index);
      }
      if (random.nextInt(index == timeIndex ? 1 : 4) == 0) {
        addFilters(random, index, !dropsOnlyTime, parameters, conditions);
      }
    }
    String keys = keptIndexes.stream().map(index -> "d" + index).collect(joining(","));
    String sql = select.formatRegroupedSql(keptIndexes, conditions);
    if (!keys.isEmpty() && random.nextInt(3) == 0) {
      String measure = drawItem(random, view.measureNames());
      boolean isDescending = random.nextBoolean();
      parameters.append("&limit=3&order_by=").append(isDescending ? "-" : "").append(measure);
      sql +=
          " ORDER BY %s %s NULLS LAST, %s LIMIT 3"
              .formatted(measure, isDescending ? "DESC" : "ASC", keys);
    }
    boolean isExact =
        keptIndexes.size() == dimensions.size()
            || select.measures().stream()
                .map(Aggregate::regrouping)
                .allMatch(
                    rule ->
                        rule == Regrouping.EXACT
                            || (rule == Regrouping.EXACT_OVER_TIME
                                && dropsOnlyTime
                                && select.having().isEmpty()));
    return new Query(view.name() + "?group_by=" + keys + parameters, addDefinitions(sql), !isExact);
  }

  /** Returns SQL that aggregates the view's rows as they are, whatever their measures are. */
  String drawSql(Random random) {
    int index = random.nextInt(select.measures().size());
    boolean isNumeric = select.measures().get(index).value().type().isNumeric();
    String function = isNumeric ? drawItem(random, List.of("SUM", "SUM", "MIN")) : "MAX";
    return view.dimensionNames().isEmpty() || random.nextBoolean()
        ? "SELECT %s(m%d) FROM %s".formatted(function, index, view.name())
        : "SELECT %s, %s(m%d) FROM %s GROUP BY 1"
            .formatted(drawItem(random, view.dimensionNames()), function, index, view.name());
  }

  private void addFilters(
      Random random,
      int index,
      boolean allowsGaps,
      StringBuilder parameters,
      List<String> conditions) {
    ColumnType type = select.dimensions().get(index).type();
    String value = "(" + select.dimensions().get(index).sql() + ")";
    if (!type.isIntegral() && !type.isTemporal()) {
      boolean isNull = random.nextInt(4) == 0;
      parameters.append("&d%d.is_null=%b".formatted(index, isNull));
      conditions.add("(%s IS NULL) = %b".formatted(value, isNull));
    } else if (allowsGaps && random.nextInt(3) == 0) {
      List<String> items = Draws.drawDistinct(random.nextInt(1, 4), () -> drawBound(random, type));
      items.forEach(item -> parameters.append("&d%d=%s".formatted(index, item)));
      conditions.add("%s IN ('%s')".formatted(value, String.join("', '", items)));
    } else {
      for (String suffix : List.of(random.nextBoolean() ? "gte" : "gt", "lt")) {
        if (random.nextInt(3) > 0) {
          String bound = drawBound(random, type);
          String operator = suffix.replace("gt", ">").replace("lt", "<").replace("e", "=");
          parameters.append("&d%d.%s=%s".formatted(index, suffix, bound));
          conditions.add("%s %s '%s'".formatted(value, operator, bound));
        }
      }
    }
  }

  private static String drawBound(Random random, ColumnType type) {
    if (type == ColumnType.DATE) {
      LocalDate center = random.nextInt(3) == 0 ? LocalDate.of(2026, 10, 31) : LocalDate.EPOCH;
      return center.plusDays(random.nextInt(-1, 4)).toString();
    }
    return type.isTemporal() ? type.drawValue(random).toString() : type.drawLiteral(random);
  }

  private String addDefinitions(String sql) {
    String defined = with + sql;
    for (RandomView parent : parents) {
      defined = parent.view.addDefinition(defined);
    }
    return defined;
  }
}
