package io.snaproll.bench;

import java.io.PrintWriter;
import java.time.Duration;

/**
 * Measures the highest ingest rate at one request size, in a closed loop and without tiles. The
 * clock stops only when the last commit is visible, so a backlog does not count as throughput.
 */
final class IngestRunner {
  private IngestRunner() {}

  /** Prints a report and returns the events per second. */
  static long measureRate(
      Server server,
      Workload workload,
      int eventsPerRequest,
      int writerCount,
      Duration duration,
      Profiler profiler,
      PrintWriter out)
      throws InterruptedException {
    workload.checker.catchUp();
    workload.events.takeStats();
    CpuUsage initialUsage = CpuUsage.readUsage(server);
    profiler.startInterval();
    workload.events.runClosedLoop(eventsPerRequest, writerCount, duration);
    profiler.endInterval();
    CpuUsage usage = CpuUsage.readUsage(server).subtractUsage(initialUsage);
    EventStats events = workload.events.takeStats();
    double seconds = usage.elapsedNanos() / 1e9;
    long eventRate = Math.round(events.acknowledgedEventCount / seconds);
    out.printf(
        """
        %,d events per request from %d writers: %,d events/s, all visible after %.1f s
          events  %,d acknowledged, %.1f commits/s, %,d retries
          cores   %s
          acknowledgement p50 %s ms, p99 %s ms
        """,
        eventsPerRequest,
        writerCount,
        eventRate,
        seconds,
        events.acknowledgedEventCount,
        events.snapshotIds.size() / seconds,
        events.retryCount,
        usage.formatCores(events.acknowledgedEventCount, "event"),
        events.acknowledgement.formatPercentile(50),
        events.acknowledgement.formatPercentile(99));
    profiler.printReport(events.acknowledgedEventCount, 0, out);
    return eventRate;
  }
}
