package io.snaproll.acceptance.api;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.createSellerToken;
import static io.snaproll.acceptance.Fixtures.createToken;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.snaproll.acceptance.Fixtures;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Response;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * To a seller, a view without a grant is indistinguishable from one that does not exist. One node
 * takes the schema changes, and the other the reads.
 */
class GrantTest {
  private static final String OWN_CENTS = "424200";
  private static final String RIVAL_CENTS = "434300";
  private static final String UNKNOWN_VIEW = "no_such_view";

  @AutoClose private static Cluster cluster;
  @AutoClose private static ApiClient seller;
  @AutoClose private static ApiClient analyst;
  private static ApiClient admin;
  private static String sellerToken;

  @BeforeAll
  static void startCluster() throws IOException {
    Path secretFile = Launcher.createRunDirectory("grant-secret").resolve("secret");
    Files.writeString(secretFile, "grant".repeat(8));
    cluster =
        Cluster.builder("grant")
            .setReplicas("1")
            .setSecretFile(secretFile)
            .addNodes(2)
            .startCluster();
    admin = cluster.getClient(0);
    sellerToken = createSellerToken(secretFile, 42);
    seller = new ApiClient(cluster.getClient(1).getUrl(), sellerToken);
    analyst = new ApiClient(seller.getUrl(), createToken(secretFile, "--role=analyst"));
    commitOrders(
        admin,
        formatOrder("own", 1, 42, Long.parseLong(OWN_CENTS)),
        formatOrder("rival", 1, 43, Long.parseLong(RIVAL_CENTS)));
  }

  @Test
  void aViewIsHiddenUntilItsGrantAndAfterItsRevokeEvenAtEarlierSnapshots() throws SQLException {
    changeSchema(formatView("margins"));
    Hold beforeGrant = createHold("margins", "before-grant");
    assertHidden("margins", beforeGrant);

    changeSchema("GRANT SELECT ON margins TO seller");
    Hold whileGranted = createHold("margins", "while-granted");
    assertReadable("margins", beforeGrant);
    assertReadable("margins", whileGranted);

    changeSchema("REVOKE SELECT ON margins FROM seller");
    assertHidden("margins", whileGranted);

    cluster.killAllNodes();
    cluster.startAllNodes();
    cluster.waitUntilReady();
    assertHidden("margins", whileGranted);
    assertReadable("seller_daily_revenue", whileGranted);
  }

  @Test
  void aViewThatTakesTheNameOfAGrantedOneIsHidden() throws SQLException {
    changeSchema(formatView("payouts") + "GRANT SELECT ON payouts TO seller");
    assertReadable("payouts", createHold("payouts", "original"));
    try (Connection connection = connectAsSeller();
        PreparedStatement statement = connection.prepareStatement("SELECT cents FROM payouts")) {
      assertThat(readColumn(statement.executeQuery(), "cents")).containsExactly(OWN_CENTS);
      changeSchema("DROP MATERIALIZED VIEW payouts;" + formatView("payouts"));
      assertHidden("payouts", createHold("payouts", "replaced"));
      assertUndefinedTable(statement);
    }
  }

  @Test
  void aDroppedViewIsReadableAtATagOnlyWhileItsNameIsGranted() {
    String ddl = formatView("bonuses") + "GRANT SELECT ON bonuses TO seller";
    changeSchema(ddl);
    String body = formatJson("{'snapshot_id':%d}", analyst.queryRollup("bonuses").getSnapshotId());
    admin.sendWithRetries("PUT", "/v1/tags/with-bonuses", body).requireStatus(201);
    String query = "bonuses?tag=with-bonuses";

    changeSchema("DROP MATERIALIZED VIEW bonuses");
    assertThat(analyst.queryRollup(query).requireStatus(200).body()).contains(OWN_CENTS);
    assertProblem(seller.queryRollup(query), 404);

    changeSchema(ddl);
    assertThat(seller.queryRollup(query).requireStatus(200).body()).contains(OWN_CENTS);

    changeSchema("REVOKE SELECT ON bonuses FROM seller");
    assertProblem(seller.queryRollup(query), 404);
  }

