package io.snaproll.schema;

import static io.snaproll.schema.TimeText.MICROS_PER_DAY;
import static io.snaproll.schema.TimeText.MICROS_PER_HOUR;
import static io.snaproll.schema.TimeText.MICROS_PER_MINUTE;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.snaproll.schema.ColumnType.Kind;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.function.LongUnaryOperator;

/** AT TIME ZONE, intervals, date_trunc and the cast to DATE. A TIMESTAMPTZ is bucketed in UTC. */
final class TimeBuckets {
  /** Weeks start on Monday, and 1970-01-05 is one. */
  private static final long FIRST_MONDAY_MICROS = 4 * MICROS_PER_DAY;

  private static final long MIN_MICROS = LocalDate.of(1, 1, 1).toEpochDay() * MICROS_PER_DAY;
  private static final long END_MICROS = LocalDate.of(10_000, 1, 1).toEpochDay() * MICROS_PER_DAY;

  /** So no bin starts before the year 0. */
  private static final int MAX_BIN_DAYS = 366;

  /** The offsets of a zone with daylight saving time take 16 KB. */
  private static final LoadingCache<ZoneDefinition, ZoneOffsets> OFFSETS_BY_ZONE =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build(ZoneOffsets::new);

  private TimeBuckets() {}

  static TypedExpression toLocalTime(
      TypedExpression instant, String zoneName, ZoneDefinition zone) {
    Formula formula =
        new Formula.ZoneConversion(
            instant.formula(), new Formula.Constant(ColumnType.VARCHAR, zoneName));
    return map(instant, formula, 1, OFFSETS_BY_ZONE.get(zone)::toLocalMicros);
  }

  /** An unknown zone refuses its row, as an overflow does. */
  static TypedExpression toLocalTime(
      TypedExpression instant,
      TypedExpression zone,
      ZoneDatabase database,
      boolean refusesAmbiguousZones,
      SqlFragment source) {
    Evaluator instantEvaluator = instant.evaluator();
    Evaluator zoneEvaluator = zone.evaluator();
    return new TypedExpression(
        new Formula.ZoneConversion(instant.formula(), zone.formula()),
        instant.nullable() || zone.nullable(),
        (rows, rowIndex, result) -> {
          boolean hasInstant = instantEvaluator.evaluate(rows, rowIndex, result);
          long micros = result.number;
          if (!zoneEvaluator.evaluate(rows, rowIndex, result) || !hasInstant) {
            return false;
          }
          ZoneOffsets offsets = database.findOffsets(result.bytes);
          if (offsets == null) {
            throw new ArithmeticException(
                "%s has an unknown time zone %s; use an IANA name such as 'Europe/Paris'"
                    .formatted(source.sql(), source.describeValues(rows, rowIndex)));
          }
          if (refusesAmbiguousZones && ZoneResolver.isAmbiguous(result.bytes)) {
            throw new ArithmeticException(
                "%s has a time zone %s that %s"
                    .formatted(
                        source.sql(),
                        source.describeValues(rows, rowIndex),
                        ZoneResolver.AMBIGUITY_MESSAGE));
          }
          return result.set(offsets.toLocalMicros(micros));
        });
  }

  static TypedExpression toDate(TypedExpression time) {
    return time.type().kind() == Kind.DATE
        ? time
        : map(
            time,
            new Formula.Cast(ColumnType.DATE, time.formula()),
            1,
            micros -> Math.floorDiv(micros, MICROS_PER_DAY));
  }

  /** A result outside the years 0001 to 9999 is an overflow. */
  static TypedExpression shift(TypedExpression operand, Interval interval, SqlFragment source) {
    TypedExpression time = toTimestamp(operand, ColumnType.TIMESTAMP);
    Evaluator evaluator = time.evaluator();
    return new TypedExpression(
        new Formula.Shift(time.type(), time.formula(), interval),
        time.nullable(),
        interval.monthCount() == 0 ? time.bucketWidth() : 1,
        null,
        (rows, rowIndex, result) -> {
          if (!evaluator.evaluate(rows, rowIndex, result)) {
            return false;
          }
          long micros = interval.addTo(result.number);
          if (micros < MIN_MICROS || micros >= END_MICROS) {
            throw source.createOverflowError(time.type(), rows, rowIndex);
          }
          return result.set(micros);
        });
  }

