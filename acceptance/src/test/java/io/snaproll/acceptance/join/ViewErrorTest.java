package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.Fixtures.assertRows;
import static io.snaproll.acceptance.Fixtures.createSellerToken;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Overflows and exceeded budgets, read through each of three nodes that partition the shards. */
class ViewErrorTest {
  private static final int SELLER_COUNT = 24;
  private static final int OVERFLOWING_SELLER_ID = 7;
  private static final int OTHER_SELLER_ID = 8;

  /** Its square exceeds the budget of 2^23 pairs of distinct rows. */
  private static final int REPEATED_ROW_COUNT = 3000;

  private static final String PAIRS_DDL =
      """
      CREATE MATERIALIZED VIEW pairs AS
      SELECT a.label, COUNT(*) AS pair_count FROM visits a JOIN visits b USING (page)
      WHERE a.id + b.id >= 0 GROUP BY 1;
      """;

  private static final String SCHEMA =
      """
      CREATE TABLE visits (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, page BIGINT NOT NULL,
        label BIGINT NOT NULL) WITH (version_column = 'version');
      CREATE TABLE clicks (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, page BIGINT NOT NULL,
        label BIGINT NOT NULL) WITH (version_column = 'version');
      CREATE TABLE sales (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, seller_id BIGINT NOT NULL,
        day DATE NOT NULL, buyer_id BIGINT NOT NULL, amount BIGINT NOT NULL)
        WITH (version_column = 'version');
      CREATE TABLE factors (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, factor BIGINT NOT NULL)
        WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW busiest_page AS
      SELECT MAX(visit_count) AS visit_count
      FROM (SELECT page, COUNT(*) AS visit_count FROM visits GROUP BY 1) p;
      CREATE MATERIALIZED VIEW click_pairs AS
      SELECT a.label, COUNT(*) AS pair_count FROM clicks a JOIN clicks b USING (page)
      WHERE a.id + b.id >= 0 GROUP BY 1;
      CREATE MATERIALIZED VIEW scaled AS
      SELECT seller_id, day, SUM(amount * factor) AS total
      FROM sales JOIN factors USING (id) GROUP BY 1, 2;
      CREATE MATERIALIZED VIEW statistics AS
      SELECT seller_id, day, MAX(amount * factor) AS maximum, AVG(amount * factor) AS mean,
             COUNT(DISTINCT buyer_id) AS buyer_count
      FROM sales JOIN factors USING (id) GROUP BY 1, 2;
      GRANT SELECT ON scaled, statistics TO seller;
      """
          + PAIRS_DDL;

