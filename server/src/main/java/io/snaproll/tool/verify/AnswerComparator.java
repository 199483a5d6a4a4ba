package io.snaproll.tool.verify;

import static io.snaproll.tool.verify.Sql.joinList;
import static io.snaproll.tool.verify.Sql.quoteName;
import static io.snaproll.tool.verify.Sql.quoteText;
import static java.util.Objects.requireNonNull;

import io.snaproll.schema.Column;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Measure;
import io.snaproll.schema.Relation.Aggregate;
import io.snaproll.schema.View;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the table {@code _groups} of a {@link Recompute} with CSV answers, as multisets of exact
 * values. Both sides stay in DuckDB, so their size is not limited by the heap. It first prints the
 * expected rows as the cluster does; equal bytes prove equality at a lower cost.
 */
final class AnswerComparator {
  private static final int MAX_CSV_LINE_BYTES = 4 << 20;

  /** {@code differences} describes the first of the {@code differenceCount} differing groups. */
  record Comparison(long groupCount, long differenceCount, List<String> differences) {}

  private final DuckDb database;

  AnswerComparator(DuckDb database) {
    this.database = database;
  }

  /** Compares the view that was evaluated last, combined by {@code grouping}, with an answer. */
  Comparison compareAnswer(View view, Grouping grouping, Path csvFile, int maxListedCount)
      throws IOException {
    List<Column> dimensions = grouping.dimensions();
    List<String> dimensionNames = dimensions.stream().map(c -> quoteName(c.name())).toList();
    List<String> measureNames = grouping.measures().stream().map(m -> quoteName(m.name())).toList();
    String expected = formatExpectedQuery(view, grouping);
    long groupCount = database.countRows(expected);
    if (!dimensions.isEmpty() && matchesAsText(expected, dimensions, csvFile)) {
      return new Comparison(groupCount, 0, List.of());
    }
    String actual = formatActualQuery(grouping, csvFile);
    if (dimensions.isEmpty() && !view.dimensions().isEmpty()) {
      // The total of a view without groups is a row of zeros and NULLs.
      actual =
          "FROM (%s) WHERE EXISTS (FROM _groups) OR list_bool_or([%s])"
              .formatted(actual, joinList(grouping.measures(), AnswerComparator::formatHasValue));
    }
    database.execute(
        """
        CREATE OR REPLACE TABLE _differences AS
        SELECT * EXCLUDE (_is_expected), count(*) FILTER (_is_expected) AS _expected_count,
          count(*) FILTER (NOT _is_expected) AS _actual_count
        FROM (SELECT *, true AS _is_expected FROM (%s) UNION ALL SELECT *, false FROM (%s))
        GROUP BY ALL HAVING _expected_count <> _actual_count
        """
            .formatted(expected, actual));
    String group = dimensions.isEmpty() ? "'total'" : formatStruct(dimensionNames);
    return new Comparison(
        groupCount,
        database.countRows("SELECT DISTINCT " + group + " FROM _differences"),
        describeDifferences(
            view,
            group,
            measureNames.isEmpty() ? "'a row'" : formatStruct(measureNames),
            maxListedCount));
  }

  private static String formatHasValue(Measure measure) {
    return quoteName(measure.name()) + (measure.type().isNumeric() ? " <> 0" : " IS NOT NULL");
  }

  /** False proves nothing: the two programs quote some text and print some times differently. */
  private boolean matchesAsText(String expected, List<Column> dimensions, Path csvFile)
      throws IOException {
    Path expectedFile = csvFile.resolveSibling("expected.csv");
    database.execute(
        "COPY (SELECT * REPLACE (%s) FROM (%s) AS _expected ORDER BY %s) TO %s (FORMAT csv, HEADER true)"
            .formatted(
                joinList(dimensions, AnswerComparator::formatText),
                expected,
                joinList(dimensions, dimension -> "_expected." + quoteName(dimension.name())),
                quoteText(expectedFile.toString())));
    boolean matches = Files.mismatch(expectedFile, csvFile) == -1;
    Files.delete(expectedFile);
    return matches;
  }

