package io.snaproll.schema;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/** Generates well-typed expressions over {@link #TABLE}, leaving precedence to the parsers. */
final class RandomSql {
  static final String COLUMNS =
      """
      id INTEGER NOT NULL, version BIGINT NOT NULL, s SMALLINT, i INTEGER, b BIGINT,
      narrow DECIMAL(4,1), medium DECIMAL(10,2), wide DECIMAL(18,4), flag BOOLEAN, label VARCHAR,
      day DATE, ts TIMESTAMPTZ, zone VARCHAR\
      """;
  static final String TABLE =
      "CREATE TABLE t (" + COLUMNS + ", PRIMARY KEY (id)) WITH (version_column = 'version');";
  static final List<String> STRINGS =
      List.of("", "a", "A", "a ", "it's", "é", "ßÉıǅ", "a_%", "aab", "\uFF61", "😀");
  static final List<String> ZONES =
      List.of(
          "UTC",
          "America/New_York",
          "America/Sao_Paulo",
          "Asia/Kolkata",
          "Australia/Lord_Howe",
          "Europe/Berlin",
          "Pacific/Apia");

  private final Random random;

  private final boolean isPortable;

  /** If {@code isPortable}, DuckDB can run the SQL as it is. */
  RandomSql(Random random, boolean isPortable) {
    this.isPortable = isPortable;
    this.random = random;
  }

  String createSelect() {
    return "SELECT %s AS x, %s AS y, COUNT(*) AS n, COUNT(%s) AS c, SUM(%s)%s AS total FROM t%s GROUP BY 1, 2"
        .formatted(
            createValue(3),
            createTime(),
            createValue(1),
            createNumber(3),
            isPortable || random.nextBoolean() ? "" : " FILTER (WHERE " + createCondition(1) + ")",
            random.nextBoolean() ? "" : " WHERE " + createCondition(2));
  }

  private String createValue(int depth) {
    return switch (random.nextInt(5)) {
      case 0 -> createCondition(depth);
      case 1 -> createConditional(depth - 1, this::createString, createLabel());
      default -> createNumber(depth);
    };
  }

  private String createNumber(int depth) {
    if (depth <= 0) {
      return random.nextInt(3) > 0
          ? createNumberColumn()
          : pick(
              "0",
              "1",
              "-1",
              "2",
              "100",
              "32768",
              "-2147483648",
              "3000000000",
              "0.5",
              "-1.25",
              ".001");
    }
    Supplier<String> operand = () -> createNumber(depth - 1 - random.nextInt(2));
    if (!isPortable && random.nextBoolean()) {
      String rounding = pick("ROUND(", "TRUNC(");
      String digits = pick(")", ", 1)", ", 2)", ", 6)");
      return switch (random.nextInt(6)) {
        case 0 -> rounding + operand.get() + digits;
        case 1, 2 -> rounding + "(" + operand.get() + ") / (" + operand.get() + ")" + digits;
        case 3 ->
            "(" + pick("s", "i", "b") + pick(" / ", " % ") + pick("s", "b", "-1", "0", "7") + ")";
        case 4 -> "(" + operand.get() + ") / " + pick("100", "100.0", "0.5", "-8");
        default -> pick("ABS(%s)", "NULLIF(%s, 0)").formatted(operand.get());
      };
    }
    return switch (random.nextInt(8)) {
      case 0 -> "-(" + operand.get() + ")";
      case 1 -> "(" + operand.get() + ")";
      case 2, 3 -> createConditional(depth - 1, operand, createNumberColumn());
      case 4 ->
          random.nextBoolean()
              ? pick("s", "i", "b") + pick("::SMALLINT", "::INT", "::BIGINT")
              : "CAST("
                  + pick("i", "b", "medium")
                  + pick(" AS DECIMAL(9,2))", " AS DECIMAL(24,3))");
      default -> operand.get() + pick(" + ", " - ", " * ") + operand.get();
    };
  }

  private String createNumberColumn() {
    return pick("s", "i", "b", "narrow", "medium", "wide");
  }

  /** One branch is {@code column}, so that the result always has a type and is not constant. */
  private String createConditional(int depth, Supplier<String> value, String column) {
    Supplier<String> branch = () -> random.nextInt(6) == 0 ? "NULL" : value.get();
    return switch (random.nextInt(4)) {
      case 0 -> "COALESCE(%s, %s, %s)".formatted(branch.get(), column, branch.get());
      case 1 ->
          "CASE WHEN %s THEN %s WHEN flag THEN %s END"
              .formatted(createCondition(depth), value.get(), branch.get());
      case 2 ->
          "CASE %s WHEN %s THEN %s ELSE %s END"
              .formatted(createNumberColumn(), createNumber(depth), branch.get(), value.get());
      default ->
          "CASE WHEN %s THEN %s ELSE %s END"
              .formatted(createCondition(depth), column, branch.get());
    };
  }

  private String createCondition(int depth) {
    String operator = pick(" = ", " <> ", " != ", " < ", " <= ", " > ", " >= ");
    String not = pick(" ", " NOT ");
    Supplier<String> number = () -> createNumber(depth - random.nextInt(2));
    if (!isPortable && random.nextInt(3) == 0) {
      String pattern = pick("a%", "_", "%a_", "%", "", "a\\_\\%", "%é%", "%a%b", "__%", "\\a");
      return createLabel() + not + pick("LIKE '", "ILIKE '") + pattern + "'";
    }
    return switch (random.nextInt(depth <= 0 ? 9 : 14)) {
      case 0 -> pick("flag", "flag", "TRUE", "flag = FALSE");
      case 1, 2 -> number.get() + operator + number.get();
      case 3 -> "label" + operator + createString();
      case 4 -> "label" + not + "IN (" + createString() + ", " + createString() + ")";
      case 5 -> number.get() + not + "IN (" + number.get() + pick(", 1)", ", NULL)", ", 0.5, 2)");
      case 6 -> number.get() + not + "BETWEEN " + number.get() + " AND " + number.get();
      case 7 -> number.get() + " IS" + not + "NULL";
      case 8 ->
          random.nextBoolean()
              ? pick("day", "ts::date") + operator + pick("DATE '2027-03-14'", "'1969-12-31'")
              : "ts" + operator + pick("TIMESTAMPTZ ", "") + "'2027-03-14 02:00:00-05:00'";
      case 9 -> "NOT " + createCondition(depth - 1);
      case 10 -> "(" + createCondition(depth - 1) + ") IS" + not + pick("TRUE", "FALSE", "NULL");
      default -> createCondition(depth - 1) + pick(" AND ", " OR ") + createCondition(depth - 1);
    };
  }

  private String createLabel() {
    return isPortable ? "label" : pick("label", "UPPER(label)", "LOWER(label)");
  }

  private String createString() {
    return "'" + STRINGS.get(random.nextInt(STRINGS.size())).replace("'", "''") + "'";
  }

  private String createTime() {
    String local = "ts AT TIME ZONE '" + ZONES.get(random.nextInt(ZONES.size())) + "'";
    String time = pick("day", "ts", local, local, local);
    if (!isPortable) {
      time =
          pick(time, time, time, "ts AT TIME ZONE zone")
              + pick(
                  "",
                  " - INTERVAL '4 hours'",
                  " + INTERVAL '1' MONTH",
                  " - INTERVAL '1 year -2 days'");
    }
    String unit = pick("minute", "hour", "day", "week", "month", "quarter", "year");
    String bucket = pick(time, "date_trunc('" + unit + "', " + time + ")");
    return pick(bucket, bucket, "CAST(" + bucket + " AS DATE)", "(" + bucket + ")::date");
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