  /** Converts a DATE to the start of its day in {@code type}, and keeps any other time. */
  static TypedExpression toTimestamp(TypedExpression time, ColumnType type) {
    return time.type().kind() == Kind.DATE
        ? map(
            time, new Formula.Cast(type, time.formula()), 1, epochDay -> epochDay * MICROS_PER_DAY)
        : time;
  }

  static TypedExpression bin(TypedExpression time, long widthMicros, long originMicros) {
    if (widthMicros > MAX_BIN_DAYS * MICROS_PER_DAY) {
      throw new SchemaException("the interval of date_bin exceeds " + MAX_BIN_DAYS + " days");
    }
    return map(
        time,
        new Formula.Bin(time.type(), widthMicros, originMicros, time.formula()),
        widthMicros,
        micros -> micros - Math.floorMod(micros - originMicros, widthMicros));
  }

  static TypedExpression toEpochDay(TypedExpression date) {
    Formula formula =
        new Formula.Function(
            ColumnType.INTEGER, Formula.Function.Kind.TO_EPOCH_DAY, List.of(date.formula()));
    return map(date, formula, 1, day -> day);
  }

  /** A result outside the years 0001 to 9999 is an overflow. */
  static TypedExpression fromEpochDay(TypedExpression day, SqlFragment source) {
    Evaluator evaluator = day.evaluator();
    return new TypedExpression(
        new Formula.Function(
            ColumnType.DATE, Formula.Function.Kind.FROM_EPOCH_DAY, List.of(day.formula())),
        day.nullable(),
        (rows, rowIndex, result) -> {
          boolean isPresent = evaluator.evaluate(rows, rowIndex, result);
          if (isPresent
              && (result.number < MIN_MICROS / MICROS_PER_DAY
                  || result.number >= END_MICROS / MICROS_PER_DAY)) {
            throw source.createOverflowError(ColumnType.DATE, rows, rowIndex);
          }
          return isPresent;
        });
  }

  /** As in DuckDB, truncating a DATE gives a TIMESTAMP. */
  static TypedExpression truncate(String unit, TypedExpression operand) {
    TypedExpression time = toTimestamp(operand, ColumnType.TIMESTAMP);
    var formula =
        new Formula.Truncation(time.type(), unit.toLowerCase(Locale.ROOT), time.formula());
    return switch (formula.unit()) {
      case "minute" -> truncateToWidth(time, formula, MICROS_PER_MINUTE);
      case "hour" -> truncateToWidth(time, formula, MICROS_PER_HOUR);
      case "day" -> truncateToWidth(time, formula, MICROS_PER_DAY);
      case "week" -> truncateToWidth(time, formula, 7 * MICROS_PER_DAY);
      case "month" -> truncateToMonths(time, formula, 1, 28);
      case "quarter" -> truncateToMonths(time, formula, 3, 90);
      case "year" -> truncateToMonths(time, formula, 12, 365);
      default ->
          throw new SchemaException(
              "date_trunc unit '"
                  + unit
                  + "' is not supported; use minute, hour, day, week, month, quarter or year");
    };
  }

  private static TypedExpression truncateToWidth(
      TypedExpression time, Formula formula, long widthMicros) {
    return map(
        time,
        formula,
        widthMicros,
        micros -> micros - Math.floorMod(micros - FIRST_MONDAY_MICROS, widthMicros));
  }

  private static TypedExpression truncateToMonths(
      TypedExpression time, Formula formula, int monthCount, int minDayCount) {
    return map(
        time,
        formula,
        minDayCount * MICROS_PER_DAY,
        micros -> {
          LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(micros, MICROS_PER_DAY));
          int month = (date.getMonthValue() - 1) / monthCount * monthCount + 1;
          return LocalDate.of(date.getYear(), month, 1).toEpochDay() * MICROS_PER_DAY;
        });
  }

  static TypedExpression map(
      TypedExpression operand, Formula formula, long bucketWidth, LongUnaryOperator function) {
    Evaluator evaluator = operand.evaluator();
    return new TypedExpression(
        formula,
        operand.nullable(),
        bucketWidth,
        null,
        (rows, rowIndex, result) ->
            evaluator.evaluate(rows, rowIndex, result)
                && result.set(function.applyAsLong(result.number)));
  }
}
