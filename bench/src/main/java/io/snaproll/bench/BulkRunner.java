package io.snaproll.bench;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;

/**
 * Runs large commits and exports, one at a time, while tiles and events continue. Each line reports
 * only the tiles that ended during its operation. Used by the main thread.
 */
final class BulkRunner {
  static final int COMMIT_EVENT_COUNT = 200_000;
  private static final int REPETITION_COUNT = 3;
  private static final Duration OPERATION_INTERVAL = Duration.ofSeconds(2);

  /** Includes the tiles that the operation delayed past its own end. */
  private static final Duration TRAILING_DURATION = Duration.ofMillis(100);

  /** The values of {@code --bulk}. */
  enum Operation {
    COMMIT,
    EXPORT;

    @Override
    public String toString() {
      return Main.formatLabel(this);
    }
  }

  private final Workload workload;
  private final ApiClient client;
  private final QueryLoad queryLoad;

  BulkRunner(Workload workload, ApiClient client, QueryLoad queryLoad) {
    this.workload = workload;
    this.client = client;
    this.queryLoad = queryLoad;
  }

  void runOperations(List<Operation> operations, int queryRate, PrintWriter out)
      throws InterruptedException {
    queryLoad.start(queryRate, Duration.ofDays(1), workload.checker.catchUp());
    for (Operation operation : operations) {
      for (int index = 0; index < REPETITION_COUNT; index++) {
        String outcome = operation == Operation.COMMIT ? runCommit() : runExport(index);
        workload.monitor.sleep(TRAILING_DURATION);
        QueryStats queries = queryLoad.takeStats();
        Latencies tiles = queries.mergeTileLatencies();
        out.printf(
            "%s: %s; %,d tiles meanwhile: p99 %s ms, p99.9 %s ms, generator lag p99 %s ms%n",
            operation,
            outcome,
            tiles.getCount(),
            tiles.formatPercentile(99),
            tiles.formatPercentile(99.9),
            queries.generatorLag.formatPercentile(99));
      }
    }
    queryLoad.cancel();
    queryLoad.awaitIdle();
  }

  private String runCommit() throws InterruptedException {
    RunMonitor.Task request = workload.events.prepareRequest(COMMIT_EVENT_COUNT);
    long startNanos = startOperation();
    request.run();
    return "%,d events visible after %.2f s"
        .formatted(COMMIT_EVENT_COUNT, (System.nanoTime() - startNanos) / 1e9);
  }

  private String runExport(int nodeIndex) throws InterruptedException {
    long startNanos = startOperation();
    long byteCount = client.countBytes(nodeIndex, "/v1/rollups/" + Tile.VIEW_NAME + "?format=csv");
    return "%.1f MB of CSV in %.2f s"
        .formatted(byteCount / 1e6, (System.nanoTime() - startNanos) / 1e9);
  }

  private long startOperation() throws InterruptedException {
    workload.monitor.sleep(OPERATION_INTERVAL);
    queryLoad.takeStats();
    return System.nanoTime();
  }
}