  @Test
  void aRevokeReachesPreparedStatementsAndOpenTransactions() throws SQLException {
    changeSchema(formatView("fees") + "GRANT SELECT ON fees TO seller");
    seller.queryRollup("fees").requireStatus(200);
    try (Connection connection = connectAsSeller();
        Connection transaction = connectAsSeller();
        PreparedStatement statement = connection.prepareStatement("SELECT cents FROM fees");
        PreparedStatement inTransaction = transaction.prepareStatement("SELECT cents FROM fees");
        PreparedStatement listing =
            transaction.prepareStatement("SELECT table_name FROM information_schema.tables")) {
      transaction.setAutoCommit(false);
      assertThat(readColumn(statement.executeQuery(), "cents")).containsExactly(OWN_CENTS);
      assertThat(readColumn(inTransaction.executeQuery(), "cents")).containsExactly(OWN_CENTS);
      assertThat(readColumn(listing.executeQuery(), "table_name")).contains("fees");

      changeSchema("REVOKE SELECT ON fees FROM seller");
      assertThat(readColumn(listing.executeQuery(), "table_name"))
          .isNotEmpty()
          .doesNotContain("fees");
      assertUndefinedTable(statement);
      assertUndefinedTable(inTransaction);
    }
  }

  @Test
  void aViewWithAllRowsIsReadWholeUntilItsGrantIsNarrowed() throws SQLException {
    changeSchema(
        formatView("league")
            + "CREATE MATERIALIZED VIEW currencies AS SELECT currency, COUNT(*) AS n FROM orders"
            + " GROUP BY 1;GRANT SELECT ON league, currencies TO seller WITH ALL ROWS");
    assertThat(seller.queryRollup("currencies").requireStatus(200).body())
        .contains("[[\"USD\",2]]");
    Hold whileWhole = createTag("league", "while-whole");
    String rival = "league?seller_id=43&tag=while-whole";
    assertThat(seller.queryRollup(rival).requireStatus(200).body()).contains(RIVAL_CENTS);
    try (Connection connection = connectAsSeller();
        PreparedStatement statement = connection.prepareStatement("SELECT cents FROM league")) {
      connection.setAutoCommit(false);
      assertThat(readColumn(statement.executeQuery(), "cents"))
          .containsExactly(OWN_CENTS, RIVAL_CENTS);

      changeSchema("GRANT SELECT ON league TO seller");
      assertThat(readColumn(statement.executeQuery(), "cents")).containsExactly(OWN_CENTS);
    }
    assertProblem(seller.queryRollup(rival), 403);
    assertReadable("league", whileWhole);
  }

  /** A tag, and its snapshot. */
  private record Hold(String tag, long snapshotId) {}

  /** Tags a snapshot at which {@code view} is ready, and pins it as the seller. */
  private static Hold createHold(String view, String tag) {
    String body = formatJson("{'snapshot_id':%d}", createTag(view, tag).snapshotId());
    return new Hold(tag, seller.sendWithRetries("POST", "/v1/pins", body).getSnapshotId());
  }

  /** Takes none of the seller's four pins. */
  private static Hold createTag(String view, String tag) {
    long snapshotId = analyst.queryRollup(view).getSnapshotId();
    String body = formatJson("{'snapshot_id':%d}", snapshotId);
    admin.sendWithRetries("PUT", "/v1/tags/" + tag, body).requireStatus(201);
    return new Hold(tag, snapshotId);
  }

  private static void assertReadable(String view, Hold hold) throws SQLException {
    for (Response response : sendReads(seller, view, hold)) {
      assertThat(response.requireStatus(200).body())
          .contains(OWN_CENTS)
          .doesNotContain(RIVAL_CENTS);
    }
    try (Connection connection = connectAsSeller()) {
      assertThat(queryColumn(connection, "seller_id", view)).containsExactly("42");
      assertThat(readCatalogs(connection)).allSatisfy(names -> assertThat(names).contains(view));
    }
  }