  private List<String> describeDifferences(View view, String group, String measures, int maxCount)
      throws IOException {
    return database.queryStrings(
        """
        WITH _rows AS (
          SELECT %2$s AS _group, CAST(%3$s AS VARCHAR) AS _values, _expected_count, _actual_count
          FROM _differences)
        SELECT concat(%1$s, ' ', _group,
          ': only in the lake: ', coalesce(max(_values) FILTER (_expected_count > _actual_count), '-'),
          '; only in the cluster: ', coalesce(
            string_agg(_values || if(_actual_count > 1, ' (sent ' || _actual_count || ' times)', ''),
              ' and ' ORDER BY _values) FILTER (_actual_count > _expected_count), '-'))
        FROM _rows
        SEMI JOIN (SELECT DISTINCT _group FROM _rows ORDER BY _group LIMIT %4$d) USING (_group)
        GROUP BY _group ORDER BY _group
        """
            .formatted(quoteText(view.name()), group, measures, maxCount));
  }

  private static String formatExpectedQuery(View view, Grouping grouping) {
    boolean isCombined = grouping.dimensions().size() < view.dimensions().size();
    List<String> items = new ArrayList<>();
    for (Column dimension : grouping.dimensions()) {
      items.add(
          dimension.type().isVarchar()
              ? escapeFormula(dimension.name())
              : quoteName(dimension.name()));
    }
    DeclaredShape shape = new DeclaredShape(view);
    for (Measure measure : grouping.measures()) {
      String function = isCombined ? nameCombiningFunction(shape.findFunction(measure)) : "";
      items.add(
          (measure.type().isVarchar()
              ? escapeFormula(measure.name())
              : function + "(%1$s) AS %1$s".formatted(quoteName(measure.name()))));
    }
    return "SELECT %s FROM _groups%s"
        .formatted(String.join(", ", items), isCombined ? " GROUP BY ALL HAVING count(*) > 0" : "");
  }

  /** With an aggregate that does not combine, a {@link Grouping} has one row for each result. */
  private static String nameCombiningFunction(Aggregate.@Nullable Function function) {
    return switch (requireNonNull(function)) {
      case COUNT, SUM -> "sum";
      case MIN -> "min";
      case MAX -> "max";
      case AVG, COUNT_DISTINCT -> "first";
    };
  }

  private static String formatActualQuery(Grouping grouping, Path csvFile) {
    List<Column> columns =
        Stream.concat(
                grouping.dimensions().stream(),
                grouping.measures().stream().map(m -> new Column(m.name(), m.type(), true)))
            .toList();
    return """
    SELECT %s FROM read_csv(%s, columns = {%s}, header = true, auto_detect = false, delim = ',',
      quote = '"', escape = '"', new_line = '\\n', allow_quoted_nulls = false,
      max_line_size = %d, buffer_size = %4$d, hive_partitioning = false)
    """
        .formatted(
            joinList(columns, AnswerComparator::formatConversion),
            Sql.quotePath(csvFile.toString()),
            joinList(columns, column -> quoteText(column.name()) + ": 'VARCHAR'"),
            MAX_CSV_LINE_BYTES);
  }

  /** Converts a CSV field to its type. A cast may round, so a number must print as it was read. */
  private static String formatConversion(Column column) {
    ColumnType type = column.type();
    String name = quoteName(column.name());
    if (type.isNumeric()) {
      return """
      if(CAST(CAST(%1$s AS %2$s) AS VARCHAR) <> %1$s,
        error('the answer has the malformed number ' || %1$s), CAST(%1$s AS %2$s)) AS %1$s\
      """
          .formatted(name, Sql.formatWideType(type));
    }
    // ISO 8601 gives year 10000 a plus sign, which DuckDB refuses.
    return "CAST(%s AS %s) AS %s"
        .formatted(type.isTemporal() ? "ltrim(" + name + ", '+')" : name, type, name);
  }

  /** The CSV format puts an apostrophe before text that a spreadsheet would run as a formula. */
  static String escapeFormula(String name) {
    return "if(regexp_matches(%1$s, '^''*[-=+@\\t\\r]'), '''' || %1$s, %1$s) AS %1$s"
        .formatted(quoteName(name));
  }

  /** Prints a time in ISO 8601, with every digit that DuckDB prints. */
  static String formatText(Column dimension) {
    String text =
        switch (dimension.type().kind()) {
          case TIMESTAMP, TIMESTAMPTZ ->
              "replace(replace(CAST(%1$s AS VARCHAR), ' ', 'T'), '+00', 'Z')";
          default -> "%1$s";
        };
    return (text + " AS %1$s").formatted(quoteName(dimension.name()));
  }

  private static String formatStruct(List<String> quotedNames) {
    return "struct_pack(" + String.join(", ", quotedNames) + ")";
  }
}
