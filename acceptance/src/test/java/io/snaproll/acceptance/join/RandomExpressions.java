package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.join.Draws.drawItem;

import io.snaproll.acceptance.join.RandomFrom.Input;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;

/** Draws expressions that never overflow, and that mean the same in PostgreSQL. */
final class RandomExpressions {
  private record Value(String sql, ColumnType type) {}

  private final Random random;
  private final List<Value> columns;

  RandomExpressions(Random random, List<Input> inputs) {
    this.random = random;
    columns =
        inputs.stream()
            .flatMap(
                input ->
                    input.table().columns().stream()
                        .map(
                            column ->
                                new Value(input.alias() + "." + column.name(), column.type())))
            .toList();
  }

  String drawDimension() {
    return random.nextInt(10) == 0 ? drawCondition(1) : drawValue(_ -> true);
  }

  String drawMeasure() {
    String aggregate =
        switch (random.nextInt(5)) {
          case 0 -> "COUNT(*)";
          case 1 -> "COUNT(" + drawValue(_ -> true) + ")";
          default -> "SUM(" + drawValue(ColumnType::isNumeric) + ")";
        };
    return random.nextInt(3) == 0
        ? "%s FILTER (WHERE %s)".formatted(aggregate, drawCondition(1))
        : aggregate;
  }

  /** Returns a condition that most rows pass. */
  String drawFilter() {
    Value column = drawColumn(_ -> true);
    return switch (random.nextInt(4)) {
      case 0 -> column.sql() + " <> " + column.type().drawLiteral(random);
      case 1 -> column.sql() + " IS NOT NULL";
      case 2 -> drawCondition(0);
      default -> "(%s OR %s)".formatted(drawCondition(1), drawCondition(0));
    };
  }

  private String drawCondition(int depth) {
    Value left = drawColumn(_ -> true);
    ColumnType type = left.type();
    String operator = drawItem(random, List.of("=", "<>", "<", "<=", ">", ">="));
    String right = drawColumn(other -> areComparable(type, other)).sql();
    String literal = type.drawLiteral(random);
    String condition =
        switch (random.nextInt(depth == 0 ? 7 : 10)) {
          case 0 -> left.sql() + (random.nextBoolean() ? " IS NULL" : " IS NOT NULL");
          case 1 -> "%s %s %s".formatted(left.sql(), operator, literal);
          case 2 -> "%s NOT IN (%s, %s)".formatted(left.sql(), literal, right);
          case 3 ->
              type.isVarchar()
                  ? left.sql() + " NOT ILIKE 'a%'"
                  : "%s NOT BETWEEN %s AND %s".formatted(left.sql(), literal, right);
          case 4, 5, 6 -> "%s %s %s".formatted(left.sql(), operator, right);
          case 7 -> drawCondition(depth - 1) + " AND " + drawCondition(depth - 1);
          case 8 -> drawCondition(depth - 1) + " OR NOT " + drawCondition(depth - 1);
          default -> drawCondition(depth - 1) + " IS NOT TRUE";
        };
    return "(" + condition + ")";
  }

  private static boolean areComparable(ColumnType left, ColumnType right) {
    return left == right
        || (left.isNumeric() && right.isNumeric())
        || (left.isVarchar() && right.isVarchar());
  }

  private String drawValue(Predicate<ColumnType> isAllowed) {
    Value column = drawColumn(isAllowed);
    ColumnType type = column.type();
    String other =
        drawColumn(found -> found == type || (found.isInteger() && type.isInteger())).sql();
    String choice =
        switch (random.nextInt(8)) {
          case 0 -> "COALESCE(%s, %s)".formatted(column.sql(), other);
          case 1 ->
              "CASE WHEN %s THEN %s ELSE %s END".formatted(drawCondition(1), column.sql(), other);
          case 2 -> "CASE WHEN %s THEN %s END".formatted(drawCondition(0), column.sql());
          case 3 -> "NULLIF(%s, %s)".formatted(column.sql(), other);
          default -> column.sql();
        };
    if (random.nextInt(3) > 0) {
      return choice;
    }
    // Arithmetic may read only one table.
    return drawFunction(type).formatted(type.isNumeric() ? column.sql() : choice);
  }

  private String drawFunction(ColumnType type) {
    return drawItem(
        random,
        switch (type) {
          case BOOLEAN -> List.of("(NOT %s)");
          case SMALLINT, INTEGER -> List.of("%s::BIGINT * 1000003", "ABS(%s::BIGINT) - 7");
          case BIGINT -> List.of("%s %% 7", "%s / 3");
          case CENTS -> List.of("ROUND(%s * 0.15, 2)", "%s + 1", "-%s");
          case RATE -> List.of("TRUNC(%s, 8)", "ABS(%s)");
          case DATE -> List.of("CAST(date_trunc('month', %s) AS DATE)");
          case TIMESTAMPTZ ->
              List.of(
                  "date_trunc('hour', %s)",
                  "date_trunc('day', %s AT TIME ZONE 'Asia/Kolkata')",
                  "CAST(%s AT TIME ZONE 'America/New_York' AS DATE)");
          case TEXT, UUID_TEXT, LONG_TEXT, CHAR -> List.of("UPPER(%s)", "LOWER(%s)");
        });
  }

  private Value drawColumn(Predicate<ColumnType> isAllowed) {
    return drawItem(
        random, columns.stream().filter(value -> isAllowed.test(value.type())).toList());
  }
}
