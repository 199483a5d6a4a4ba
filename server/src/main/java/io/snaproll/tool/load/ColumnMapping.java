package io.snaproll.tool.load;

import com.google.common.base.Splitter;
import io.snaproll.ingest.parse.AmbiguousInputException;
import io.snaproll.ingest.parse.CsvColumn;
import io.snaproll.ingest.parse.FormerNames;
import io.snaproll.ingest.parse.ValueFormat;
import io.snaproll.schema.ColumnType.Kind;
import io.snaproll.schema.TableDescription;
import io.snaproll.schema.TableDescription.Field;
import io.snaproll.schema.ValueText;
import io.snaproll.tool.load.LoadOptions.VersionType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Matches the names of one file to the columns of the table, in any case. One thread uses it. */
final class ColumnMapping {
  private static final int MAX_CACHED_NAME_COUNT = 10_000;

  private final TableDescription table;
  private final LoadOptions options;
  private final List<TargetColumn> targets = new ArrayList<>();
  private final Map<String, List<TargetColumn>> targetsByName = new HashMap<>();

  /** A partition column that no option skips, among those directly above the file. */
  private @Nullable String unknownPartition;

  private boolean hasSkippedUnknownName;

  /** Throws IllegalArgumentException if an option names no column. */
  ColumnMapping(TableDescription table, LoadOptions options, List<String> directories) {
    this.table = table;
    this.options = options;
    List<Field> fields = new ArrayList<>(table.columns());
    fields.add(table.findColumn("_deleted").orElseThrow());
    for (Field field : fields) {
      targets.add(new TargetColumn(targets.size(), field, options.valueFormat()));
    }
    LoadOptions.Columns columns = options.columns();
    for (Map.Entry<String, String> rename : columns.renames()) {
      TargetColumn target = getTarget("--rename", rename.getValue());
      target.acceptsTimestamps =
          target.getField().name().equals(table.versionColumn())
              && target.getField().type() == Kind.BIGINT;
      target.versionType = columns.versionType();
    }
    if (columns.versionType() == VersionType.TIME
        && targets.stream().noneMatch(target -> target.acceptsTimestamps)) {
      throw new IllegalArgumentException(
          "--version-type time needs a --rename to a BIGINT version");
    }
    for (String directory : directories) {
      List<String> parts = Splitter.on('=').limit(2).splitToList(directory);
      if (parts.size() == 2) {
        List<TargetColumn> matches = matchName(parts.getFirst());
        if (matches.isEmpty()) {
          String name = PartitionValues.decodeName(parts.getFirst());
          matches = matchName(name);
          if (matches.isEmpty() && !isSkipped(name) && !isSkipped(parts.getFirst())) {
            if (columns.skipsUnknown()) {
              checkNotFormerName(name);
            } else {
              unknownPartition = name;
            }
          }
        }
        for (TargetColumn target : matches) {
          target.setConstant(PartitionValues.decodeText(target.getField(), parts.getLast()));
        }
      } else {
        unknownPartition = null;
      }
    }
    columns.constants().forEach((name, text) -> getTarget("--set", name).setConstant(text));
    columns
        .replacements()
        .forEach((name, texts) -> getTarget("--replace", name).replacements = texts);
    columns.minorUnits().forEach(this::setMinorUnits);
  }

  private void setMinorUnits(String name, String digits) {
    TargetColumn target = getTarget("--minor-units", name);
    if (digits.matches("\\d")) {
      target.minorDigitCount = Integer.parseInt(digits);
    } else {
      target.currencyColumn = getTarget("--minor-units", digits);
      target.currencyColumn.isCurrency = true;
    }
    if (!target.isNumeric()) {
      throw new IllegalArgumentException("--minor-units needs a numeric column, not " + name);
    }
  }

  /** Returns whether the node can read the file's text as it is. */
  boolean isIdentity() {
    return options.columns().equals(LoadOptions.Columns.UNCHANGED)
        && options.layout().equals(LoadOptions.Layout.CSV)
        && options.valueFormat().equals(ValueFormat.UNSPECIFIED)
        && targets.stream().noneMatch(TargetColumn::hasConstant);
  }

  List<TargetColumn> getTargets() {
    return targets;
  }

  Optional<TargetColumn> findRequiredTarget() {
    return Optional.ofNullable(options.columns().requiredColumn())
        .map(name -> getTarget("--skip-rows-without", name));
  }

