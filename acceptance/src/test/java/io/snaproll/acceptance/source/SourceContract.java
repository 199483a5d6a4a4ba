package io.snaproll.acceptance.source;

import static io.snaproll.acceptance.source.SourceCluster.formatTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * What every kind of source guarantees: each readable snapshot equals the database after some
 * committed transaction. The first node only serves, and either of the others reads the source.
 */
@Execution(ExecutionMode.CONCURRENT)
abstract class SourceContract {
  static final String SOURCE_NAME = "shop";
  private static final long PAUSE_MILLIS = 2_000;

  SourceDatabase database;
  SourceCluster cluster;
  SnapshotChecker checker;

  /** Returns a database whose servers have not been started. */
  abstract SourceDatabase createDatabase() throws IOException;

  /**
   * Is called before a test restores the primary from a backup, which its replica cannot follow.
   */
  void detachReplica() {
    database.killServer(SourceDatabase.REPLICA);
  }

  @BeforeEach
  void startSource() throws IOException {
    database = createDatabase();
    database.startServers();
    ShopWorkload.createTables(database);
    cluster =
        new SourceCluster(
            database,
            Cluster.builder(database.getName() + "-source")
                .enableProxies()
                .addNode("merge,serve")
                .addNode("ingest")
                .addNode("ingest"));
    cluster
        .changeSchema(
            formatTable("purchases", ShopWorkload.ROW_COLUMNS)
                + formatTable("items", ShopWorkload.ROW_COLUMNS)
                + formatTable("counters", ShopWorkload.COUNTER_COLUMNS))
        .requireStatus(200);
    String[] tableNames = {"purchases", "items", "counters"};
    for (String name : tableNames) {
      Waiting.waitUntil("the view is ready", () -> cluster.readRows(name).isPresent());
    }
    checker = new SnapshotChecker(cluster, cluster.fetchSnapshotId());
    try (ShopWorkload workload = new ShopWorkload(database)) {
      workload.waitForCommits(100);
      cluster.changeSchema(cluster.formatSource(SOURCE_NAME, tableNames)).requireStatus(200);
      cluster.waitUntilStreaming(SOURCE_NAME);
    }
  }

  @AfterEach
  void stopSource() throws IOException {
    try (SourceDatabase _ = database;
        SourceCluster _ = cluster) {
      System.out.println("Checked snapshots: " + (checker == null ? 0 : checker.getCheckedCount()));
    }
  }

  @Test
  void continuesThroughFaultsOfTheNodes() {
    try (ShopWorkload workload = new ShopWorkload(database)) {
      // Whichever node reads, each fault hits the reader at least once.
      for (int nodeIndex : List.of(1, 2)) {
        Node node = cluster.getCluster().getNode(nodeIndex);
        node.killProcess();
        waitForProgress(workload);
        node.startProcess();
        node.waitUntilReady();
      }
      for (int nodeIndex : List.of(1, 2)) {
        cluster.getCluster().getNode(nodeIndex).pauseProcess();
        waitForProgress(workload);
        cluster.getCluster().getNode(nodeIndex).resumeProcess();
        waitForProgress(workload);
      }
      for (int nodeIndex : List.of(1, 2)) {
        cluster.getCluster().getNetwork().isolateNode(nodeIndex, true, true);
        workload.waitForCommits(400);
        cluster.getCluster().getNetwork().healPartition();
        waitForProgress(workload);
      }
    }
    assertAllSnapshotsAreRight();
  }

  @Test
  void continuesThroughFaultsOfTheDatabase() throws IOException {
    try (ShopWorkload workload = new ShopWorkload(database)) {
      cluster.getProxy().closeConnections();
      waitForProgress(workload);

      cluster.getProxy().setBlocked(true);
      workload.waitForCommits(400);
      cluster.getProxy().setBlocked(false);
      waitForProgress(workload);

      database.signalServer(SourceDatabase.PRIMARY, "STOP");
      try {
        Waiting.sleepMillis(PAUSE_MILLIS);
        checker.checkNewSnapshots();
      } finally {
        database.signalServer(SourceDatabase.PRIMARY, "CONT");
      }
      waitForProgress(workload);

      database.killServer(SourceDatabase.PRIMARY);
      database.restartServer(SourceDatabase.PRIMARY);
      waitForProgress(workload);

      database.executeSql("ALTER TABLE shop.items ADD COLUMN note VARCHAR(20) DEFAULT 'none'");
      waitForProgress(workload);

      database.failOver();
      waitForProgress(workload);

      cluster.resync(SOURCE_NAME);
      waitForProgress(workload);
    }
    assertAllSnapshotsAreRight();
  }

  @Test
  void stopsAfterRestoreAndTruncateUntilResync() throws IOException {
    detachReplica();
    database.createColdBackup();
    runTransactions(200);
    assertAllSnapshotsAreRight();
    Optional<List<String>> lastCounters = cluster.readRows("counters");

    // The restored database passes the old position before the node sees it.
    cluster.getProxy().setBlocked(true);
    database.restoreColdBackup();
    runTransactions(600);
    cluster.getProxy().closeConnections();
    cluster.getProxy().setBlocked(false);
    assertThat(cluster.waitUntilStopped(SOURCE_NAME)).isNotBlank();
    assertThat(cluster.readRows("counters")).isEqualTo(lastCounters);
    checker.allowStepBackward();
    cluster.resync(SOURCE_NAME);
    assertAllSnapshotsAreRight();

    database.executeSql("TRUNCATE TABLE shop.items");
    assertThat(cluster.waitUntilStopped(SOURCE_NAME)).containsIgnoringCase("truncate");
    checker.checkNewSnapshots();
    cluster.resync(SOURCE_NAME);
    cluster.waitUnlessStopped(
        SOURCE_NAME, () -> cluster.readRows("items"), () -> Optional.of(List.of()));
    Launcher.Result result = cluster.getCluster().runVerify("--source", SOURCE_NAME);
    assertThat(result.exitCode()).as("%s", result).isZero();
  }

  void runTransactions(int transactionCount) {
    try (ShopWorkload workload = new ShopWorkload(database)) {
      workload.waitForCommits(transactionCount);
    }
  }

  /** Waits until the lake has a transaction that began after this call. */
  void waitForProgress(ShopWorkload workload) {
    workload.waitForCommits(50);
    long targetCount =
        Long.parseLong(database.executeSql("SELECT SUM(commit_count) FROM shop.counters"));
    cluster.waitUnlessStopped(SOURCE_NAME, () -> countLakeCommits() >= targetCount, () -> true);
  }

  private long countLakeCommits() {
    return cluster.readRows("counters").orElse(List.of()).stream()
        .mapToLong(row -> Long.parseLong(row.split(",", -1)[1]))
        .sum();
  }

  /** Waits until the lake has the idle database's last transaction, and checks every snapshot. */
  void assertAllSnapshotsAreRight() {
    cluster.waitUnlessStopped(
        SOURCE_NAME,
        () -> cluster.readRows("counters"),
        () -> Optional.of(database.queryRows("SELECT * FROM shop.counters")));
    int previousCount = checker.getCheckedCount();
    checker.checkNewSnapshots();
    assertThat(checker.getCheckedCount()).isGreaterThan(previousCount);
    assertThat(cluster.readRows("purchases"))
        .contains(database.queryRows("SELECT id, cents FROM shop.purchases"));
  }
}
