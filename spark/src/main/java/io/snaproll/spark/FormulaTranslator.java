package io.snaproll.spark;

import static java.time.temporal.ChronoUnit.MICROS;
import static java.util.Objects.requireNonNull;
import static org.apache.spark.sql.functions.call_function;
import static org.apache.spark.sql.functions.coalesce;
import static org.apache.spark.sql.functions.concat;
import static org.apache.spark.sql.functions.date_from_unix_date;
import static org.apache.spark.sql.functions.date_part;
import static org.apache.spark.sql.functions.greatest;
import static org.apache.spark.sql.functions.least;
import static org.apache.spark.sql.functions.length;
import static org.apache.spark.sql.functions.lit;
import static org.apache.spark.sql.functions.ltrim;
import static org.apache.spark.sql.functions.not;
import static org.apache.spark.sql.functions.pmod;
import static org.apache.spark.sql.functions.replace;
import static org.apache.spark.sql.functions.rtrim;
import static org.apache.spark.sql.functions.translate;
import static org.apache.spark.sql.functions.trunc;
import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.functions.unix_date;
import static org.apache.spark.sql.functions.when;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.apache.spark.sql.types.DataTypes.IntegerType;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.apache.spark.sql.types.DataTypes.StringType;

import io.snaproll.schema.ColumnType;
import io.snaproll.schema.ColumnType.Kind;
import io.snaproll.schema.Formula;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.api.java.UDF2;
import org.jspecify.annotations.Nullable;

/**
 * Translates a {@link Formula} to a Spark column of type BOOLEAN, STRING or BIGINT: a number is
 * unscaled, a date is in days and a timestamp is in microseconds. Spark's decimals lose digits
 * beyond a precision of 38, and its time functions follow the session's zone. Each operand is
 * translated once, so the result grows linearly with nesting. Immutable.
 */
