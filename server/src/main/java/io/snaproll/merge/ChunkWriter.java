package io.snaproll.merge;

import io.snaproll.change.ChangeWriter;
import io.snaproll.merge.index.KeyRange;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.View;
import java.util.ArrayList;
import java.util.List;

/**
 * Cuts the changes of consecutive snapshots into chunks. A subscriber may switch replicas between
 * any two chunks, so the cuts depend on the log alone, never on a heap size or on when a merge
 * yields. Whatever moves them needs a new version of the change log and of its messages, or other
 * chunk indexes; see {@link ErasedViews}. One thread at a time uses it.
 */
final class ChunkWriter {
  private static final long MAX_SUM_BYTES = 1L << 20;

  /** A subscription may hold a chunk of every bucket, so more buckets cut smaller ones. */
  private static final long MAX_SUM_BYTES_OF_ALL_BUCKETS = 12L << 20;

  /** Typical sums shrink by this factor when they are encoded, and keys do not. */
  private static final int KEY_WEIGHT = 4;

  /** About 10 ms of work, after which a merge leaves the coordinator and can be stopped. */
  private static final long YIELD_INPUT_BYTES = 8L << 20;

  private static final int TYPICAL_CHANGE_BYTES = 64;

  private final int bucketId;
  private final ChangeWriter changes;
  private List<ChangeChunk> chunks = new ArrayList<>();
  private ChangePosition start;
  private ChangePosition position;
  private long maxSumBytes = MAX_SUM_BYTES;
  private long successorId;
  private int secondChunkIndex;
  private boolean publishing;
  private long inputBytes;
  private long outputBytes;

  ChunkWriter(int bucketId, long firstSnapshotId, ChangeWriter changes) {
    this.bucketId = bucketId;
    this.changes = changes;
    start = ChangePosition.startOf(firstSnapshotId);
    position = start;
  }

  void beginSnapshot(KeyRange keys, long successorId, int secondChunkIndex) {
    this.secondChunkIndex = secondChunkIndex;
    this.successorId = successorId;
    maxSumBytes = Math.min(MAX_SUM_BYTES, MAX_SUM_BYTES_OF_ALL_BUCKETS / keys.activeBucketCount());
    publishing = keys.activeBucketId() == bucketId;
  }

  /** Returns false while the bucket copies another, which publishes the same changes. */
  boolean isPublishing() {
    return publishing;
  }

  /** See {@link ChangeWriter#append}. */
  void append(View view, Contribution contribution, boolean retraction) {
    if (!publishing) {
      recordInput(TYPICAL_CHANGE_BYTES);
      return;
    }
    recordInput(changes.append(view, contribution, retraction));
    if (changes.getSumBytes() + KEY_WEIGHT * changes.getKeyBytes() >= maxSumBytes) {
      finishChunk(false);
    }
  }

  void finishSnapshot() {
    finishChunk(true);
  }

  void recordInput(int sizeBytes) {
    inputBytes += sizeBytes;
  }

  /** Returns whether the merge should return {@link #takeRange} before its next change. */
  boolean shouldYield() {
    return outputBytes >= maxSumBytes / KEY_WEIGHT || inputBytes >= YIELD_INPUT_BYTES;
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
    ChangeChunk chunk = new ChangeChunk(position, endsSnapshot, changes.finish());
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
