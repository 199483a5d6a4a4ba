package io.snaproll.tool.load;

import com.google.common.base.Ascii;
import io.snaproll.common.ByteWriter;
import io.snaproll.ingest.parse.NumberNotations;
import io.snaproll.ingest.parse.ValueFormat;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.ColumnType.Kind;
import io.snaproll.schema.TableDescription.Field;
import io.snaproll.schema.ValueText;
import io.snaproll.tool.load.LoadOptions.VersionType;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.Currency;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A column of the table, and how the options turn a file's values into its own. It drops no digit,
 * so the node refuses what the column cannot hold. One thread uses it.
 */
final class TargetColumn {
  /** A row's currency must be written before its amounts. */
  static final Comparator<TargetColumn> WRITE_ORDER =
      Comparator.comparing(target -> !target.isCurrency);

  private static final Pattern NUMBER =
      Pattern.compile("[+-]?\\d{0,40}\\.?\\d{1,40}([eE][+-]?\\d\\d?)?");

  /** No currency has more. */
  private static final int MAX_MINOR_DIGIT_COUNT = 4;

  /** One year. A number that would be a time within it around 1970 is a counter. */
  private static final BigDecimal MIN_TIME_SECONDS = BigDecimal.valueOf(365 * 86_400);

  enum Notation {
    /** The file has a typed value, whose text has a decimal point. */
    STANDARD,
    /** The file has text, in the user's format. */
    LOCAL
  }

  private final int index;
  private final Field field;
  private final ValueFormat format;
  private final NumberNotations notations = new NumberNotations();

  /** Whether --set or a directory gives a value, which may be NULL, to rows without the column. */
  private boolean hasConstant;

  private @Nullable String constantText;

  Map<String, String> replacements = Map.of();

  /** The digits by which the decimal point moves right, unless a currency decides that. */
  int minorDigitCount;

  @Nullable TargetColumn currencyColumn;

  /** Whether another column reads {@link #lastText}. */
  boolean isCurrency;

  /** Whether a timestamp becomes its microseconds since 1970. */
  boolean acceptsTimestamps;

  /** With {@link #acceptsTimestamps}, what a number is; null if that is unknown. */
  @Nullable VersionType versionType;

  private @Nullable String lastText;

  TargetColumn(int index, Field field, ValueFormat format) {
    this.index = index;
    this.field = field;
    this.format = format;
  }

  int getIndex() {
    return index;
  }

  Field getField() {
    return field;
  }

  boolean isNumeric() {
    return switch (field.type()) {
      case SMALLINT, INTEGER, BIGINT, DECIMAL -> true;
      default -> false;
    };
  }

  /** Returns the column with the most fraction digits that a file's value may have. */
  Field describeSource() {
    int scale = field.scale() + (currencyColumn == null ? minorDigitCount : MAX_MINOR_DIGIT_COUNT);
    return new Field(field.name(), field.type(), scale, field.nullable(), field.primaryKey());
  }

  void checkUnclaimed(boolean claimed) {
    if (claimed) {
      throw new IllegalArgumentException("column " + field.name() + " is repeated");
    }
  }

  /** Returns false if the node reads the file's values as {@link #writeValue} would. */
  boolean needsConversion(Notation notation) {
    boolean usesFormat =
        isNumeric()
            ? notation == Notation.LOCAL && format.decimalSeparator() != null
            : field.type() != Kind.VARCHAR && !format.equals(ValueFormat.UNSPECIFIED);
    return usesFormat || isScaled() || isCurrency || acceptsTimestamps || !replacements.isEmpty();
  }

  void setConstant(@Nullable String text) {
    hasConstant = true;
    constantText = text;
  }

  boolean hasConstant() {
    return hasConstant;
  }

  /** Returns null for NULL, and without a constant. */
  @Nullable String mapConstant() {
    return mapValue(constantText, Notation.STANDARD);
  }

  /** Returns the text to send, or null. The columns of a row are mapped in {@link #WRITE_ORDER}. */
  @Nullable String mapValue(@Nullable String text, Notation notation) {
    try {
      lastText = text == null || !needsConversion(notation) ? text : convertValue(text, notation);
    } catch (IllegalArgumentException e) {
      throw createValueError(text, e);
    }
    if (hasLocalNumbers(notation) && !needsConversion(notation)) {
      checkNotation(text);
    }
    return lastText != null && lastText.isEmpty() && field.type() != Kind.VARCHAR ? null : lastText;
  }

