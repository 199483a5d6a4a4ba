package io.snaproll.rollup.replica;

import static java.util.Objects.requireNonNull;

import io.snaproll.lake.Retention;
import io.snaproll.merge.ChangeFeed;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.ShardLoader;
import io.snaproll.rollup.SnapshotUnavailableException;
import io.snaproll.rollup.StagedChanges;
import io.snaproll.rollup.segment.MissingExtentException;
import io.snaproll.rollup.segment.Segment;
import io.snaproll.rollup.segment.SegmentReference;
import io.snaproll.runtime.Interrupts;
import io.snaproll.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Applies a snapshot whose groups do not fit the heap, as an external sort does. It sums the chunks
 * in scratch shards, writes those to local segments whenever they are full, and merges each shard's
 * segments into its checkpoint of the snapshot, from which it loads a new shard. The old shards are
 * only read, so they serve meanwhile. One thread at a time uses it, and blocks on the store.
 */
final class SnapshotSpill {
  private static final int FAN_IN = 16;
  private static final long SCRATCH_SNAPSHOT_ID = 1;

  /** A local segment that is the sum of {@link #FAN_IN} to the power of {@code level} others. */
  private record Run(int level, SegmentReference segment) {}

  private final ShardReplay.Context context;
  private final CheckpointCatalog catalog;
  private final Schema schema;
  private final long snapshotId;
  private final long maxAppliedBytes;
  private final Map<Shard, List<Run>> runsByShard = new LinkedHashMap<>();
  private final @Nullable Shard[] scratchShards;
  private final List<Shard> newShards = new ArrayList<>();
  private StagedChanges staged = new StagedChanges();
  private @Nullable Exception failure;

  /** {@code shards} are at the snapshot before {@code snapshotId}. */
  SnapshotSpill(
      ShardReplay.Context context, List<Shard> shards, long snapshotId, long maxAppliedBytes) {
    this.context = context;
    this.snapshotId = snapshotId;
    this.maxAppliedBytes = maxAppliedBytes;
    catalog = context.catalog();
    schema = context.cluster().lake().schema();
    scratchShards = new Shard[context.cluster().lake().config().shardCount()];
    for (Shard shard : shards) {
      runsByShard.put(shard, new ArrayList<>());
      scratchShards[shard.shardId()] = ShardLoader.createOverlayShard(schema, shard.shardId());
    }
  }

  /** Returns the failure after which it ignores all chunks, if any. */
  @Nullable Exception getFailure() {
    return failure;
  }

  /** Returns the shards at the snapshot, once its last chunks were added without a failure. */
  List<Shard> getNewShards() {
    return newShards;
  }

  void addChunks(ChangeFeed.Chunks chunks) {
    if (failure != null) {
      return;
    }
    try (var _ = catalog.getSegments().retainFiles()) {
      for (byte[] changes : chunks.changes()) {
        Shard.stage(scratchShards, SCRATCH_SNAPSHOT_ID, staged, List.of(changes));
        if (staged.estimateAppliedBytes() > maxAppliedBytes) {
          writeRuns();
        }
      }
      if (chunks.endsSnapshot()) {
        writeRuns();
        for (Map.Entry<Shard, List<Run>> entry : runsByShard.entrySet()) {
          newShards.add(createShard(entry.getKey(), entry.getValue()));
        }
      }
      runsByShard
          .values()
          .forEach(pending -> listSegments(pending).forEach(catalog.getSegments()::recordUse));
    } catch (IOException | MissingExtentException | SnapshotUnavailableException e) {
      failure = e;
    }
  }

  private void writeRuns() throws IOException {
    Shard.apply(scratchShards, null, SCRATCH_SNAPSHOT_ID, staged, List.of());
    staged = new StagedChanges();
    for (Map.Entry<Shard, List<Run>> entry : runsByShard.entrySet()) {
      Interrupts.checkNotInterrupted();
      int shardId = entry.getKey().shardId();
      List<Run> runs = entry.getValue();
      Shard scratch = requireNonNull(scratchShards[shardId]);
      scratchShards[shardId] = ShardLoader.createOverlayShard(schema, shardId);
      for (SegmentReference segment : catalog.getWriter().writeLocalSegment(scratch, snapshotId)) {
        runs.add(new Run(0, segment));
      }
      while (runs.size() >= FAN_IN
          && runs.get(runs.size() - FAN_IN).level() == runs.getLast().level()) {
        mergeLastRuns(shardId, runs);
      }
    }
  }

  private void mergeLastRuns(int shardId, List<Run> runs) throws IOException {
    List<Run> inputs = runs.subList(Math.max(0, runs.size() - FAN_IN), runs.size());
    int level = inputs.getFirst().level() + 1;
    List<SegmentReference> merged =
        catalog.getWriter().mergeLocalSegments(shardId, listSegments(inputs), snapshotId);
    inputs.clear();
    merged.forEach(segment -> runs.add(new Run(level, segment)));
  }

  private Shard createShard(Shard previous, List<Run> runs) throws IOException {
    Interrupts.checkNotInterrupted();
    while (runs.size() > 1) {
      mergeLastRuns(previous.shardId(), runs);
    }
    Retention retention = context.cluster().state().getRetention();
    Checkpoint checkpoint =
        catalog.getWriter().writeSuccessor(previous, snapshotId, listSegments(runs), retention);
    // The previous shard may have been replayed for a held snapshot that the lake has lost.
    var _ = catalog.getWriter().coverHolds(previous, retention);
    List<Segment> segments = catalog.getSegments().openShared(checkpoint);
    for (Segment segment : segments) {
      segment.loadAll();
    }
    // The previous shard stays on the heap until every new one is loaded.
    long maxHeapBytes = context.memory().computeShardShareBytes(0) / 2;
    return ShardLoader.loadShard(
        context.cluster().lake().schema(), previous.shardId(), snapshotId, segments, maxHeapBytes);
  }

  private static List<SegmentReference> listSegments(List<Run> runs) {
    return runs.stream().map(Run::segment).toList();
  }
}
