package io.snaproll.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.Fixtures;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Waiting;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** SQL on the ports of real nodes, where most reads need another node's shards. */
@Order(3)
class SqlTest {
  private static final String TOTAL_SQL =
      "SELECT snapshot_id(), SUM(net_cents) FROM seller_daily_revenue WHERE currency = 'USD'";

  @Test
  void aTokenCarriesAWriteToAnyNodeAndATransactionKeepsItsSnapshot() throws SQLException {
    try (Cluster cluster = Cluster.builder("sql").setReplicas("1").addNodes(2).startCluster();
        Connection first = connect(cluster.getClient(0));
        Connection second = connect(cluster.getClient(1));
        Connection transaction = connect(cluster.getClient(1))) {
      transaction.setAutoCommit(false);
      List<Long> empty = queryTotal(transaction, 0);
      transaction.commit();
      List<Long> held = queryTotal(transaction, empty.getFirst());
      for (int count = 1; count <= 20; count++) {
        long snapshotId =
            Fixtures.commitOrders(
                cluster.getClient(0), Fixtures.formatOrder("o" + count, 1, count, 100));
        List<Long> total = queryTotal(count % 2 == 0 ? first : second, snapshotId);
        assertThat(total.getFirst()).isGreaterThanOrEqualTo(snapshotId);
        assertThat(total.getLast()).isEqualTo(100L * count);
        assertThat(query(transaction)).isEqualTo(held);
      }
    }
  }

  @Test
  void theEngineReadsEveryShardAndEndsWithAKilledNode() throws SQLException {
    try (Cluster cluster = Cluster.builder("engine").setReplicas("1").addNodes(2).startCluster();
        Connection connection = connect(cluster.getClient(0));
        var statement = connection.createStatement()) {
      long snapshotId = 0;
      for (int sellerId = 1; sellerId <= 20; sellerId++) {
        snapshotId =
            Fixtures.commitOrders(
                cluster.getClient(0), Fixtures.formatOrder("o" + sellerId, 1, sellerId, 100));
      }
      queryTotal(connection, snapshotId);
      ResultSet results =
          statement.executeQuery(
              """
              SELECT SUM(net_cents), pg_backend_pid() FROM seller_daily_revenue
              LEFT JOIN seller_daily_refunds USING (seller_id, day, currency) GROUP BY currency
              """);
      results.next();
      assertThat(results.getLong(1)).isEqualTo(2_000);

      ProcessHandle backend = ProcessHandle.of(results.getLong(2)).orElseThrow();
      ProcessHandle script = backend.parent().flatMap(ProcessHandle::parent).orElseThrow();
      ProcessHandle node = script.parent().orElseThrow();
      assertThat(ProcessHandle.current().descendants()).contains(node);
      node.destroyForcibly();
      assertThat(backend.onExit()).succeedsWithin(Duration.ofMinutes(1));
    }
  }

  /** On a loaded machine, an attempt's transaction may get its pin before the pause. */
  @Test
  void aTransactionKeepsItsSnapshotWhileItsNodeIsPaused() throws SQLException {
    try (Cluster cluster =
        Cluster.builder("paused-transaction")
            .setRetention(Duration.ofSeconds(8))
            .addNodes(1)
            .addNode("serve")
            .startCluster()) {
      for (int attempt = 0; attempt < 5; attempt++) {
        try (Connection transaction = connect(cluster.getClient(1));
            Connection observer = connect(cluster.getClient(1))) {
          queryTotal(transaction, 0);
          transaction.setAutoCommit(false);
          List<Long> held = query(transaction);
          cluster.getNode(1).pauseProcess();
          commitUntilUnreadable(cluster.getClient(0), held.getFirst());
          long snapshotId = waitForExpiry(cluster.getClient(0), held.getFirst());
          cluster.getNode(1).resumeProcess();
          queryTotal(observer, snapshotId);
          try {
            assertThat(query(transaction)).isEqualTo(held);
          } catch (SQLException e) {
            throw new AssertionError("the transaction got SQLSTATE " + e.getSQLState(), e);
          }
        }
      }
    }
  }

  @Test
  void aTransactionKeepsItsSnapshotWhileTheOnlyNodeIsPaused() throws SQLException {
    try (Cluster cluster =
            Cluster.builder("paused-only-node")
                .setRetention(Duration.ofSeconds(4))
                .addNodes(1)
                .startCluster();
        Connection transaction = connect(cluster.getClient(0))) {
      ApiClient client = cluster.getClient(0);
      queryTotal(transaction, 0);
      transaction.setAutoCommit(false);
      List<Long> held = query(transaction);
      Fixtures.commitOrders(client, Fixtures.formatOrder("o", 1, 1, 100));
      cluster.getNode(0).pauseProcess();
      Waiting.sleepMillis(6_000);
      cluster.getNode(0).resumeProcess();
      waitForExpiry(client, held.getFirst());
      assertThat(query(transaction)).isEqualTo(held);
    }
  }

  /** Commits until a read at {@code snapshotId} gets 410, or for 30 s if it is pinned. */
  private static void commitUntilUnreadable(ApiClient client, long snapshotId) {
    long deadlineMillis = Waiting.getMonotonicMillis() + 30_000;
    do {
      Waiting.sleepMillis(500);
      Fixtures.commitOrders(client, Fixtures.formatOrder("o", 1, 1, 100));
    } while (Fixtures.querySellerTotal(client, 1, "snapshot=" + snapshotId).status() != 410
        && Waiting.getMonotonicMillis() < deadlineMillis);
  }

  /** Commits until {@code snapshotId} is beyond the retention, and returns the last commit's id. */
  private static long waitForExpiry(ApiClient client, long snapshotId) {
    AtomicLong lastId = new AtomicLong();
    Waiting.waitUntil(
        "the retention of snapshot " + snapshotId + " has ended",
        () -> {
          Waiting.sleepMillis(500);
          long oldestId =
              client
                  .getPath("/v1/status")
                  .requireStatus(200)
                  .parseJson()
                  .required("oldest_retained_snapshot_id")
                  .asLong();
          lastId.set(Fixtures.commitOrders(client, Fixtures.formatOrder("o", 1, 1, 100)));
          return oldestId > snapshotId;
        });
    return lastId.get();
  }

  private static Connection connect(ApiClient client) throws SQLException {
    int port = URI.create(client.getUrl()).getPort() + 2;
    return DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + port + "/snaproll?user=u");
  }

  private static List<Long> queryTotal(Connection connection, long minSnapshotId)
      throws SQLException {
    try (var statement = connection.prepareStatement("SET snaproll.min_snapshot = ?")) {
      statement.setLong(1, minSnapshotId);
      statement.execute();
    }
    return query(connection);
  }

  /** Retries what the HTTP API answers with 503. */
  private static List<Long> query(Connection connection) throws SQLException {
    for (int attempt = 1; ; attempt++) {
      try (var statement = connection.prepareStatement(TOTAL_SQL);
          ResultSet results = statement.executeQuery()) {
        results.next();
        return List.of(results.getLong(1), results.getLong(2));
      } catch (SQLException e) {
        if (!"55000".equals(e.getSQLState()) || !connection.getAutoCommit() || attempt == 30) {
          throw e;
        }
      }
    }
  }
}
