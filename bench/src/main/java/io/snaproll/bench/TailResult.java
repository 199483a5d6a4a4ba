package io.snaproll.bench;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The outcome of one tail drill, as a row of the summary and as a report of each second. */
record TailResult(TailDrill drill, Timeline timeline, Findings findings) {
  private static final String ROW_FORMAT = "%-19s %7s %5s %5s %7s %7s %5s %5s %s";
  static final String HEADER =
      "p99 of pages and of their worst second in ms; visible, current, ready and full speed in s\n"
          + ROW_FORMAT
              .formatted(
                  "drill", "failed%", "p99", "worst", "visible", "current", "ready", "full", "")
              .strip();

  /** Nodes whose process started, or whose fault ended, at {@code startNanos}. */
  record Recovery(
      List<String> nodeIds, long startNanos, double currentSeconds, double readySeconds) {}

  /** What a drill measured besides its timeline. {@code note} is short enough for the summary. */
  record Findings(@Nullable Recovery recovery, String note, String details) {
    static final Findings NONE = new Findings(null, "", "");
  }

  String formatRow() {
    QueryStats queries = timeline.sumQueries();
    EventStats events = timeline.sumEvents();
    Recovery recovery = findings.recovery;
    return ROW_FORMAT
        .formatted(
            drill,
            "%.4f"
                .formatted(
                    100.0
                        * queries.countUnanswered()
                        / (queries.countUnanswered() + queries.answeredCount)),
            queries.pages.formatWholeMillis(99),
            timeline
                .seconds()
                .get(timeline.findWorstSecond())
                .queries()
                .pages
                .formatWholeMillis(99),
            "%.2f".formatted(events.visibility.getPercentileMicros(100) / 1e6),
            recovery == null ? "-" : "%.1f".formatted(recovery.currentSeconds),
            recovery == null ? "-" : "%.1f".formatted(recovery.readySeconds),
            recovery == null ? "-" : formatFullSpeed(recovery),
            events.skippedRequestCount == 0 || !findings.note.isEmpty()
                ? findings.note
                : events.skippedRequestCount + " writes skipped")
        .strip();
  }

  private String formatFullSpeed(Recovery recovery) {
    double seconds =
        recovery.nodeIds.stream()
            .mapToDouble(nodeId -> timeline.measureSecondsToFullSpeed(nodeId, recovery.startNanos))
            .max()
            .orElseThrow();
    return Double.isInfinite(seconds) ? "never" : "%.1f".formatted(seconds);
  }

  String formatReport() {
    QueryStats queries = timeline.sumQueries();
    EventStats events = timeline.sumEvents();
    return """
    %s
      tiles   %,d answered, %,d refused, %,d failed; worst second at index %d; generator lag p99 %s ms
      events  %,d acknowledged, %,d retries, %,d requests skipped, commit gap %.2f s
      page p99 in ms, by second: %s
      generator lag p99 in ms, by second: %s
      answered tiles, by second: %s
      unanswered tiles, by second: %s
      longest send to visible in ms, by second: %s
      %s
    """
        .formatted(
            formatRow(),
            queries.answeredCount,
            queries.refusedCount,
            queries.failedCount,
            timeline.findWorstSecond(),
            queries.generatorLag.formatPercentile(99),
            events.acknowledgedEventCount,
            events.retryCount,
            events.skippedRequestCount,
            events.longestCommitGapNanos / 1e9,
            timeline.formatSeries(second -> second.queries().pages.formatWholeMillis(99)),
            timeline.formatSeries(second -> second.queries().generatorLag.formatWholeMillis(99)),
            timeline.formatSeries(second -> second.queries().answeredCount),
            timeline.formatSeries(second -> second.queries().countUnanswered()),
            timeline.formatSeries(second -> second.events().visibility.formatWholeMillis(100)),
            findings.details)
        .strip();
  }
}
