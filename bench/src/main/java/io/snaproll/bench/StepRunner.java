package io.snaproll.bench;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;

/**
 * Runs steps of fixed query rate while the event stream continues. A step starts only after the
 * previous one's pages have ended and ingest has caught up. Used by the main thread.
 */
final class StepRunner {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);
  private static final Duration EARLY_STOP_INTERVAL = Duration.ofSeconds(1);
  private static final Duration DRAINED_BACKLOG = Duration.ofSeconds(1);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(15);

  /** Twice the share that fails a step, so that chance in the page count cannot matter. */
  private static final double EARLY_STOP_SLOW_PAGE_SHARE = 0.02;

  enum Mode {
    /** Runs for the whole duration and prints progress. */
    HOLD,
    /** Stops as soon as too many pages were slow for the step to pass. */
    STOP_ON_FAILURE
  }

  private final Workload workload;
  private final QueryLoad queryLoad;
  private final int eventRate;
  private final Server server;
  private final Profiler profiler;
  private final PrintWriter out;

  StepRunner(
      Workload workload,
      QueryLoad queryLoad,
      int eventRate,
      Server server,
      Profiler profiler,
      PrintWriter out) {
    this.workload = workload;
    this.queryLoad = queryLoad;
    this.eventRate = eventRate;
    this.server = server;
    this.profiler = profiler;
    this.out = out;
  }

  /** Prints a report, and returns whether the step passed. */
  boolean reportStep(String title, int queryRate, Duration duration, Mode mode)
      throws InterruptedException {
    StepResult result = runStep(queryRate, duration, mode);
    out.printf("%n%s%n", result.formatReport(title));
    profiler.printReport(
        result.events().acknowledgedEventCount, Math.max(1, result.queries().answeredCount), out);
    return result.hasPassed();
  }

  StepResult runStep(int queryRate, Duration duration, Mode mode) throws InterruptedException {
    AnswerChecker checker = workload.checker;
    workload.monitor.waitUntil(
        () -> workload.events.getBacklog().compareTo(DRAINED_BACKLOG) < 0, DRAIN_TIMEOUT);
    long modelSnapshotId = checker.catchUp();
    Map<TileType, Long> checkedCounts = new EnumMap<>(TileType.class);
    workload.tileTypes.forEach(type -> checkedCounts.put(type, checker.getCheckedCount(type)));
    long initialStaleCount = checker.getStaleSampleCount();
    CpuUsage initialUsage = CpuUsage.readUsage(server);
    profiler.startInterval();
    workload.events.takeStats();

    QueryStats queries = new QueryStats();
    EventStats events = new EventStats();
    double plannedPageCount =
        queryRate / SessionGroup.MEAN_TILES_PER_PAGE * duration.toMillis() / 1000;
    long intervalNanos = (mode == Mode.HOLD ? PROGRESS_INTERVAL : EARLY_STOP_INTERVAL).toNanos();
    long startNanos = System.nanoTime();
    queryLoad.start(queryRate, duration, modelSnapshotId);
    long elapsedNanos = 0;
    while (elapsedNanos < duration.toNanos()) {
      long intervalStartNanos = elapsedNanos;
      long intervalEndNanos =
          Math.min(duration.toNanos(), (elapsedNanos / intervalNanos + 1) * intervalNanos);
      workload.monitor.sleep(Duration.ofNanos(startNanos + intervalEndNanos - System.nanoTime()));
      elapsedNanos = System.nanoTime() - startNanos;
      EventStats intervalEvents = workload.events.takeStats();
      QueryStats intervalQueries = queryLoad.takeStats();
      events.add(intervalEvents);
      queries.add(intervalQueries);
      if (mode == Mode.HOLD) {
        printProgress(elapsedNanos, intervalStartNanos, intervalQueries, intervalEvents);
      } else if (queries.pages.countSlowerThan(StepResult.PAGE_P99_LIMIT)
          > EARLY_STOP_SLOW_PAGE_SHARE * plannedPageCount) {
        queryLoad.cancel();
        break;
      }
    }
    CpuUsage usage = CpuUsage.readUsage(server).subtractUsage(initialUsage);

    profiler.endInterval();
    queryLoad.awaitIdle();
    queries.add(queryLoad.takeStats());
    checker.catchUp();
    checkedCounts.replaceAll((type, initialCount) -> checker.getCheckedCount(type) - initialCount);
    long staleCount = checker.getStaleSampleCount() - initialStaleCount;
    return new StepResult(
        queryRate,
        eventRate,
        elapsedNanos / 1e9,
        queries,
        events,
        checkedCounts,
        staleCount,
        usage,
        workload.dataset.requiresFreshness());
  }

  private void printProgress(
      long elapsedNanos, long intervalStartNanos, QueryStats queries, EventStats events) {
    double seconds = (elapsedNanos - intervalStartNanos) / 1e9;
    out.printf(
        "%5.0f s  %,9.0f queries/s  page p99 %7s ms  %,d refused  %,d failed  %,9.0f events/s"
            + "  visible p99 %7s ms%n",
        elapsedNanos / 1e9,
        queries.answeredCount / seconds,
        queries.pages.formatPercentile(99),
        queries.refusedCount,
        queries.failedCount,
        events.acknowledgedEventCount / seconds,
        events.visibility.formatPercentile(99));
  }
}
