package io.snaproll.sql.value;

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

/** Dates and timestamps of the years 0001 to 9999. Stateless. */
public final class Times {
  public static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);

  /** PostgreSQL's binary dates and timestamps count from this day. */
  public static final long POSTGRES_EPOCH_DAY = LocalDate.of(2000, 1, 1).toEpochDay();

  public static final long POSTGRES_EPOCH_MICROS = POSTGRES_EPOCH_DAY * MICROS_PER_DAY;

  private static final long MICROS_PER_SECOND = TimeUnit.SECONDS.toMicros(1);
  private static final long MIN_DAY = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long MAX_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
  private static final int DATE_LENGTH = "2027-01-05".length();
  private static final Pattern TIME =
      Pattern.compile(
          "(?<date>[\\d-]{10})(?:[T ](?<minute>\\d\\d:\\d\\d)(?<second>:[\\d.]+)?)?"
              + " ?(?<offset>Z|[+-][\\d:]+)?");
  private static final Pattern TRAILING_ZEROS = Pattern.compile("0+(?=Z?$)");

  private static final Pattern DAY_PART =
      Pattern.compile("([+-]?\\d+) *(day|week)", Pattern.CASE_INSENSITIVE);

  /** An interval, with the days that {@code total} counts as 24 hours, although a zone's vary. */
  public record SqlInterval(Interval total, long dayCount) {
    public boolean hasNegativePart() {
      return total.monthCount() < 0 || dayCount < 0 || total.micros() < dayCount * MICROS_PER_DAY;
    }
  }

  private Times() {}

  /** Returns whether {@code text} is a time that {@link #parse} reads in the session's zone. */
  public static boolean lacksOffset(String text) {
    Matcher matcher = TIME.matcher(text.strip());
    return matcher.matches() && matcher.group("offset") == null;
  }

  /** As in PostgreSQL, a DATE drops the time of day, and only TIMESTAMPTZ applies the offset. */
  public static long parse(SqlType type, String text, SessionZone zone) {
    try {
      if (type == SqlType.DATE && text.length() == DATE_LENGTH) {
        return ValueText.parse(ColumnType.DATE, text);
      }
      Matcher matcher = TIME.matcher(text);
      if (!matcher.matches()) {
        throw new IllegalArgumentException("expected 2027-01-05 or 2027-01-05 10:15:00+01");
      }
      String offset = type == SqlType.TIMESTAMPTZ ? matcher.group("offset") : null;
      String timestamp =
          matcher.group("date")
              + "T"
              + requireNonNullElse(matcher.group("minute"), "00:00")
              + requireNonNullElse(matcher.group("second"), ":00")
              + requireNonNullElse(offset, "Z");
      long micros = ValueText.parse(ColumnType.TIMESTAMPTZ, timestamp);
      return offset != null ? micros : convert(micros, SqlType.TIMESTAMP, type, zone);
    } catch (IllegalArgumentException e) {
      throw SqlState.INVALID_DATETIME_FORMAT.createError(
          "%s is not a %s: %s".formatted(ValueText.quote(text), type, e.getMessage()));
    }
  }

  public static SqlInterval parseInterval(String text) {
    try {
      return new SqlInterval(
          Interval.parse(text),
          DAY_PART
              .matcher(text)
              .results()
              .mapToLong(
                  part ->
                      Long.parseLong(part.group(1))
                          * (Ascii.equalsIgnoreCase(part.group(2), "week") ? 7 : 1))
              .sum());
    } catch (IllegalArgumentException e) {
      throw SqlState.INVALID_DATETIME_FORMAT.createError(
          ValueText.quote(text) + ": " + e.getMessage());
    }
  }

  /** Returns PostgreSQL's ISO style. */
  public static String format(SqlType type, long time, SessionZone zone) {
    long offsetMicros = type == SqlType.TIMESTAMPTZ ? zone.getOffset(time) : 0;
    String text = ValueText.format(type.toColumnType(), time + offsetMicros);
    if (text.indexOf('.') >= 0) {
      text = TRAILING_ZEROS.matcher(text).replaceFirst("");
    }
    return text.replace('T', ' ').replace("Z", formatOffset(offsetMicros / MICROS_PER_SECOND));
  }

  /** Omits minutes and seconds of zero. An offset may exceed the 18 hours of a ZoneOffset. */
  private static String formatOffset(long offsetSeconds) {
    StringBuilder text = new StringBuilder(offsetSeconds < 0 ? "-" : "+");
    long remainingSeconds = Math.abs(offsetSeconds);
    for (int unitSeconds = 3_600; ; unitSeconds /= 60) {
      long count = remainingSeconds / unitSeconds;
      text.append(count < 10 ? "0" : "").append(count);
      remainingSeconds %= unitSeconds;
      if (remainingSeconds == 0) {
        return text.toString();
      }
      text.append(':');
    }
  }

  public static long convert(long time, SqlType source, SqlType target, SessionZone zone) {
    if (source == target) {
      return time;
    }
    long localTime =
        switch (source) {
          case DATE -> time * MICROS_PER_DAY;
          case TIMESTAMPTZ -> zone.toLocalTime(time);
          default -> time;
        };
    return switch (target) {
      case DATE -> Math.floorDiv(localTime, MICROS_PER_DAY);
      case TIMESTAMPTZ -> zone.toInstant(localTime);
      default -> localTime;
    };
  }

  /** Returns {@code time + distance}, both in the unit of {@code type}. */
  public static long add(SqlType type, long time, long distance) {
    long sum = LongMath.saturatedAdd(time, distance);
    long day = convert(sum, type, SqlType.DATE, SessionZone.UTC);
    if (day < MIN_DAY || day > MAX_DAY) {
      throw SqlState.DATETIME_FIELD_OVERFLOW.createError(
          "a " + type + " is outside the years 0001 to 9999");
    }
    return sum;
  }

  /**
   * Adds {@code interval} to an instant, or with a {@code sign} of -1, subtracts it. As in
   * PostgreSQL, the months and then the days are added to the local time.
   */
  public static long addInterval(long instant, SqlInterval interval, int sign, SessionZone zone) {
    long monthCount = sign * interval.total().monthCount();
    long dayMicros = sign * interval.dayCount() * MICROS_PER_DAY;
    long sum = instant;
    if (monthCount != 0) {
      long localTime = new Interval(monthCount, 0).addTo(zone.toLocalTime(sum));
      sum = zone.toInstant(add(SqlType.TIMESTAMP, localTime, 0));
    }
    if (dayMicros != 0) {
      sum = zone.toInstant(add(SqlType.TIMESTAMP, zone.toLocalTime(sum), dayMicros));
    }
    return add(SqlType.TIMESTAMP, sum, sign * interval.total().micros() - dayMicros);
  }

  /** As in PostgreSQL, an hour or a minute keeps the offset of {@code instant}. */
  public static long truncate(String unit, long instant, SessionZone zone) {
    long localTime = zone.toLocalTime(instant);
    LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(localTime, MICROS_PER_DAY));
    return switch (Ascii.toLowerCase(unit)) {
      case "year" -> toInstant(date.withDayOfYear(1), zone);
      case "quarter" -> toInstant(date.with(IsoFields.DAY_OF_QUARTER, 1), zone);
      case "month" -> toInstant(date.withDayOfMonth(1), zone);
      case "week" -> toInstant(date.with(DayOfWeek.MONDAY), zone);
      case "day" -> toInstant(date, zone);
      case "hour" -> instant - Math.floorMod(localTime, 3_600 * MICROS_PER_SECOND);
      case "minute" -> instant - Math.floorMod(localTime, 60 * MICROS_PER_SECOND);
      default -> throw SqlException.unsupported("DATE_TRUNC with unit " + ValueText.quote(unit));
    };
  }

  private static long toInstant(LocalDate date, SessionZone zone) {
    return zone.toInstant(date.toEpochDay() * MICROS_PER_DAY);
  }
}
