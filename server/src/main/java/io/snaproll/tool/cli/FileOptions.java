package io.snaproll.tool.cli;

import io.snaproll.ingest.parse.ValueFormat;
import io.snaproll.ingest.parse.ValueFormat.DateOrder;
import io.snaproll.ingest.parse.ValueFormat.DecimalSeparator;
import io.snaproll.ingest.parse.ValueFormat.EpochUnit;
import io.snaproll.tool.load.LoadOptions;
import io.snaproll.tool.load.LoadOptions.Dialect;
import io.snaproll.tool.load.LoadOptions.VersionType;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options of {@code load} that describe its files. */
final class FileOptions {
  @Option(
      names = "--columns",
      paramLabel = "NAME",
      split = ",",
      showDefaultValue = Visibility.NEVER,
      description = "Names of the fields, for files without a header.")
  private List<String> names = new ArrayList<>();

  @Option(
      names = "--rename",
      paramLabel = "NAME=COLUMN",
      showDefaultValue = Visibility.NEVER,
      description = "Loads a file's column into a column of another name.")
  private List<String> renames = new ArrayList<>();

  @Option(
      names = "--skip",
      paramLabel = "NAME",
      showDefaultValue = Visibility.NEVER,
      description = "Ignores a file's column.")
  private List<String> skippedNames = new ArrayList<>();

  @Option(names = "--skip-unknown", description = "Ignores the columns that the table lacks.")
  private boolean skipsUnknown;

  @Option(
      names = "--skip-rows-without",
      paramLabel = "COLUMN",
      description = "Ignores the rows in which the column is NULL.")
  private @Nullable String requiredColumn;

  @Option(
      names = "--set",
      paramLabel = "COLUMN=VALUE",
      showDefaultValue = Visibility.NEVER,
      description = "Value of a column that the files lack.")
  private Map<String, String> constants = new HashMap<>();

  @Option(
      names = "--replace",
      paramLabel = "COLUMN:OLD=NEW",
      showDefaultValue = Visibility.NEVER,
      description = "Replaces a whole value of a column.")
  private List<String> replacements = new ArrayList<>();

  @Option(
      names = "--minor-units",
      paramLabel = "COLUMN=DIGITS",
      showDefaultValue = Visibility.NEVER,
      description = "Converts major units, by a number of digits or by the named currency column.")
  private Map<String, String> minorUnits = new HashMap<>();

  @Option(
      names = "--dialect",
      paramLabel = "NAME",
      showDefaultValue = Visibility.NEVER,
      description = "Quoting of text files: csv (the default), spark, escaped or raw.")
  private @Nullable Dialect dialect;

  @Option(names = "--null", paramLabel = "TEXT", description = "Unquoted field that means NULL.")
  private @Nullable String nullMarker;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "IANA zone of timestamps that have none, such as UTC.")
  private @Nullable String timeZone;

  @Option(
      names = "--parquet-time-zone",
      paramLabel = "ZONE",
      description = "Like --time-zone, for Parquet's timestamp types only.")
  private @Nullable String parquetTimeZone;

  @Option(names = "--date-order", paramLabel = "ORDER", description = "dmy or mdy.")
  private @Nullable DateOrder dateOrder;

  @Option(
      names = "--epoch-unit",
      paramLabel = "UNIT",
      description = "Unit of times since 1970: seconds, milliseconds, microseconds or nanoseconds.")
  private @Nullable EpochUnit epochUnit;

  @Option(
      names = "--version-type",
      paramLabel = "TYPE",
      description = "Whether a number that is renamed to the version is a time or a counter.")
  private @Nullable VersionType versionType;

  @Option(names = "--decimal-separator", paramLabel = "NAME", description = "point or comma.")
  private @Nullable DecimalSeparator decimalSeparator;

  LoadOptions createOptions() {
    Map<String, Map<String, String>> replacementsByColumn = new HashMap<>();
    for (String replacement : replacements) {
      Matcher parts = matchValue("--replace", replacement, "([^:]+):(.*)=(.*)", "COLUMN:OLD=NEW");
      replacementsByColumn
          .computeIfAbsent(parts.group(1), _ -> new HashMap<>())
          .put(parts.group(2), parts.group(3));
    }
    List<Map.Entry<String, String>> renamedColumns =
        renames.stream()
            .map(rename -> matchValue("--rename", rename, "(.+)=(.+)", "NAME=COLUMN"))
            .map(parts -> Map.entry(parts.group(1).strip(), parts.group(2).strip()))
            .toList();
    ZoneId zone = parseZone("--time-zone", timeZone);
    return new LoadOptions(
        new LoadOptions.Columns(
            renamedColumns,
            skippedNames,
            skipsUnknown,
            constants,
            replacementsByColumn,
            minorUnits,
            requiredColumn,
            versionType),
        new LoadOptions.Layout(names, dialect, nullMarker),
        new ValueFormat(zone, dateOrder, epochUnit, decimalSeparator),
        parquetTimeZone == null ? zone : parseZone("--parquet-time-zone", parquetTimeZone));
  }

  private static Matcher matchValue(String option, String value, String pattern, String form) {
    Matcher parts = Pattern.compile(pattern).matcher(value);
    if (!parts.matches()) {
      throw new IllegalArgumentException(option + " '" + value + "' is not " + form);
    }
    return parts;
  }

  private static @Nullable ZoneId parseZone(String option, @Nullable String name) {
    if (name != null && !ZoneId.getAvailableZoneIds().contains(name)) {
      throw new IllegalArgumentException(
          option + " '" + name + "' is not an IANA zone name such as UTC");
    }
    return name == null ? null : ZoneId.of(name);
  }
}
