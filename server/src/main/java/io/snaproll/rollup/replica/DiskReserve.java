package io.snaproll.rollup.replica;

import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Peers.ServeProgress;
import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import java.util.BitSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The free space that a serving node needs on its disk to evict its heap and to merge segments.
 * Rollups can outgrow the heap, so this is their limit: when no replica of some shard has its
 * reserve, nothing may add to them, and reads continue. Thread-safe.
 */
public final class DiskReserve {
  /** Replaced segments stay for a while beside their successors. */
  static final int SEGMENT_SHARE_DIVISOR = 2;

  private static final long MIN_RESERVE_BYTES = 1 << 20;

  private final LongSupplier freeBytes;
  private final LongSupplier heapBytes;
  private volatile long segmentBytes;
  private volatile long missingBytes;

  public DiskReserve(LongSupplier freeBytes, LongSupplier heapBytes) {
    this.freeBytes = freeBytes;
    this.heapBytes = heapBytes;
  }

  /** Returns the cause and the remedy if the rollups must not grow, or else null. */
  public static @Nullable String findShortage(Membership membership, Peers peers) {
    BitSet shardsWithReserve = new BitSet();
    for (Member member : membership.members()) {
      ServeProgress progress = peers.getServeProgress(member);
      if (progress.missingDiskBytes() == 0) {
        shardsWithReserve.or(BitSet.valueOf(progress.shardIds()));
      }
    }
    for (Member member : membership.members()) {
      ServeProgress progress = peers.getServeProgress(member);
      if (progress.missingDiskBytes() > 0
          && !BitSet.valueOf(progress.shardIds()).stream().allMatch(shardsWithReserve::get)) {
        return ("the rollups of node %s need %d more free bytes on the disk of --data-dir, and no"
                + " other replica has enough; enlarge the disks, or drop a view")
            .formatted(member.nodeId(), progress.missingDiskBytes());
      }
    }
    return null;
  }

  /** {@code newSegmentBytes} is the size of the newest checkpoints of this node's shards. */
  void measureDisk(long newSegmentBytes) {
    segmentBytes = newSegmentBytes;
    long reserveBytes =
        Math.max(
            MIN_RESERVE_BYTES, heapBytes.getAsLong() + newSegmentBytes / SEGMENT_SHARE_DIVISOR);
    missingBytes = Math.max(0, reserveBytes - freeBytes.getAsLong());
  }

  public long getSegmentBytes() {
    return segmentBytes;
  }

  public long getMissingBytes() {
    return missingBytes;
  }
}
