package io.snaproll.sql;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The values that a {@link Setting} accepts. Stateless. */
interface SettingSyntax {
  Pattern DURATION_PATTERN = Pattern.compile(" *(\\d+(?:\\.\\d+)?) *(ms|s|min|h|d)? *");
  ImmutableMap<String, Long> MILLIS_BY_UNIT =
      ImmutableMap.of("d", 86_400_000L, "h", 3_600_000L, "min", 60_000L, "s", 1_000L, "ms", 1L);

  SettingSyntax TEXT =
      value -> {
        checkValue(value.indexOf('\0') < 0, "expected no U+0000");
        return value;
      };
  SettingSyntax DURATION = value -> formatMillis(parseMillis(value));
  SettingSyntax BOOLEAN =
      value ->
          switch (Ascii.toLowerCase(value)) {
            case "on", "true", "yes", "1" -> "on";
            case "off", "false", "no", "0" -> "off";
            default -> throw new IllegalArgumentException("expected on or off");
          };
  SettingSyntax COUNT =
      value -> {
        long count = requireNonNullElse(Longs.tryParse(value), -1L);
        checkValue(count >= 0, "expected an integer that is not negative");
        return Long.toString(count);
      };
  SettingSyntax READ_ONLY =
      _ -> {
        throw new IllegalArgumentException("it cannot be changed");
      };

  /**
   * Returns {@code value} as SHOW prints it.
   *
   * @throws IllegalArgumentException with the reason, which does not repeat the value
   */
  String normalizeValue(String value);

  static SettingSyntax createChoice(String... lowerCaseValues) {
    List<String> choices = List.of(lowerCaseValues);
    return value -> {
      checkValue(choices.contains(Ascii.toLowerCase(value)), "expected one of " + choices);
      return Ascii.toLowerCase(value);
    };
  }

  static SettingSyntax createPattern(String pattern, String description) {
    Pattern spellings = Pattern.compile(pattern, Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
    return value -> {
      checkValue(spellings.matcher(value).matches(), "expected " + description);
      return value;
    };
  }

  static SettingSyntax createConstant(String constant, String lowerCasePattern) {
    Pattern spellings = Pattern.compile(lowerCasePattern);
    return value -> {
      checkValue(spellings.matcher(Ascii.toLowerCase(value)).matches(), "it is always " + constant);
      return constant;
    };
  }

  static long parseMillis(String value) {
    Matcher matcher = DURATION_PATTERN.matcher(value);
    checkValue(matcher.matches(), "expected milliseconds, or a duration such as 30s");
    long unitMillis =
        requireNonNull(MILLIS_BY_UNIT.get(requireNonNullElse(matcher.group(2), "ms")));
    BigDecimal millis = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unitMillis));
    checkValue(
        millis.compareTo(BigDecimal.valueOf(Integer.MAX_VALUE)) <= 0,
        "expected at most " + Integer.MAX_VALUE + " ms");
    return millis.setScale(0, RoundingMode.HALF_EVEN).longValueExact();
  }

  /** Uses the largest unit that gives an integer, as PostgreSQL does. */
  private static String formatMillis(long millis) {
    return MILLIS_BY_UNIT.entrySet().stream()
        .filter(unit -> millis > 0 && millis % unit.getValue() == 0)
        .map(unit -> millis / unit.getValue() + unit.getKey())
        .findFirst()
        .orElse("0");
  }

  private static void checkValue(boolean isValid, String reason) {
    if (!isValid) {
      throw new IllegalArgumentException(reason);
    }
  }
}
