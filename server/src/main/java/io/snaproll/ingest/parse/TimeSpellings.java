package io.snaproll.ingest.parse;

import static java.time.format.DateTimeFormatter.ISO_LOCAL_DATE_TIME;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import io.snaproll.common.TimeZones;
import io.snaproll.ingest.parse.ValueFormat.DateOrder;
import io.snaproll.schema.ColumnType.Kind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The dates and timestamps of {@link ValueFormat}. Stateless. */
public final class TimeSpellings {
  private static final String TIME =
      "(?:(?:T|,? +)(?<hour>\\d\\d|\\d(?=:)):?(?<minute>\\d\\d)"
          + "(?::?(?<second>\\d\\d)(?:[.,](?<fraction>\\d{1,9})0*)?)?(?:\\h?(?<half>[AP])M(?!\\w+/))?"
          + " ?(?:(?:UTC|GMT)?(?<offset>[+-]\\d[\\d:]{0,7})(?:\\[[\\w/+-]+\\]| [A-Z]{3,5})?"
          + "|(?<zone>[A-Z][\\w/-]*))?)?";
  private static final String WEEKDAY = "(?:(?:Mon|Tue|Wed|Thu|Fri|Sat|Sun)[a-z]{0,6},? )?";
  private static final List<Pattern> PATTERNS =
      Stream.of(
              "(?<year>\\d{4})[-/.](?<month>\\d\\d?)[-/.](?<day>\\d\\d?)",
              "(?<year>\\d{4})(?<month>\\d\\d)(?<day>\\d\\d)",
              WEEKDAY + "(?<day>\\d\\d?)[- ](?<month>[a-z]{3,9})[- ](?<year>\\d{4})",
              WEEKDAY + "(?<month>[a-z]{3,9})\\.? (?<day>\\d\\d?),? (?<year>\\d{4})",
              "(?<day>\\d\\d?)[-/.](?<month>\\d\\d?)[-/.](?<year>\\d{4})")
          .map(date -> Pattern.compile(date + TIME, Pattern.CASE_INSENSITIVE))
          .toList();
  private static final Pattern EPOCH = Pattern.compile("-?\\d{1,19}(\\.\\d{1,9})?");

  private static final int SPREADSHEET_DAY_DIGIT_COUNT = 5;

  private TimeSpellings() {}

  /** Throws IllegalArgumentException if the clocks of {@code zone} skip or repeat the time. */
  public static Instant resolveLocalTime(LocalDateTime local, ZoneId zone) {
    List<ZoneOffset> offsets = TimeZones.getRules(zone).getValidOffsets(local);
    if (offsets.size() != 1) {
      throw new IllegalArgumentException(
          "%s occurs %d times in %s, because the clocks change; save the column in UTC"
              .formatted(local, offsets.size(), zone));
    }
    return local.toInstant(offsets.getFirst());
  }

  static String normalizeTime(ValueFormat format, Kind kind, String text) {
    try {
      boolean mayBeCompactDate =
          format.epochUnit() == null && text.length() == 8 && text.matches("(19|20)\\d{6}");
      if (!mayBeCompactDate && EPOCH.matcher(text).matches()) {
        return normalizeEpoch(format, kind, new BigDecimal(text));
      }
      for (int i = 0; i < PATTERNS.size(); i++) {
        Matcher fields = PATTERNS.get(i).matcher(text);
        if (fields.matches()) {
          DateOrder order = i == PATTERNS.size() - 1 ? format.dateOrder() : DateOrder.DMY;
          ZoneId zone = findZone(fields);
          return formatTime(
              kind,
              readDate(fields, order).atTime(readTime(fields)),
              zone == null && kind != Kind.DATE ? format.timeZone() : zone);
        }
      }
      return text;
    } catch (DateTimeException | ArithmeticException e) {
      throw new IllegalArgumentException("the date, time or zone does not exist", e);
    }
  }

  private static String normalizeEpoch(ValueFormat format, Kind kind, BigDecimal count) {
    if (format.epochUnit() == null) {
      throw new IllegalArgumentException(
          count.precision() - count.scale() == SPREADSHEET_DAY_DIGIT_COUNT
              ? "it may be a spreadsheet's day number; format the column as a date"
              : "a time since 1970 needs a unit");
    }
    BigDecimal seconds = format.epochUnit().convertToSeconds(count);
    BigDecimal wholeSeconds = seconds.setScale(0, RoundingMode.FLOOR);
    int nanos = seconds.subtract(wholeSeconds).movePointRight(9).intValueExact();
    return formatTime(
        kind,
        LocalDateTime.ofEpochSecond(wholeSeconds.longValueExact(), nanos, ZoneOffset.UTC),
        ZoneOffset.UTC);
  }

  private static String formatTime(Kind kind, LocalDateTime local, @Nullable ZoneId zone) {
    if (kind != Kind.DATE) {
      return zone == null
          ? ISO_LOCAL_DATE_TIME.format(local)
          : resolveLocalTime(local, zone).toString();
    }
    if (!local.toLocalTime().equals(LocalTime.MIDNIGHT)
        || (zone != null && !zone.normalized().equals(ZoneOffset.UTC))) {
      throw new IllegalArgumentException("a DATE cannot hold a time of day or an offset");
    }
    return local.toLocalDate().toString();
  }

  private static LocalDate readDate(Matcher fields, @Nullable DateOrder order) {
    if (order == null) {
      throw new IllegalArgumentException("the day or the month may come first");
    }
    return LocalDate.of(
        readNumber(fields, "year"),
        readMonth(Ascii.toUpperCase(fields.group(order == DateOrder.DMY ? "month" : "day"))),
        readNumber(fields, order == DateOrder.DMY ? "day" : "month"));
  }

  private static Month readMonth(String text) {
    return text.length() <= 2
        ? Month.of(Integer.parseInt(text))
        : Stream.of(Month.values())
            .filter(month -> month.name().startsWith(text))
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException("expected an English month name"));
  }

  private static LocalTime readTime(Matcher fields) {
    int hour = readNumber(fields, "hour");
    if (fields.group("half") != null) {
      if (hour < 1 || hour > 12) {
        throw new IllegalArgumentException("with AM or PM, the hour must be from 1 to 12");
      }
      hour = hour % 12 + (Ascii.equalsIgnoreCase(fields.group("half"), "P") ? 12 : 0);
    }
    String fraction = requireNonNullElse(fields.group("fraction"), "") + "000000000";
    return LocalTime.of(
        hour,
        readNumber(fields, "minute"),
        readNumber(fields, "second"),
        Integer.parseInt(fraction, 0, 9, 10));
  }

  private static @Nullable ZoneId findZone(Matcher fields) {
    String name = fields.group("zone");
    if (name == null) {
      return fields.group("offset") == null ? null : ZoneOffset.of(fields.group("offset"));
    }
    if (name.contains("/")) {
      return ZoneId.of(name);
    }
    return switch (Ascii.toUpperCase(name)) {
      case "Z", "UTC", "GMT" -> ZoneOffset.UTC;
      default ->
          throw new IllegalArgumentException(
              "the abbreviation " + name + " may stand for several offsets; write the offset");
    };
  }

  private static int readNumber(Matcher fields, String name) {
    return Integer.parseInt(requireNonNullElse(fields.group(name), "0"));
  }
}