  /**
   * An analyst first sends the seller's queries twice, which admits their answers to the caches.
   */
  private static void assertHidden(String view, Hold hold) throws SQLException {
    for (int repetition = 0; repetition < 2; repetition++) {
      for (Response response : sendReads(analyst, view, hold)) {
        assertThat(response.requireStatus(200).body()).contains(OWN_CENTS);
      }
    }
    List<Response> responses = sendReads(seller, view, hold);
    List<Response> unknownViewResponses = sendReads(seller, UNKNOWN_VIEW, hold);
    for (int i = 0; i < responses.size(); i++) {
      assertProblem(responses.get(i), 404);
      assertSameRefusal(view, responses.get(i).body(), unknownViewResponses.get(i).body());
    }
    assertSameRefusal(
        view,
        seller.queryRollup(view + "?no_such_column=1").body(),
        seller.queryRollup(UNKNOWN_VIEW + "?no_such_column=1").body());
    for (String path : List.of("/v1/schema", "/v1/status", "/metrics")) {
      assertProblem(seller.getPath(path), 403);
    }
    try (Connection connection = connectAsSeller()) {
      for (String column : List.of("cents", "no_such_column")) {
        assertSameRefusal(
            view,
            readSqlError(connection, column, view),
            readSqlError(connection, column, UNKNOWN_VIEW));
      }
      assertThat(readCatalogs(connection))
          .allSatisfy(
              names -> assertThat(names).contains("seller_daily_revenue").doesNotContain(view));
    }
  }

  private static void assertSameRefusal(String view, String refusal, String unknownViewRefusal) {
    assertThat(unknownViewRefusal).doesNotContain(view);
    assertThat(refusal).isEqualTo(unknownViewRefusal.replace(UNKNOWN_VIEW, view));
  }

  private static void assertUndefinedTable(PreparedStatement statement) {
    assertThat(catchThrowableOfType(SQLException.class, statement::executeQuery).getSQLState())
        .isEqualTo("42P01");
  }

  /** Reads a tile, an export, a page and SQL, each at the newest snapshot, the pin and the tag. */
  private static List<Response> sendReads(ApiClient client, String view, Hold hold) {
    List<Response> responses = new ArrayList<>();
    String query = view + "?seller_id=42";
    for (String parameter : List.of("", "&snapshot=" + hold.snapshotId(), "&tag=" + hold.tag())) {
      responses.add(client.queryRollup(query + parameter));
      responses.add(client.queryRollup(query + parameter + "&format=csv"));
    }
    for (String field :
        List.of("", ",'snapshot':" + hold.snapshotId(), ",'tag':'" + hold.tag() + "'")) {
      responses.add(
          client.sendWithRetries(
              "POST", "/v1/queries", formatJson("{'queries':['%s']%s}", query, field)));
      responses.add(
          client.sendWithRetries(
              "POST",
              "/v1/sql",
              formatJson("{'query':'SELECT * FROM %s WHERE seller_id = 42'%s}", view, field)));
    }
    return responses;
  }

  /** Returns the view names in each catalog. */
  private static List<List<String>> readCatalogs(Connection connection) throws SQLException {
    return List.of(
        queryColumn(connection, "table_name", "information_schema.tables"),
        queryColumn(connection, "table_name", "information_schema.columns"),
        queryColumn(connection, "relname", "pg_class"),
        queryColumn(connection, "typname", "pg_type"),
        readColumn(connection.getMetaData().getTables(null, null, "%", null), "TABLE_NAME"),
        readColumn(connection.getMetaData().getColumns(null, null, "%", "%"), "TABLE_NAME"));
  }

  private static String readSqlError(Connection connection, String column, String relation) {
    SQLException error =
        catchThrowableOfType(SQLException.class, () -> queryColumn(connection, column, relation));
    return error.getSQLState() + " " + error.getMessage();
  }

  private static List<String> queryColumn(Connection connection, String column, String relation)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return readColumn(statement.executeQuery("SELECT " + column + " FROM " + relation), column);
    }
  }

  private static List<String> readColumn(ResultSet results, String column) throws SQLException {
    try (results) {
      List<String> values = new ArrayList<>();
      while (results.next()) {
        values.add(results.getString(column));
      }
      return values;
    }
  }

  private static Connection connectAsSeller() throws SQLException {
    int port = URI.create(seller.getUrl()).getPort() + 2;
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/snaproll?prepareThreshold=1".formatted(port),
        "u",
        sellerToken);
  }

  private static String formatView(String name) {
    return "CREATE MATERIALIZED VIEW %s AS SELECT seller_id, SUM(amount_cents) AS cents FROM orders GROUP BY 1;"
        .formatted(name);
  }

  /** Returns once the seller's node has the change. */
  private static void changeSchema(String ddl) {
    int version = Fixtures.changeSchema(admin, ddl);
    waitUntil(
        "both nodes have " + ddl,
        () -> Fixtures.fetchSchemaVersion(cluster.getClient(1)) == version);
  }
}
