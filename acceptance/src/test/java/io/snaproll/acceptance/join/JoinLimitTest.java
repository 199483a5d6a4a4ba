package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.join.Table.Column;
import io.snaproll.acceptance.source.PostgresDatabase;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Joins at the limits of tables, buckets and text, and a backfill that overflows. */
class JoinLimitTest {
  private static final int MAX_TABLE_COUNT = 8;
  private static final int MAX_GROUP_TEXT_BYTES = 262_144;

  @AutoClose private static PostgresDatabase postgres;

  @BeforeAll
  static void startPostgres() {
    postgres = ReferenceServer.startServer();
  }

  @Test
  void joinsEightTablesOnTheLongestTexts() throws SQLException {
    // A row adds its key, its reference and its label.
    Table table = createTable(MAX_GROUP_TEXT_BYTES / MAX_TABLE_COUNT / 3);
    assertRandomEventsAreExact(
        Cluster.builder("join-long-texts").addInitArguments("--buckets", 2),
        table,
        createChainView(MAX_TABLE_COUNT, index -> "n" + index + ".label"));
  }

  @Test
  void joinsEightTablesInTheMostBuckets() throws SQLException {
    assertRandomEventsAreExact(
        Cluster.builder("join-most-buckets").addInitArguments("--buckets", 256, "--shards", 1024),
        createTable(2),
        createChainView(2, index -> "n" + index * 7 + ".label"));
  }

  /** Each table's row is within its share, but the dimensions repeat its text. */
  @Test
  void refusesARowWhoseGroupCouldExceedTheTextLimit() {
    Table table = createTable(1);
    String dimensions =
        IntStream.range(0, 5)
            .mapToObj("COALESCE(a.label, b.label, '%1$d') AS d%1$d"::formatted)
            .collect(joining(", "));
    String ddl =
        "CREATE MATERIALIZED VIEW wide AS SELECT %s, COUNT(*) AS m FROM nodes a JOIN nodes b"
                .formatted(dimensions)
            + " ON a.ref = b.id GROUP BY "
            + IntStream.rangeClosed(1, 5).mapToObj(Integer::toString).collect(joining(","));
    try (Cluster cluster =
        Cluster.builder("join-repeated-text")
            .setSchema(JoinClient.writeSchemaFile(table.formatDdl() + ddl))
            .addNodes(1)
            .startCluster()) {
      ApiClient client = cluster.getClient(0);
      Map<String, Object> values = Map.of("id", "1", "ref", "1", "label", "x".repeat(65_535));
      Response response =
          client.postEvents("/v1/events", new Event(table, values, 1, false).formatLine());
      assertProblem(response, 400, "wide", "text");
    }
  }

  @Test
  void failsOnlyTheViewWhoseBackfillOverflows() throws SQLException {
    JoinHistory history = new JoinHistory(Shop.TABLES);
    try (Cluster cluster = ShopContract.createBuilder("join-overflow").addNodes(2).startCluster()) {
      JoinClient client = new JoinClient(cluster, history);
      ApiClient admin = cluster.getClient(0);
      RandomEvents events = new RandomEvents(new Random(1), Shop.TABLES, 0);
      Shop.TABLES.forEach(table -> client.commitEvents(events.drawAllRows(table)));
      View view = Shop.createRegionView("added");
      client.applyDdl(
          view.formatDdl()
              .replace("SUM(r.amount_cents)", "SUM(r.amount_cents * 9300000000000000)"));
      waitUntil("the view fails", () -> admin.getPath("/v1/schema").body().contains("overflows"));
      assertProblem(admin.queryRollup("added"), 404);

      client.applyDdl(view.formatDdl());
      client.commitEvents(events.drawRequest(500));
      client.readLatest(view.selectAllGroups());
      ShopContract.verifyViews(cluster, client);
    }
    assertThat(history.assertAnswers(postgres).nonEmptyAnswerCount()).isEqualTo(3);
  }

  private static void assertRandomEventsAreExact(Cluster.Builder builder, Table table, View view)
      throws SQLException {
    JoinHistory history = new JoinHistory(List.of(table));
    try (Cluster cluster =
        builder
            .setSchema(JoinClient.writeSchemaFile(List.of(table), List.of(view)))
            .setRetention(Duration.ofMinutes(10))
            .addNodes(1)
            .startCluster()) {
      JoinClient client = new JoinClient(cluster, history);
      RandomEvents events = new RandomEvents(new Random(1), List.of(table), 0);
      for (int index = 0; index < 10; index++) {
        client.readSnapshot(view.selectAllGroups(), client.commitEvents(events.drawRequest(20)));
      }
      cluster.killAllNodes();
      Directories.deleteDirectory(cluster.getNode(0).getDataDirectory());
      cluster.startAllNodes();
      client.readSnapshot(view.selectAllGroups(), client.commitEvents(events.drawRequest(20)));
      Launcher.Result verification = cluster.runVerify();
      assertThat(verification.exitCode()).as("%s", verification).isZero();
    }
    assertThat(history.assertAnswers(postgres).nonEmptyAnswerCount()).isGreaterThan(5);
  }

  /** Returns a view of the table {@code nodes}, joined seven times to its parent. */
  private static View createChainView(int dimensionCount, IntFunction<String> dimensionsByIndex) {
    List<String> names = IntStream.range(0, dimensionCount).mapToObj(i -> "d" + i).toList();
    String select =
        "SELECT %s, COUNT(*) AS m FROM nodes n0 %s GROUP BY %s"
            .formatted(
                IntStream.range(0, dimensionCount)
                    .mapToObj(i -> dimensionsByIndex.apply(i) + " AS " + names.get(i))
                    .collect(joining(", ")),
                IntStream.range(1, MAX_TABLE_COUNT)
                    .mapToObj(i -> "JOIN nodes n%1$d ON n%1$d.id = n%2$d.ref".formatted(i, i - 1))
                    .collect(joining(" ")),
                String.join(", ", names));
    return new View("chain", "", select, names, List.of("m"));
  }

  private static Table createTable(int textLength) {
    List<String> texts =
        IntStream.range(0, 10).mapToObj(digit -> "x".repeat(textLength - 1) + digit).toList();
    List<Column> columns =
        List.of("id", "ref", "label").stream()
            .map(name -> new Column(name, ColumnType.TEXT, false, texts))
            .toList();
    Table.Key key =
        new Table.Key(columns.subList(0, 1), texts.stream().map(List::<Object>of).toList());
    return new Table("nodes", key, columns, List.of());
  }
}
