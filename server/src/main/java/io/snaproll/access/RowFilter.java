package io.snaproll.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.schema.ValueText;

/**
 * Limits a caller to the groups in which a dimension has a value.
 *
 * @param valueText the value as in a query, so an integer may be a comma-separated list
 */
public record RowFilter(String column, String valueText) {
  private static final int MAX_TEXT_LENGTH = 1_024;

  /** Parses {@code COLUMN=VALUE}, or throws an IllegalArgumentException. */
  public static RowFilter parse(String text) {
    int index = text.indexOf('=');
    if (index < 1 || index == text.length() - 1 || text.length() > MAX_TEXT_LENGTH) {
      throw new IllegalArgumentException(
          "filter %s must be COLUMN=VALUE, such as seller_id=42, in at most %d characters"
              .formatted(ValueText.quote(text), MAX_TEXT_LENGTH));
    }
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException(
          "filter " + ValueText.quote(text) + " has an unpaired surrogate");
    }
    return new RowFilter(text.substring(0, index), text.substring(index + 1));
  }

  @Override
  public String toString() {
    return column + "=" + valueText;
  }
}
