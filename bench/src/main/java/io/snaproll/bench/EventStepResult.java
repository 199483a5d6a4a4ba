package io.snaproll.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The measurements of one step at a fixed event rate without tiles, and the rule that passes or
 * fails it. {@code duration} is the planned one; the CPU time runs until every event is visible.
 */
record EventStepResult(int eventRate, Duration duration, EventStats events, CpuUsage cpuUsage) {

  /** Empty if the step passed. */
  List<String> listFailureReasons() {
    List<String> reasons = new ArrayList<>();
    if (!events.isFresh()) {
      reasons.add(EventStats.STALENESS_REASON);
    }
    if (!events.hasSustainedRate(eventRate, duration.toMillis() / 1e3)) {
      reasons.add("event rate not sustained");
    }
    return reasons;
  }

  boolean hasPassed() {
    return listFailureReasons().isEmpty();
  }

  String formatReport(String title) {
    double seconds = cpuUsage.elapsedNanos() / 1e9;
    return String.join(
        System.lineSeparator(),
        "%s: %,d events/s, all visible after %.1f s: %s"
            .formatted(title, eventRate, seconds, StepResult.formatVerdict(listFailureReasons())),
        events.formatLine(seconds),
        "  cores   " + cpuUsage.formatCores(events.acknowledgedEventCount, "event"),
        "  %-20s %8s %8s %8s".formatted("latency in ms", "p50", "p99", "p99.9"),
        StepResult.formatRow("acknowledgement", events.acknowledgement),
        StepResult.formatRow("send to visible", events.visibility));
  }
}
