package io.snaproll.schema;

import static io.snaproll.schema.TimeText.MICROS_PER_DAY;

import com.google.common.base.Ascii;
import com.google.common.math.LongMath;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A constant interval. A month has no fixed length; a day has 24 hours. */
public record Interval(long monthCount, long micros) {
  private static final Pattern PART =
      Pattern.compile("\\G *([+-]?\\d{1,7}) *([a-z]+?)s?(?: +|\\z)");
  private static final Map<String, Interval> UNITS =
      Map.of(
          "year", new Interval(12, 0),
          "month", new Interval(1, 0),
          "week", new Interval(0, 7 * MICROS_PER_DAY),
          "day", new Interval(0, MICROS_PER_DAY),
          "hour", new Interval(0, TimeText.MICROS_PER_HOUR),
          "minute", new Interval(0, TimeText.MICROS_PER_MINUTE),
          "second", new Interval(0, TimeText.MICROS_PER_SECOND));

  /**
   * Parses integers with distinct units.
   *
   * @throws IllegalArgumentException with the reason, which does not repeat the text
   */
  public static Interval parse(String text) {
    Map<String, Interval> unusedUnits = new HashMap<>(UNITS);
    long monthCount = 0;
    long micros = 0;
    for (Matcher part = PART.matcher(Ascii.toLowerCase(text)); part.find(); ) {
      Interval unit = unusedUnits.remove(part.group(2));
      if (unit == null) {
        break;
      }
      monthCount += Long.parseLong(part.group(1)) * unit.monthCount;
      micros += Long.parseLong(part.group(1)) * unit.micros;
      if (part.end() == text.length()) {
        return new Interval(monthCount, micros);
      }
    }
    throw new IllegalArgumentException(
        "expected integers with units from second to year, such as '1 day 4 hours'");
  }

  public Interval negate() {
    return new Interval(-monthCount, -micros);
  }

  /** Adds the months first; a day that the new month lacks becomes its last day. */
  public long addTo(long timeMicros) {
    if (monthCount == 0) {
      return timeMicros + micros;
    }
    long day = Math.floorDiv(timeMicros, MICROS_PER_DAY);
    long dayCount = LocalDate.ofEpochDay(day).plusMonths(monthCount).toEpochDay() - day;
    return LongMath.saturatedAdd(
        timeMicros + micros, LongMath.saturatedMultiply(dayCount, MICROS_PER_DAY));
  }
}
