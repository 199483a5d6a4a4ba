package io.snaproll.sql;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.math.LongMath;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Interval;
import io.snaproll.schema.ValueText;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Dates and timestamps of the years 0001 to 9999. The time zone is always UTC. Stateless. */
public final class Times {
  public static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);

  private static final long MICROS_PER_SECOND = TimeUnit.SECONDS.toMicros(1);
  private static final long MIN_DAY = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long MAX_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
  private static final int DATE_LENGTH = "2027-01-05".length();
  private static final Pattern TIME =
      Pattern.compile(
          "(?<date>[\\d-]{10})(?:[T ](?<minute>\\d\\d:\\d\\d)(?<second>:[\\d.]+)?)?"
              + " ?(?<offset>Z|[+-][\\d:]+)?");
  private static final Pattern TRAILING_ZEROS = Pattern.compile("0+(?=Z?$)");

  private Times() {}

  /** As in PostgreSQL, a DATE drops the time of day, and only TIMESTAMPTZ applies the offset. */
  static long parse(SqlType type, String text) {
    try {
      if (type == SqlType.DATE && text.length() == DATE_LENGTH) {
        return ValueText.parse(ColumnType.DATE, text);
      }
      Matcher matcher = TIME.matcher(text);
      if (!matcher.matches()) {
        throw new IllegalArgumentException("expected 2027-01-05 or 2027-01-05 10:15:00+01");
      }
      String timestamp =
          matcher.group("date")
              + "T"
              + requireNonNullElse(matcher.group("minute"), "00:00")
              + requireNonNullElse(matcher.group("second"), ":00")
              + (type == SqlType.TIMESTAMPTZ
                  ? requireNonNullElse(matcher.group("offset"), "Z")
                  : "Z");
      return convert(ValueText.parse(ColumnType.TIMESTAMPTZ, timestamp), SqlType.TIMESTAMPTZ, type);
    } catch (IllegalArgumentException e) {
      throw SqlState.INVALID_DATETIME_FORMAT.createError(
          "%s is not a %s: %s".formatted(ValueText.quote(text), type, e.getMessage()));
    }
  }

  static Interval parseInterval(String text) {
    try {
      return Interval.parse(text);
    } catch (IllegalArgumentException e) {
      throw SqlState.INVALID_DATETIME_FORMAT.createError(
          ValueText.quote(text) + ": " + e.getMessage());
    }
  }

  /** Returns PostgreSQL's ISO style. */
  static String format(SqlType type, long time) {
    String text = ValueText.format(type.toColumnType(), time);
    if (text.indexOf('.') >= 0) {
      text = TRAILING_ZEROS.matcher(text).replaceFirst("");
    }
    return text.replace('T', ' ').replace("Z", "+00");
  }

  static long convert(long time, SqlType source, SqlType target) {
    if ((source == SqlType.DATE) == (target == SqlType.DATE)) {
      return time;
    }
    return source == SqlType.DATE ? time * MICROS_PER_DAY : Math.floorDiv(time, MICROS_PER_DAY);
  }

  /** Returns {@code time + distance}, both in the unit of {@code type}. */
  public static long add(SqlType type, long time, long distance) {
    long sum = LongMath.saturatedAdd(time, distance);
    long day = convert(sum, type, SqlType.DATE);
    if (day < MIN_DAY || day > MAX_DAY) {
      throw SqlState.DATETIME_FIELD_OVERFLOW.createError(
          "a " + type + " is outside the years 0001 to 9999");
    }
    return sum;
  }

  /** Adds {@code interval} to a timestamp, or with a {@code sign} of -1, subtracts it. */
  static long addInterval(long micros, Interval interval, int sign) {
    return add(SqlType.TIMESTAMP, (sign < 0 ? interval.negate() : interval).addTo(micros), 0);
  }

  static long truncate(String unit, long micros) {
    LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(micros, MICROS_PER_DAY));
    return switch (Ascii.toLowerCase(unit)) {
      case "year" -> toMicros(date.withDayOfYear(1));
      case "quarter" -> toMicros(date.with(IsoFields.DAY_OF_QUARTER, 1));
      case "month" -> toMicros(date.withDayOfMonth(1));
      case "week" -> toMicros(date.with(DayOfWeek.MONDAY));
      case "day" -> toMicros(date);
      case "hour" -> micros - Math.floorMod(micros, 3_600 * MICROS_PER_SECOND);
      case "minute" -> micros - Math.floorMod(micros, 60 * MICROS_PER_SECOND);
      default -> throw SqlException.unsupported("DATE_TRUNC with unit " + ValueText.quote(unit));
    };
  }

  private static long toMicros(LocalDate date) {
    return date.toEpochDay() * MICROS_PER_DAY;
  }
}
