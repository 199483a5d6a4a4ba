package io.snaproll.lake;

import java.util.List;

/**
 * Maps keys to buckets at each snapshot, by linear hashing. A split adds the next bucket id, and
 * moves half of the keys of its parent to it. Up to the split's snapshot the new bucket is a copy
 * of its parent that publishes no changes. So every bucket has an index at every snapshot, and each
 * change comes from exactly one bucket. Immutable.
 *
 * @param splitSnapshotIds for each added bucket, the last snapshot at which it is a copy. They do
 *     not decrease, and only the last can be {@link #UNFINISHED}.
 */
public record BucketLayout(int initialCount, List<Long> splitSnapshotIds) {
  public static final int MAX_BUCKET_COUNT = 256;
  static final long UNFINISHED = Long.MAX_VALUE;

  /** Includes the bucket of an unfinished split. */
  public int countBuckets() {
    return initialCount + splitSnapshotIds.size();
  }

  /** Counts the buckets that own keys at {@code snapshotId}, which the earlier entries decide. */
  public int countActiveBuckets(long snapshotId) {
    int count = countBuckets();
    while (count > initialCount && getSplitSnapshotId(count - 1) >= snapshotId) {
      count--;
    }
    return count;
  }

  /** Returns the snapshot after which the changes of a bucket begin. */
  public long getSplitSnapshotId(int bucketId) {
    return bucketId < initialCount ? 0 : splitSnapshotIds.get(bucketId - initialCount);
  }

  /** Returns whether the split that added {@code bucketId} is unfinished. */
  public boolean isPending(int bucketId) {
    return bucketId == countBuckets() - 1 && getSplitSnapshotId(bucketId) == UNFINISHED;
  }

  public boolean canStartSplit() {
    return countBuckets() < MAX_BUCKET_COUNT && !isPending(countBuckets() - 1);
  }

  /** {@code bucketId} is at least {@link #initialCount}, and need not exist yet. */
  public int getParentId(int bucketId) {
    return bucketId - initialCount * Integer.highestOneBit(bucketId / initialCount);
  }

  /** Returns the active bucket that {@code bucketId} is, or copies, at {@code snapshotId}. */
  public int findActiveBucketId(int bucketId, long snapshotId) {
    int activeCount = countActiveBuckets(snapshotId);
    int activeId = bucketId;
    while (activeId >= activeCount) {
      activeId = getParentId(activeId);
    }
    return activeId;
  }

  /** Returns how often the keys of {@code bucketId} have been halved at {@code snapshotId}. */
  public int computeDepth(int bucketId, long snapshotId) {
    int activeCount = countActiveBuckets(snapshotId);
    int depth = 0;
    for (int stride = initialCount; bucketId % stride + stride < activeCount; stride *= 2) {
      depth++;
    }
    return depth;
  }

  /** Returns the owner of a key among {@code activeCount} buckets. Part of the lake format. */
  public int computeBucketId(long keyHash, int activeCount) {
    int bucketId = (int) Math.unsignedMultiplyHigh(keyHash, initialCount);
    long fraction = keyHash * initialCount;
    for (int stride = initialCount; bucketId + stride < activeCount; stride *= 2, fraction <<= 1) {
      bucketId += stride & (int) (fraction >> (Long.SIZE - 1));
    }
    return bucketId;
  }
}
