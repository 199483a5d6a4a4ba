package io.snaproll.sql.bind;

import static java.time.ZoneOffset.UTC;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import io.snaproll.sql.value.SessionZone;
import io.snaproll.sql.value.SqlType;
import io.snaproll.sql.value.Times;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalField;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The fields of EXTRACT and the patterns of {@code to_char} that reports use. Stateless. */
final class TimeFunctions {
  private record Format(TemporalField field, int width) {}

  private static final Map<String, TemporalField> DATE_FIELDS_BY_NAME =
      Map.of(
          "year", ChronoField.YEAR,
          "isoyear", IsoFields.WEEK_BASED_YEAR,
          "quarter", IsoFields.QUARTER_OF_YEAR,
          "month", ChronoField.MONTH_OF_YEAR,
          "week", IsoFields.WEEK_OF_WEEK_BASED_YEAR,
          "day", ChronoField.DAY_OF_MONTH,
          "doy", ChronoField.DAY_OF_YEAR,
          "dow", ChronoField.DAY_OF_WEEK,
          "isodow", ChronoField.DAY_OF_WEEK);
  private static final Map<String, TemporalField> TIME_FIELDS_BY_NAME =
      Map.of("hour", ChronoField.HOUR_OF_DAY, "minute", ChronoField.MINUTE_OF_HOUR);
  private static final Map<String, Format> FORMATS_BY_PATTERN =
      Map.of(
          "YYYY", new Format(ChronoField.YEAR, 4),
          "IYYY", new Format(IsoFields.WEEK_BASED_YEAR, 4),
          "Q", new Format(IsoFields.QUARTER_OF_YEAR, 1),
          "MM", new Format(ChronoField.MONTH_OF_YEAR, 2),
          "IW", new Format(IsoFields.WEEK_OF_WEEK_BASED_YEAR, 2),
          "DD", new Format(ChronoField.DAY_OF_MONTH, 2),
          "HH24", new Format(ChronoField.HOUR_OF_DAY, 2),
          "MI", new Format(ChronoField.MINUTE_OF_HOUR, 2),
          "SS", new Format(ChronoField.SECOND_OF_MINUTE, 2));

  /** Two patterns without a separator could be a longer one, such as DDD or SSSS. */
  private static final Pattern PART =
      Pattern.compile("([-/ :.]++)|\"([^\"\\\\]*+)\"|([A-Z][A-Z24]*+)");

  private TimeFunctions() {}

  static long extractField(String name, SqlType type, long time, SessionZone zone) {
    String lowerCase = Ascii.toLowerCase(name);
    TemporalField field = DATE_FIELDS_BY_NAME.get(lowerCase);
    field = field == null && type != SqlType.DATE ? TIME_FIELDS_BY_NAME.get(lowerCase) : field;
    if (field == null) {
      throw Datums.createRefusal("this field of a time");
    }
    long value = toLocalTime(type, time, zone).get(field);
    return lowerCase.equals("dow") ? value % 7 : value;
  }

  static String formatTime(String pattern, SqlType type, long time, SessionZone zone) {
    // PostgreSQL returns NULL for it.
    Datums.requireSupport(!pattern.isEmpty(), "an empty pattern");
    LocalDateTime localTime = toLocalTime(type, time, zone);
    StringBuilder text = new StringBuilder();
    Matcher part = PART.matcher(pattern);
    for (int index = 0; index < pattern.length(); index = part.end()) {
      Datums.requireSupport(part.region(index, pattern.length()).lookingAt(), "this pattern");
      Format format = part.group(3) == null ? null : FORMATS_BY_PATTERN.get(part.group(3));
      if (part.group(3) == null) {
        text.append(part.group(1) != null ? part.group(1) : part.group(2));
      } else if (format != null) {
        text.append(
            Strings.padStart(Integer.toString(localTime.get(format.field)), format.width, '0'));
      } else {
        throw Datums.createRefusal("this pattern");
      }
    }
    return text.toString();
  }

  private static LocalDateTime toLocalTime(SqlType type, long time, SessionZone zone) {
    long micros = Times.convert(time, type, SqlType.TIMESTAMP, zone);
    return LocalDateTime.ofEpochSecond(Math.floorDiv(micros, TimeUnit.SECONDS.toMicros(1)), 0, UTC);
  }
}