  /** Returns no column for a skipped name, and throws for an unknown one. */
  List<TargetColumn> findTargets(String name) {
    List<TargetColumn> found = targetsByName.get(name);
    if (found != null) {
      return found;
    }
    found = matchName(name.strip());
    if (found.isEmpty() && !isSkipped(name.strip()) && !name.matches("__index_level_\\d+__")) {
      if (!options.columns().skipsUnknown()) {
        throw new IllegalArgumentException(
            "column " + ValueText.quote(name) + " is unknown in table " + table.name());
      }
      checkNotFormerName(name.strip());
      hasSkippedUnknownName = true;
    }
    if (targetsByName.size() < MAX_CACHED_NAME_COUNT) {
      targetsByName.put(name, found);
    }
    return found;
  }

  /** A file from before a RENAME COLUMN would otherwise load without that column. */
  private void checkNotFormerName(String name) {
    for (Field field : table.columns()) {
      if (field.formerNames().stream().anyMatch(name::equalsIgnoreCase)) {
        throw FormerNames.createError(name, field.name());
      }
    }
  }

  boolean hasSkippedUnknownName() {
    return hasSkippedUnknownName;
  }

  boolean hasUnknownPartition() {
    return unknownPartition != null;
  }

  CsvColumn describeTarget(TargetColumn target) {
    return CsvColumn.describeField(target.getField(), table.versionColumn());
  }

  /** Throws IllegalArgumentException if an option reads a column that has no source. */
  void checkSources(Predicate<TargetColumn> hasColumn) {
    checkRenames(hasColumn);
    checkRequiredColumn(hasColumn);
  }

  /** Returns whether {@link #checkSources} or {@link #checkPartitions} throws. */
  boolean lacksSource(Predicate<TargetColumn> hasColumn) {
    try {
      checkSources(hasColumn);
      checkPartitions(hasColumn);
      return false;
    } catch (IllegalArgumentException _) {
      return true;
    }
  }

  void checkRenames(Predicate<TargetColumn> hasColumn) {
    for (Map.Entry<String, String> rename : options.columns().renames()) {
      if (!hasSource(getTarget("--rename", rename.getValue()), hasColumn)) {
        throw new IllegalArgumentException(
            "--rename names " + ValueText.quote(rename.getKey()) + ", which the file lacks");
      }
    }
  }

  void checkRequiredColumn(Predicate<TargetColumn> hasColumn) {
    if (findRequiredTarget().filter(target -> !hasSource(target, hasColumn)).isPresent()) {
      throw new IllegalArgumentException(
          "--skip-rows-without names '%s', which the file lacks"
              .formatted(options.columns().requiredColumn()));
    }
  }

  /** An unknown partition column may be meant for a column that would otherwise load as NULL. */
  void checkPartitions(Predicate<TargetColumn> hasColumn) {
    for (TargetColumn target : targets.subList(0, table.columns().size())) {
      if (unknownPartition != null && !hasSource(target, hasColumn)) {
        throw new AmbiguousInputException(
            "partition column %s is unknown in table %s, whose column %s the file lacks"
                .formatted(
                    ValueText.quote(unknownPartition), table.name(), target.getField().name()));
      }
    }
  }

  private static boolean hasSource(TargetColumn target, Predicate<TargetColumn> hasColumn) {
    return hasColumn.test(target) || target.hasConstant();
  }

  /** Returns no column for a skipped or an unknown name. */
  List<TargetColumn> matchName(String name) {
    List<TargetColumn> found =
        options.columns().renames().stream()
            .filter(rename -> rename.getKey().equalsIgnoreCase(name))
            .map(rename -> getTarget("--rename", rename.getValue()))
            .toList();
    if (found.isEmpty() && !isSkipped(name)) {
      found = findTarget(name).stream().toList();
    }
    for (String constant : options.columns().constants().keySet()) {
      if (found.contains(getTarget("--set", constant))) {
        throw new IllegalArgumentException(
            "--set %s would hide the file's values; add --skip %s if that is intended"
                .formatted(constant, ValueText.quote(name)));
      }
    }
    return found;
  }

  private boolean isSkipped(String name) {
    return options.columns().skippedNames().stream().anyMatch(name::equalsIgnoreCase);
  }

  private Optional<TargetColumn> findTarget(String name) {
    return table
        .findColumn(name)
        .flatMap(
            field -> targets.stream().filter(target -> target.getField().equals(field)).findAny());
  }

  private TargetColumn getTarget(String option, String name) {
    return findTarget(name)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "%s names %s, which is not one of the columns %s"
                        .formatted(
                            option,
                            ValueText.quote(name),
                            table.columns().stream().map(Field::name).toList())));
  }
}
