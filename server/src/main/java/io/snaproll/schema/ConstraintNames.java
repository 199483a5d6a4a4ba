package io.snaproll.schema;

import com.google.common.base.Ascii;
import java.util.function.Predicate;

/** Generates the names that PostgreSQL gives to constraints without one. Stateless. */
final class ConstraintNames {
  private static final int MAX_NAME_LENGTH = 63;

  private ConstraintNames() {}

  /**
   * Returns {@code table_column_label}, with the first number that makes it unused. The longer of
   * the two names is shortened until the result fits. {@code columnName} may be empty.
   */
  static String chooseName(
      String tableName, String columnName, String label, Predicate<String> isUsed) {
    for (int number = 0; ; number++) {
      String suffix = "_" + label + (number == 0 ? "" : number);
      String separator = columnName.isEmpty() ? "" : "_";
      int tableLength = tableName.length();
      int columnLength = columnName.length();
      while (tableLength + separator.length() + columnLength + suffix.length() > MAX_NAME_LENGTH) {
        if (tableLength > columnLength) {
          tableLength--;
        } else {
          columnLength--;
        }
      }
      String name =
          Ascii.toLowerCase(
              tableName.substring(0, tableLength)
                  + separator
                  + columnName.substring(0, columnLength)
                  + suffix);
      if (!isUsed.test(name)) {
        return name;
      }
    }
  }
}
