package io.snaproll.tool.verify;

import static io.snaproll.tool.verify.Sql.joinList;
import static io.snaproll.tool.verify.Sql.quoteName;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.schema.Column;
import io.snaproll.schema.View;
import io.snaproll.tool.client.NodeClient.UnprocessableException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.List;

/**
 * Downloads one answer in parts that a node can build in memory, and concatenates them in the
 * default order. The table {@code _groups} of a {@link Recompute} only supplies the boundaries: the
 * parts are disjoint and cover every value and NULL, so a group that only the cluster has is
 * downloaded too. The database's thread uses it.
 */
final class AnswerParts {
  /** Writes the groups that match {@code filters}, a suffix of a query string, as CSV. */
  interface Exporter {
    void exportGroups(String filters, Path target) throws IOException, InterruptedException;
  }

  /** One selection of groups, as query parameters and as an SQL condition. */
  private record Part(String filters, String condition) {
    Part restrictToNull(Column dimension, boolean isNull) {
      return new Part(
          "%s&%s.is_null=%b".formatted(filters, dimension.name(), isNull),
          "%s AND (%s IS NULL) = %b".formatted(condition, quoteName(dimension.name()), isNull));
    }

    /** The SQL has the value in hexadecimal because a literal cannot contain NUL. */
    Part restrict(Column dimension, String parameter, String operator, String value) {
      return new Part(
          "%s&%s=%s".formatted(filters, parameter, URLEncoder.encode(value, UTF_8)),
          "%s AND %s %s CAST(decode(unhex('%s')) AS %s)"
              .formatted(
                  condition,
                  quoteName(dimension.name()),
                  operator,
                  HexFormat.of().formatHex(value.getBytes(UTF_8)),
                  dimension.type()));
    }
  }

  private final DuckDb database;
  private final View view;
  private final List<Column> dimensions;
  private final String groupQuery;
  private final long maxPartGroupCount;
  private final Exporter exporter;
  private final Path target;

  /** The answer is the view that was evaluated last, summed to {@code dimensions}. */
  AnswerParts(
      DuckDb database,
      View view,
      List<Column> dimensions,
      long maxPartGroupCount,
      Exporter exporter,
      Path target) {
    this.database = database;
    this.view = view;
    this.dimensions = dimensions;
    this.maxPartGroupCount = maxPartGroupCount;
    this.exporter = exporter;
    this.target = target;
    groupQuery =
        "SELECT %s %s FROM _groups"
            .formatted(
                dimensions.equals(view.dimensions()) && !view.hasDuplicates() ? "" : "DISTINCT",
                dimensions.isEmpty() ? "true" : joinList(dimensions, c -> quoteName(c.name())));
  }

  Path downloadAnswer() throws IOException, InterruptedException {
    downloadPart(new Part("", "true"), 0);
    return target;
  }

  /** Each dimension before {@code dimensionIndex} has a single value in {@code part}. */
  private void downloadPart(Part part, int dimensionIndex)
      throws IOException, InterruptedException {
    String partQuery = "FROM (%s) WHERE %s".formatted(groupQuery, part.condition);
    long groupCount = database.countRows(partQuery);
    if (groupCount <= maxPartGroupCount) {
      try {
        appendPart(part);
        return;
      } catch (UnprocessableException e) {
        if (groupCount <= 1) {
          throw e;
        }
      }
    }
    Column dimension = dimensions.get(dimensionIndex);
    String name = dimension.name();
    Part remainder = part.restrictToNull(dimension, false);
    for (String boundary :
        listBoundaries(partQuery, dimension, Math.min(maxPartGroupCount, groupCount / 2))) {
      downloadPart(remainder.restrict(dimension, name + ".lt", "<", boundary), dimensionIndex);
      downloadPart(
          part.restrict(dimension, view.formatEqualityFilter(name), "=", boundary),
          dimensionIndex + 1);
      remainder = part.restrict(dimension, name + ".gt", ">", boundary);
    }
    downloadPart(remainder, dimensionIndex);
    downloadPart(part.restrictToNull(dimension, true), dimensionIndex + 1);
  }

  /** Returns ascending values with fewer than {@code stride} groups between any two neighbors. */
  private List<String> listBoundaries(String partQuery, Column dimension, long stride)
      throws IOException {
    return database.queryStrings(
        """
        SELECT CAST(%1$s AS VARCHAR) FROM (
          SELECT %2$s, %3$s AS _value, count(*) AS _count,
            sum(count(*)) OVER (ORDER BY %3$s) AS _running_count
          FROM (%4$s) AS _part WHERE %3$s IS NOT NULL GROUP BY %3$s)
        WHERE _running_count %% %5$d < _count ORDER BY _value
        """
            .formatted(
                quoteName(dimension.name()),
                AnswerComparator.formatText(dimension),
                "_part." + quoteName(dimension.name()),
                partQuery,
                stride));
  }

  private void appendPart(Part part) throws IOException, InterruptedException {
    Path partFile = target.resolveSibling("part.csv");
    exporter.exportGroups(part.filters, partFile);
    if (Files.notExists(target)) {
      Files.move(partFile, target);
      return;
    }
    try (InputStream input = new BufferedInputStream(Files.newInputStream(partFile));
        OutputStream output = Files.newOutputStream(target, StandardOpenOption.APPEND)) {
      int headerByte;
      do {
        headerByte = input.read();
      } while (headerByte != '\n' && headerByte != -1);
      input.transferTo(output);
    }
  }
}
