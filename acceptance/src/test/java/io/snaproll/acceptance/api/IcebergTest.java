package io.snaproll.acceptance.api;

import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatDelete;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * pyiceberg reads the lake. {@code .ci/run} installs it and names its Python in PYICEBERG_PYTHON.
 */
class IcebergTest {
  private static final String PYTHON = System.getenv("PYICEBERG_PYTHON");
  private static final String TOTALS_QUERY =
      "seller_daily_revenue?group_by=seller_id,currency&format=csv&snapshot=";

  private final SplittableRandom random = new SplittableRandom(7);

  @BeforeAll
  static void requirePython() {
    assumeTrue(PYTHON != null, "PYICEBERG_PYTHON is not set");
  }

  @Test
  void totalsEqualTheClustersAtTheNewestSnapshotAndAtTags() {
    try (Cluster cluster = startCluster(Launcher.MARKETPLACE_SCHEMA)) {
      ApiClient client = cluster.getClient(0);
      List<String> tags = Stream.iterate(0, i -> i + 1).limit(10).map(i -> "close-" + i).toList();
      long lastId = 0;
      for (String tag : tags) {
        for (int i = 0; i < 30; i++) {
          lastId =
              commitOrders(
                  client, Stream.generate(this::generateEvent).limit(20).toArray(String[]::new));
          if (i == 10) {
            client.sendWithRetries("PUT", "/v1/tags/" + tag, "{}").requireStatus(201);
          }
        }
        waitUntilPublished(cluster, "orders", tag);
      }
      client.sendWithRetries("PUT", "/v1/tags/main", "{}").requireStatus(201);
      client.sendWithRetries("PUT", "/v1/tags/last", "{}").requireStatus(201);
      waitUntilPublished(cluster, "orders", "last");

      for (String reference : List.of("main", tags.getFirst(), tags.get(5))) {
        List<String> lines =
            runPython(
                    Launcher.ROOT_DIRECTORY.resolve("examples/iceberg_totals.py").toString(),
                    cluster.getLakeDirectory().toString(),
                    reference)
                .lines()
                .toList();
        assertThat(Long.parseLong(lines.getFirst()) >= lastId).isEqualTo(reference.equals("main"));
        List<String> expected =
            client
                .sendWithRetries("GET", "/v1/rollups/" + TOTALS_QUERY + lines.getFirst(), "")
                .requireStatus(200)
                .body()
                .lines()
                .skip(1)
                .toList();
        assertThat(lines.subList(1, lines.size())).isNotEmpty().isEqualTo(expected);
      }
      assertThat(cluster.getLakeDirectory().resolve("data/orders/packed/2")).isDirectory();
      assertThat(Directories.listFiles(cluster.getLakeDirectory().resolve("iceberg")))
          .anyMatch(file -> file.endsWith("v1.metadata.json"))
          .noneMatch(file -> file.toString().endsWith(".parquet"));
    }
  }

  @Test
  void oneEventOfAnIdleLakeKeepsItsTypes() {
    try (Cluster cluster = startCluster(Launcher.ROOT_DIRECTORY.resolve("examples/metering.sql"))) {
      ApiClient client = cluster.getClient(0);
      client
          .postEvents(
              "/v1/tables/readings/events",
              """
              {"meter_id":7,"read_at":"2027-01-05T10:15:00.000001Z","revision":1,"region":"nörd","billing_date":"2027-01-31","estimated":true,"energy_kwh":1.005,"price_eur":0.3001}
              """)
          .requireStatus(200);
      client.sendWithRetries("PUT", "/v1/tags/first", "{}").requireStatus(201);
      waitUntilPublished(cluster, "readings", "first");

      String program =
          """
          import sys
          from pyiceberg.table import StaticTable
          row, = StaticTable.from_metadata(sys.argv[1]).scan().to_arrow().to_pylist()
          print(*list(row.values())[1:], sep="|")
          """;
      assertThat(
              runPython(
                  "-X", "utf8", "-c", program, cluster.getLakeDirectory() + "/iceberg/readings"))
          .isEqualTo(
              "0|False|7|2027-01-05"
                  + " 10:15:00.000001+00:00|1|nörd|2027-01-31|True|1.005|None|0.3001\n");
    }
  }

  /** Few keys and versions, so that ties, deletes and stale events are frequent. */
  private String generateEvent() {
    String orderId = "o-" + random.nextInt(1_500);
    int version = random.nextInt(4);
    return random.nextInt(6) == 0
        ? formatDelete(orderId, version)
        : formatOrder(orderId, version, random.nextInt(20), random.nextInt(10_000));
  }

  private static Cluster startCluster(Path schemaFile) {
    return Cluster.builder("iceberg")
        .setSchema(schemaFile)
        .setRetention(Duration.ofMinutes(10))
        .addJavaOptions(List.of("-Dsnaproll.maintenance.interval=0.2s"))
        .addNodes(1)
        .startCluster();
  }

  private static void waitUntilPublished(Cluster cluster, String table, String tag) {
    Path directory = cluster.getLakeDirectory().resolve("iceberg/" + table + "/metadata");
    waitUntil(
        "the Iceberg table has the tag " + tag,
        () -> {
          try {
            String version = Files.readString(directory.resolve("version-hint.text"));
            return Files.readString(directory.resolve("v" + version + ".metadata.json"))
                .contains('"' + tag + '"');
          } catch (IOException _) {
            return false;
          }
        });
  }

  private static String runPython(String... arguments) {
    Launcher.Result result =
        Launcher.runToCompletion(
            new ProcessBuilder(Stream.concat(Stream.of(PYTHON), Stream.of(arguments)).toList()));
    assertThat(result.exitCode()).as(result.getOutput()).isZero();
    return result.standardOutput();
  }
}
