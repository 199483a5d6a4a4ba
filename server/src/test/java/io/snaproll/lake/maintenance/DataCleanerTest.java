package io.snaproll.lake.maintenance;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.commit;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.access.Caller;
import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.LocalCluster;
import io.snaproll.lake.Command;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Pack;
import io.snaproll.lake.Snapshot;
import io.snaproll.lake.datafile.DataKeys;
import io.snaproll.lake.datafile.EventFixtures;
import io.snaproll.lake.datafile.PackWriter;
import io.snaproll.lake.datafile.SmallFiles;
import io.snaproll.schema.RowBatch;
import io.snaproll.store.DirectoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataCleanerTest {
  private static final long GRACE_MILLIS = 1_000;

  private final LocalCluster nodes = new LocalCluster();
  private Lake lake;
  private Cluster node;
  private StorePool deletePool;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    lake = EventFixtures.createLake(DirectoryStore.create(directory), 40, GRACE_MILLIS);
    node = nodes.startNode(lake);
    deletePool = new StorePool(node.environment(), "delete");
  }

  @AfterEach
  void stopNodes() {
    nodes.close();
  }

  @Test
  void longPinKeepsOlderFilesButNotThoseWrittenAfterIt() throws Exception {
    String olderKey = commitFile();
    commit(node, new Command.CreatePin("pin", null, 600_000, Caller.LOCAL.getPrincipal()));
    commitFile();
    packSnapshots();
    commitFile();
    packSnapshots();

    waitUntil(() -> runNewJobsAndListSmallFiles().equals(List.of(olderKey)), TIMEOUT);
    writeFile(); // An orphan.
    raiseOrphanBoundary();
    assertThat(cleanAndListSmallFiles()).containsExactly(olderKey);

    commit(node, new Command.DeletePin("pin", Caller.LOCAL.getPrincipal()));
    raiseOrphanBoundary();
    assertThat(cleanAndListSmallFiles()).isEmpty();
  }

  @Test
  void gracePeriodEndsThoughNoJobRunsTwice() throws Exception {
    commitFile();
    long startMillis = node.environment().monotonicMillis();
    packSnapshots();

    waitUntil(() -> runNewJobsAndListSmallFiles().isEmpty(), TIMEOUT);
    assertThat(node.environment().monotonicMillis() - startMillis)
        .isGreaterThanOrEqualTo(GRACE_MILLIS);
  }

  @Test
  void keepsAFileThatCanStillCommit() throws IOException {
    raiseOrphanBoundary();
    String key = writeFile().key();
    commit(node, new Command.CreateTag("advance", null));
    assertThat(cleanAndListSmallFiles()).containsExactly(key);

    raiseOrphanBoundary();
    assertThat(cleanAndListSmallFiles()).isEmpty();
  }

  private EventFile writeFile() throws IOException {
    RowBatch rows =
        EventFixtures.createRows(lake.schema().tables().getFirst(), 1, 0, new Random(1));
    long baseSnapshotId = node.state().getLatest().id();
    return SmallFiles.write(lake, List.of(new SmallFiles.RequestBatch(0, rows)), baseSnapshotId, 1);
  }

  private String commitFile() throws IOException {
    EventFile file = writeFile();
    commit(node, new Command.CommitEvents(List.of(file), 1, List.of()));
    return file.key();
  }

  private void packSnapshots() throws IOException {
    List<Snapshot> snapshots = node.state().toManifest().listUnpackedSnapshots();
    Pack pack = new PackWriter(lake).finish(snapshots, snapshots.getLast().id(), 1);
    commit(node, new Command.AddPack(pack));
  }

  private void raiseOrphanBoundary() {
    commit(node, new Command.RaiseOrphanBoundary(node.state().getLatest().id() + 1));
  }

  /** New instances have no memory of earlier runs, as after a restart of every node. */
  private List<String> runNewJobsAndListSmallFiles() throws IOException {
    commit(node, new Command.DeleteTag("advance"));
    new BoundaryRaiser(
            node.environment(), node.lake(), node.log(), node.proposer(), () -> Long.MAX_VALUE)
        .run()
        .join();
    return cleanAndListSmallFiles();
  }

  private List<String> cleanAndListSmallFiles() throws IOException {
    new DataCleaner(node.environment(), node.lake(), node.log(), deletePool).run().join();
    return lake.store().list(DataKeys.PREFIX).stream()
        .filter(key -> key.contains("/small/"))
        .toList();
  }
}
