package io.snaproll.bench;

/** What the clients saw during one part of a drill, formatted as parts of its result line. */
record DrillPhase(double seconds, QueryStats queries, EventStats events) {
  /** The share of tiles that were refused or failed, and the latency of all of them. */
  String formatReads() {
    long unansweredCount = queries.countUnanswered();
    return "unanswered %.3f%%, page p99 %s ms, tile p99 %s ms, generator lag p99 %s ms"
        .formatted(
            100.0 * unansweredCount / Math.max(1, unansweredCount + queries.answeredCount),
            queries.pages.formatPercentile(99),
            queries.mergeTileLatencies().formatPercentile(99),
            queries.generatorLag.formatPercentile(99));
  }

  String formatGaps() {
    return "commit gap %.2f s, visibility gap %.2f s"
        .formatted(events.longestCommitGapNanos / 1e9, events.longestVisibilityGapNanos / 1e9);
  }

  String formatThroughput() {
    return "%.0f queries/s, %.0f events/s"
        .formatted(queries.answeredCount / seconds, events.acknowledgedEventCount / seconds);
  }
}
