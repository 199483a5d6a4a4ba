package io.snaproll.tool.verify;

import static io.snaproll.tool.verify.Sql.joinList;
import static io.snaproll.tool.verify.Sql.quoteText;
import static java.util.stream.Collectors.joining;

import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Formula;
import io.snaproll.schema.ValueText;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.function.IntFunction;

/**
 * Translates a {@link Formula} to DuckDB's SQL. DuckDB divides decimals in floating point, so a
 * translation divides unscaled 128-bit integers. Immutable.
 */
final class FormulaSql {
  private final IntFunction<String> columnsByIndex;

  FormulaSql(IntFunction<String> columnsByIndex) {
    this.columnsByIndex = columnsByIndex;
  }

  String formatColumn(Formula.ColumnValue column) {
    return columnsByIndex.apply(column.parseIndex());
  }

  /** Every number has 19 digits, so that no sum, product or comparison of two exceeds 38. */
  String format(Formula formula) {
    if (formula instanceof Formula.Constant constant && constant.value() == null) {
      return "NULL";
    }
    ColumnType type = formula.type();
    String sql = formatUntyped(formula);
    return type.isNumeric() || type.isTemporal() || formula instanceof Formula.Constant
        ? "CAST(%s AS %s)".formatted(sql, formatType(type))
        : "(" + sql + ")";
  }

  static String formatType(ColumnType type) {
    return type.isInteger()
        ? "BIGINT"
        : type.isNumeric() ? "DECIMAL(19," + type.scale() + ")" : type.toString();
  }

  private String formatUntyped(Formula formula) {
    return switch (formula) {
      case Formula.ColumnValue column -> formatColumn(column);
      case Formula.Constant(ColumnType type, Object value) ->
          quoteText(value instanceof Long number ? ValueText.format(type, number) : "" + value);
      case Formula.Cast cast -> format(cast.operand());
      case Formula.Infix infix ->
          infix.operands().stream().map(this::format).collect(joining(" " + infix.symbol() + " "));
      case Formula.Test test -> test.template().formatted(format(test.operand()));
      case Formula.Choice choice -> formatChoice(choice);
      case Formula.Coalesce coalesce ->
          "COALESCE(" + joinList(coalesce.operands(), this::format) + ")";
      case Formula.Quotient quotient -> formatQuotient(quotient);
      case Formula.Remainder remainder ->
          formatUnscaled(remainder.dividend(), 0) + " % " + formatUnscaled(remainder.divisor(), 0);
      case Formula.Like like ->
          "%s LIKE %s ESCAPE '\\'".formatted(format(like.text()), quoteText(like.pattern()));
      case Formula.MappedCase mapped -> formatMappedCase(mapped);
      case Formula.Trimmed trimmed -> "rtrim(%s, ' ')".formatted(format(trimmed.text()));
      case Formula.Truncation truncation ->
          "date_trunc('%s', %s)".formatted(truncation.unit(), format(truncation.time()));
      case Formula.TimeField field -> formatTimeField(field);
      case Formula.Bin bin ->
          "time_bucket(to_microseconds(%d), make_timestamp(epoch_us(%s)), make_timestamp(%d))"
              .formatted(bin.widthMicros(), format(bin.time()), bin.originMicros());
      case Formula.Function function -> formatFunction(function);
      case Formula.Shift shift ->
          "make_timestamp(epoch_us(%s)) + to_months(%d) + to_microseconds(%d)"
              .formatted(
                  format(shift.time()), shift.interval().monthCount(), shift.interval().micros());
      case Formula.ZoneConversion(Formula instant, Formula zone) ->
          "%s(%s, %s)"
              .formatted(
                  zone instanceof Formula.Constant ? "timezone" : StoredZones.ANY_ZONE_FUNCTION,
                  format(zone),
                  format(instant));
    };
  }

  private String formatTimeField(Formula.TimeField field) {
    String time = "make_timestamp(epoch_us(%s))".formatted(format(field.time()));
    return switch (field.field()) {
      case "epoch" -> "epoch_us(%s) * 0.000001".formatted(time);
      case "second" -> "microsecond(%s) * 0.000001".formatted(time);
      default -> "date_part('%s', %s)".formatted(field.field(), time);
    };
  }

