package io.snaproll.tool.load;

import io.snaproll.ingest.parse.ValueFormat;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the user has declared about the files, because they do not show it.
 *
 * @param parquetTimeZone the zone of Parquet timestamps that have none
 */
public record LoadOptions(
    Columns columns, Layout layout, ValueFormat valueFormat, @Nullable ZoneId parquetTimeZone) {
  /** Returns the options that are set, in an order of their own. A load's id includes this text. */
  List<String> listSettings() {
    List<String> settings = new ArrayList<>();
    BiConsumer<String, @Nullable Object> add =
        (name, value) -> {
          if (value != null) {
            settings.add(name + "\0" + value);
          }
        };
    columns.renames.forEach(rename -> add.accept("rename\0" + rename.getKey(), rename.getValue()));
    columns.skippedNames.forEach(name -> add.accept("skip", name));
    add.accept("skip-unknown", columns.skipsUnknown ? "" : null);
    columns.constants.forEach((name, text) -> add.accept("set\0" + name, text));
    columns.replacements.forEach(
        (name, texts) ->
            texts.forEach((old, text) -> add.accept("replace\0" + name + "\0" + old, text)));
    columns.minorUnits.forEach((name, digits) -> add.accept("minor-units\0" + name, digits));
    add.accept("skip-rows-without", columns.requiredColumn);
    add.accept("version-type", columns.versionType);
    add.accept("columns", layout.names.isEmpty() ? null : String.join(",", layout.names));
    add.accept("dialect", layout.declaredDialect);
    add.accept("null", layout.nullMarker);
    add.accept("time-zone", valueFormat.timeZone());
    add.accept("date-order", valueFormat.dateOrder());
    add.accept("epoch-unit", valueFormat.epochUnit());
    add.accept("decimal-separator", valueFormat.decimalSeparator());
    add.accept("parquet-time-zone", parquetTimeZone);
    return settings.stream().sorted().toList();
  }

  /**
   * Returns these options without those that release 2 did not need. It ignored unknown partition
   * columns, took text for RFC 4180, and converted no number to a version.
   */
  LoadOptions deriveRelease2Options(Predicate<String> isPartition) {
    return new LoadOptions(
        new Columns(
            columns.renames,
            columns.skippedNames.stream().filter(name -> !isPartition.test(name)).toList(),
            columns.skipsUnknown,
            columns.constants,
            columns.replacements,
            columns.minorUnits,
            columns.requiredColumn,
            columns.renames.isEmpty() ? null : VersionType.COUNTER),
        layout.dialect() == Dialect.CSV
            ? new Layout(layout.names, null, layout.nullMarker)
            : layout,
        valueFormat,
        parquetTimeZone);
  }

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
