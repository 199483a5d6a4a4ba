package io.snaproll.acceptance.join;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Times events from their scheduled send to their visibility on another of three nodes, with the
 * refunds join and, for comparison, with a view of each table. Run it with {@code
 * -Dtest=JoinBenchmark}; {@code -Dsnaproll.join.events} sets the events per second.
 */
class JoinBenchmark {
  private static final int EVENT_RATE = Integer.getInteger("snaproll.join.events", 87_000);
  private static final int REQUEST_RATE = 50;
  private static final int REQUEST_EVENT_COUNT = EVENT_RATE / REQUEST_RATE;
  private static final int WARM_UP_REQUEST_COUNT = 25 * REQUEST_RATE;
  private static final int REQUEST_COUNT = WARM_UP_REQUEST_COUNT + 40 * REQUEST_RATE;
  private static final String UNJOINED_VIEWS =
      """
      CREATE MATERIALIZED VIEW seller_daily_refunds AS
      SELECT seller_id, currency, COUNT(*) AS order_count FROM orders GROUP BY 1, 2;
      CREATE MATERIALIZED VIEW reasons AS
      SELECT reason, SUM(amount_cents) AS refund_cents FROM refunds GROUP BY 1;
      """;

  @ParameterizedTest(name = "hasJoin={0}")
  @ValueSource(booleans = {true, false})
  void measureFreshness(boolean hasJoin) {
    String ddl =
        Shop.ORDERS.formatDdl()
            + Shop.REFUNDS.formatDdl()
            + (hasJoin ? Shop.SELLER_REFUNDS.formatDdl() : UNJOINED_VIEWS);
    Cluster cluster =
        Cluster.builder("join-benchmark")
            .setSchema(JoinClient.writeSchemaFile(ddl))
            .addJavaOptions(List.of("-Xmx4g", "-XX:ActiveProcessorCount=8"))
            .addNodes(3)
            .startCluster();
    try (cluster) {
      Histogram millis = sendRequests(cluster);
      Duration cpuTime =
          cluster.getNodes().stream()
              .flatMap(node -> ProcessHandle.of(node.getProcessId()).stream())
              .flatMap(process -> process.info().totalCpuDuration().stream())
              .reduce(Duration.ZERO, Duration::plus);
      System.out.printf(
          "has_join=%b events_per_second=%d p50_ms=%d p99_ms=%d max_ms=%d cpu_us_per_event=%d%n",
          hasJoin,
          EVENT_RATE,
          millis.getValueAtPercentile(50),
          millis.getValueAtPercentile(99),
          millis.getMaxValue(),
          cpuTime.toNanos() / 1_000 / REQUEST_COUNT / REQUEST_EVENT_COUNT);
      Launcher.Result verification = cluster.runVerify();
      assertThat(verification.exitCode()).as("%s", verification).isZero();
    }
    Directories.deleteDirectory(cluster.getDirectory());
  }

  /** The schedule does not wait for replies. */
  private static Histogram sendRequests(Cluster cluster) {
    Histogram millis = new ConcurrentHistogram(3);
    List<CompletableFuture<Void>> requests = new ArrayList<>();
    long startNanos = System.nanoTime();
    try (var executor = Executors.newFixedThreadPool(128)) {
      for (int i = 0; i < REQUEST_COUNT; i++) {
        int index = i;
        long sendNanos = startNanos + index * 1_000_000_000L / REQUEST_RATE;
        while (System.nanoTime() < sendNanos) {
          LockSupport.parkNanos(sendNanos - System.nanoTime());
        }
        Runnable request =
            () -> {
              ApiClient writer = cluster.getClient(index % 3);
              long snapshotId = writer.postEvents("/v1/events", formatBody(index)).getSnapshotId();
              cluster
                  .getClient((index + 1) % 3)
                  .queryRollup("seller_daily_refunds?seller_id=0&min_snapshot=" + snapshotId)
                  .requireStatus(200);
              if (index >= WARM_UP_REQUEST_COUNT) {
                millis.recordValue(NANOSECONDS.toMillis(System.nanoTime() - sendNanos));
              }
            };
        requests.add(CompletableFuture.runAsync(request, executor));
      }
    }
    requests.forEach(CompletableFuture::join);
    return millis;
  }

  /**
   * Of ten events, seven are new orders, one amends any earlier order, and two refund one. Seller 0
   * has 30% of the orders.
   */
  private static String formatBody(int requestIndex) {
    SplittableRandom random = new SplittableRandom(requestIndex);
    StringBuilder body = new StringBuilder();
    for (int i = 0; i < REQUEST_EVENT_COUNT; i++) {
      long number = (long) requestIndex * REQUEST_EVENT_COUNT + i;
      long earlierNumber = random.nextLong(number / 10 + 1) * 10 + random.nextInt(7);
      body.append("{\"version\":").append(number).append(",\"order_id\":\"order-");
      body.append(number % 10 < 7 ? number : earlierNumber);
      if (number % 10 < 8) {
        body.append("\",\"_table\":\"orders\",\"currency\":\"USD\",\"seller_id\":");
        body.append(random.nextInt(10) < 3 ? 0 : random.nextInt(2_000));
      } else {
        body.append("\",\"_table\":\"refunds\",\"refund_id\":\"refund-").append(number);
        body.append("\",\"refund_time\":\"2027-01-").append(random.nextInt(10, 30));
        body.append("T12:00:00Z\",\"reason\":\"late\",\"amount_cents\":");
        body.append(random.nextInt(10_000));
      }
      body.append("}\n");
    }
    return body.toString();
  }
}
