package io.snaproll.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Command;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Outcome;
import io.snaproll.lake.Snapshot;
import io.snaproll.lake.datafile.EventReader;
import io.snaproll.lake.datafile.PackWriter;
import io.snaproll.lake.datafile.SmallFiles;
import io.snaproll.merge.MergeModel.Row;
import io.snaproll.merge.index.MemoryKeyIndexFactory.Disk;
import io.snaproll.schema.RowBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A lake, a leader that commits and subscribes, and merge nodes, all checked against the model. */
final class MergeFixture {
  static final BitSet ALL_SHARD_IDS = BitSet.valueOf(new long[] {0b1111});

  final HeapStore store = new HeapStore();
  final Lake lake;
  final TestCluster cluster;
  final TestCluster.Node client;
  final Map<String, Disk> disks = new TreeMap<>();
  private final MergeModel model;
  private int commitCount;
  private boolean committing;

  MergeFixture(long seed, String... mergeNodeIds) throws IOException {
    lake = MergeModel.createLake(store);
    model = new MergeModel(lake.schema());
    cluster = new TestCluster(lake, seed);
    client = cluster.startServeNode("client");
    cluster.waitUntil(client.cluster.ownMembership()::isMember);
    for (String nodeId : mergeNodeIds) {
      TestCluster.Node node = start(nodeId);
      cluster.waitUntil(node::isCaughtUp);
    }
  }

  /** Starts or restarts a merge node on its disk. */
  TestCluster.Node start(String nodeId) throws IOException {
    return cluster.startMergeNode(nodeId, disks.computeIfAbsent(nodeId, _ -> new Disk()));
  }

  long getLatestSnapshotId() {
    return client.cluster.state().getLatest().id();
  }

  long commitRandomRows(int rowCount) throws IOException {
    long version = commitCount / 4 - 3L;
    return commit(
        Stream.generate(() -> MergeModel.createRandomRow(cluster.random, version))
            .limit(rowCount)
            .toList());
  }

  long commit(List<Row> rows) throws IOException {
    commitCount++;
    List<EventFile> files = new ArrayList<>();
    for (RowBatch batch : model.toBatches(rows)) {
      files.add(
          SmallFiles.write(lake, List.of(new SmallFiles.RequestBatch(0, batch)), 0, commitCount));
    }
    committing = true;
    Outcome outcome = propose(new Command.CommitEvents(files, 1, List.of()));
    committing = false;
    long snapshotId = ((Outcome.EventsCommitted) outcome).snapshotIds()[0];
    model.add(snapshotId, rows);
    return snapshotId;
  }

  /** Packs every snapshot and deletes the small files. */
  void pack() throws IOException {
    LakeState state = client.cluster.state();
    EventReader reader = new EventReader(lake, () -> state);
    PackWriter writer = new PackWriter(lake);
    List<Snapshot> snapshots = new ArrayList<>();
    for (long id = state.getPackedSnapshotId() + 1; id <= state.getLatest().id(); id++) {
      snapshots.add(Objects.requireNonNull(state.findSnapshot(id)));
      for (RowBatch batch : reader.read(id)) {
        writer.append(id, batch);
      }
    }
    Command command = new Command.AddPack(writer.finish(snapshots, 0, cluster.random.nextLong()));
    assertThat(propose(command)).isInstanceOf(Outcome.Applied.class);
    snapshots.forEach(
        snapshot -> snapshot.files().forEach(file -> store.delete(file.file().key())));
  }

  Outcome propose(Command command) {
    List<Outcome> outcomes = new ArrayList<>();
    client.cluster.proposer().propose(command, outcomes::add);
    cluster.waitUntil(() -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }

  void deleteAll(String prefix) {
    store.list(prefix).forEach(store::delete);
  }

  /** A subscription that compares its sums with the model's at every snapshot. */
  final class Subscriber {
    final ChangeFeed.Subscription subscription;
    boolean regenerates = true;
    int maxChunkBytes;
    long intermediateChunkCount;
    private final BitSet shardIds;
    private final Map<String, List<Long>> groups;
    private long snapshotId;

    Subscriber(BitSet shardIds, long firstSnapshotId) {
      this.shardIds = shardIds;
      snapshotId = firstSnapshotId - 1;
      groups = model.recompute(snapshotId, shardIds);
      subscription =
          client.feed.subscribe(
              shardIds, firstSnapshotId, client.createExecutor("subscriber", 1), this::drain);
    }

    long getSnapshotId() {
      return snapshotId;
    }

    void waitForLatest(long timeoutMillis) {
      long latestSnapshotId = getLatestSnapshotId();
      cluster.waitUntil(() -> snapshotId >= latestSnapshotId, timeoutMillis);
    }

    private void drain() {
      if (committing) {
        client.schedule(1, Runnable::run, this::drain);
        return;
      }
      ChangeFeed.Chunks chunks;
      while ((chunks = subscription.poll()) != null) {
        for (byte[] array : chunks.changes()) {
          maxChunkBytes = Math.max(maxChunkBytes, array.length);
          MergeModel.accumulate(lake.schema(), array, shardIds, groups);
        }
        if (!chunks.endsSnapshot()) {
          intermediateChunkCount += chunks.changes().size();
          continue;
        }
        snapshotId++;
        assertThat(groups)
            .as("groups at snapshot %d", snapshotId)
            .isEqualTo(model.recompute(snapshotId, shardIds));
      }
      if (regenerates && subscription.hasGap()) {
        subscription.requestRegeneration(ChangeFeed.END_OF_LOG);
      }
    }
  }
}
