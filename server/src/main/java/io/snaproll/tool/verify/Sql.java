package io.snaproll.tool.verify;

import io.snaproll.schema.ColumnType;
import java.util.Collection;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Quoting for DuckDB's dialect. */
public final class Sql {
  private Sql() {}

  public static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  public static String quoteText(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  /** Quotes a path for a table function, which would expand it as a glob pattern. */
  public static String quotePath(String path) {
    String pattern = path.replaceAll("[*?\\[]", "[$0]");
    // In a pattern DuckDB takes a backslash for a directory separator, and cannot escape it.
    return quoteText(pattern.equals(path) ? path : pattern.replace('\\', '?'));
  }

  /** Returns a type that also holds every sum of {@code type}. */
  public static String formatWideType(ColumnType type) {
    return type.isInteger()
        ? "HUGEINT"
        : type.isNumeric() ? "DECIMAL(38," + type.scale() + ")" : type.toString();
  }

  static <T> String joinList(Collection<T> items, Function<T, String> format) {
    return items.stream().map(format).collect(Collectors.joining(", "));
  }
}
