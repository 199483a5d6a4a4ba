package io.snaproll.acceptance.join;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code verify} of joined views, in DuckDB and in Spark. */
class JoinVerifyTest {
  @TempDir Path sparkDirectory;

  @Test
  void bothEnginesAcceptRandomViewsAndReportOnlyAPlantedDifference() throws IOException {
    Random random = new Random(Long.getLong("snaproll.join.spark.seed", 1) * 0x9E3779B97F4A7C15L);
    List<Table> tables = new ArrayList<>(RandomTables.drawTables(random, false));
    List<View> views = new ArrayList<>(Shop.VIEWS);
    IntStream.range(0, 8).forEach(i -> views.add(RandomViews.drawView(random, tables, "v" + i)));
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
      assertThat(spark.standardOutput()).isEqualTo(duckDb.standardOutput());
    }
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