final class FormulaTranslator {
  private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);
  private static final LocalDateTime EPOCH = LocalDate.EPOCH.atStartOfDay();

  /** Whole days before the year 0. Spark's {@code div} rounds down only above 0. */
  private static final long BIAS_MICROS = 1_000_000 * MICROS_PER_DAY;

  private final Function<Formula.ColumnValue, Column> columnResolver;
  private final Broadcast<Map<String, ZonePeriods>> zones;

  FormulaTranslator(
      Function<Formula.ColumnValue, Column> columnResolver,
      Broadcast<Map<String, ZonePeriods>> zones) {
    this.columnResolver = columnResolver;
    this.zones = zones;
  }

  Column toColumn(Formula formula) {
    return switch (formula) {
      case Formula.ColumnValue column -> columnResolver.apply(column);
      case Formula.Constant(ColumnType type, Object value) ->
          value != null && type.kind() == Kind.BOOLEAN ? lit(value.equals(1L)) : lit(value);
      case Formula.Cast cast -> convertValue(cast.operand(), cast.type());
      case Formula.Infix infix -> translateInfix(infix);
      case Formula.Test test -> translateTest(test);
      case Formula.Choice choice -> translateChoice(choice);
      case Formula.Coalesce(ColumnType type, List<Formula> operands) ->
          coalesce(operands.stream().map(o -> convertValue(o, type)).toArray(Column[]::new));
      case Formula.Quotient quotient -> translateQuotient(quotient);
      case Formula.Remainder remainder ->
          toNumber(remainder.dividend()).mod(toNumber(remainder.divisor()));
      case Formula.Like like -> toText(like.text()).rlike(convertPattern(like.pattern()));
      case Formula.MappedCase mapped -> {
        String sources = mapped.mapping().listSourceCharacters();
        yield translate(toText(mapped.text()), sources, mapped.mapping().apply(sources));
      }
      case Formula.Trimmed trimmed -> rtrim(toText(trimmed.text()), " ");
      case Formula.Truncation truncation -> translateTruncation(truncation);
      case Formula.TimeField field -> translateTimeField(field);
      case Formula.Bin bin -> {
        long origin = Math.floorMod(bin.originMicros(), bin.widthMicros());
        long bias = Math.ceilDiv(BIAS_MICROS, bin.widthMicros()) * bin.widthMicros() - origin;
        yield call_function("div", toNumber(bin.time()).plus(bias), lit(bin.widthMicros()))
            .multiply(bin.widthMicros())
            .minus(bias);
      }
      case Formula.Function function -> translateFunction(function);
      case Formula.Shift shift -> translateShift(shift);
      case Formula.ZoneConversion conversion -> translateZoneConversion(conversion);
    };
  }

  private Column toNumber(Formula formula) {
    return toColumn(formula).cast(LongType);
  }

  private Column toText(Formula formula) {
    return toColumn(formula).cast(StringType);
  }

  private Column convertValue(Formula formula, ColumnType target) {
    ColumnType source = formula.type();
    if (source.isTemporal() && (source.kind() == Kind.DATE) != (target.kind() == Kind.DATE)) {
      return source.kind() == Kind.DATE
          ? toNumber(formula).multiply(MICROS_PER_DAY)
          : countPeriods(toNumber(formula), MICROS_PER_DAY);
    }
    boolean isBooleanToNumber = source.kind() == Kind.BOOLEAN && target.isNumeric();
    return source.scale() == target.scale() && !isBooleanToNumber
        ? toColumn(formula)
        : toNumber(formula).multiply(Math.powExact(10L, target.scale() - source.scale()));
  }

  private Column translateInfix(Formula.Infix infix) {
    String symbol = infix.symbol();
    Formula left = infix.operands().getFirst();
    Formula right = infix.operands().getLast();
    return switch (symbol) {
      case "AND", "OR" -> joinConditions(symbol, infix.operands());
      case "*" -> toNumber(left).multiply(toNumber(right));
      case "+" -> convertValue(left, infix.type()).plus(convertValue(right, infix.type()));
      case "-" -> convertValue(left, infix.type()).minus(convertValue(right, infix.type()));
      case "=" -> compareValues(left, Column::equalTo, right);
      case "IS NOT DISTINCT FROM" -> compareValues(left, Column::eqNullSafe, right);
      case "<>" -> compareValues(left, Column::notEqual, right);
      case "<" -> compareValues(left, Column::lt, right);
      case "<=" -> compareValues(left, Column::leq, right);
      case ">" -> compareValues(left, Column::gt, right);
      case ">=" -> compareValues(left, Column::geq, right);
      default -> throw new IllegalStateException("symbol=" + symbol + " is unknown");
    };
  }

  /** Builds a balanced tree, because Spark's planner recurses and a list may be long. */
  private Column joinConditions(String symbol, List<Formula> operands) {
    if (operands.size() == 1) {
      return toColumn(operands.getFirst());
    }
    Column left = joinConditions(symbol, operands.subList(0, operands.size() / 2));
    Column right = joinConditions(symbol, operands.subList(operands.size() / 2, operands.size()));
    return symbol.equals("AND") ? left.and(right) : left.or(right);
  }

  /** Aligning the scales may exceed 64 bits, but not 38 digits. */
  private Column compareValues(Formula left, BinaryOperator<Column> comparison, Formula right) {
    int exponent = right.type().scale() - left.type().scale();
    return comparison.apply(widenNumber(left, exponent), widenNumber(right, -exponent));
  }

  private Column widenNumber(Formula formula, int exponent) {
    return exponent > 0
        ? toNumber(formula).cast("decimal(19,0)").multiply(lit(BigDecimal.TEN.pow(exponent)))
        : toColumn(formula);
  }

  private Column translateTest(Formula.Test test) {
    Column operand = toColumn(test.operand());
    return switch (test.template()) {
      case "NOT %s" -> not(operand);
      case "%s IS NOT NULL" -> operand.isNotNull();
      case "%s IS TRUE" -> operand.eqNullSafe(true);
      default -> throw new IllegalStateException("template=" + test.template() + " is unknown");
    };
  }

  private Column translateChoice(Formula.Choice choice) {
    Column result = when(lit(false), lit(null));
    for (int i = 0; i < choice.conditions().size(); i++) {
      result =
          result.when(
              toColumn(choice.conditions().get(i)).cast(BooleanType),
              convertValue(choice.values().get(i), choice.type()));
    }
    return result.otherwise(convertValue(choice.elseValue(), choice.type()));
  }

  /** It never throws, because Spark may evaluate it for a row that a condition excludes. */
  private Column translateQuotient(Formula.Quotient quotient) {
    int exponent =
        quotient.type().scale()
            + quotient.divisor().type().scale()
            - quotient.dividend().type().scale();
    RoundingMode rounding = quotient.rounding();
    UDF2<@Nullable Long, @Nullable Long, @Nullable Long> divide =
        (dividend, divisor) ->
            dividend == null || divisor == null || divisor == 0
                ? null
                : BigDecimal.valueOf(dividend, -exponent)
                    .divide(BigDecimal.valueOf(divisor), 0, rounding)
                    .longValue();
    return udf(divide, LongType).apply(toNumber(quotient.dividend()), toNumber(quotient.divisor()));
  }

  /**
   * Each {@code %} but the last takes its shortest match for good, so matching is not exponential.
   */
  private static String convertPattern(String pattern) {
    StringBuilder regex = new StringBuilder("(?s)\\A");
    StringBuilder segment = new StringBuilder();
    for (PrimitiveIterator.OfInt points = pattern.codePoints().iterator(); points.hasNext(); ) {
      int point = points.nextInt();
      if (point == '%') {
        regex.append("(?>").append(segment).append(')');
        segment = new StringBuilder(".*?");
      } else {
        segment.append(
            point == '_' ? "." : "\\x{%x}".formatted(point == '\\' ? points.nextInt() : point));
      }
    }
    return regex.append(segment).append("\\z").toString();
  }

  private Column translateTruncation(Formula.Truncation truncation) {
    Column micros = toNumber(truncation.time());
    return switch (truncation.unit()) {
      case "minute" -> roundDown(micros, TimeUnit.MINUTES.toMicros(1));
      case "hour" -> roundDown(micros, TimeUnit.HOURS.toMicros(1));
      case "day" -> roundDown(micros, MICROS_PER_DAY);
      default -> {
        Column date = date_from_unix_date(countPeriods(micros, MICROS_PER_DAY).cast(IntegerType));
        yield unix_date(trunc(date, truncation.unit())).multiply(MICROS_PER_DAY);
      }
    };
  }

  private static Column roundDown(Column micros, long periodMicros) {
    return countPeriods(micros, periodMicros).multiply(periodMicros);
  }

  private static Column countPeriods(Column micros, long periodMicros) {
    return call_function("div", micros.plus(BIAS_MICROS), lit(periodMicros))
        .minus(BIAS_MICROS / periodMicros);
  }

  private Column translateTimeField(Formula.TimeField field) {
    Column micros = toNumber(field.time());
    Column date = date_from_unix_date(countPeriods(micros, MICROS_PER_DAY).cast(IntegerType));
    long minuteMicros = TimeUnit.MINUTES.toMicros(1);
    return switch (field.field()) {
      case "epoch" -> micros;
      case "second" -> pmod(micros, lit(minuteMicros));
      case "minute" -> pmod(countPeriods(micros, minuteMicros), lit(60));
      case "hour" -> pmod(countPeriods(micros, TimeUnit.HOURS.toMicros(1)), lit(24));
      case "dow" -> date_part(lit("dow"), date).minus(1);
      case "isodow" -> date_part(lit("dow_iso"), date);
      case "isoyear" -> date_part(lit("yearofweek"), date);
      default -> date_part(lit(field.field()), date);
    };
  }

  private Column translateFunction(Formula.Function function) {
    Column[] operands =
        function.operands().stream()
            .map(operand -> operand.type().isVarchar() ? toText(operand) : toNumber(operand))
            .toArray(Column[]::new);
    return switch (function.kind()) {
      case CONCATENATE -> concat(operands);
      case FORMAT_INTEGER -> operands[0].cast(StringType);
      case LENGTH -> length(operands[0]);
      case POSITION -> call_function("instr", operands);
      case SUBSTRING, LEFT, RIGHT, SPLIT_PART -> TextParts.translate(function.kind(), operands);
      case TRIM_LEFT -> ltrim(operands[0], operands[1]);
      case TRIM_RIGHT -> rtrim(operands[0], operands[1]);
      case REPLACE -> replace(operands[0], operands[1], operands[2]);
      case GREATEST -> operands.length == 1 ? operands[0] : greatest(operands);
      case LEAST -> operands.length == 1 ? operands[0] : least(operands);
      case TO_EPOCH_DAY, FROM_EPOCH_DAY -> operands[0];
    };
  }

  private Column translateShift(Formula.Shift shift) {
    long monthCount = shift.interval().monthCount();
    UDF1<@Nullable Long, @Nullable Long> addMonths =
        micros ->
            micros == null
                ? null
                : MICROS.between(EPOCH, EPOCH.plus(micros, MICROS).plusMonths(monthCount));
    Column time = toNumber(shift.time());
    return (monthCount == 0 ? time : udf(addMonths, LongType).apply(time))
        .plus(shift.interval().micros());
  }

  private Column translateZoneConversion(Formula.ZoneConversion conversion) {
    if (conversion.zone() instanceof Formula.Constant(ColumnType _, String zoneName)) {
      ZonePeriods periods = requireNonNull(zones.value().get(zoneName));
      UDF1<@Nullable Long, @Nullable Long> convert =
          micros -> micros == null ? null : periods.convertToLocal(micros);
      return udf(convert, LongType).apply(toNumber(conversion.instant()));
    }
    Broadcast<Map<String, ZonePeriods>> zonesByName = zones;
    UDF2<@Nullable Long, @Nullable String, @Nullable Long> convert =
        (micros, name) -> {
          ZonePeriods zone = zonesByName.value().get(name);
          return micros == null || zone == null ? null : zone.convertToLocal(micros);
        };
    return udf(convert, LongType).apply(toNumber(conversion.instant()), toText(conversion.zone()));
  }
}
