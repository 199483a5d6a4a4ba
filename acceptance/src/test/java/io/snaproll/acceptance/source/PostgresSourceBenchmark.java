package io.snaproll.acceptance.source;

import static io.snaproll.acceptance.harness.Waiting.getMonotonicMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.RepeatedTest;

/**
 * Times {@code load}, a first copy and a backlog, each until the marketplace's view shows the right
 * totals. It runs only by name.
 */
final class PostgresSourceBenchmark {
  private static final int ROW_COUNT = Integer.getInteger("snaproll.source.rows", 3_000_000);
  private static final int ROWS_PER_TRANSACTION = 100;

  @RepeatedTest(3)
  void measureSource() throws IOException {
    try (PostgresDatabase database = PostgresFixture.createDatabase()) {
      database.startPrimary();
      try (SourceCluster cluster = startCluster(database)) {
        PostgresOrders orders = new PostgresOrders(database, cluster);
        orders.createTable();
        database.executeSql(PostgresOrders.formatInsert(1, ROW_COUNT));
        database.executeSql("VACUUM shop.orders");
        measureLoad(orders);
      }
      try (SourceCluster cluster = startCluster(database)) {
        PostgresOrders orders = new PostgresOrders(database, cluster);
        measureRate("first copy", orders, orders::createSource);
        measureBacklog(orders);
      }
    }
  }

  private static SourceCluster startCluster(SourceDatabase database) throws IOException {
    return new SourceCluster(
        database,
        Cluster.builder("postgres-benchmark")
            .addNode(Cluster.ALL_ROLES, "-Xmx6g", "-XX:ActiveProcessorCount=8"),
        false);
  }

  private static void measureLoad(PostgresOrders orders) {
    Path file = orders.database().directory.resolve("orders.csv");
    orders
        .database()
        .executeSql(
            "COPY (SELECT *, 1 AS version FROM shop.orders) TO '%s' CSV HEADER".formatted(file));
    String url = orders.cluster().getClient().getUrl();
    measureRate(
        "load",
        orders,
        () -> {
          Launcher.Result result =
              Launcher.runCommand("load", "--url", url, "--table", "orders", file);
          assertThat(result.exitCode()).as("%s", result).isZero();
        });
  }

  private static void measureBacklog(PostgresOrders orders) {
    String earlierTotals = orders.queryLakeTotals("").orElseThrow();
    orders.cluster().getCluster().getNode(0).pauseProcess();
    orders
        .database()
        .executeSql(
            "DO $$ BEGIN FOR low IN %d..%d BY %d LOOP %s; COMMIT; END LOOP; END $$"
                .formatted(
                    ROW_COUNT + 1,
                    2 * ROW_COUNT,
                    ROWS_PER_TRANSACTION,
                    PostgresOrders.formatInsert("low", "low + " + (ROWS_PER_TRANSACTION - 1))));
    String totals = orders.queryDatabaseTotals();
    orders.cluster().getCluster().getNode(0).resumeProcess();
    // The time starts after any reconnect.
    orders
        .cluster()
        .waitUnlessStopped(
            PostgresOrders.SOURCE_NAME,
            () -> orders.queryLakeTotals("").orElse(earlierTotals).equals(earlierTotals),
            () -> false);
    long remainingCount = 2L * ROW_COUNT - parseCount(orders.queryLakeTotals("").orElseThrow());
    long startMillis = getMonotonicMillis();
    orders.waitForTotals(totals);
    printRate("backlog", remainingCount, startMillis);
    String senderId = orders.database().executeSql("SELECT pid FROM pg_stat_replication");
    Duration senderTime =
        ProcessHandle.of(Long.parseLong(senderId))
            .flatMap(sender -> sender.info().totalCpuDuration())
            .orElseThrow();
    System.out.printf("WAL sender: %d ms of processor time%n", senderTime.toMillis());
  }

  private static long parseCount(String totals) {
    return Long.parseLong(totals.substring(0, totals.indexOf(',')));
  }

  private static void measureRate(String name, PostgresOrders orders, Runnable start) {
    String totals = orders.queryDatabaseTotals();
    long startMillis = getMonotonicMillis();
    start.run();
    orders.waitForTotals(totals);
    printRate(name, ROW_COUNT, startMillis);
  }

  private static void printRate(String name, long rowCount, long startMillis) {
    System.out.printf(
        "%s: %d rows/s%n", name, rowCount * 1000 / (getMonotonicMillis() - startMillis));
  }
}
