package io.snaproll.ingest.parse;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.snaproll.schema.ColumnType.Kind;
import java.math.BigDecimal;
import java.nio.CharBuffer;
import java.time.ZoneId;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the spellings of exporters as those of {@code ValueText}, without dropping a digit. A
 * spelling with several meanings is refused, unless a component selects one. Immutable.
 */
public record ValueFormat(
    @Nullable ZoneId timeZone,
    @Nullable DateOrder dateOrder,
    @Nullable EpochUnit epochUnit,
    @Nullable DecimalSeparator decimalSeparator) {
  public static final ValueFormat UNSPECIFIED = new ValueFormat(null, null, null, null);

  private static final Pattern SIGNED =
      Pattern.compile("\\+?(\\d.*\\d|\\d)|[-−](.+)|\\((.+)\\)|(.+)-");

  private static final Pattern AMBIGUOUS_POINT = Pattern.compile("[+-]?[1-9]\\d{0,2}\\.\\d{3}");

  public enum DateOrder {
    DMY,
    MDY
  }

  public enum EpochUnit {
    SECONDS(0),
    MILLISECONDS(3),
    MICROSECONDS(6),
    NANOSECONDS(9);

    private final int digitCount;

    EpochUnit(int digitCount) {
      this.digitCount = digitCount;
    }

    public BigDecimal convertToSeconds(BigDecimal count) {
      return count.movePointLeft(digitCount);
    }
  }

  public enum DecimalSeparator {
    POINT('.', ','),
    COMMA(',', '.');

    /** The integer digits, in groups of three or in India's, and the fraction. */
    private final Pattern pattern;

    DecimalSeparator(char separator, char groupSeparator) {
      pattern =
          Pattern.compile(
              "(\\d+|[1-9]\\d{0,2}([%c '’\u00A0\u202F\u2009])(?:(?:\\d{3}\\2){0,9}|(?:\\d{2}\\2){1,9})\\d{3})(?:[%c](\\d+))?"
                  .formatted(groupSeparator, separator));
    }

    private @Nullable String findPlainNumber(String unsigned) {
      Matcher number = pattern.matcher(unsigned);
      return number.matches()
          ? CharMatcher.inRange('0', '9').retainFrom(number.group(1))
              + (number.group(3) == null ? "" : "." + number.group(3))
          : null;
    }
  }

  /**
   * Returns null for blank text, which only a VARCHAR can hold, and text that it does not recognize
   * without its padding.
   *
   * @throws IllegalArgumentException with the reason, which does not repeat the text
   */
  public @Nullable String normalizeValue(Kind kind, String text) {
    if (kind == Kind.VARCHAR) {
      return text;
    }
    String value = CharMatcher.whitespace().trimFrom(text);
    if (value.isEmpty()) {
      return null;
    }
    return switch (kind) {
      case BOOLEAN -> normalizeBoolean(value);
      case DATE, TIMESTAMPTZ, TIMESTAMP -> TimeSpellings.normalizeTime(this, kind, value);
      default -> normalizeNumber(value);
    };
  }

  /** Returns whether a valid value has the shape of 1.000, which is a thousand in other regions. */
  static boolean hasAmbiguousPoint(char[] text, int offset, int length) {
    return length > ".000".length()
        && text[offset + length - ".000".length()] == '.'
        && AMBIGUOUS_POINT.matcher(CharBuffer.wrap(text, offset, length)).matches();
  }

  /** Returns whether a valid number has no reading with a decimal point. */
  static boolean needsDecimalComma(String text) {
    String unsigned = CharMatcher.inRange('0', '9').negate().trimFrom(text);
    return DecimalSeparator.POINT.findPlainNumber(unsigned) == null
        && DecimalSeparator.COMMA.findPlainNumber(unsigned) != null;
  }

  private static String normalizeBoolean(String text) {
    return switch (Ascii.toLowerCase(text)) {
      case "t", "y", "yes", "on", "1", "1.0" -> "true";
      case "f", "n", "no", "off", "0", "0.0" -> "false";
      default -> text;
    };
  }

  private String normalizeNumber(String text) {
    Matcher signed = SIGNED.matcher(text);
    if (CharMatcher.inRange('0', '9').matchesAllOf(text) || !signed.matches()) {
      return text;
    }
    int groupIndex = 1;
    while (signed.group(groupIndex) == null) {
      groupIndex++;
    }
    String withPoint = DecimalSeparator.POINT.findPlainNumber(signed.group(groupIndex));
    String withComma = DecimalSeparator.COMMA.findPlainNumber(signed.group(groupIndex));
    String number;
    if (decimalSeparator == DecimalSeparator.COMMA) {
      if (withComma == null) {
        throw new IllegalArgumentException("expected a number with a decimal comma");
      }
      number = withComma;
    } else if (decimalSeparator == DecimalSeparator.POINT
        && withPoint == null
        && withComma != null) {
      throw new IllegalArgumentException("expected a number with a decimal point");
    } else if (decimalSeparator == DecimalSeparator.POINT || withComma == null) {
      number = withPoint;
    } else if (withPoint == null) {
      number = withComma;
    } else if (withPoint.equals(withComma) || text.matches("[+-]?[\\d.]+")) {
      number = withPoint;
    } else {
      throw new IllegalArgumentException("the separator may separate thousands or the fraction");
    }
    return number == null ? text : (groupIndex == 1 ? "" : "-") + number;
  }
}
