package io.snaproll.acceptance.join;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.Fixtures;
import io.snaproll.acceptance.cli.TamperingProxy;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.s3.SparkSubmit;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code verify} of joined views, in DuckDB and in Spark. */
class JoinVerifyTest {
  /** Ingestion cannot check its expression, which reads two tables. */
  private static final View PRODUCTS =
      new View(
          "products",
          "",
          "SELECT o.seller_id, SUM(o.seller_id * r.amount_cents) AS product"
              + " FROM refunds r JOIN orders o USING (order_id) GROUP BY 1",
          List.of("seller_id"),
          List.of("product"));

  @TempDir Path sparkDirectory;

  @Test
  void bothEnginesAcceptRandomViewsAndReportOnlyAPlantedDifference() throws IOException {
    Random random = new Random(Long.getLong("snaproll.join.spark.seed", 1) * 0x9E3779B97F4A7C15L);
    List<Table> tables = new ArrayList<>(RandomTables.drawTables(random, false));
    List<View> views = new ArrayList<>(Shop.VIEWS);
    List<RandomView> randomViews = new ArrayList<>();
    while (randomViews.size() < Integer.getInteger("snaproll.join.spark.views", 8)) {
      randomViews.add(new RandomView(random, tables, randomViews, "v" + randomViews.size(), false));
      views.add(randomViews.getLast().getView());
    }
    tables.addAll(Shop.TABLES);
    try (Cluster cluster =
            Cluster.builder("join-verify")
                .setSchema(JoinClient.writeSchemaFile(tables, views))
                .setRetention(Duration.ofMinutes(30))
                .addNodes(1)
                .startCluster();
        var proxy =
            new TamperingProxy(cluster.getClient(0), "region_refunds", JoinVerifyTest::alterCents);
        ApiClient proxyClient = new ApiClient(proxy.getUrl(), null)) {
      JoinClient client = new JoinClient(cluster, new JoinHistory(tables));
      RandomEvents events = new RandomEvents(random, tables, 0);
      tables.forEach(table -> client.commitEvents(events.drawAllRows(table)));
      client.commitEvents(events.drawRequest(100));
      // The new column has the name of one that a view reads from another table.
      client.applyDdl("ALTER TABLE refunds ADD COLUMN seller_id BIGINT");
      String selector = "--snapshot=" + client.commitEvents(events.drawRequest(100));
      client.commitEvents(events.drawRequest(100));
      Launcher.Result unaltered = cluster.runVerify(selector);
      assertThat(unaltered.exitCode()).as("%s", unaltered).isZero();

      String lake = cluster.getLakeDirectory().toString();
      Launcher.Result duckDb =
          Launcher.runCommand("verify", "--lake", lake, "--url", proxy.getUrl(), selector);
      ProcessBuilder command = SparkSubmit.buildCommand(sparkDirectory, lake, proxyClient);
      command.command().add(selector);
      Launcher.Result spark = Launcher.runToCompletion(command);

      assertThat(duckDb.exitCode()).as("%s", duckDb).isEqualTo(1);
      assertThat(duckDb.standardOutput())
          .contains("MISMATCH", "region_refunds", "'region': east")
          .doesNotContain("seller_daily_refunds", "west");
      assertThat(spark.exitCode()).as("%s", spark).isEqualTo(1);
      assertThat(spark.standardOutput()).as("%s", spark).isEqualTo(duckDb.standardOutput());

      assertOverflowIsNotCompared(cluster, client);
    }
  }

  private void assertOverflowIsNotCompared(Cluster cluster, JoinClient client) throws IOException {
    client.applyDdl(PRODUCTS.formatDdl());
    client.waitUntilReadable(PRODUCTS);
    Event order =
        new Event(
            Shop.ORDERS,
            Map.of("order_id", "huge", "seller_id", 1L << 40, "currency", "USD"),
            1,
            false);
    Map<String, Object> refund =
        Map.of(
            "refund_id",
            "huge",
            "order_id",
            "huge",
            "refund_time",
            Fixtures.NOON,
            "amount_cents",
            1L << 40);
    String selector =
        "--snapshot="
            + client.commitEvents(List.of(order, new Event(Shop.REFUNDS, refund, 1, false)));
    String views = "--view=products,seller_daily_refunds";
    ProcessBuilder command =
        SparkSubmit.buildCommand(
            sparkDirectory, cluster.getLakeDirectory().toString(), cluster.getClient(0));
    command.command().addAll(List.of(selector, views));
    for (Launcher.Result result :
        List.of(cluster.runVerify(selector, views), Launcher.runToCompletion(command))) {
      assertThat(result.exitCode()).as("%s", result).isEqualTo(2);
      assertThat(result.getOutput())
          .contains("products: not compared", "seller_daily_refunds: comparing", "INCOMPLETE")
          .doesNotContain("OK:", "region_refunds", "sellers: merging");
    }
    assertThat(cluster.runVerify("--view=absent").getOutput()).contains("view=absent is not ready");

    selector =
        "--snapshot="
            + client.commitEvents(
                List.of(new Event(Shop.ORDERS, Map.of("order_id", "huge"), 2, true)));
    Launcher.Result amended = cluster.runVerify(selector, views);
    assertThat(amended.exitCode()).as("%s", amended).isZero();
  }

  /** Adds one cent to one group. */
  private static String alterCents(String csv) {
    return csv.lines()
        .map(
            line -> {
              int start = line.lastIndexOf(',') + 1;
              return line.replace("\"", "").startsWith("east,USD,")
                  ? line.substring(0, start) + (Long.parseLong(line.substring(start)) + 1)
                  : line;
            })
        .collect(joining("\n", "", "\n"));
  }
}
