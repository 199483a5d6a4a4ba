package io.snaproll.api.postgres;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A seeded SELECT of a view of {@link SqlNode} that PostgreSQL and DuckDB read alike. */
final class RandomSelect {
  final String sql;
  final List<Object> parameters = new ArrayList<>();

  /** Whether ORDER BY gives every row one position. */
  final boolean isOrdered;

  private final SplittableRandom random;
  private final List<String> dimensions;
  private final List<String> measures;

  RandomSelect(SplittableRandom random) {
    this.random = random;
    boolean isRevenue = random.nextBoolean();
    dimensions =
        isRevenue
            ? List.of("seller_id", "day", "currency")
            : List.of("seller_id", "ship_time", "currency", "note", "tier", "gift", "size");
    measures = List.of("sale_count", "gross_cents", isRevenue ? "refund_cents" : "weight");
    boolean isGrouped = random.nextInt(4) > 0;
    List<String> keys =
        new ArrayList<>(
            dimensions.stream().filter(_ -> !isGrouped || random.nextInt(3) == 0).toList());
    Collections.shuffle(keys, random);
    if (isGrouped && random.nextInt(6) == 0) {
      keys.add(
          isRevenue
              ? "CAST(date_trunc('%s', day) AS DATE)".formatted(pick("week", "month"))
              : "COALESCE(tier, size) % 2");
    }
    List<String> outputs = new ArrayList<>(keys);
    for (int i = random.nextInt(1, 4); i > 0; i--) {
      outputs.add(
          (isGrouped ? generateAggregate() : generateRowValue()) + " AS v" + outputs.size());
    }
    List<String> conditions = new ArrayList<>();
    if (isGrouped && !keys.contains("currency")) {
      conditions.add("currency = " + generateConstant("currency"));
    }
    for (int i = random.nextInt(4); i > 0; i--) {
      conditions.add(generateCondition(2));
    }
    isOrdered = random.nextInt(4) > 0;
    sql =
        "SELECT "
            + String.join(", ", outputs)
            + " FROM "
            + (isRevenue ? "revenue" : "shipments")
            + formatClause(" WHERE ", " AND ", conditions)
            + (isGrouped ? generateGrouping(keys) : "")
            + (isOrdered ? generateOrder(keys.size(), outputs.size()) : "");
  }

  private String generateGrouping(List<String> keys) {
    List<String> items =
        IntStream.range(0, keys.size()).mapToObj(i -> pick(keys.get(i), "" + (i + 1))).toList();
    return formatClause(" GROUP BY ", ", ", items)
        + (random.nextInt(4) == 0
            ? " HAVING %s %s %d"
                .formatted(generateAggregate(), pickComparison(), random.nextInt(30))
            : "");
  }

  private String generateOrder(int keyCount, int outputCount) {
    List<String> items = new ArrayList<>();
    if (keyCount == 0 || random.nextBoolean()) {
      int index = random.nextInt(keyCount, outputCount);
      items.add(pick("v" + index, "" + (index + 1)));
    }
    IntStream.rangeClosed(1, keyCount).forEach(position -> items.add("" + position));
    items.replaceAll(item -> item + pick("", "", " DESC", " DESC NULLS LAST", " NULLS FIRST"));
    return formatClause(" ORDER BY ", ", ", items)
        + pick("", " LIMIT " + random.nextInt(8))
        + pick("", "", " OFFSET " + random.nextInt(4));
  }

  private String generateAggregate() {
    return switch (random.nextInt(12)) {
      case 0 -> "COUNT(*)";
      case 1 -> "COUNT(%s%s)".formatted(pick("", "DISTINCT "), pick(dimensions));
      case 2 -> pick("MIN", "MAX", "COUNT") + "(" + pick(pick(measures), "seller_id") + ")";
      case 3, 4 -> "SUM(" + generateRowValue() + ")";
      case 5 ->
          "(SUM(sale_count) * 3 - SUM(%s))"
              .formatted(pick(measures).replace("weight", "gross_cents"));
      default -> "SUM(" + pick(measures) + ")";
    };
  }

  private String generateRowValue() {
    return pick(
        pick(measures),
        "-2 * " + pick(measures),
        "sale_count - " + measures.getLast(),
        "gross_cents + 1",
        "seller_id",
        "ABS(COALESCE(%s, 7))".formatted(measures.getLast()),
        "CASE WHEN seller_id > 2 THEN gross_cents END");
  }

  private String generateCondition(int depth) {
    String column = pick(dimensions);
    return switch (random.nextInt(depth > 0 ? 13 : 9)) {
      case 0, 1 -> column + " " + pickComparison() + " " + generateConstant(column);
      case 2 -> generateConstant(column) + " " + pickComparison() + " " + column;
      case 3, 4 ->
          "%s %s (%s, %s, %s)"
              .formatted(
                  column,
                  pick("IN", "IN", "NOT IN"),
                  generateConstant(column),
                  generateConstant(column),
                  generateConstant(column));
      case 5 ->
          "%s %s %s AND %s"
              .formatted(
                  column,
                  pick("BETWEEN", "NOT BETWEEN"),
                  generateConstant(column),
                  generateConstant(column));
      case 6 -> column + pick(" IS NULL", " IS NOT NULL", " IS NOT NULL");
      case 7 -> pick(measures) + " " + pickComparison() + " " + random.nextInt(3);
      case 8 -> "currency " + pick("LIKE", "NOT LIKE", "ILIKE") + pick(" '%U%'", " '_s_'", " '%Y'");
      case 9 ->
          "(%s = %s OR %s = %s)"
              .formatted(column, generateConstant(column), column, generateConstant(column));
      case 10 -> "NOT " + generateCondition(depth - 1);
      default ->
          "(%s OR %s AND %s)"
              .formatted(generateCondition(depth - 1), generateCondition(0), generateCondition(0));
    };
  }

  private String generateConstant(String column) {
    if (random.nextInt(30) == 0) {
      return "NULL";
    }
    LocalDate day = SqlNode.FIRST_DAY.plusDays(random.nextInt(-1, column.equals("day") ? 12 : 3));
    return switch (column) {
      case "currency" -> formatText(pick("EUR", "JPY", "USD", "USD,EUR"));
      case "note" -> formatText(pick(SqlNode.NOTES));
      case "gift" -> pick("true", "false");
      case "day", "ship_time" ->
          pick(
                  "DATE '%s'",
                  "DATE '%s' + 1",
                  "DATE '%s' - INTERVAL '1 day'",
                  "TIMESTAMPTZ '%s 07:00:00+01'",
                  "TIMESTAMP '%s 00:00:00'")
              .formatted(day);
      default ->
          switch (random.nextInt(8)) {
            case 0 -> pick("0.5", "1.25", "-0.5", "1.0");
            case 1 -> pick("40000", "-40000", "9223372036854775808");
            case 2 -> addParameter((long) random.nextInt(4));
            default -> Integer.toString(random.nextInt(-1, column.equals("seller_id") ? 6 : 2));
          };
    };
  }

  private String formatText(String text) {
    return random.nextBoolean() ? addParameter(text) : "'" + text.replace("'", "''") + "'";
  }

  private String addParameter(Object value) {
    parameters.add(value);
    return "?";
  }

  private String pickComparison() {
    return pick("=", "<>", "<", "<=", ">", ">=");
  }

  private String pick(String... choices) {
    return pick(List.of(choices));
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static String formatClause(String keyword, String separator, List<String> items) {
    return items.isEmpty() ? "" : keyword + String.join(separator, items);
  }
}
