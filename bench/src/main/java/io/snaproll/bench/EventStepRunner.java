package io.snaproll.bench;

import io.snaproll.bench.StepRunner.Mode;
import java.io.PrintWriter;
import java.time.Duration;

/**
 * Runs steps of fixed event rate without tiles. A step ends only when all of its events are
 * visible, so the slowest count too, and the next one starts without a backlog. Used by the main
 * thread.
 */
record EventStepRunner(
    Workload workload, Server server, int requestRate, Profiler profiler, PrintWriter out) {
  private static final Duration EARLY_STOP_BACKLOG = Duration.ofSeconds(5);

  /** Prints a report, and returns whether the step passed. The event stream must be stopped. */
  boolean runStep(String title, int eventRate, Duration duration, Mode mode)
      throws InterruptedException {
    EventStream stream = workload.events;
    workload.checker.catchUp();
    stream.takeStats();
    CpuUsage initialUsage = CpuUsage.readUsage(server);
    profiler.startInterval();
    stream.start(eventRate, requestRate);
    workload.monitor.waitUntil(
        () -> mode == Mode.STOP_ON_FAILURE && stream.getBacklog().compareTo(EARLY_STOP_BACKLOG) > 0,
        duration);
    stream.stop();
    profiler.endInterval();
    CpuUsage usage = CpuUsage.readUsage(server).subtractUsage(initialUsage);
    var result = new EventStepResult(eventRate, duration, stream.takeStats(), usage);
    out.printf("%n%s%n", result.formatReport(title));
    profiler.printReport(result.events().acknowledgedEventCount, 0, out);
    return result.hasPassed();
  }
}
