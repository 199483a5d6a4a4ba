package io.snaproll.acceptance.join;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/**
 * The types of columns, and from {@link #TOTAL} on those that only expressions have. Two values of
 * a type are equal in SQL as in Java.
 */
enum ColumnType {
  BOOLEAN("BOOLEAN"),
  SMALLINT("SMALLINT"),
  INTEGER("INTEGER"),
  BIGINT("BIGINT"),
  CENTS("DECIMAL(12,2)"),
  RATE("DECIMAL(38,9)"),
  DATE("DATE"),
  TIMESTAMPTZ("TIMESTAMPTZ"),
  TEXT("VARCHAR"),
  UUID_TEXT("VARCHAR(36)"),
  LONG_TEXT("VARCHAR"),
  CHAR("CHAR(6)"),
  /** A count, or a sum of small integers. PostgreSQL may divide it as a decimal. */
  TOTAL("BIGINT"),
  WIDE_CENTS("DECIMAL(38,2)"),
  MEAN("DECIMAL(38,6)"),
  TIMESTAMP("TIMESTAMP");

  private static final List<String> TEXTS =
      List.of(
          "", "a", "A", "a ", "ab", "é", "É", "жук", "😀", "a'b", "a\n\"b\\", "%", "0", "\u0001");
  private static final long MAX_DECIMAL = 999_999_999_999_999_999L;

  private final String declaration;

  ColumnType(String declaration) {
    this.declaration = declaration;
  }

  String getDeclaration() {
    return declaration;
  }

  boolean isInteger() {
    return this == SMALLINT || this == INTEGER || this == BIGINT;
  }

  boolean isIntegral() {
    return isInteger() || this == TOTAL;
  }

  boolean isNumeric() {
    return isIntegral() || getScale() > 0;
  }

  int getScale() {
    return switch (this) {
      case CENTS, WIDE_CENTS -> 2;
      case MEAN -> 6;
      case RATE -> 9;
      default -> 0;
    };
  }

  boolean isTemporal() {
    return this == DATE || this == TIMESTAMPTZ || this == TIMESTAMP;
  }

  /** Returns whether one type is a date and the other a date or a time. */
  boolean isDateBeside(ColumnType other) {
    return isTemporal() && other.isTemporal() && (this == DATE || other == DATE);
  }

  /** Returns whether UNION ALL of this type and {@code other} is like a column of this type. */
  boolean canHold(ColumnType other) {
    return this == other
        || (isVarchar() && other.isVarchar())
        || (isNumeric() && other == SMALLINT)
        || (this == BIGINT && other == INTEGER)
        || (this == WIDE_CENTS && other == CENTS);
  }

  boolean isVarchar() {
    return this == TEXT || this == UUID_TEXT || this == LONG_TEXT;
  }

  /** Returns a value whose {@code toString} both an event and PostgreSQL accept. */
  Object drawValue(Random random) {
    return switch (this) {
      case BOOLEAN -> random.nextBoolean();
      case SMALLINT -> drawInteger(random, Short.MIN_VALUE, Short.MAX_VALUE);
      case INTEGER -> drawInteger(random, Integer.MIN_VALUE, Integer.MAX_VALUE);
      case BIGINT -> drawInteger(random, Long.MIN_VALUE, Long.MAX_VALUE);
      case CENTS -> BigDecimal.valueOf(drawInteger(random, -999_999_999_999L, 999_999_999_999L), 2);
      case RATE -> BigDecimal.valueOf(drawInteger(random, -MAX_DECIMAL, MAX_DECIMAL), 9);
      case DATE -> LocalDate.ofEpochDay(drawInteger(random, -25_000, 2_000_000)).toString();
      case TIMESTAMPTZ ->
          Instant.parse(random.nextBoolean() ? "2026-11-01T05:00:00Z" : "1970-01-01T00:00:00Z")
              .plusSeconds(1_800L * random.nextInt(-60, 60))
              .plusNanos(1_000L * random.nextInt(-1, 2))
              .toString();
      case TIMESTAMP -> TIMESTAMPTZ.drawValue(random).toString().replace("Z", "");
      case TOTAL, WIDE_CENTS, MEAN -> random.nextInt(9);
      case TEXT -> Draws.drawItem(random, TEXTS) + Draws.drawItem(random, TEXTS);
      case UUID_TEXT -> drawUuid(random);
      case LONG_TEXT ->
          "x".repeat(Draws.drawItem(random, List.of(120, 250, 1_020, 2_040)))
              + Draws.drawItem(random, TEXTS);
      case CHAR -> Draws.drawItem(random, TEXTS).replace(" ", " b");
    };
  }

  /** Returns a literal that can be compared with a value of this type. */
  String drawLiteral(Random random) {
    String text = "'" + drawValue(random).toString().replace("'", "''") + "'";
    return switch (this) {
      case BOOLEAN -> random.nextBoolean() ? "TRUE" : "FALSE";
      case SMALLINT, INTEGER, BIGINT, TOTAL -> Integer.toString(random.nextInt(-3, 9));
      case CENTS, RATE, WIDE_CENTS, MEAN -> "0.0" + random.nextInt(10);
      case DATE, TIMESTAMPTZ -> declaration + " " + text;
      case LONG_TEXT -> "'xx'";
      case TEXT, UUID_TEXT, CHAR, TIMESTAMP -> text;
    };
  }

  private static long drawInteger(Random random, long minValue, long maxValue) {
    return switch (random.nextInt(8)) {
      case 0 -> minValue + random.nextInt(2);
      case 1 -> maxValue - random.nextInt(2);
      case 2 -> random.nextLong(minValue, maxValue);
      case 3 -> random.nextLong(-300, 300);
      default -> random.nextLong(-3, 9);
    };
  }

  /** Some differ only in the case of a digit, which a binary encoding would lose. */
  private static String drawUuid(Random random) {
    String text =
        new UUID(0xabL << 56, random.nextBoolean() ? random.nextInt(4) : random.nextLong())
            .toString();
    return random.nextInt(4) == 0 ? text.replaceFirst("ab", "AB") : text;
  }
}
