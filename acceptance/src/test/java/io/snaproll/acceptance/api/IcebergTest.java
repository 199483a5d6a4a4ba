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
import org.junit.jupiter.api.io.TempDir;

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

  @Test
  void earlierFilesAreReadUnderAnAlteredTable(@TempDir Path directory) throws IOException {
    String ddl =
        "CREATE TABLE t (id INT PRIMARY KEY, v INT NOT NULL, price DECIMAL(5,2), a TEXT, b TEXT)"
            + " WITH (version_column = 'v')";
    try (Cluster cluster = startCluster(Files.writeString(directory.resolve("t.sql"), ddl))) {
      ApiClient client = cluster.getClient(0);
      List<String> changes =
          List.of(
              "ALTER TABLE t ALTER id TYPE BIGINT, ALTER price TYPE DECIMAL(12,2), DROP a,"
                  + " RENAME b TO a, ADD b DATE DEFAULT '2027-01-05'",
              "ALTER TABLE t ADD c TEXT DEFAULT 'x', ADD d DECIMAL(4,1) DEFAULT 1.5",
              "ALTER TABLE t ALTER c SET DEFAULT 'y'");
      List<String> events =
          List.of(
              "{'id':1,'v':1,'price':1.25,'a':'dropped','b':'renamed'}",
              "{'id':5000000000,'v':1,'price':1000000000,'b':null}",
              "{'id':3,'v':1,'c':'z','d':null}");
      for (int i = 0; i < changes.size(); i++) {
        client
            .postEvents("/v1/tables/t/events", events.get(i).replace('\'', '"'))
            .requireStatus(200);
        client.sendWithRetries("PUT", "/v1/tags/tag-" + i, "{}").requireStatus(201);
        waitUntilPublished(cluster, "t", "tag-" + i);
        Path file = Files.writeString(directory.resolve("change.sql"), changes.get(i));
        assertThat(
                Launcher.runCommand("schema", "--url", client.getUrl(), "--apply", file).exitCode())
            .isZero();
      }

      String program =
          """
          import sys
          from pyiceberg.table import StaticTable
          rows = StaticTable.from_metadata(sys.argv[1]).scan().to_arrow().sort_by("id").to_pylist()
          for row in rows:
              print(*list(row.values())[3:], sep="|")
          """;
      assertThat(runPython("-c", program, cluster.getLakeDirectory() + "/iceberg/t").lines())
          .containsExactly(
              "1|1|1.25|renamed|2027-01-05|x|1.5",
              "3|1|None|None|2027-01-05|z|None",
              "5000000000|1|1000000000.00|None|None|x|1.5");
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
