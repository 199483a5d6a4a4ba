package io.snaproll.acceptance.join;

import java.util.List;

/**
 * A view whose {@code select} lists its dimensions first. PostgreSQL also runs the text of each
 * comment that starts with an exclamation mark, which gives it the documented rounding of AVG and
 * the definitions of other views.
 */
record View(
    String name,
    String options,
    String select,
    List<String> dimensionNames,
    List<String> measureNames) {
  /**
   * A path under {@code /v1/rollups/}, which has a parameter, and SQL with the same rows. If it
   * {@code isRefusable}, 400 is a correct answer too.
   */
  record Query(String path, String sql, boolean isRefusable) {
    Query(String path, String sql) {
      this(path, sql, false);
    }
  }

  private static final String REFERENCE_COMMENT = "(?s)/\\*!(.*?)\\*/";

  static String toReferenceSql(String sql) {
    return sql.replaceAll(REFERENCE_COMMENT, "$1");
  }

  String formatDdl() {
    return "CREATE MATERIALIZED VIEW %s %s AS %s;\n"
        .formatted(name, options, select.replaceAll(REFERENCE_COMMENT, ""));
  }

  /** Returns {@code sql}, which may name this view, with the view's definition for PostgreSQL. */
  String addDefinition(String sql) {
    return "/*!WITH %s AS (%s) SELECT * FROM (*/%s/*!) v*/"
        .formatted(name, toReferenceSql(select), sql);
  }

  Query selectAllGroups() {
    return new Query(name + "?group_by=" + String.join(",", dimensionNames), select);
  }

  Query selectGroups(String dimensionName, long value) {
    return new Query(
        "%s?%s=%d".formatted(name, dimensionName, value),
        "SELECT * FROM (%s) v WHERE %s = %d".formatted(select, dimensionName, value));
  }
}
