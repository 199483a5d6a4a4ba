package io.snaproll.merge;

import io.snaproll.change.ChangeWriter;
import io.snaproll.change.DimensionValue;
import io.snaproll.change.RowChangeWriter;
import io.snaproll.change.ViewError;
import io.snaproll.dataflow.OperatorOutput;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfig;
import io.snaproll.lake.SizeThresholds;
import io.snaproll.schema.Arrangement;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.Projection;
import io.snaproll.schema.View;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Cuts the changes of consecutive snapshots into chunks. A subscriber may switch replicas between
 * any two chunks, so the cuts depend on the log alone, never on a heap size or on when a merge
 * yields. Whatever moves them needs a new version of the change log and of its messages, or other
 * chunk indexes; see {@link ErasedViews}. One thread at a time uses it.
 */
final class ChunkWriter implements OperatorOutput {
  /** A subscription may hold a chunk of every bucket, so more buckets cut smaller ones. */
  private static final long MAX_SUM_BYTES_OF_ALL_BUCKETS = 12L << 20;

  /** Typical sums shrink by this factor when they are encoded, and keys do not. */
  private static final int KEY_WEIGHT = 4;

  private static final int TYPICAL_CHANGE_BYTES = 64;

  private final int bucketId;
  private final SizeThresholds thresholds;
  private final UnaryOperator<byte[]> groupFilter;
  private final ChangeWriter changes;
  private final RowChangeWriter rowChanges;
  private List<ChangeChunk> chunks = new ArrayList<>();
  private ChangePosition start;
  private ChangePosition position;
  private long maxSumBytes;
  private long successorId;
  private int secondChunkIndex;
  private boolean publishing;
  private long inputBytes;
  private long outputBytes;

  /** {@code groupFilter} returns those of a chunk's records for the shards that stay in it. */
  ChunkWriter(
      Lake lake,
      int bucketId,
      long firstSnapshotId,
      int expectedGroupCount,
      UnaryOperator<byte[]> groupFilter) {
    this.bucketId = bucketId;
    this.groupFilter = groupFilter;
    thresholds = lake.thresholds();
    maxSumBytes = thresholds.chunkBytes();
    LakeConfig config = lake.config();
    changes = new ChangeWriter(config.shardCount(), expectedGroupCount);
    rowChanges =
        new RowChangeWriter(
            config.shardCount(),
            config.bucketCount(),
            expectedGroupCount * TYPICAL_CHANGE_BYTES / config.bucketCount());
    start = ChangePosition.startOf(firstSnapshotId);
    position = start;
  }

  /** {@code bucketCount} is that of the buckets whose chunks a subscription holds together. */
  void beginSnapshot(int bucketCount, boolean publishing, long successorId, int secondChunkIndex) {
    this.secondChunkIndex = secondChunkIndex;
    this.successorId = successorId;
    maxSumBytes = Math.min(thresholds.chunkBytes(), MAX_SUM_BYTES_OF_ALL_BUCKETS / bucketCount);
    this.publishing = publishing;
  }

  /** Returns false while the bucket copies another, which publishes the same changes. */
  boolean isPublishing() {
    return publishing;
  }

  @Override
  public long append(View view, Projection projection, Contribution contribution, long weight) {
    Arrangement target = projection.findTarget();
    // The parts count toward a stored budget, so they must not depend on publishing.
    long appendedWeight =
        target == null && Math.abs(weight) > 1
            ? Long.signum(weight) * contribution.multiplyAddends(Math.abs(weight))
            : weight;
    if (!publishing) {
      recordInput(TYPICAL_CHANGE_BYTES);
      return appendedWeight;
    }
    if (target != null) {
      recordInput(rowChanges.append(target, contribution, weight));
    } else {
      recordInput(changes.append(view, contribution, weight < 0));
    }
    finishFullChunk();
    return appendedWeight;
  }

  @Override
  public void appendViewError(View view, ViewError error, long weight) {
    recordInput(TYPICAL_CHANGE_BYTES);
    changes.appendViewError(view, error, weight);
    finishFullChunk();
  }

  @Override
  public void appendShardValueError(View view, DimensionValue shardValue, long weight) {
    recordInput(TYPICAL_CHANGE_BYTES);
    changes.appendShardValueError(view, shardValue, weight);
    finishFullChunk();
  }

  private void finishFullChunk() {
    long incompressibleBytes = changes.getKeyBytes() + rowChanges.getSizeBytes();
    if (changes.getSumBytes() + KEY_WEIGHT * incompressibleBytes >= maxSumBytes) {
      finishChunk(false);
    }
  }

  void cutChunk() {
    finishChunk(false);
  }

  /** Adds a chunk of records for the shards, which no filter sees, after {@link #cutChunk}. */
  void appendChunk(byte[] groupChanges) {
    addChunk(groupChanges, false);
  }

  long getTypicalChunkBytes() {
    return maxSumBytes / KEY_WEIGHT;
  }

  void finishSnapshot() {
    finishChunk(true);
  }

  @Override
  public void recordInput(int sizeBytes) {
    inputBytes += sizeBytes;
  }

  /** Returns whether the merge should return {@link #takeRange} before its next change. */
  @Override
  public boolean shouldYield() {
    return outputBytes >= getTypicalChunkBytes() || inputBytes >= thresholds.yieldBytes();
  }

  /** Removes the finished chunks. */
  ChangeRange takeRange() {
    ChangeRange range = new ChangeRange(bucketId, start, position, chunks);
    chunks = new ArrayList<>();
    start = position;
    inputBytes = 0;
    outputBytes = 0;
    return range;
  }

  private void finishChunk(boolean endsSnapshot) {
    addChunk(rowChanges.finish(groupFilter.apply(changes.finish())), endsSnapshot);
  }

  private void addChunk(byte[] content, boolean endsSnapshot) {
    ChangeChunk chunk = new ChangeChunk(position, endsSnapshot, content);
    if (!chunk.canBeOmitted()) {
      chunks.add(chunk);
      outputBytes += chunk.estimateSizeBytes();
    }
    int nextIndex = position.chunkIndex() == 0 ? secondChunkIndex : position.chunkIndex() + 1;
    position =
        endsSnapshot
            ? ChangePosition.startOf(successorId)
            : new ChangePosition(position.snapshotId(), nextIndex);
  }
}
