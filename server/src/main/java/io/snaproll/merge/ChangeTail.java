package io.snaproll.merge;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's recent changes, in memory. Everything before {@link #getStart} has been written to
 * the change log. The coordinator thread owns it.
 */
final class ChangeTail {
  private static final long RETENTION_MILLIS = 15_000;

  private record TimedChunk(ChangeChunk chunk, long appendMillis) {}

  private final int bucketId;
  private final Deque<TimedChunk> chunks = new ArrayDeque<>();
  private ChangePosition start;
  private ChangePosition end;
  private long sizeBytes;

  /** Creates an empty tail that continues after {@code snapshotId}. */
  ChangeTail(int bucketId, long snapshotId) {
    this.bucketId = bucketId;
    start = ChangePosition.startOf(snapshotId + 1);
    end = start;
  }

  ChangePosition getStart() {
    return start;
  }

  /** Returns the last snapshot that is complete. */
  long getLastSnapshotId() {
    return end.snapshotId() - 1;
  }

  void append(ChangeRange range, long nowMillis) {
    checkState(range.start().equals(end), "a range at %s does not continue %s", range.start(), end);
    range.chunks().forEach(chunk -> chunks.addLast(new TimedChunk(chunk, nowMillis)));
    sizeBytes += range.estimateSizeBytes();
    end = range.end();
  }

  /** Drops chunks before {@code durableEnd} that are old or exceed {@code maxSizeBytes}. */
  void trim(ChangePosition durableEnd, long maxSizeBytes, long nowMillis) {
    while (!chunks.isEmpty()
        && (sizeBytes > maxSizeBytes
            || nowMillis - chunks.getFirst().appendMillis() >= RETENTION_MILLIS)
        && chunks.getFirst().chunk().position().isBefore(durableEnd)) {
      ChangeChunk oldest = chunks.removeFirst().chunk();
      sizeBytes -= oldest.estimateSizeBytes();
      start = oldest.position().advance(oldest.endsSnapshot());
    }
  }

  /**
   * Returns the changes from {@code from}, or null if the tail does not continue there. The range
   * ends once it has {@code targetBytes}, which is positive.
   */
  @Nullable ChangeRange read(ChangePosition from, long targetBytes) {
    if (from.isBefore(start) || !from.isBefore(end)) {
      return null;
    }
    // Nearly every read is for the last chunk.
    Deque<ChangeChunk> remaining = new ArrayDeque<>();
    for (TimedChunk timed : chunks.reversed()) {
      if (timed.chunk().position().isBefore(from)) {
        break;
      }
      remaining.addFirst(timed.chunk());
    }
    List<ChangeChunk> selected = new ArrayList<>();
    for (long bytes = 0; bytes < targetBytes && !remaining.isEmpty(); ) {
      selected.add(remaining.removeFirst());
      bytes += selected.getLast().estimateSizeBytes();
    }
    ChangePosition to = remaining.isEmpty() ? end : remaining.getFirst().position();
    ChangeRange range = new ChangeRange(bucketId, from, to, selected);
    return range.continues(from) ? range : null;
  }
}
