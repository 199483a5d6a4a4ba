package io.snaproll.tool.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.snaproll.schema.TableDescription.Field;
import java.net.URLDecoder;
import org.jspecify.annotations.Nullable;

/**
 * The columns that a partitioned data set stores in a file's directory names, as {@code
 * column=value}, instead of in its rows.
 */
final class PartitionValues {
  private static final String NULL_TEXT = "__HIVE_DEFAULT_PARTITION__";

  private PartitionValues() {}

  /** Some writers encode a column's name, and others leave even its percent signs as they are. */
  static String decodeName(String name) {
    return decodeEscapes(name.replaceAll("%(?!\\p{XDigit}{2})", "%25"));
  }

  private static String decodeEscapes(String encoded) {
    return URLDecoder.decode(encoded.replace("+", "%2B"), UTF_8);
  }

  /** Returns null for NULL. */
  static @Nullable String decodeText(Field column, String encoded) {
    String text = decodeEscapes(encoded);
    if (Ascii.equalsIgnoreCase(encoded, "NULL") || text.contains("\uFFFD")) {
      throw new IllegalArgumentException(
          "the directory %s=%s has no single meaning; name it with percent-encoded UTF-8, or with %s for NULL"
              .formatted(column.name(), encoded, NULL_TEXT));
    }
    return text.equals(NULL_TEXT) ? null : text;
  }
}
