package io.snaproll.merge;

import com.google.common.math.LongMath;
import io.snaproll.cluster.Peers;
import io.snaproll.lake.Backfill;
import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The free space that a merge node needs on its disk while a backfill takes steps. Every replica
 * must merge a committed step, even if its view is dropped afterwards, so the steps must end before
 * any disk is full. The reserve covers the unflushed entries, and the steps that commit before the
 * leader learns of the shortage. The coordinator thread owns an instance.
 */
public final class BackfillReserve {
  private static final long MIN_STEP_BYTES = 64L << 20;

  /** The open and the sealed overlays; see {@link BufferLimits}. */
  private static final int HEAP_SHARE_DIVISOR = 16;

  /** The pending steps write about as much as those of this interval. */
  private static final long GROWTH_INTERVAL_MILLIS = 2_000;

  /** These may commit before any of them has reached the disk. */
  private static final int INITIAL_STEP_COUNT = 4;

  private static final long MEASUREMENT_INTERVAL_MILLIS = 50;

  private record Measurement(long timeMillis, long freeBytes) {}

  private final LongSupplier freeBytes;
  private final long minReserveBytes;
  private long initialStepBytes;

  /** Those of {@link #GROWTH_INTERVAL_MILLIS} during a backfill, and else only the last. */
  private final Deque<Measurement> measurements = new ArrayDeque<>();

  BackfillReserve(LongSupplier freeBytes, long heapBytes) {
    this.freeBytes = freeBytes;
    minReserveBytes = MIN_STEP_BYTES + heapBytes / HEAP_SHARE_DIVISOR;
  }

  /** Returns the cause and the remedy if a live node with buckets lacks its reserve, or null. */
  public static @Nullable String findShortage(Membership membership, Peers peers) {
    for (Member member : membership.members()) {
      long missingBytes = peers.getMergeProgress(member).missingDiskBytes();
      if (missingBytes > 0 && !membership.getBucketIds(member.nodeId()).isEmpty()) {
        return ("the indexes of node %s need %d more free bytes on the disk of --data-dir to"
                + " continue a backfill; enlarge the disks, or drop a view")
            .formatted(member.nodeId(), missingBytes);
      }
    }
    return null;
  }

  /**
   * Records the size of the node's key indexes, in a lake of {@code totalRowCount} events. A
   * shortest step has a fixed number of rows, however long they are.
   */
  void recordIndexSize(long indexBytes, long totalRowCount) {
    int stepCount = Math.max(INITIAL_STEP_COUNT, Backfill.computeStepCount(totalRowCount));
    initialStepBytes = indexBytes / stepCount * INITIAL_STEP_COUNT;
  }

  /** Returns the bytes that the disk lacks of the reserve, or 0. */
  long measureMissingBytes(long nowMillis, BooleanSupplier hasBackfill) {
    if (measurements.isEmpty()
        || nowMillis - measurements.getLast().timeMillis() >= MEASUREMENT_INTERVAL_MILLIS) {
      measurements.add(new Measurement(nowMillis, freeBytes.getAsLong()));
      long startMillis =
          hasBackfill.getAsBoolean() ? nowMillis - GROWTH_INTERVAL_MILLIS : nowMillis;
      measurements.removeIf(measurement -> measurement.timeMillis() < startMillis);
    }
    long currentBytes = measurements.getLast().freeBytes();
    long growthBytes = Math.max(0, measurements.getFirst().freeBytes() - currentBytes);
    return Math.max(
        0,
        LongMath.saturatedAdd(minReserveBytes, Math.max(initialStepBytes, growthBytes))
            - currentBytes);
  }
}
