package io.snaproll.merge;

import io.snaproll.change.ChangeWriter;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.View;
import java.util.ArrayList;
import java.util.List;

/**
 * Cuts the changes of consecutive snapshots into chunks. A subscriber may switch replicas between
 * any two chunks, so the cuts depend on the log alone, never on a heap size or on when a merge
 * yields. Whatever moves them needs a new version of the change log and of its messages. One thread
 * at a time uses it.
 */
final class ChunkWriter {
  private static final long MAX_SUM_BYTES = 1L << 20;
  private static final long YIELD_OUTPUT_BYTES = 512L << 10;

  /** About 10 ms of work, after which a merge leaves the coordinator and can be stopped. */
  private static final long YIELD_INPUT_BYTES = 8L << 20;

  private final int bucketId;
  private final ChangeWriter changes;
  private List<ChangeChunk> chunks = new ArrayList<>();
  private ChangePosition start;
  private ChangePosition position;
  private long inputBytes;
  private long outputBytes;

  ChunkWriter(int bucketId, long firstSnapshotId, ChangeWriter changes) {
    this.bucketId = bucketId;
    this.changes = changes;
    start = ChangePosition.startOf(firstSnapshotId);
    position = start;
  }

  /** See {@link ChangeWriter#append}. */
  void append(View view, Contribution contribution, boolean retraction) {
    recordInput(changes.append(view, contribution, retraction));
    if (changes.estimateSizeBytes() >= MAX_SUM_BYTES) {
      finishChunk(false);
    }
  }

  void finishSnapshot() {
    finishChunk(true);
  }

  void recordInput(int sizeBytes) {
    inputBytes += sizeBytes;
  }

  /** Returns whether the merge should return {@link #takeRange} before its next row. */
  boolean shouldYield() {
    return outputBytes >= YIELD_OUTPUT_BYTES || inputBytes >= YIELD_INPUT_BYTES;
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
    position = position.advance(endsSnapshot);
  }
}