  private static Path secretFile;
  @AutoClose private static Cluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    secretFile = Launcher.createRunDirectory("view-error-secret").resolve("secret");
    Files.writeString(secretFile, "errors".repeat(8));
    cluster =
        Cluster.builder("view-errors")
            .setSchema(JoinClient.writeSchemaFile(SCHEMA))
            .setRetention(Duration.ofMinutes(10))
            .setSecretFile(secretFile)
            .setReplicas("2")
            .enableFrequentMaintenance()
            .addNodes(3)
            .startCluster();
  }

  @Test
  void failsOnlyTheViewThatExceedsItsBudget() {
    // The log has this failure before the restart, and need not have that of pairs.
    commitRows("clicks", REPEATED_ROW_COUNT, id -> formatVisit(id, 1, 2));
    waitUntilListedAsFailed("click_pairs");
    long earlierId = commitRows("visits", 3, id -> formatVisit(id, 1, 1));
    long failedId = commitRows("visits", REPEATED_ROW_COUNT, id -> formatVisit(id, 2, 2));
    assertPairsHaveFailed(failedId, REPEATED_ROW_COUNT);

    cluster.killAllNodes();
    Directories.deleteDirectory(cluster.getNode(1).getDataDirectory());
    cluster.startAllNodes();
    long amendedId = commitRows("visits", REPEATED_ROW_COUNT, id -> formatVisit(id, 3, id / 2));
    assertPairsHaveFailed(amendedId, 2);
    assertAnswer("pairs?snapshot=" + earlierId, "[[0,9]]");
    waitUntilListedAsFailed("pairs");
    assertThat(JoinClient.fetchViewState(cluster.getClient(1), "click_pairs")).isEqualTo("failed");
    assertRefusal("click_pairs?min_snapshot=" + amendedId, "view_failed", "budget");

    ApiClient admin = cluster.getClient(0);
    JoinClient.changeSchema(admin, "DROP MATERIALIZED VIEW pairs").requireStatus(200);
    JoinClient.changeSchema(admin, PAIRS_DDL).requireStatus(200);
    long createdId = commitRows("visits", 1, id -> formatVisit(id, 4, 0));
    assertAnswer("pairs?min_snapshot=" + createdId, "[[0,%d]]".formatted(2 * REPEATED_ROW_COUNT));
    cluster.requireRunning();
  }

  @Test
  void refusesOnlyTheReadsThatCoverAnOverflow() {
    // Each seller has a sale on each of three days, with one buyer on the first and the last.
    commitRows("sales", 3 * SELLER_COUNT, ViewErrorTest::formatSale);
    long earlierId = commitRows("factors", 3 * SELLER_COUNT, id -> formatFactor(id, 1, 2));
    assertAllAnswers("min_snapshot=" + earlierId);

    int saleId = 3 * OVERFLOWING_SELLER_ID + 1;
    long overflowId = commitRows("factors", 1, _ -> formatFactor(saleId, 2, Long.MAX_VALUE));
    assertOverflow("min_snapshot=" + overflowId);
    assertSellersAreIsolated("min_snapshot=" + overflowId);

    long amendedId = commitRows("factors", 1, _ -> formatFactor(saleId, 3, 2));
    assertAllAnswers("min_snapshot=" + amendedId);
    assertOverflow("snapshot=" + overflowId);
    assertAllAnswers("snapshot=" + earlierId);
  }

  private static void waitUntilListedAsFailed(String viewName) {
    waitUntil(
        "the schema lists the failure of " + viewName,
        () -> JoinClient.fetchViewState(cluster.getClient(2), viewName).equals("failed"));
  }

  private static void assertPairsHaveFailed(long snapshotId, int maxVisitCount) {
    String selector = "min_snapshot=" + snapshotId;
    for (String parameters : new String[] {"", "label=0&", "label=5&", "group_by=&"}) {
      assertRefusal("pairs?" + parameters + selector, "view_failed", "budget");
    }
    assertAnswer("busiest_page?" + selector, "[[%d]]".formatted(maxVisitCount));
  }

  private static void assertAllAnswers(String selector) {
    assertAnswer("scaled?group_by=&" + selector, "[[5256]]");
    assertAnswer(
        "scaled?group_by=seller_id&order_by=-total&limit=2&" + selector, "[[23,426],[22,408]]");
    assertAnswer("statistics?group_by=&measures=maximum,mean&" + selector, "[[144,73.000000]]");
    assertAnswer("statistics?group_by=&seller_id=7&" + selector, "[[48,46.000000,2]]");
    assertAnswer(
        "statistics?group_by=seller_id&seller_id=7,8,9&day.gte=2027-01-02&" + selector,
        "[[7,48,47.000000,2],[8,54,53.000000,2],[9,60,59.000000,2]]");
  }

  private static void assertOverflow(String selector) {
    for (String view : new String[] {"scaled?", "statistics?measures=maximum,mean&"}) {
      for (String parameters :
          new String[] {
            "limit=1",
            "group_by=",
            "group_by=day&day=2027-01-02",
            "group_by=seller_id&order_by=-seller_id&limit=2",
            "seller_id=7&group_by=",
            "seller_id=6,7,8,9",
            "seller_id.gte=7&format=csv"
          }) {
        assertRefusal(view + parameters + "&" + selector, "view_overflow", "2027-01-02");
      }
    }
    assertAnswer("scaled?group_by=&day=2027-01-01&" + selector, "[[1704]]");
    assertAnswer("scaled?group_by=&seller_id.gte=8&" + selector, "[[4656]]");
    assertAnswer("scaled?group_by=&seller_id=6,8,9&" + selector, "[[450]]");
    assertAnswer(
        "statistics?group_by=&measures=maximum,mean&day.gte=2027-01-03&" + selector,
        "[[144,75.000000]]");
    assertAnswer(
        "statistics?group_by=&seller_id=7&day=2027-01-03&" + selector, "[[48,48.000000,1]]");
  }

  private static void assertSellersAreIsolated(String selector) {
    String overflowingToken = createSellerToken(secretFile, OVERFLOWING_SELLER_ID);
    String otherToken = createSellerToken(secretFile, OTHER_SELLER_ID);
    for (Node node : cluster.getNodes()) {
      try (ApiClient overflowing = new ApiClient(node.getClient().getUrl(), overflowingToken);
          ApiClient other = new ApiClient(node.getClient().getUrl(), otherToken)) {
        assertConflict(
            overflowing.queryRollup("scaled?group_by=&" + selector),
            "view_overflow",
            "seller_id=7");
        assertRows(other.queryRollup("scaled?group_by=&" + selector), "[[156]]");
        assertRows(other.queryRollup("statistics?group_by=&" + selector), "[[54,52.000000,2]]");
        assertThat(other.queryRollup("scaled?seller_id=7&" + selector).status()).isEqualTo(403);
      }
    }
  }

  private static void assertAnswer(String query, String expectedRows) {
    checkResponses(
        query, response -> assertThat(response.getRows()).as(query).isEqualTo(expectedRows));
  }

  private static void assertRefusal(String query, String code, String detailFragment) {
    checkResponses(query, response -> assertConflict(response, code, detailFragment));
  }

  /** Queries each node twice, so that a cache can give the second response. */
  private static void checkResponses(String query, Consumer<Response> check) {
    for (Node node : cluster.getNodes()) {
      check.accept(node.getClient().queryRollup(query));
      check.accept(node.getClient().queryRollup(query));
    }
  }

  private static void assertConflict(Response response, String code, String detailFragment) {
    assertThat(response.status()).as("%s", response).isEqualTo(409);
    assertThat(response.parseJson().path("code").asString()).isEqualTo(code);
    assertThat(response.parseJson().path("detail").asString()).contains(detailFragment);
  }

  private static long commitRows(String table, int rowCount, IntFunction<String> rowsById) {
    String body = IntStream.range(0, rowCount).mapToObj(rowsById).collect(joining("\n"));
    return cluster.getClient(0).postEvents("/v1/tables/" + table + "/events", body).getSnapshotId();
  }

  private static String formatVisit(int id, int version, int page) {
    return formatJson("{'id':%d,'version':%d,'page':%d,'label':0}", id, version, page);
  }

  private static String formatSale(int id) {
    return formatJson(
        "{'id':%d,'version':1,'seller_id':%d,'day':'2027-01-0%d','buyer_id':%d,'amount':%d}",
        id, id / 3, id % 3 + 1, id % 3 % 2, id + 1);
  }

  private static String formatFactor(int id, int version, long factor) {
    return formatJson("{'id':%d,'version':%d,'factor':%d}", id, version, factor);
  }
}
