package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.join.Draws.drawItem;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;

/** Draws expressions that mean the same in PostgreSQL, and that ingestion never refuses. */
final class RandomExpressions {
  private static final List<String> DATE_FIELDS =
      List.of("year", "isoyear", "quarter", "month", "week", "day", "doy", "dow", "isodow");
  private static final List<String> TIME_FIELDS = List.of("hour", "minute", "second", "epoch");
  private static final List<String> TEXT_FUNCTIONS =
      List.of(
          "(%s || 'é')",
          "concat(LOWER(%s), '-', 1)",
          "substring(%s FROM 2)",
          "substring(%s, 0, 3)",
          "left(%s, -1)",
          "right(%s, 2)",
          "replace(%s, 'a', '😀')",
          "split_part(%s, 'a', 2)",
          "split_part(%s, 'b', -1)",
          "trim(%s)",
          "trim(LEADING 'a😀' FROM %s)");
  private static final List<String> TEXT_MEASURES =
      List.of("length(%s)", "position('b' IN %s)", "strpos(%s, '')");

  private final Random random;
  private final List<Value> columns;
  private final boolean mayOverflow;

  /** {@code columns} include an integer. */
  RandomExpressions(Random random, List<Value> columns) {
    this(random, columns, false);
  }

  RandomExpressions(Random random, List<Value> columns, boolean mayOverflow) {
    this.mayOverflow = mayOverflow;
    this.random = random;
    this.columns = columns;
  }

  Value drawDimension() {
    return random.nextInt(10) == 0
        ? new Value(drawCondition(1), ColumnType.BOOLEAN)
        : drawValue(_ -> true);
  }

  /** Returns a date or a time if there is one. */
  Value drawTime() {
    return hasColumn(ColumnType::isTemporal) ? drawValue(ColumnType::isTemporal) : drawDimension();
  }

  /** Returns a column of a primary or foreign key if there is one. */
  Value drawKeyColumn() {
    List<Value> keys = columns.stream().filter(column -> column.domain().contains("_k")).toList();
    return drawItem(random, keys.isEmpty() ? columns : keys);
  }

  /** Returns an integer of at most six digits, unless the view {@link #mayOverflow}. */
  Value drawSmallInteger() {
    if (mayOverflow && random.nextInt(3) == 0) {
      return drawLargeInteger();
    }
    String left = drawValue(ColumnType::isIntegral).sql();
    String right = drawColumn(ColumnType::isIntegral).sql();
    String template =
        drawItem(
            random,
            List.of(
                "(%s)::BIGINT %% 1000",
                "(%s)::BIGINT %% 1000",
                "(%s)::BIGINT %% 1000 * (%s::BIGINT %% 100)",
                "(%s)::BIGINT %% 1000 - COALESCE(%s::BIGINT %% 1000, 7)"));
    return new Value("(" + template.formatted(left, right) + ")", ColumnType.TOTAL);
  }

  /** Ingestion cannot check the product of two inputs, and PostgreSQL computes it exactly. */
  private Value drawLargeInteger() {
    String left = drawColumn(ColumnType::isIntegral).sql();
    String right = drawColumn(ColumnType::isIntegral).sql();
    boolean readsTwoInputs = (left + right).matches("a(\\d)\\.\\w+a(?!\\1)\\d\\.\\w+");
    return new Value(
        readsTwoInputs ? "(%s/*!::numeric*/ * %s)".formatted(left, right) : left, ColumnType.TOTAL);
  }

