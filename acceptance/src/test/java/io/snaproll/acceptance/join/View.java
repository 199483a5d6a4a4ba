package io.snaproll.acceptance.join;

import static java.util.stream.Collectors.joining;

import java.util.List;

/** A view whose {@code select} is valid in PostgreSQL too, and lists its dimensions first. */
record View(
    String name,
    String options,
    String select,
    List<String> dimensionNames,
    List<String> measureNames) {
  /** A path under {@code /v1/rollups/}, which has a parameter, and SQL with the same rows. */
  record Query(String path, String sql) {}

  String formatDdl() {
    return "CREATE MATERIALIZED VIEW %s %s AS %s;\n".formatted(name, options, select);
  }

  Query selectAllGroups() {
    return new Query(name + "?group_by=" + String.join(",", dimensionNames), select);
  }

  /** Adds the groups that have equal values of {@code keptNames}. */
  Query selectTotals(List<String> keptNames) {
    String keys = String.join(",", keptNames);
    String sums = measureNames.stream().map("SUM(%s)"::formatted).collect(joining(", "));
    return new Query(
        name + "?group_by=" + keys,
        "SELECT %s, %s FROM (%s) v GROUP BY %s".formatted(keys, sums, select, keys));
  }

  Query selectGroups(String dimensionName, long value) {
    return new Query(
        "%s?%s=%d".formatted(name, dimensionName, value),
        "SELECT * FROM (%s) v WHERE %s = %d".formatted(select, dimensionName, value));
  }
}
