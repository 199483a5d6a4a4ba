package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.join.Draws.drawItem;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;

/** Draws subqueries over one source for the expressions of an outer query. */
final class RandomSubqueries {
  private static final String ALIAS = "s";

  private final Random random;
  private final Source source;
  private final List<Value> columns;
  private final List<Value> outerColumns;

  RandomSubqueries(Random random, Source source, List<Value> outerColumns) {
    this.random = random;
    this.source = source;
    this.outerColumns = outerColumns;
    columns = source.qualifyColumns(ALIAS);
  }

  static int countSubqueries(String sql) {
    return (int) Pattern.compile(" " + ALIAS + "[ )]").matcher(sql).results().count();
  }

  /** Returns a semi-join or an anti-join, or a condition that combines one with another. */
  String drawCondition() {
    String not = random.nextBoolean() ? "NOT " : "";
    List<Value> pair = drawPair();
    String condition =
        random.nextBoolean()
            ? "%sEXISTS (SELECT 1 %s)".formatted(not, drawClauses(true, true))
            : "%s %sIN (SELECT %s %s)"
                .formatted(
                    pair.getFirst().sql(),
                    not,
                    pair.getLast().sql(),
                    drawClauses(random.nextInt(3) == 0, false));
    String other = new RandomExpressions(random, outerColumns).drawCondition(0);
    return switch (random.nextInt(8)) {
      case 0 -> "(%s OR %s)".formatted(condition, other);
      case 1 -> "(%s) IS NULL".formatted(condition);
      default -> condition;
    };
  }

  Value drawScalar(boolean isCorrelated) {
    RandomExpressions expressions = new RandomExpressions(random, columns);
    String value = new RandomAggregates(random, expressions).drawInteger();
    return new Value(
        "(SELECT %s %s)".formatted(value, drawClauses(isCorrelated, isCorrelated)),
        ColumnType.TOTAL);
  }

  private String drawClauses(boolean isCorrelated, boolean filtersByOuterColumns) {
    List<String> conditions = new ArrayList<>();
    List<Value> visibleColumns = new ArrayList<>(columns);
    if (isCorrelated) {
      List<Value> pair = drawPair();
      conditions.add(pair.getFirst().sql() + " = " + pair.getLast().sql());
    }
    if (filtersByOuterColumns) {
      visibleColumns.addAll(outerColumns);
    }
    if (random.nextBoolean()) {
      conditions.add(new RandomExpressions(random, visibleColumns).drawFilter());
    }
    return "FROM %s %s%s".formatted(source.sql(), ALIAS, RandomFrom.formatWhere(conditions));
  }

  /** Returns an outer and an inner column. Both sides have an integer, so there is a pair. */
  private List<Value> drawPair() {
    List<List<Value>> pairs = new ArrayList<>();
    for (Value outer : outerColumns) {
      columns.stream().filter(outer::isJoinableWith).forEach(c -> pairs.add(List.of(outer, c)));
    }
    List<List<Value>> related =
        pairs.stream().filter(p -> p.getFirst().domain().equals(p.getLast().domain())).toList();
    return drawItem(random, related.isEmpty() ? pairs : related);
  }
}
