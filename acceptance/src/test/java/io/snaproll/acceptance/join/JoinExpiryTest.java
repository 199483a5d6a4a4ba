package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** The change logs and checkpoints of operator buckets do not accumulate. */
@Order(3)
class JoinExpiryTest extends ShopContract {
  private static final int OPERATOR_BUCKET_COUNT = 4;

  /** A bucket without changes writes a checkpoint after this many snapshots, and keeps two. */
  private static final int IDLE_CHECKPOINT_SNAPSHOT_COUNT = 4_096;

  @Test
  void expiresChangeLogsAndCheckpointsUnderLoadAndWhenOperatorsAreIdle() {
    Table unjoined = new Table("unjoined", Shop.SELLERS.key(), Shop.SELLERS.columns(), List.of());
    try (Cluster cluster =
        createBuilder("join-expiry").addInitArguments("--buckets", 2).addNodes(1).startCluster()) {
      JoinClient client = new JoinClient(cluster, history);
      client.applyDdl(unjoined.formatDdl());
      try (ShopLoad _ = new ShopLoad(client)) {
        waitUntil(
            "the operator buckets have checkpoints and change logs",
            () ->
                OperatorFiles.findFirstSnapshotId(cluster, OPERATOR_BUCKET_COUNT) > 0
                    && !OperatorFiles.listFiles(cluster, "changelog/%d", OPERATOR_BUCKET_COUNT)
                        .isEmpty());
        long snapshotId = client.readLatest(Shop.REGION_REFUNDS.selectAllGroups());
        waitUntil("snapshot=" + snapshotId + " has expired", () -> isExpired(cluster, snapshotId));
      }

      RandomEvents events = new RandomEvents(new Random(1), List.of(unjoined), 0);
      long idleSnapshotId = client.commitEvents(events.drawRequest(1));
      while (!isExpired(cluster, idleSnapshotId)) {
        for (int index = 0; index < 100; index++) {
          assertThat(client.commitEvents(events.drawRequest(1)) - idleSnapshotId)
              .as("snapshots since the operator buckets had changes")
              .isLessThan(4L * IDLE_CHECKPOINT_SNAPSHOT_COUNT);
        }
      }
      waitUntil(
          "each operator bucket of the idle lake has two checkpoints",
          () ->
              OperatorFiles.listFiles(cluster, "index/%d/manifests", OPERATOR_BUCKET_COUNT).size()
                  == 2 * OPERATOR_BUCKET_COUNT);
      verifyViews(cluster, client);
    }
  }

  /** Includes the change logs of key buckets, which the operator buckets hold back. */
  private static boolean isExpired(Cluster cluster, long snapshotId) {
    Path changeLogs = cluster.getLakeDirectory().resolve("changelog");
    return OperatorFiles.findFirstSnapshotId(cluster, OPERATOR_BUCKET_COUNT) > snapshotId
        && Directories.listFiles(changeLogs).stream()
            .allMatch(file -> OperatorFiles.parseSnapshotId(file) > snapshotId);
  }
}
