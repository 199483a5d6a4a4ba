package io.snaproll.bench;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * Runs large operations, one at a time, while tiles and events continue. Each report has only the
 * tiles and events that ended during its operation. Used by the main thread.
 */
final class BulkRunner {
  static final int COMMIT_EVENT_COUNT = 200_000;
  private static final int REPETITION_COUNT = 3;
  private static final Duration OPERATION_INTERVAL = Duration.ofSeconds(2);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final String SCHEMA_PATH = "/v1/schema";
  private static final String REBUILD_PATH = "/v1/rebuild";
  private static final String ADDED_VIEW_NAME = "added_daily_revenue";

  private static final String ADDED_VIEW_DDL =
      """
      CREATE MATERIALIZED VIEW %s WITH (shard_column = 'seller_id', unit_column = 'currency') AS
      SELECT seller_id, CAST(order_time AT TIME ZONE 'UTC' AS DATE) AS day, currency,
             COUNT(*) AS order_count, SUM(amount_cents) AS gross_cents
      FROM orders GROUP BY 1, 2, 3;\
      """
          .formatted(ADDED_VIEW_NAME);

  /** Includes the tiles that the operation delayed past its own end. */
  private static final Duration TRAILING_DURATION = Duration.ofMillis(100);

  /** The values of {@code --bulk}. */
  enum Operation {
    COMMIT,
    EXPORT,
    VIEW,
    REBUILD;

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
      for (int index = 0;
          index < (operation == Operation.REBUILD ? 1 : REPETITION_COUNT);
          index++) {
        String outcome =
            switch (operation) {
              case COMMIT -> runCommit();
              case EXPORT -> runExport(index);
              case VIEW -> addView();
              case REBUILD -> runRebuild();
            };
        workload.monitor.sleep(TRAILING_DURATION);
        printReport(operation + ": " + outcome, out);
        if (operation == Operation.VIEW) {
          changeSchema("DROP MATERIALIZED VIEW " + ADDED_VIEW_NAME + ";");
        }
      }
    }
    queryLoad.cancel();
    queryLoad.awaitIdle();
  }

  private void printReport(String outcome, PrintWriter out) {
    QueryStats queries = queryLoad.takeStats();
    EventStats events = workload.events.takeStats();
    Latencies tiles = queries.mergeTileLatencies();
    out.printf(
        "%s; %,d tiles meanwhile: p99 %s ms, p99.9 %s ms, generator lag p99 %s ms%n",
        outcome,
        tiles.getCount(),
        tiles.formatPercentile(99),
        tiles.formatPercentile(99.9),
        queries.generatorLag.formatPercentile(99));
    out.printf(
        "  %,d unanswered, page p99 %s ms; %,d events, %,d requests skipped, send to visible p99 %s"
            + " ms, longest %s ms%n",
        queries.countUnanswered(),
        queries.pages.formatPercentile(99),
        events.acknowledgedEventCount,
        events.skippedRequestCount,
        events.visibility.formatWholeMillis(99),
        events.visibility.formatWholeMillis(100));
  }

  private String addView() throws InterruptedException {
    long startNanos = startOperation();
    changeSchema(ADDED_VIEW_DDL);
    while (!isAddedViewReady()) {
      workload.monitor.sleep(POLL_INTERVAL);
    }
    return "ready after %.1f s".formatted((System.nanoTime() - startNanos) / 1e9);
  }

  private boolean isAddedViewReady() throws InterruptedException {
    for (JsonNode view : client.callJson(0, "GET", SCHEMA_PATH, "").path("views")) {
      if (view.path("name").asString().equals(ADDED_VIEW_NAME)) {
        checkNoFailure(view);
        return view.hasNonNull("first_snapshot_id");
      }
    }
    return false;
  }

  private void changeSchema(String ddl) throws InterruptedException {
    long version = client.callJson(0, "GET", SCHEMA_PATH, "").path("version").asLong();
    String body = ApiClient.JSON.writeValueAsString(Map.of("base_version", version, "ddl", ddl));
    var _ = client.callJson(0, "POST", SCHEMA_PATH, body);
  }

  private String runRebuild() throws InterruptedException {
    long startNanos = startOperation();
    JsonNode rebuild = client.callJson(0, "POST", REBUILD_PATH, "");
    while (!rebuild.hasNonNull("end_snapshot_id")) {
      checkNoFailure(rebuild);
      workload.monitor.sleep(POLL_INTERVAL);
      rebuild = client.callJson(0, "GET", REBUILD_PATH, "");
    }
    return "complete after %.1f s".formatted((System.nanoTime() - startNanos) / 1e9);
  }

  private static void checkNoFailure(JsonNode progress) {
    if (progress.hasNonNull("failure")) {
      throw new RunFailedException("--bulk failed: " + progress.path("failure").asString());
    }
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
    workload.events.takeStats();
    return System.nanoTime();
  }
}
