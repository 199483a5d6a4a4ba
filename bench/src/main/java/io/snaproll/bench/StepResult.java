package io.snaproll.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The measurements of one step at a fixed query rate, and the rule that passes or fails it. */
record StepResult(
    int queryRate,
    int eventRate,
    double seconds,
    QueryStats queries,
    EventStats events,
    Map<TileType, Long> checkedCounts,
    long staleSampleCount,
    CpuUsage cpuUsage,
    boolean requiresFreshness) {
  static final Duration PAGE_P99_LIMIT = Duration.ofMillis(100);

  private static final double MAX_UNANSWERED_SHARE = 0.001;

  /** Empty if the step passed. */
  List<String> listFailureReasons() {
    List<String> reasons = new ArrayList<>();
    if (queries.answeredCount == 0) {
      reasons.add("no tile answered");
    }
    if (queries.pages.countSlowerThan(PAGE_P99_LIMIT) * 100 > queries.pages.getCount()) {
      reasons.add("page p99 above " + PAGE_P99_LIMIT.toMillis() + " ms");
    }
    long unansweredCount = queries.countUnanswered();
    if (unansweredCount > MAX_UNANSWERED_SHARE * (unansweredCount + queries.answeredCount)) {
      reasons.add("more than 0.1% of tiles refused or failed");
    }
    if (!events.hasSustainedRate(eventRate, seconds)) {
      reasons.add("event rate not sustained");
    }
    if (requiresFreshness && !events.isFresh()) {
      reasons.add(EventStats.STALENESS_REASON);
    }
    if (staleSampleCount > 0) {
      reasons.add(staleSampleCount + " sampled answers too stale to check");
    }
    return reasons;
  }

  boolean hasPassed() {
    return listFailureReasons().isEmpty();
  }

  String formatReport(String title) {
    String verdict = formatVerdict(listFailureReasons());
    List<String> lines = new ArrayList<>();
    lines.add("%s: %,d queries/s for %.0f s: %s".formatted(title, queryRate, seconds, verdict));
    lines.add(
        "  tiles   %,.0f/s answered, %,d refused, %,d failed, mean body %,d bytes"
            .formatted(
                queries.answeredCount / seconds,
                queries.refusedCount,
                queries.failedCount,
                queries.answerByteCount / Math.max(1, queries.answeredCount)));
    lines.add(events.formatLine(seconds));
    lines.add("  cores   " + cpuUsage.formatCores(queries.answeredCount, "tile"));
    lines.add(
        "  %-20s %8s %8s %8s %8s".formatted("latency in ms", "p50", "p99", "p99.9", "checked"));
    lines.add(formatRow("page", queries.pages));
    lines.add(formatRow("any tile", queries.mergeTileLatencies()));
    for (TileType type : checkedCounts.keySet()) {
      lines.add(
          formatRow(type.getLabel(), queries.getTileLatencies(type))
              + " %8d".formatted(checkedCounts.get(type)));
    }
    lines.add(formatRow("acknowledgement", events.acknowledgement));
    lines.add(formatRow("send to visible", events.visibility));
    lines.add(formatRow("generator lag", queries.generatorLag));
    return String.join(System.lineSeparator(), lines);
  }

  static String formatVerdict(List<String> failureReasons) {
    return failureReasons.isEmpty() ? "pass" : "FAIL (" + String.join("; ", failureReasons) + ")";
  }

  static String formatRow(String label, Latencies latencies) {
    return "  %-20s %s".formatted(label, latencies.formatPercentiles());
  }
}
