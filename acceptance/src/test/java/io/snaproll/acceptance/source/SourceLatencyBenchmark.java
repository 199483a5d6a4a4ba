package io.snaproll.acceptance.source;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Times each transaction from the database's answer to its commit until a tile has it, at a steady
 * rate. The first round warms the node up. It runs only by name.
 */
@Execution(ExecutionMode.SAME_THREAD)
final class SourceLatencyBenchmark {
  private static final int ROWS_PER_SECOND = Integer.getInteger("snaproll.source.rate", 50_000);
  private static final int ROWS_PER_TRANSACTION = 1_000;
  private static final int TRANSACTION_COUNT = 10 * ROWS_PER_SECOND / ROWS_PER_TRANSACTION;
  private static final int ROUND_COUNT = 4;
  private static final String COLUMNS =
      "id BIGINT PRIMARY KEY, seller_id BIGINT NOT NULL, cents BIGINT NOT NULL";

  @ParameterizedTest
  @ValueSource(strings = {"postgres", "mysql"})
  void measureLatency(String name) throws Exception {
    try (SourceDatabase database =
        name.equals("mysql")
            ? MySqlDatabase.createIfInstalled()
            : PostgresFixture.createDatabase()) {
      if (database instanceof PostgresDatabase postgres) {
        postgres.startPrimary();
      } else {
        database.startServers();
        database.killServer(SourceDatabase.REPLICA);
      }
      try (SourceCluster cluster = startSource(database);
          ExecutorService executor = Executors.newSingleThreadExecutor()) {
        for (int round = 0; round < ROUND_COUNT; round++) {
          int firstIndex = round * TRANSACTION_COUNT;
          long startNanos = System.nanoTime();
          Future<long[]> commits = executor.submit(() -> writeTransactions(database, firstIndex));
          long[] visibleNanos = observeTransactions(cluster, firstIndex, commits);
          printRound(name, startNanos, commits.get(), visibleNanos);
        }
      }
    }
  }

  private static SourceCluster startSource(SourceDatabase database) throws IOException {
    database.executeSql(
        "CREATE TABLE shop.sales (%s); CREATE TABLE shop.numbers (n BIGINT); INSERT INTO shop.numbers VALUES %s"
            .formatted(
                COLUMNS,
                IntStream.range(0, ROWS_PER_TRANSACTION)
                    .mapToObj("(%d)"::formatted)
                    .collect(joining(","))));
    SourceCluster cluster =
        new SourceCluster(
            database,
            Cluster.builder("source-latency")
                .addNode(Cluster.ALL_ROLES, "-Xmx4g", "-XX:ActiveProcessorCount=8"),
            false);
    cluster
        .changeSchema(
            """
            CREATE TABLE sales (version BIGINT NOT NULL, %s) WITH (version_column = 'version');
            CREATE MATERIALIZED VIEW totals WITH (shard_column = 'seller_id') AS
              SELECT seller_id, COUNT(*) AS row_count, SUM(cents) AS cents FROM sales GROUP BY 1;
            """
                    .formatted(COLUMNS)
                + cluster.formatSource("shop", "sales"))
        .requireStatus(200);
    cluster.waitUntilStreaming("shop");
    return cluster;
  }

  /** Sellers are skewed, and each transaction has exactly one row of seller 0. */
  private static String formatInsert(long firstId) {
    return """
    INSERT INTO shop.sales
    SELECT %1$d + n, CASE WHEN n = 0 THEN 0 ELSE 1 + MOD(%1$d + n * 7919, n * 2) END, n FROM shop.numbers
    """
        .formatted(firstId);
  }

  /** Returns the time of each commit. */
  private static long[] writeTransactions(SourceDatabase database, int firstIndex)
      throws SQLException, InterruptedException {
    long[] commitNanos = new long[TRANSACTION_COUNT];
    try (Connection connection = database.openConnection();
        Statement statement = connection.createStatement()) {
      long startNanos = System.nanoTime();
      for (int i = 0; i < TRANSACTION_COUNT; i++) {
        long dueNanos = startNanos + SECONDS.toNanos(i) * ROWS_PER_TRANSACTION / ROWS_PER_SECOND;
        NANOSECONDS.sleep(dueNanos - System.nanoTime());
        statement.execute(formatInsert((long) (firstIndex + i) * ROWS_PER_TRANSACTION));
        commitNanos[i] = System.nanoTime();
      }
    }
    return commitNanos;
  }

  /** Returns the time of the first answer that has each transaction. */
  private static long[] observeTransactions(
      SourceCluster cluster, int firstIndex, Future<?> writer) {
    long[] visibleNanos = new long[TRANSACTION_COUNT];
    for (int seenCount = 0;
        seenCount < TRANSACTION_COUNT && writer.state() != Future.State.FAILED;
        Waiting.sleepMillis(5)) {
      int count =
          cluster
                  .queryView("/v1/rollups/totals?seller_id=0")
                  .map(rows -> rows.at("/0/1").asInt(0))
                  .orElse(0)
              - firstIndex;
      while (seenCount < count) {
        visibleNanos[seenCount++] = System.nanoTime();
      }
    }
    return visibleNanos;
  }

  private static void printRound(
      String name, long startNanos, long[] commitNanos, long[] visibleNanos) {
    long[] millis = new long[TRANSACTION_COUNT];
    Arrays.setAll(millis, i -> NANOSECONDS.toMillis(visibleNanos[i] - commitNanos[i]));
    Arrays.sort(millis);
    System.out.printf(
        "%s at %d rows/s: median %d ms, p99 %d ms, maximum %d ms%n",
        name,
        SECONDS.toNanos(TRANSACTION_COUNT)
            * ROWS_PER_TRANSACTION
            / (commitNanos[TRANSACTION_COUNT - 1] - startNanos),
        millis[TRANSACTION_COUNT / 2],
        millis[TRANSACTION_COUNT * 99 / 100],
        millis[TRANSACTION_COUNT - 1]);
  }
}
