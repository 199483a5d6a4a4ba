package io.snaproll.merge;

import io.snaproll.merge.ChangeRange.Frame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's recent changes, in memory. Everything before {@link #getFirstSnapshotId} has been
 * written to the change log. The coordinator thread owns it.
 */
final class ChangeTail {
  private static final long RETENTION_MILLIS = 15_000;

  private record TimedFrame(Frame frame, long appendMillis) {}

  private final int bucketId;
  private final Deque<TimedFrame> frames = new ArrayDeque<>();
  private long firstSnapshotId;
  private long lastSnapshotId;
  private long sizeBytes;

  /** Creates an empty tail that continues after {@code snapshotId}. */
  ChangeTail(int bucketId, long snapshotId) {
    this.bucketId = bucketId;
    firstSnapshotId = snapshotId + 1;
    lastSnapshotId = snapshotId;
  }

  long getFirstSnapshotId() {
    return firstSnapshotId;
  }

  long getLastSnapshotId() {
    return lastSnapshotId;
  }

  void append(ChangeRange range, long nowMillis) {
    range.frames().forEach(frame -> frames.addLast(new TimedFrame(frame, nowMillis)));
    sizeBytes += range.estimateSizeBytes();
    lastSnapshotId = range.lastSnapshotId();
  }

  /** Drops frames up to {@code durableSnapshotId} that are old or exceed {@code maxSizeBytes}. */
  void trim(long durableSnapshotId, long maxSizeBytes, long nowMillis) {
    while (!frames.isEmpty() && frames.getFirst().frame().snapshotId() <= durableSnapshotId) {
      TimedFrame oldest = frames.getFirst();
      if (sizeBytes <= maxSizeBytes && nowMillis - oldest.appendMillis() < RETENTION_MILLIS) {
        return;
      }
      frames.removeFirst();
      sizeBytes -= oldest.frame().estimateSizeBytes();
      firstSnapshotId = oldest.frame().snapshotId() + 1;
    }
  }

  /**
   * Returns the changes from {@code fromSnapshotId}, or null if the tail does not include it. The
   * range ends once it has {@code targetBytes}, and before a frame above {@code maxFrameBytes}.
   */
  @Nullable ChangeRange read(long fromSnapshotId, long targetBytes, long maxFrameBytes) {
    if (fromSnapshotId < firstSnapshotId) {
      return null;
    }
    // Nearly every read is for the last frame.
    Deque<Frame> requested = new ArrayDeque<>();
    for (TimedFrame timed : frames.reversed()) {
      if (timed.frame().snapshotId() < fromSnapshotId) {
        break;
      }
      requested.addFirst(timed.frame());
    }
    List<Frame> selected = new ArrayList<>();
    long selectedBytes = 0;
    long toSnapshotId = lastSnapshotId;
    for (Frame frame : requested) {
      if (selectedBytes >= targetBytes || frame.changes().length > maxFrameBytes) {
        toSnapshotId = frame.snapshotId() - 1;
        break;
      }
      selected.add(frame);
      selectedBytes += frame.estimateSizeBytes();
    }
    return toSnapshotId < fromSnapshotId
        ? null
        : new ChangeRange(bucketId, fromSnapshotId, toSnapshotId, selected);
  }
}
