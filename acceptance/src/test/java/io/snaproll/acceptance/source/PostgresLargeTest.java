package io.snaproll.acceptance.source;

import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static io.snaproll.acceptance.source.PostgresOrders.SOURCE_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** A copy and a transaction of 400 MB each, through two ingest nodes with 256 MB of heap. */
@Order(3)
final class PostgresLargeTest {
  private static final int ROW_COUNT = 400_000;

  @AutoClose private PostgresDatabase database;
  @AutoClose private SourceCluster cluster;

  @Test
  void copyAndTransactionAreNeverHalfVisible() throws IOException {
    database = PostgresFixture.createDatabase();
    database.startPrimary();
    cluster =
        new SourceCluster(
            database,
            Cluster.builder("postgres-large")
                .addNode("merge,serve", "-Xmx2g")
                .addNode("ingest", "-Xmx256m")
                .addNode("ingest", "-Xmx256m"));
    PostgresOrders orders = new PostgresOrders(database, cluster);
    orders.createTable();
    database.executeSql("ALTER TABLE shop.orders ADD note text DEFAULT repeat('x', 1000)");
    database.executeSql(PostgresOrders.formatInsert(1, ROW_COUNT));
    cluster.changeSchema("ALTER TABLE orders ADD COLUMN note VARCHAR").requireStatus(200);
    List<String> states = new ArrayList<>(List.of("", orders.queryDatabaseTotals()));
    long firstSnapshotId = cluster.fetchSnapshotId();

    // The paused node resumes its copy after the other has begun a new one.
    orders.createSource();
    Node reader = waitForReader();
    reader.pauseProcess();
    waitUntil("another node copies", () -> !reader.equals(findReader()) && findReader() != null);
    reader.resumeProcess();

    // To the snapshot of that copy, the rewritten table looks empty.
    String copySql =
        "SELECT pid FROM pg_stat_activity WHERE query LIKE 'COPY%' AND application_name !~ '_1$'";
    waitUntil("the second copy reads rows", () -> !database.executeSql(copySql).isEmpty());
    database.executeSql("ALTER TABLE shop.orders ALTER refund_cents TYPE bigint USING 0");
    orders.waitForTotals(states.getLast());

    database.executeSql("UPDATE shop.orders SET amount_cents = amount_cents + 1");
    states.add(orders.queryDatabaseTotals());
    waitUntil(
        "a part is committed",
        () -> !orders.queryLakeTotals("").equals(Optional.of(states.get(1))));
    Node writer = waitForReader();
    writer.killProcess();
    orders.waitForTotals(states.getLast());

    int refusedCount = 0;
    for (long id = cluster.fetchSnapshotId(); id >= firstSnapshotId; id--) {
      String totals = orders.queryLakeTotals("&snapshot=" + id).orElse(null);
      if (totals == null) {
        refusedCount++;
      } else {
        assertThat(totals).as("totals at snapshot=%d", id).isIn(states);
      }
    }
    assertThat(refusedCount).isPositive();
    cluster.getCluster().getNodes().stream()
        .filter(node -> !node.equals(writer))
        .forEach(Node::requireRunning);
    assertThat(database.executeSql("SELECT count(*) FROM pg_replication_slots")).isEqualTo("1");
  }

  /** Waits until a node has the source and a slot. */
  private Node waitForReader() {
    waitUntil(
        "a node reads the database",
        () -> findReader() != null && !database.executeSql("TABLE pg_replication_slots").isEmpty());
    return findReader();
  }

  private Node findReader() {
    String nodeId = cluster.fetchStatus(SOURCE_NAME).path("node_id").asString("");
    return cluster.getCluster().getNodes().stream()
        .filter(node -> node.getId().equals(nodeId))
        .findFirst()
        .orElse(null);
  }
}