  /** Returns a number whose sums fit 64 bits. */
  Value drawAddend() {
    Predicate<ColumnType> isSmall = type -> type == ColumnType.TOTAL || type == ColumnType.CENTS;
    return hasColumn(isSmall) ? drawValue(isSmall) : drawSmallInteger();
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

  String drawCondition(int depth) {
    Value left = drawColumn(_ -> true);
    ColumnType type = left.type();
    String operator = drawItem(random, List.of("=", "<>", "<", "<=", ">", ">="));
    Value other = drawOtherColumn(left, found -> areComparable(type, found));
    String right = other.equals(left) ? type.drawLiteral(random) : other.sql();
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
        || left.isDateBeside(right)
        || (left.isVarchar() && right.isVarchar());
  }

  Value drawValue(Predicate<ColumnType> isAllowed) {
    Value column = drawColumn(isAllowed);
    Value other =
        drawOtherColumn(
            column,
            type -> type == column.type() || (type.isInteger() && column.type().isInteger()));
    String sql =
        switch (random.nextInt(8)) {
          case 0 -> "COALESCE(%s, %s)".formatted(column.sql(), other.sql());
          case 1 ->
              "CASE WHEN %s THEN %s ELSE %s END"
                  .formatted(drawCondition(1), column.sql(), other.sql());
          case 2 -> "CASE WHEN %s THEN %s END".formatted(drawCondition(0), column.sql());
          case 3 ->
              other.equals(column)
                  ? column.sql()
                  : "NULLIF(%s, %s)".formatted(column.sql(), other.sql());
          default -> column.sql();
        };
    boolean mixesTypes = other.type() != column.type() && !sql.equals(column.sql());
    Value choice = new Value(sql, mixesTypes ? ColumnType.BIGINT : column.type(), column.domain());
    if (random.nextInt(3) > 0) {
      return choice;
    }
    List<Value> functions = new ArrayList<>(listFunctions(choice.type()));
    functions.removeIf(function -> !isAllowed.test(function.type()));
    if (functions.isEmpty()) {
      return choice;
    }
    Value function = drawItem(random, functions);
    return new Value(function.sql().formatted(sql), function.type());
  }

  /** Returns templates, with the types of their results. */
  private List<Value> listFunctions(ColumnType type) {
    return switch (type) {
      case BOOLEAN -> List.of(new Value("(NOT %s)", type));
      case SMALLINT, INTEGER ->
          List.of(
              new Value("%s::BIGINT * 1000003", ColumnType.BIGINT),
              new Value("ABS(%s::BIGINT) - 7", ColumnType.BIGINT));
      case BIGINT ->
          List.of(
              new Value("%s %% 7", type),
              new Value("%s / 3", type),
              new Value("%s::text", ColumnType.TEXT));
      case TOTAL -> List.of(new Value("COALESCE(%s, 0)", type), new Value("%s + 1", type));
      case CENTS ->
          List.of(
              new Value("ROUND(%s * 0.15, 2)", type),
              new Value("%s + 1", type),
              new Value("-%s", type));
      case WIDE_CENTS, MEAN -> List.of(new Value("ROUND(%s, 2)", ColumnType.WIDE_CENTS));
      case RATE ->
          List.of(new Value("TRUNC(%s, 8)::DECIMAL(38,9)", type), new Value("ABS(%s)", type));
      case DATE ->
          List.of(
              new Value("CAST(date_trunc('month', %s) AS DATE)", type),
              new Value("(%s - 31)", type),
              new Value("(%s - DATE '1970-01-02')", ColumnType.INTEGER),
              drawTimeField(DATE_FIELDS));
      case TIMESTAMP ->
          List.of(new Value("CAST(%s AS DATE)", ColumnType.DATE), drawTimeField(TIME_FIELDS));
      case TIMESTAMPTZ ->
          List.of(
              new Value("date_trunc('hour', %s)", type),
              new Value("date_bin('100 minutes', %s, TIMESTAMPTZ '2001-01-01T00:07:00Z')", type),
              drawTimeField(random.nextBoolean() ? DATE_FIELDS : TIME_FIELDS),
              new Value("date_trunc('day', %s AT TIME ZONE 'Asia/Kolkata')", ColumnType.TIMESTAMP),
              new Value("CAST(%s AT TIME ZONE 'America/New_York' AS DATE)", ColumnType.DATE));
      case TEXT, UUID_TEXT, LONG_TEXT, CHAR ->
          List.of(
              new Value("UPPER(%s)", ColumnType.TEXT),
              new Value("LOWER(%s)", ColumnType.TEXT),
              new Value(drawItem(random, TEXT_FUNCTIONS), ColumnType.TEXT),
              new Value(drawItem(random, TEXT_FUNCTIONS), ColumnType.TEXT),
              new Value(drawItem(random, TEXT_MEASURES), ColumnType.INTEGER));
    };
  }

  private Value drawTimeField(List<String> fields) {
    String field = drawItem(random, fields);
    boolean hasFraction = field.equals("second") || field.equals("epoch");
    return new Value(
        "EXTRACT(" + field + " FROM %s)", hasFraction ? ColumnType.MEAN : ColumnType.TOTAL);
  }

  private boolean hasColumn(Predicate<ColumnType> isAllowed) {
    return columns.stream().map(Value::type).anyMatch(isAllowed);
  }

  /** Returns {@code column} only if no other is allowed. */
  private Value drawOtherColumn(Value column, Predicate<ColumnType> isAllowed) {
    List<Value> others =
        columns.stream()
            .filter(other -> !other.equals(column) && isAllowed.test(other.type()))
            .toList();
    return others.isEmpty() ? column : drawItem(random, others);
  }

  private Value drawColumn(Predicate<ColumnType> isAllowed) {
    return drawItem(
        random, columns.stream().filter(value -> isAllowed.test(value.type())).toList());
  }
}
