package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.Fixtures.assertRows;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import java.time.Duration;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Replacements of joins of many rows to many rows, and the disk space of dropped joins. */
class JoinRecoveryTest {
  private static final String TABLE_DDL =
      """
      CREATE TABLE %s (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, page BIGINT NOT NULL)
        WITH (version_column = 'version');
      """;

  private static final String SCHEMA =
      TABLE_DDL.formatted("visits")
          + TABLE_DDL.formatted("clicks")
          + TABLE_DDL.formatted("links")
          + """
          CREATE MATERIALIZED VIEW visit_pairs AS
          SELECT page, COUNT(*) AS n FROM visits a JOIN visits b USING (page)
          WHERE a.id = b.id + 1 OR a.id = 0 GROUP BY 1;
          CREATE MATERIALIZED VIEW click_pairs AS
          SELECT page, COUNT(*) AS n FROM clicks a JOIN clicks b USING (page) GROUP BY 1;
          """;

  @AutoClose private static Cluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        Cluster.builder("join-recovery")
            .setSchema(JoinClient.writeSchemaFile(SCHEMA))
            .setRetention(Duration.ofMinutes(10))
            .addInitArguments("--buckets", 2)
            .addNodes(1)
            .startCluster();
  }

  @Test
  void refreshRecoversAViewThatOneCommitHasFailed() {
    commitRows("visits", 0, 3_500, _ -> 1);
    waitUntil("the view fails", () -> fetchState("visit_pairs").equals("failed"));

    assertThat(replaceView("visit_pairs", "REFRESH MATERIALIZED VIEW visit_pairs")).isEmpty();

    assertRows(getClient().queryRollup("visit_pairs"), "[[1,6999]]");
  }

  @Test
  void onlyAReplacementThatDoesNotFailTakesTheName() {
    long snapshotId = 0;
    for (int firstId = 0; firstId < 12_000; firstId += 1_000) {
      snapshotId = commitRows("clicks", firstId, firstId + 1_000, _ -> 1);
    }

    String failure =
        replaceView(
            "click_pairs",
            """
            CREATE OR REPLACE MATERIALIZED VIEW click_pairs AS
            SELECT page, COUNT(*) AS n FROM clicks a JOIN clicks b USING (page)
            JOIN clicks c USING (page) JOIN clicks d USING (page) JOIN clicks e USING (page)
            GROUP BY 1
            """);
    assertThat(failure).contains("budget of pairs");
    assertRows(
        getClient().queryRollup("click_pairs?min_snapshot=" + snapshotId), "[[1,144000000]]");

    assertThat(replaceView("click_pairs", "REFRESH MATERIALIZED VIEW click_pairs")).isEmpty();
    assertRows(getClient().queryRollup("click_pairs"), "[[1,144000000]]");
  }

  @Test
  void dropFreesTheJoinStateWithoutFurtherEvents() {
    commitRows("links", 0, 100_000, id -> id + 1);
    JoinClient.changeSchema(
            getClient(),
            """
            CREATE MATERIALIZED VIEW paths AS
            SELECT b.page % 2 AS parity, SUM(a.id) AS total
            FROM links a JOIN links b ON a.page = b.id GROUP BY 1
            """)
        .requireStatus(200);
    waitUntil("the view is ready", () -> fetchState("paths").equals("ready"));
    waitUntil("the join state is flushed", () -> measureOperatorBytes() > 2 << 20);

    JoinClient.changeSchema(getClient(), "DROP MATERIALIZED VIEW paths").requireStatus(200);

    waitUntil(
        "the join state is freed", () -> measureOperatorBytes() < 1 << 20, Duration.ofSeconds(60));
  }

  /** Returns the replacement's failure, or the empty string once it has the name. */
  private static String replaceView(String viewName, String ddl) {
    JoinClient.changeSchema(getClient(), ddl).requireStatus(200);
    waitUntil(
        "the replacement ends",
        () -> !fetchReplacement(viewName).path("state").asString("").equals("backfilling"));
    return fetchReplacement(viewName).path("failure").asString("");
  }

  private static JsonNode fetchReplacement(String viewName) {
    return getClient()
        .getPath("/v1/schema")
        .parseJson()
        .path("views")
        .valueStream()
        .filter(view -> view.path("name").asString().equals(viewName))
        .findAny()
        .orElseThrow()
        .path("replacement");
  }

  private static String fetchState(String viewName) {
    return JoinClient.fetchViewState(getClient(), viewName);
  }

  private static long measureOperatorBytes() {
    return Directories.listFiles(cluster.getNode(0).getDataDirectory().resolve("index")).stream()
        .filter(file -> file.toString().matches(".*/index/\\d{3}/.*"))
        .mapToLong(file -> file.toFile().length())
        .sum();
  }

  private static long commitRows(
      String table, int startId, int endId, IntFunction<Integer> pagesById) {
    String body =
        IntStream.range(startId, endId)
            .mapToObj(id -> formatJson("{'id':%d,'version':1,'page':%d}", id, pagesById.apply(id)))
            .collect(joining("\n"));
    return getClient().postEvents("/v1/tables/" + table + "/events", body).getSnapshotId();
  }

  private static ApiClient getClient() {
    return cluster.getClient(0);
  }
}
