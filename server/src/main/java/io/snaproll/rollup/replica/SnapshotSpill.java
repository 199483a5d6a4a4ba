package io.snaproll.rollup.replica;

import static java.util.Objects.requireNonNull;

import io.snaproll.change.ChangeReader;
import io.snaproll.lake.Retention;
import io.snaproll.merge.ChangeFeed;
import io.snaproll.rollup.ApplyThreads;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.ShardLoader;
import io.snaproll.rollup.SnapshotUnavailableException;
import io.snaproll.rollup.StagedChanges;
import io.snaproll.rollup.segment.MissingExtentException;
import io.snaproll.rollup.segment.Segment;
import io.snaproll.rollup.segment.SegmentReference;
import io.snaproll.rollup.segment.WriteCancelledException;
import io.snaproll.runtime.Interrupts;
import io.snaproll.schema.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Applies a snapshot whose groups do not fit the heap. It partitions the records by shard on the
 * local disk, which is cheap, and then sums one shard at a time, so that a group is usually sorted
 * once however many records it has. Sums that still do not fit are written as several local
 * segments and merged. The result extends the shard's checkpoint, from which it loads a new shard.
 * The old shards are only read, at {@code previousId}, so they serve meanwhile, and another replay
 * may advance them. One thread at a time uses it, and blocks on the store; any may call {@link
 * #cancel}.
 */
final class SnapshotSpill {
  private static final int FAN_IN = 16;
  private static final int MAX_FRAME_BYTES = 1 << 20;

  /** The sums of a frame rarely take more than this multiple of its size. */
  private static final int FRAME_EXPANSION = 128;

  /** Each table of a run has a fixed cost, so a pass over the records takes only some views. */
  private static final int MIN_VIEWS_PER_PASS = 8;

  private static final long SCRATCH_SNAPSHOT_ID = 1;

  /** A local segment that is the sum of {@link #FAN_IN} to the power of {@code level} others. */
  private record Run(int level, SegmentReference segment) {}

  private final ShardReplay.Context context;
  private final CheckpointCatalog catalog;
  private final CheckpointWriter writer;
  private final Schema schema;
  private final long previousId;
  private final long snapshotId;
  private final long maxAppliedBytes;
  private final List<Shard> shards;
  private final @Nullable SpilledChanges[] changesByShardId;
  private final List<Shard> newShards = new CopyOnWriteArrayList<>();
  private final boolean isLocal;
  private @Nullable Exception failure;
  private volatile boolean cancelled;

  /** The chunks that it gets are the changes after {@code previousId}, up to {@code snapshotId}. */
  SnapshotSpill(
      ShardReplay.Context context,
      List<Shard> shards,
      long previousId,
      long snapshotId,
      long maxAppliedBytes) {
    this(context, context.getSchema(), shards, previousId, snapshotId, maxAppliedBytes, false);
  }

  /**
   * Creates a spill whose chunks take empty shards of {@code schema} to the target of {@code
   * context}. It writes no checkpoint, so the new shards have only local segments.
   */
  static SnapshotSpill createLocal(ShardReplay.Context context, Schema schema, BitSet shardIds) {
    List<Shard> shards =
        shardIds.stream().mapToObj(id -> ShardLoader.createOverlayShard(schema, id)).toList();
    return new SnapshotSpill(
        context, schema, shards, 0, context.targetId(), context.memory().getRebuildBytes(), true);
  }

  private SnapshotSpill(
      ShardReplay.Context context,
      Schema schema,
      List<Shard> shards,
      long previousId,
      long snapshotId,
      long maxAppliedBytes,
      boolean isLocal) {
    this.context = context;
    this.schema = schema;
    this.isLocal = isLocal;
    this.previousId = previousId;
    this.snapshotId = snapshotId;
    this.maxAppliedBytes = maxAppliedBytes;
    catalog = context.catalog();
    writer = context.createWriter(() -> cancelled);
    this.shards = shards;
    changesByShardId = new SpilledChanges[context.lake().config().shardCount()];
    int frameBytes =
        Math.clamp(
            maxAppliedBytes / Math.max(FRAME_EXPANSION, 4L * shards.size()), 1, MAX_FRAME_BYTES);
    for (Shard shard : shards) {
      Path path = catalog.getSegments().getScratchPath(context.environment().nextRandomLong());
      changesByShardId[shard.shardId()] = new SpilledChanges(path, frameBytes);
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

  /** Makes it fail at its next frame or shard, so that it frees its thread and its heap. */
  void cancel() {
    cancelled = true;
  }

  void addChunks(ChangeFeed.Chunks chunks) {
    if (failure != null) {
      return;
    }
    try (var _ = catalog.getSegments().retainFiles()) {
      for (byte[] changes : chunks.changes()) {
        partitionRecords(changes);
      }
      for (Shard shard : shards) {
        SpilledChanges changes = requireNonNull(changesByShardId[shard.shardId()]);
        if (!chunks.endsSnapshot()) {
          catalog.getSegments().recordUse(changes.getPath());
        } else if (changes.hasOversizedFrame()) {
          synchronized (context.memory().getOversizedSpillLock()) {
            applyChanges(shard, changes);
          }
        } else {
          applyChanges(shard, changes);
        }
      }
    } catch (IOException | MissingExtentException | SnapshotUnavailableException e) {
      failure = e;
    }
  }

  private void applyChanges(Shard shard, SpilledChanges changes) throws IOException {
    RunWriter runWriter = new RunWriter(shard.shardId());
    changes.drainFrames(
        Math.clamp(schema.views().size() / MIN_VIEWS_PER_PASS, 1, FAN_IN), runWriter::addChanges);
    runWriter.writeRun();
    newShards.add(createShard(shard, runWriter.runs));
  }

  private void checkNotCancelled() throws IOException {
    Interrupts.checkNotInterrupted();
    if (cancelled) {
      throw new WriteCancelledException();
    }
  }

  private void partitionRecords(byte[] changes) throws IOException {
    for (ChangeReader reader = new ChangeReader(changes); reader.nextRecord(); ) {
      SpilledChanges target = changesByShardId[reader.shardId()];
      if (target != null) {
        target.addRecord(reader);
      }
    }
  }

  private void mergeLastRuns(int shardId, List<Run> runs) throws IOException {
    List<Run> inputs = runs.subList(Math.max(0, runs.size() - FAN_IN), runs.size());
    int level = inputs.getFirst().level() + 1;
    List<SegmentReference> merged =
        writer.mergeLocalSegments(getShardSchema(), shardId, listSegments(inputs), snapshotId);
    inputs.clear();
    merged.forEach(segment -> runs.add(new Run(level, segment)));
  }

  private Shard createShard(Shard previous, List<Run> runs) throws IOException {
    checkNotCancelled();
    while (runs.size() > 1) {
      mergeLastRuns(previous.shardId(), runs);
    }
    List<SegmentReference> chain =
        isLocal ? listSegments(runs) : writeCheckpoint(previous, runs).segments();
    List<Segment> segments = catalog.getSegments().openShared(previous.shardId(), chain);
    for (Segment segment : segments) {
      segment.loadAll();
    }
    // Copying its tables to the heap would delay the snapshot, so that follows once it is served.
    return ShardLoader.mapShard(
        getShardSchema(), previous.shardId(), snapshotId, snapshotId, segments);
  }

  private Checkpoint writeCheckpoint(Shard previous, List<Run> runs) throws IOException {
    Retention retention = context.log().getState().getRetention();
    Checkpoint checkpoint =
        writer.writeSuccessor(previous, previousId, snapshotId, listSegments(runs), retention);
    // The previous shard may have been replayed for a held snapshot that the lake has lost.
    var _ = writer.coverHolds(previous, retention);
    return checkpoint;
  }

  private Schema getShardSchema() {
    return isLocal ? schema : context.getSchema();
  }

  private static List<SegmentReference> listSegments(List<Run> runs) {
    return runs.stream().map(Run::segment).toList();
  }

  /** Sums the changes of one shard in a scratch shard, which becomes a run whenever it is full. */
  private final class RunWriter {
    final List<Run> runs = new ArrayList<>();
    private final int shardId;
    private final @Nullable Shard[] scratchShards = new Shard[changesByShardId.length];
    private StagedChanges staged = new StagedChanges();

    RunWriter(int shardId) {
      this.shardId = shardId;
      scratchShards[shardId] = ShardLoader.createOverlayShard(schema, shardId);
    }

    void addChanges(byte[] changes) throws IOException {
      checkNotCancelled();
      Shard.stage(scratchShards, SCRATCH_SNAPSHOT_ID, staged, List.of(changes), ApplyThreads.NONE);
      if (staged.estimateAppliedBytes() > maxAppliedBytes) {
        writeRun();
      }
    }

    void writeRun() throws IOException {
      Shard.apply(scratchShards, null, SCRATCH_SNAPSHOT_ID, staged, List.of(), ApplyThreads.NONE);
      staged = new StagedChanges();
      Shard scratch = requireNonNull(scratchShards[shardId]);
      scratchShards[shardId] = ShardLoader.createOverlayShard(schema, shardId);
      for (SegmentReference segment : writer.writeLocalSegment(scratch, snapshotId)) {
        runs.add(new Run(0, segment));
      }
      while (runs.size() >= FAN_IN
          && runs.get(runs.size() - FAN_IN).level() == runs.getLast().level()) {
        mergeLastRuns(shardId, runs);
      }
    }
  }
}
