package io.snaproll.rollup.replica;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.LocalTransport;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfig;
import io.snaproll.lake.Member;
import io.snaproll.merge.index.MemoryKeyIndexFactory;
import io.snaproll.node.MaintenanceSchedule;
import io.snaproll.node.Node;
import io.snaproll.query.coordinate.ShardLocator;
import io.snaproll.rollup.ShardEncoder;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.MaintenancePauses;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.SystemEnvironment;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.store.DirectoryStore;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The checkpointer has a low priority and pauses, so evictions overtake it. */
class PausedCheckpointTest {
  private static final long BUDGET_BYTES = 8 << 20;
  private static final int APPLIED_ROW_COUNT = 2_000;
  private static final int SPILLED_ROW_COUNT = 8_000;
  private static final String DDL =
      """
      CREATE TABLE t (id BIGINT PRIMARY KEY, v BIGINT NOT NULL) WITH (version_column = 'v');
      CREATE MATERIALIZED VIEW w AS SELECT v, id, COUNT(*) AS n FROM t GROUP BY 1, 2;
      """;

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final SystemEnvironment environment = new SystemEnvironment(failures::add);
  private final BlockingQueue<Runnable> checkpointTasks = new LinkedBlockingQueue<>();
  private final CompletableFuture<Boolean> paused = new CompletableFuture<>();
  private final CompletableFuture<Boolean> resumed = new CompletableFuture<>();
  private CompletableFuture<?> checkpoint;
  private Cluster cluster;
  private Node node;
  private long retainedBytes;
  private long rowCount;

  @BeforeEach
  void pauseCheckpoint(@TempDir Path directory) throws Exception {
    startNode(directory);
    while (getShardBytes() < BUDGET_BYTES / 4) {
      waitUntilVisible(commitRows(APPLIED_ROW_COUNT));
    }
    retainedBytes = getShardBytes();
    Runnable task = checkpointTasks.take();
    checkpoint =
        CompletableFuture.runAsync(
            () -> {
              MaintenancePauses.attachListener(this::pauseIfEncoding);
              task.run();
            },
            Thread.ofPlatform()::start);
    waitUntil(paused::isDone, TIMEOUT);
  }

  @AfterEach
  void stopNode() {
    resumed.complete(true);
    checkpoint.join();
    environment.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void evictedTablesStayReservedUntilTheCheckpointEnds() throws Exception {
    // Another replay takes the rest of the budget.
    try (var other = cluster.memory().openReservation(MemoryPool.ROLLUPS, this)) {
      long otherBytes = BUDGET_BYTES * 3 / 4;
      other.setSizeBytes(otherBytes);
      commitRows(APPLIED_ROW_COUNT);
      waitUntil(() -> getShardBytes() < BUDGET_BYTES / 8, TIMEOUT);
      long lastId = commitRows(APPLIED_ROW_COUNT);
      waitUntil(
          () -> cluster.peers().getMergeProgress(cluster.self()).getSnapshotId(0) >= lastId,
          TIMEOUT);
      assertThat(getReservedBytes() - otherBytes).isGreaterThan(retainedBytes * 9 / 10);
      assertThat(
              new ShardLocator(cluster.lake(), cluster.log(), cluster.peers(), cluster.self())
                  .getVisibleSnapshotId())
          .isLessThan(lastId);

      resumed.complete(true);
      waitUntilVisible(lastId);
    }
    assertReleased();
  }

  @Test
  void replacedShardStaysReservedUntilTheCheckpointEnds() throws Exception {
    waitUntilVisible(commitRows(SPILLED_ROW_COUNT));
    waitUntil(() -> getReservedBytes() - getShardBytes() >= retainedBytes, TIMEOUT);
    resumed.complete(true);
    assertReleased();
  }

  private void assertReleased() throws Exception {
    checkpoint.join();
    waitUntil(() -> getReservedBytes() - getShardBytes() < BUDGET_BYTES / 8, TIMEOUT);
    assertThat(node.getServe().countGroups(cluster.lake().schema().views().getFirst()))
        .isEqualTo(rowCount);
  }

  private void startNode(Path directory) throws Exception {
    Environment intercepted =
        Reflection.newProxy(
            Environment.class,
            (_, method, arguments) ->
                method.getName().equals("createMaintenanceExecutor")
                        && arguments[0].equals("checkpoint-write")
                    ? (Executor) checkpointTasks::add
                    : method.invoke(environment, arguments));
    LakeConfig config =
        new LakeConfig(
            "lake", 0, SchemaDefinition.capture(DDL), 16, 1, 1, 600_000, 600_000, "UTC", 0);
    Lake lake = Lake.create(DirectoryStore.create(directory.resolve("lake")), config);
    Member self = new Member("node", 1, "local", 0, List.of(Member.Role.values()));
    cluster = new Cluster(intercepted, new LocalTransport.Network().connect(self), lake, self);
    node =
        new Node(
            cluster,
            new MemoryKeyIndexFactory(new MemoryKeyIndexFactory.Disk(), lake),
            new RollupStorage(directory.resolve("node"), BUDGET_BYTES, () -> 1L << 40),
            new MaintenanceSchedule(600_000, 600_000));
    node.start();
    waitUntil(node::isReady, TIMEOUT);
  }

  private void pauseIfEncoding() {
    if (StackWalker.getInstance()
        .walk(
            frames ->
                frames.anyMatch(
                    frame -> frame.getClassName().equals(ShardEncoder.class.getName())))) {
      paused.complete(true);
      resumed.join();
    }
  }

  private long commitRows(int count) {
    RowBatch rows = new RowBatch(cluster.lake().schema().tables().getFirst());
    for (int i = 0; i < count; i++) {
      rows.setLong(0, rows.addRow(), rowCount++);
      rows.setLong(1, i, 1);
    }
    return node.getIngest().submit(List.of(rows), null, 0).join();
  }

  private void waitUntilVisible(long snapshotId) throws Exception {
    waitUntil(
        () ->
            new ShardLocator(cluster.lake(), cluster.log(), cluster.peers(), cluster.self())
                    .getVisibleSnapshotId()
                >= snapshotId,
        TIMEOUT);
  }

  private long getShardBytes() {
    return node.getServe().estimateSizeBytes();
  }

  private long getReservedBytes() {
    return cluster.memory().getReservedBytes(MemoryPool.ROLLUPS);
  }
}
