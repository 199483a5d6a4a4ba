package io.snaproll.ingest.parse;

import io.snaproll.schema.TableDescription.Field;
import java.util.regex.Pattern;

/**
 * What the table expects of a CSV column, as far as that tells two readings of a text apart.
 *
 * @param required whether NULL is invalid
 */
public record CsvColumn(Content content, boolean required, boolean primaryKey) {
  public static final CsvColumn SKIPPED = new CsvColumn(Content.UNCHECKED, false, false);

  private static final Pattern NUMBER =
      Pattern.compile("\\h*+[-+(−]?[.,]?\\d[\\d.,'’\\h]*+([eE][+-]?\\d++|[)-])?\\h*+");

  /** A date has a day, a month and a year of four digits. */
  private static final Pattern TIME = Pattern.compile("(?:\\D*+\\d){5}.*");

  public enum Content {
    TEXT,
    /** A number that is neither a key nor a version. */
    AMOUNT,
    /** A numeric key or version. */
    IDENTIFIER,
    TIME,
    UNCHECKED
  }

  public static CsvColumn describeField(Field field, String versionColumn) {
    Content content =
        switch (field.type()) {
          case VARCHAR -> Content.TEXT;
          case SMALLINT, INTEGER, BIGINT, DECIMAL ->
              field.primaryKey() || field.name().equals(versionColumn)
                  ? Content.IDENTIFIER
                  : Content.AMOUNT;
          case DATE, TIMESTAMP, TIMESTAMPTZ -> Content.TIME;
          default -> Content.UNCHECKED;
        };
    return new CsvColumn(content, !field.nullable(), field.primaryKey());
  }

  /** Returns whether {@link #canHold} refuses most text. */
  boolean isTyped() {
    return content != Content.TEXT && content != Content.UNCHECKED;
  }

  /** Compares only the shape of {@code value}, since options may declare its notation. */
  boolean canHold(String value) {
    if (value.isEmpty()) {
      return !required;
    }
    return switch (content) {
      case AMOUNT -> NUMBER.matcher(value).matches();
      // A version may be renamed from a timestamp.
      case IDENTIFIER -> NUMBER.matcher(value).matches() || (isTime(value) && value.contains(":"));
      case TIME -> isTime(value);
      case TEXT, UNCHECKED -> true;
    };
  }

  private static boolean isTime(String value) {
    return TIME.matcher(value).matches();
  }
}
