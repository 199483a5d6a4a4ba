package io.snaproll.acceptance.fault;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.changeSchema;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.createSellerToken;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A seller reads from node 1 while that node cannot confirm the end of the log. */
class GrantLeaseTest {
  private static final long LEASE_MILLIS = 12_000;
  private static final String TILE = "/v1/rollups/seller_daily_revenue?seller_id=42";
  private static final List<String> STATEMENTS =
      List.of(
          "SELECT net_cents FROM seller_daily_revenue",
          "WITH t AS (TABLE seller_daily_revenue) SELECT MAX(day) FROM t");

  @AutoClose private Cluster cluster;
  @AutoClose private ApiClient seller;
  private String sellerToken;

  @BeforeEach
  void startCluster() throws IOException {
    Path secretFile = Launcher.createRunDirectory("grant-lease-secret").resolve("secret");
    Files.writeString(secretFile, "lease".repeat(8));
    cluster =
        Cluster.builder("grant-lease")
            .setSecretFile(secretFile)
            .addNodeArguments("--grant-lease", LEASE_MILLIS + "ms")
            .addNodes(2)
            .startCluster();
    sellerToken = createSellerToken(secretFile, 42);
    seller = new ApiClient(cluster.getClient(1).getUrl(), sellerToken);
    commitOrders(cluster.getClient(0), formatOrder("own", 1, 42, 424_200));
    cluster.getClient(0).sendWithRetries("PUT", "/v1/tags/close", "{}").requireStatus(201);
    waitUntil("the tag is readable", () -> sendGet(TILE + "&tag=close").status() == 200);
    waitUntil("the order is visible", () -> sendGet(TILE).body().contains("424200"));
  }

  @Test
  void outageRefusesTagsAtOnceAndSellersAfterTheLease() throws SQLException {
    try (Connection transaction = connectAsSeller();
        Statement statement = transaction.createStatement()) {
      transaction.setAutoCommit(false);
      for (String sql : STATEMENTS) {
        statement.execute(sql);
      }
      Path renamedDirectory = cluster.getDirectory().resolve("renamed-lake");
      Directories.moveDirectory(cluster.getLakeDirectory(), renamedDirectory);
      long startMillis = Waiting.getMonotonicMillis();

      assertProblem(sendGet(TILE + "&tag=close"), 503);
      assertProblem(sendSql(STATEMENTS.getFirst(), ",'tag':'close'"), 503);
      assertThat(sendReads()).extracting(Response::status).containsOnly(200);
      waitUntil("the lease expires", () -> sendGet(TILE).status() != 200);

      assertThat(Waiting.getMonotonicMillis() - startMillis).isGreaterThan(LEASE_MILLIS - 3_000);
      assertThat(sendReads())
          .allSatisfy(response -> assertThat(response.body()).contains("--grant-lease"));
      assertThatThrownBy(() -> statement.execute(STATEMENTS.getFirst()))
          .hasMessageContaining("--grant-lease");
      cluster.getClient(1).getPath(TILE).requireStatus(200);

      Directories.moveDirectory(renamedDirectory, cluster.getLakeDirectory());
      waitUntil("the lease is renewed", () -> sendGet(TILE).status() == 200);
    }
  }

  @Test
  void nodeThatWasPausedForTheLeaseHonorsARevoke() {
    assertThat(sendReads()).extracting(Response::status).containsOnly(200);
    cluster.getNode(1).pauseProcess();
    changeSchema(cluster.getClient(0), "REVOKE SELECT ON seller_daily_revenue FROM seller");
    long revokeMillis = Waiting.getMonotonicMillis();
    waitUntil(
        "the lease has passed", () -> Waiting.getMonotonicMillis() - revokeMillis > LEASE_MILLIS);
    cluster.getNode(1).resumeProcess();

    assertThat(sendReads())
        .filteredOn(response -> response.status() == 200)
        .extracting(Response::body)
        .as("only a catalog without the view is answered")
        .allSatisfy(body -> assertThat(body).contains("[[\"seller_daily_refunds\"]]"));
    waitUntil("the node has the REVOKE", () -> sendGet(TILE).status() == 404);
  }

  private List<Response> sendReads() {
    return List.of(
        sendGet(TILE),
        sendGet(TILE + "&format=csv"),
        sendSql(STATEMENTS.getFirst(), ""),
        sendSql(STATEMENTS.getLast(), ""),
        sendSql("SELECT table_name FROM information_schema.tables", ""));
  }

  private Response sendGet(String path) {
    return seller.sendJson("GET", path, "", Waiting.DEFAULT_TIMEOUT);
  }

  private Response sendSql(String sql, String fields) {
    return seller.sendJson(
        "POST", "/v1/sql", formatJson("{'query':'%s'%s}", sql, fields), Waiting.DEFAULT_TIMEOUT);
  }

  private Connection connectAsSeller() throws SQLException {
    int port = URI.create(seller.getUrl()).getPort() + 2;
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/snaproll".formatted(port), "u", sellerToken);
  }
}