  /** Writes the CSV field of {@link #mapValue}. */
  void writeValue(@Nullable String text, Notation notation, ByteWriter csv) {
    String value = mapValue(text, notation);
    if (value != null) {
      CsvFields.writeQuoted(value, csv);
    }
  }

  /** Compares a number that is sent unconverted with those of the file's earlier rows. */
  void checkNotation(@Nullable String text) {
    try {
      if (text != null) {
        notations.checkUnparsedNumber(text);
      }
    } catch (IllegalArgumentException e) {
      throw createValueError(text, e);
    }
  }

  private IllegalArgumentException createValueError(
      @Nullable String text, IllegalArgumentException cause) {
    IllegalArgumentException error = createValueError(String.valueOf(text), cause.getMessage());
    error.initCause(cause);
    return error;
  }

  /** Returns whether the values are numbers whose notations must agree. */
  boolean hasLocalNumbers(Notation notation) {
    return isNumeric() && notation == Notation.LOCAL && format.decimalSeparator() == null;
  }

  IllegalArgumentException createValueError(String text, @Nullable String reason) {
    return new IllegalArgumentException(
        "column %s, value %s: %s".formatted(field.name(), ValueText.quote(text), reason));
  }

  private @Nullable String convertValue(String original, Notation notation) {
    String text = replacements.getOrDefault(original, original);
    if (acceptsTimestamps && (text.contains(":") || isEpochTime(text.strip()))) {
      String timestamp = String.valueOf(format.normalizeValue(Kind.TIMESTAMPTZ, text));
      return Long.toString(ValueText.parse(ColumnType.TIMESTAMPTZ, timestamp));
    }
    String value =
        isNumeric() && notation == Notation.STANDARD
            ? text
            : format.normalizeValue(field.type(), text);
    if (value != null && hasLocalNumbers(notation)) {
      notations.checkNumber(text, value);
    }
    if (value == null || !isScaled()) {
      return value;
    }
    if (!NUMBER.matcher(value).matches()) {
      throw new IllegalArgumentException("expected a number");
    }
    int digitCount = currencyColumn == null ? minorDigitCount : currencyColumn.findMinorDigits();
    BigDecimal minorUnits = new BigDecimal(value).movePointRight(digitCount).stripTrailingZeros();
    if (minorUnits.scale() > field.scale()) {
      throw new IllegalArgumentException(
          "it has more than " + (digitCount + field.scale()) + " fraction digits");
    }
    return minorUnits.toPlainString();
  }

  private boolean isEpochTime(String text) {
    if (versionType == VersionType.COUNTER || !NUMBER.matcher(text).matches()) {
      return false;
    }
    if (versionType == VersionType.TIME) {
      return true;
    }
    ValueFormat.EpochUnit unit = format.epochUnit();
    // Both readings of microseconds are the same version.
    if (unit == null
        || unit == ValueFormat.EpochUnit.MICROSECONDS
        || unit.convertToSeconds(new BigDecimal(text)).abs().compareTo(MIN_TIME_SECONDS) < 0) {
      return false;
    }
    throw new IllegalArgumentException(
        "the version may be a time that becomes microseconds, or a number to keep; pass"
            + " --version-type time, or counter if the table has such numbers as versions");
  }

  private boolean isScaled() {
    return minorDigitCount > 0 || currencyColumn != null;
  }

  private int findMinorDigits() {
    if (lastText == null) {
      throw new IllegalArgumentException(
          "the row has no %s to give its minor unit; pass --set if the file lacks that column"
              .formatted(field.name()));
    }
    int digitCount;
    try {
      digitCount = Currency.getInstance(Ascii.toUpperCase(lastText)).getDefaultFractionDigits();
    } catch (IllegalArgumentException _) {
      digitCount = -1;
    }
    if (digitCount < 0) {
      throw new IllegalArgumentException(
          "%s %s has no minor unit in ISO 4217".formatted(field.name(), ValueText.quote(lastText)));
    }
    return digitCount;
  }
}
