package io.snaproll.tool.load;

import io.snaproll.ingest.parse.ValueFormat;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the user has declared about the files, because they do not show it.
 *
 * @param parquetTimeZone the zone of Parquet timestamps that have none
 */
public record LoadOptions(
    Columns columns, Layout layout, ValueFormat valueFormat, @Nullable ZoneId parquetTimeZone) {
  /**
   * How the columns of the files become those of the table.
   *
   * @param renames a name in the file, and a column that takes its values
   * @param replacements by column, the new text of each old one
   * @param minorUnits by column, a number of digits or the column of the currency
   * @param requiredColumn a row in which it is NULL is skipped
   * @param versionType what a number is that is renamed to the version
   */
  public record Columns(
      List<Map.Entry<String, String>> renames,
      List<String> skippedNames,
      boolean skipsUnknown,
      Map<String, String> constants,
      Map<String, Map<String, String>> replacements,
      Map<String, String> minorUnits,
      @Nullable String requiredColumn,
      @Nullable VersionType versionType) {
    static final Columns UNCHANGED =
        new Columns(List.of(), List.of(), false, Map.of(), Map.of(), Map.of(), null, null);
  }

  /** {@code names} is empty if the files have a header. */
  public record Layout(
      List<String> names, @Nullable Dialect declaredDialect, @Nullable String nullMarker) {
    static final Layout CSV = new Layout(List.of(), null, null);

    Dialect dialect() {
      return declaredDialect == null ? Dialect.CSV : declaredDialect;
    }
  }

  public enum VersionType {
    /** A time since 1970, which becomes microseconds. */
    TIME,
    COUNTER
  }

  public enum Dialect {
    /** RFC 4180. */
    CSV,
    /** Within quotes, a backslash precedes a quote or a backslash. */
    SPARK,
    /** Tabs, backslash escapes and {@code \N}, as PostgreSQL and ClickHouse write. */
    ESCAPED,
    /** Quotes and backslashes are text. */
    RAW
  }
}
