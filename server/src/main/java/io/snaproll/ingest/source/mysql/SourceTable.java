package io.snaproll.ingest.source.mysql;

import static java.util.stream.Collectors.joining;

import io.snaproll.ingest.source.SourceColumn.Kind;
import io.snaproll.ingest.source.SourceRow;
import io.snaproll.ingest.source.SourceStoppedException;
import io.snaproll.ingest.source.TableMapping;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A mapped table as the catalog describes it, and the queries that copy it. Immutable. */
final class SourceTable {
  private static final long MIN_RANGE_ROW_COUNT = 50_000;
  private static final long MAX_RANGE_COUNT = 256;

  private final TableMapping mapping;
  private final String quotedName;
  private final List<CatalogColumn> columns;
  private final int[] lakeIndexes;
  private final @Nullable CatalogColumn rangeColumn;
  private final long estimatedRowCount;
  private final boolean hasCascades;

  /** {@code rangeColumnName} is the first column of the key, or empty if only a prefix of it is. */
  SourceTable(
      TableMapping mapping,
      String quotedName,
      List<CatalogColumn> allColumns,
      String rangeColumnName,
      long estimatedRowCount,
      boolean hasCascades) {
    this.mapping = mapping;
    this.quotedName = quotedName;
    this.estimatedRowCount = estimatedRowCount;
    this.hasCascades = hasCascades;
    int[] indexes =
        mapping.mapCatalogColumns(allColumns.stream().map(CatalogColumn::describeColumn).toList());
    int[] mapped =
        IntStream.range(0, indexes.length)
            .filter(i -> indexes[i] != TableMapping.IGNORED)
            .toArray();
    columns = IntStream.of(mapped).mapToObj(allColumns::get).toList();
    lakeIndexes = IntStream.of(mapped).map(i -> indexes[i]).toArray();
    rangeColumn =
        columns.stream()
            .filter(column -> column.name().equals(rangeColumnName))
            .findFirst()
            .orElse(null);
    for (int i = 0; i < columns.size(); i++) {
      checkColumn(columns.get(i), lakeIndexes[i]);
    }
  }

  TableMapping getMapping() {
    return mapping;
  }

  List<Integer> listLakeIndexes() {
    return IntStream.of(lakeIndexes).boxed().toList();
  }

  String getQuotedName() {
    return quotedName;
  }

  boolean hasCascades() {
    return hasCascades;
  }

  /**
   * Returns whether {@code ALGORITHM=COPY} can change a mapped value. It recomputes generated
   * columns under its session's settings, and zeroes the invalid dates that a VARCHAR accepts.
   */
  boolean isRebuildSensitive() {
    return IntStream.range(0, columns.size())
        .anyMatch(
            i ->
                columns.get(i).isGenerated()
                    || (columns.get(i).dataType().startsWith("date")
                        && mapping.table().columns().get(lakeIndexes[i]).type().isVarchar()));
  }

  /** Returns conditions on the key, of which each row satisfies exactly one. */
  List<String> listRanges(MySqlConnection connection) throws IOException {
    long rangeCount = Math.min(MAX_RANGE_COUNT, estimatedRowCount / MIN_RANGE_ROW_COUNT);
    if (rangeColumn == null || rangeCount < 2) {
      return List.of("TRUE");
    }
    String name = MySqlConnection.quoteName(rangeColumn.name());
    List<String> bounds = List.of();
    if (rangeColumn.getKind() == Kind.INTEGER && rangeColumn.dataType().endsWith("int")) {
      bounds = interpolateBounds(connection, name, rangeCount);
    } else if (rangeColumn.isString()) {
      bounds = scanBounds(connection, name, rangeColumn.textFormat().characterSet(), rangeCount);
    }
    List<String> ranges = new ArrayList<>();
    String lowerCondition = "TRUE";
    for (String bound : bounds) {
      ranges.add("%s AND %s < %s".formatted(lowerCondition, name, bound));
      lowerCondition = name + " >= " + bound;
    }
    ranges.add(lowerCondition);
    return ranges;
  }

  void copyRows(MySqlConnection connection, String range, Consumer<SourceRow> consumer)
      throws IOException {
    String expressions =
        columns.stream().map(CatalogColumn::formatExpression).collect(joining(", "));
    SourceRow row = new SourceRow(mapping);
    connection.streamRows(
        "SELECT %s FROM %s FORCE INDEX (PRIMARY) WHERE %s"
            .formatted(expressions, quotedName, range),
        message -> {
          for (int i = 0; i < lakeIndexes.length; i++) {
            int length = Buffers.readLength(message);
            if (length < 0) {
              row.setNull(lakeIndexes[i]);
            } else {
              columns.get(i).readValue(message, length, row, lakeIndexes[i]);
            }
          }
          consumer.accept(row);
        });
  }

  private List<String> interpolateBounds(MySqlConnection connection, String name, long rangeCount)
      throws IOException {
    List<String> limits =
        connection
            .queryRows("SELECT MIN(%1$s), MAX(%1$s) FROM %2$s".formatted(name, quotedName))
            .getFirst();
    if (limits.getFirst().isEmpty()) {
      return List.of();
    }
    BigInteger minimum = new BigInteger(limits.get(0));
    BigInteger span = new BigInteger(limits.get(1)).subtract(minimum);
    return IntStream.range(1, (int) rangeCount)
        .mapToObj(i -> span.multiply(BigInteger.valueOf(i)).divide(BigInteger.valueOf(rangeCount)))
        .map(offset -> minimum.add(offset).toString())
        .distinct()
        .toList();
  }

  /** Only the server knows the order of a collation, so the bounds are values of the column. */
  private List<String> scanBounds(
      MySqlConnection connection, String name, CharacterSet characterSet, long rangeCount)
      throws IOException {
    // A step is bounded, so that the server answers before the connection's timeout.
    long stepRowCount = Math.min(estimatedRowCount / rangeCount, 1_000_000);
    List<String> bounds = new ArrayList<>();
    for (String condition = "TRUE"; ; condition = name + " > " + bounds.getLast()) {
      String hex =
          connection.queryValue(
              "SELECT HEX(%1$s) FROM %2$s FORCE INDEX (PRIMARY) WHERE %3$s ORDER BY %1$s LIMIT %4$d, 1"
                  .formatted(name, quotedName, condition, stepRowCount));
      if (hex.isEmpty()) {
        return bounds;
      }
      bounds.add("_%s X'%s'".formatted(characterSet, hex));
    }
  }

  private void checkColumn(CatalogColumn column, int lakeIndex) {
    boolean isKey = mapping.table().keyColumnIndexes().contains(lakeIndex);
    String reason;
    if (column.isVirtual()) {
      reason = "is VIRTUAL, so its value may depend on the session; make it STORED";
    } else if (isKey
        && mapping.table().isPadded(lakeIndex)
        && column.comparesSpaces()
        && !column.textFormat().characterSet().isBinary()
        && column.textFormat().fixedLength() == 0) {
      reason = "distinguishes keys by trailing spaces, which CHAR removes; declare it as VARCHAR";
    } else if (isKey && column.textFormat().characterSet().hasDuplicateCharacters()) {
      reason = "has a character set in which two keys can have one text; convert it to utf8mb4";
    } else if (isKey && column.hasAmbiguousLabels()) {
      reason = "has an empty or repeated label, so two keys can have one text; rename that label";
    } else {
      return;
    }
    throw new SourceStoppedException(
        "column %s of %s %s".formatted(column.name(), mapping, reason));
  }
}