  private String formatFunction(Formula.Function function) {
    String template =
        switch (function.kind()) {
          case CONCATENATE -> "\"||\"(%s)";
          case FORMAT_INTEGER -> "CAST(%s AS VARCHAR)";
          case LENGTH -> "length(%s)";
          case POSITION -> "strpos(%s)";
          // DuckDB counts a negative position from the end.
          case SUBSTRING ->
              """
              list_transform([row(%s)], lambda _row: CASE WHEN _row[2] + _row[3] IS NOT NULL THEN \
              substring(left(_row[1], least(greatest(_row[2] + _row[3] - 1, 0), 2147483647)), greatest(_row[2], 1)) END)[1]\
              """;
          case LEFT -> "left(%s)";
          case RIGHT -> "right(%s)";
          case TRIM_LEFT -> "ltrim(%s)";
          case TRIM_RIGHT -> "rtrim(%s)";
          case REPLACE -> "replace(%s)";
          // DuckDB splits at every character if the separator is empty, and skips a NULL one.
          case SPLIT_PART ->
              """
              list_transform([row(%s)], lambda _row: CASE WHEN _row[1] || _row[2] || _row[3] IS NULL THEN NULL \
              WHEN _row[2] <> '' THEN split_part(_row[1], _row[2], _row[3]) \
              WHEN abs(_row[3]) = 1 THEN _row[1] ELSE '' END)[1]\
              """;
          case GREATEST -> "greatest(%s)";
          case LEAST -> "least(%s)";
          case TO_EPOCH_DAY -> "%s - DATE '1970-01-01'";
          case FROM_EPOCH_DAY -> "DATE '1970-01-01' + CAST(%s AS INTEGER)";
        };
    return template.formatted(joinList(function.operands(), this::formatArgument));
  }

  /** A function's overload depends on the type even of a NULL. */
  private String formatArgument(Formula formula) {
    return "CAST(%s AS %s)".formatted(format(formula), formatType(formula.type()));
  }

  private String formatChoice(Formula.Choice choice) {
    StringBuilder sql = new StringBuilder("CASE");
    for (int i = 0; i < choice.conditions().size(); i++) {
      sql.append(" WHEN ").append(format(choice.conditions().get(i)));
      sql.append(" THEN ").append(format(choice.values().get(i)));
    }
    return sql + " ELSE " + format(choice.elseValue()) + " END";
  }

  /** One more digit of the truncated quotient decides its rounding. {@code // 0} gives NULL. */
  private String formatQuotient(Formula.Quotient quotient) {
    int scale = quotient.type().scale();
    int exponent =
        scale + 1 + quotient.divisor().type().scale() - quotient.dividend().type().scale();
    return "CAST(%s(CAST(%s // %s AS DECIMAL(21,0)) * 0.1) AS DECIMAL(19,0)) * %s"
        .formatted(
            quotient.rounding() == RoundingMode.HALF_UP ? "round" : "trunc",
            formatUnscaled(quotient.dividend(), Math.max(0, exponent)),
            formatUnscaled(quotient.divisor(), Math.max(0, -exponent)),
            BigDecimal.valueOf(1, scale).toPlainString());
  }

  /** Returns the unscaled value of {@code number} times 10 to the power of {@code exponent}. */
  private String formatUnscaled(Formula number, int exponent) {
    return "(CAST(%s * %s AS HUGEINT) * %s)"
        .formatted(
            format(number),
            BigInteger.TEN.pow(number.type().scale()),
            BigInteger.TEN.pow(exponent));
  }

  /** {@code translate} builds its table for each row, so ASCII text avoids it. */
  private String formatMappedCase(Formula.MappedCase mapped) {
    String sources = mapped.mapping().listSourceCharacters();
    return """
    list_transform([%s], lambda _text: CASE WHEN strlen(_text) = length(_text) \
    THEN %s(_text) ELSE translate(_text, '%s', '%s') END)[1]\
    """
        .formatted(
            format(mapped.text()),
            mapped.mapping().isUpper() ? "upper" : "lower",
            sources,
            mapped.mapping().apply(sources));
  }
}
