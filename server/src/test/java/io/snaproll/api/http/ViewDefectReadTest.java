package io.snaproll.api.http;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.access.AccessRole;
import io.snaproll.access.Caller;
import io.snaproll.access.RowFilter;
import io.snaproll.cluster.Cluster;
import io.snaproll.common.Json;
import io.snaproll.lake.Command;
import io.snaproll.lake.Outcome;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.testing.ExpectedFailure;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ViewDefectReadTest {
  private static final Caller SELLER =
      new Caller(AccessRole.SELLER, "seller", RowFilter.parse("seller_id=7"));

  @TempDir Path directory;

  @Test
  void refusesAViewWhoseParentHasFailedUntilItIsReplaced() throws Exception {
    try (ViewServer server = new ViewServer(directory)) {
      String child =
          "CREATE OR REPLACE VIEW child AS SELECT seller_id, MAX(cents) AS most FROM totals GROUP"
              + " BY 1;";
      applyChange(server, child + "GRANT SELECT ON child TO seller");
      long earlierId = server.commitSale(1, 7, 100);

      long damagedId = applyStoredChange(server, "DROP MATERIALIZED VIEW totals");

      assertRefused(server, Caller.LOCAL, "child?min_snapshot=" + damagedId, 409, "view totals");
      assertThat(server.send(SELLER, "/v1/rollups/child", "").body())
          .contains("view_failed")
          .doesNotContain("totals");
      assertThat(server.readJson(Caller.LOCAL, "/v1/schema").path("views").path(1).toString())
          .contains("\"child\"", "\"failed\"", "view totals");
      assertThat(readRows(server, SELLER, "child?snapshot=" + earlierId)).isEqualTo("[[7,100]]");

      applyChange(server, child.replace("totals", "sales"));
      assertThat(readRows(server, SELLER, "child")).isEqualTo("[[7,100]]");
    }
  }

  @Test
  void refusesSellersAViewWhoseReferenceTableHasGotTheirColumn() throws Exception {
    try (ViewServer server = new ViewServer(directory)) {
      applyChange(
          server,
          """
          CREATE TABLE tags (label VARCHAR PRIMARY KEY, version INT NOT NULL, cost INT)
            WITH (version_column = 'version');
          CREATE VIEW costs AS
            SELECT seller_id, COUNT(cost) AS n FROM sales LEFT JOIN tags USING (label) GROUP BY 1;
          GRANT SELECT ON costs TO seller SHARING tags;
          """);
      long earlierId = server.commitSale(1, 7, 100);

      long damagedId = applyStoredChange(server, "ALTER TABLE tags ADD seller_id BIGINT");

      String query = "costs?min_snapshot=" + damagedId;
      assertRefused(server, SELLER, query, 403, "view=costs");
      assertThat(readRows(server, Caller.LOCAL, query)).isEqualTo("[[7,0]]");
      assertRefused(server, SELLER, "costs?snapshot=" + earlierId, 403, "view=costs");
      applyChange(server, "REFRESH MATERIALIZED VIEW costs");
      assertRefused(server, SELLER, "costs", 403, "view=costs");
    }
  }

  @Test
  void currentRowsDoNotAnswerWithADroppedColumn() throws Exception {
    try (ViewServer server = new ViewServer(directory)) {
      var _ = server.commitVisit(1, 7, 5);
      applyChange(server, "ALTER TABLE visits ADD channel TEXT DEFAULT 'web'");
      int version = getCluster(server).lake().schema().version();

      applyChange(server, "ALTER TABLE visits DROP channel");

      var history = getCluster(server).lake().catalog().getVersions().history();
      String query = "visits?snapshot=" + history.getFirstSnapshotId(version + 1);
      assertRefused(server, Caller.LOCAL, query, 503, "the dropped columns [channel]");
      query += "&group_by=id,seller_id";
      assertRefused(server, Caller.LOCAL, query + "&channel=web", 503, "[channel]");
      assertThat(readRows(server, Caller.LOCAL, query)).isEqualTo("[[1,7]]");
      assertThat(readRows(server, Caller.LOCAL, "visits")).isEqualTo("[[1,1,\"2027-01-05\",7]]");
    }
  }

  @Test
  void refusesOnlyTheTokensWhoseDimensionNoLongerIsolatesAView() throws Exception {
    try (ViewServer server = new ViewServer(directory)) {
      applyChange(
          server,
          """
          CREATE TABLE tags (label VARCHAR PRIMARY KEY, version INT NOT NULL, cost INT)
            WITH (version_column = 'version');
          CREATE VIEW costs AS SELECT seller_id, cents, COUNT(cost) AS n
            FROM sales LEFT JOIN tags USING (label) GROUP BY 1, 2;
          GRANT SELECT ON costs TO seller SHARING tags;
          """);
      var _ = server.commitSale(1, 7, 100);
      Caller other = new Caller(AccessRole.SELLER, "other", RowFilter.parse("cents=100"));

      applyChange(server, "ALTER TABLE tags ADD cents BIGINT");

      String query = "costs?min_snapshot=" + server.commitSale(1, 7, 100);
      assertThat(readRows(server, SELLER, query + "&cents=100")).isEqualTo("[[7,100,0]]");
      assertRefused(server, other, query + "&seller_id=7", 403, "view=costs");
      assertThat(getCluster(server).lake().schema().listDefects()).isEmpty();
      applyChange(server, "REFRESH MATERIALIZED VIEW costs");
      assertRefused(server, other, "costs", 403, "view=costs");
    }
  }

  @Test
  void sqlReadsTheOtherColumnsOfCurrentRowsWithADroppedColumn() throws Exception {
    try (ViewServer server = new ViewServer(directory)) {
      var _ = server.commitVisit(1, 7, 5);
      applyChange(server, "ALTER TABLE visits ADD channel TEXT DEFAULT 'web'");
      int version = getCluster(server).lake().schema().version();
      applyChange(server, "ALTER TABLE visits DROP channel");
      var history = getCluster(server).lake().catalog().getVersions().history();
      long snapshotId = history.getFirstSnapshotId(version + 1);

      for (String sql :
          List.of(
              "SELECT id FROM visits WHERE seller_id = 7",
              "SELECT COUNT(*) FROM visits",
              "SELECT SUM(id) FROM visits",
              "SELECT length(md5(id::text)) - 31 FROM visits")) {
        assertThat(sendSql(server, sql, snapshotId)).as(sql).containsPattern("\\[\\[\"?1\"?]]");
      }
      for (String sql :
          List.of(
              "SELECT * FROM visits",
              "SELECT id FROM visits WHERE channel = 'web'",
              "SELECT id FROM visits ORDER BY channel",
              "SELECT COUNT(channel) FROM visits",
              "SELECT COUNT(*) FROM visits WHERE channel = 'web'",
              "SELECT COUNT(*) FROM visits GROUP BY channel",
              "SELECT md5(channel) FROM visits")) {
        assertThat(sendSql(server, sql, snapshotId)).as(sql).contains("dropped columns [channel]");
      }
    }
  }

  @Test
  @ExpectedFailure("the status of a read at an expired snapshot")
  void reportsTheExpiryOfASnapshotBeforeARefresh() throws Exception {
    try (ViewServer server = new ViewServer(directory, 500)) {
      long expiredId = server.commitSale(1, 7, 100);
      applyChange(server, "REFRESH MATERIALIZED VIEW totals");
      long refreshedId = server.commitSale(1, 7, 100);
      while (getCluster(server).state().getOldestRetainedSnapshotId() <= refreshedId) {
        server.node.waitUntilVisible(server.commitSale(1, 7, 100));
      }
      applyChange(server, "REFRESH MATERIALIZED VIEW days");

      assertThat(
              server
                  .send(Caller.LOCAL, "/v1/rollups/totals?snapshot=" + expiredId, "")
                  .statusCode())
          .as("the status of a read at an expired snapshot")
          .isEqualTo(410);
    }
  }

  private static String sendSql(ViewServer server, String sql, long snapshotId) throws Exception {
    String body = Json.MAPPER.writeValueAsString(Map.of("query", sql, "snapshot", snapshotId));
    return server.send(Caller.LOCAL, "/v1/sql", body).body();
  }

  private static Cluster getCluster(ViewServer server) {
    return server.node.getNode().getCluster();
  }

  private static void applyChange(ViewServer server, String ddl) throws Exception {
    server.changeSchema(ddl);
    var catalog = getCluster(server).lake().catalog();
    waitUntil(
        () ->
            catalog.getVersions().listActiveBackfills().isEmpty()
                && catalog.getVersions().history().replacedIdsById().isEmpty(),
        TIMEOUT);
  }

  /**
   * Commits DDL without validation, as an earlier release accepted it. Returns a later snapshot.
   */
  private static long applyStoredChange(ViewServer server, String ddl) throws Exception {
    Cluster cluster = getCluster(server);
    var definition = new SchemaDefinition(ddl, Map.of());
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    cluster
        .proposer()
        .propose(
            Command.ChangeSchema.create(cluster.lake().schema(), definition, 1), outcome::complete);
    assertThat(outcome.join()).isEqualTo(new Outcome.Applied());
    long snapshotId = server.commitVisit(1, 7, 5);
    server.node.waitUntilVisible(snapshotId);
    return snapshotId;
  }

  private static String readRows(ViewServer server, Caller caller, String query) throws Exception {
    return server.readJson(caller, "/v1/rollups/" + query).required("rows").toString();
  }

  private static void assertRefused(
      ViewServer server, Caller caller, String query, int status, String message) throws Exception {
    HttpResponse<String> response = server.send(caller, "/v1/rollups/" + query, "");
    assertThat(response.body()).contains(message);
    assertThat(response.statusCode()).isEqualTo(status);
  }
}
