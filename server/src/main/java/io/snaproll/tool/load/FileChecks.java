package io.snaproll.tool.load;

import com.google.common.base.Throwables;
import io.snaproll.common.ByteWriter;
import io.snaproll.ingest.parse.AmbiguousInputException;
import io.snaproll.schema.TableDescription;
import io.snaproll.tool.load.FileContent.Format;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The checks that need a whole file, whereas a node sees one chunk. They run once for each file,
 * before any of its rows is sent. Other errors are left to the load, which reports them in the
 * order of the rows. One thread uses it.
 */
final class FileChecks {
  private final TableDescription table;
  private final List<SourceFile> files;
  private final LoadOptions options;

  /** The targets of the fields that were read ahead in JSON files, whose writers omit NULLs. */
  private final BitSet jsonTargets = new BitSet();

  private final Set<SourceFile> exhaustedFiles = new HashSet<>();
  private boolean hasJsonRow;
  private boolean hasUnknownJsonField;
  private boolean hasInvalidJson;

  FileChecks(TableDescription table, List<SourceFile> files, LoadOptions options) {
    this.table = table;
    this.files = files;
    this.options = options;
  }

  void checkFile(SourceFile file) throws IOException {
    Compression.verifyChecksums(file);
    ColumnMapping mapping = new ColumnMapping(table, options, file.directories());
    try (FileContent content = FileContent.openFile(file, options)) {
      if (content.format() == Format.PARQUET) {
        if (mapping.hasUnknownPartition()) {
          checkRows(file, mapping, false);
        }
      } else {
        TextScan scan = TextScan.scanText(content.input());
        if (content.isJson()) {
          checkJsonSources(mapping);
        } else if (options.layout().declaredDialect() == null && scan.findSparkAmbiguity() > 0) {
          throw new IllegalArgumentException(
              "line %d: Spark may have doubled a backslash; pass --dialect spark if it wrote the file, or csv"
                  .formatted(scan.findSparkAmbiguity()));
        }
        boolean readsAllRows =
            (scan.hasAmbiguousPoint() && options.valueFormat().decimalSeparator() == null)
                || (scan.hasTotalsLabel() && !content.isJson());
        if (readsAllRows || !content.isJson()) {
          checkRows(file, mapping, readsAllRows);
        }
      }
    }
  }

  /** Reading the first row checks the header and the lines before it. */
  private void checkRows(SourceFile file, ColumnMapping mapping, boolean readsAllRows)
      throws IOException {
    try (FileContent content = FileContent.openFile(file, options);
        SourceRows rows = content.openRows(mapping, options)) {
      if (!rows.advanceRow()) {
        return;
      }
      if (!content.isJson()) {
        mapping.checkPartitions(rows::hasColumn);
      }
      List<TargetColumn> targets =
          mapping.getTargets().stream()
              .filter(target -> target.isNumeric() || target.isCurrency)
              .sorted(TargetColumn.WRITE_ORDER)
              .toList();
      ByteWriter discarded = new ByteWriter();
      for (boolean hasRow = readsAllRows; hasRow; hasRow = rows.advanceRow()) {
        discarded.clear();
        checkNumbers(rows, targets, discarded);
      }
    } catch (IllegalArgumentException e) {
      if (isAmbiguity(e)) {
        throw e;
      }
    }
  }

  private static void checkNumbers(SourceRows rows, List<TargetColumn> targets, ByteWriter csv) {
    try {
      for (TargetColumn target : targets) {
        rows.writeValue(target, csv);
      }
    } catch (IllegalArgumentException e) {
      // An option may skip a row with another error.
      if (isAmbiguity(e)) {
        throw rows.createRowError(e);
      }
    }
  }

  private static boolean isAmbiguity(IllegalArgumentException failure) {
    return Throwables.getRootCause(failure) instanceof AmbiguousInputException;
  }

  /** A field has a source if any JSON file of the load has it. */
  private void checkJsonSources(ColumnMapping mapping) throws IOException {
    for (SourceFile file : files) {
      if (hasInvalidJson || !mapping.lacksSource(this::hasJsonField)) {
        return;
      }
      if (!exhaustedFiles.contains(file)) {
        readJsonFields(file, mapping);
      }
    }
    if (hasJsonRow && !hasInvalidJson) {
      // Unless a field is dropped, none can be the one that --rename means.
      if (hasUnknownJsonField) {
        mapping.checkRenames(this::hasJsonField);
      }
      mapping.checkRequiredColumn(this::hasJsonField);
      mapping.checkPartitions(this::hasJsonField);
    }
  }

  private void readJsonFields(SourceFile file, ColumnMapping checked) throws IOException {
    try (FileContent content = FileContent.openFile(file, options)) {
      if (content.isJson()) {
        ColumnMapping mapping = new ColumnMapping(table, options, file.directories());
        try (SourceRows rows = content.openRows(mapping, options)) {
          while (rows.advanceRow()) {
            hasJsonRow = true;
            int targetCount = jsonTargets.cardinality();
            for (TargetColumn target : mapping.getTargets()) {
              if (rows.hasColumn(target)) {
                jsonTargets.set(target.getIndex());
              }
            }
            if (jsonTargets.cardinality() > targetCount
                && !checked.lacksSource(this::hasJsonField)) {
              return;
            }
          }
        }
        hasUnknownJsonField |= mapping.hasSkippedUnknownName();
      }
      exhaustedFiles.add(file);
    } catch (IOException | IllegalArgumentException _) {
      // The load stops at this error, and names its file.
      hasInvalidJson = true;
    }
  }

  private boolean hasJsonField(TargetColumn target) {
    return jsonTargets.get(target.getIndex());
  }
}
