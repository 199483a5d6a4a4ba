package io.snaproll.lake;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Maps keys to buckets at each snapshot, by linear hashing. A split adds the next bucket id, and
 * moves half of the keys of its parent to it. Up to the split's snapshot the new bucket is a copy
 * of its parent that publishes no changes. So every bucket has an index at every snapshot, and each
 * change comes from exactly one bucket. Immutable.
 *
 * <p>Those are the <em>key buckets</em>. Each stage of operators has {@code initialCount} further
 * <em>operator buckets</em>, whose ids follow {@link #MAX_BUCKET_COUNT}. They never split, and the
 * one at index i of its stage has the owners of key bucket i.
 *
 * @param splitSnapshotIds for each added bucket, the last snapshot at which it is a copy. They do
 *     not decrease, and only the last can be {@link #UNFINISHED}.
 * @param stageSnapshotIds for each stage from 1, the snapshot of the first schema that has it
 */
public record BucketLayout(
    int initialCount, List<Long> splitSnapshotIds, List<Long> stageSnapshotIds) {
  public static final int MAX_BUCKET_COUNT = 256;
  static final long UNFINISHED = Long.MAX_VALUE;

  /** Creates a layout without operator buckets. */
  public BucketLayout(int initialCount, List<Long> splitSnapshotIds) {
    this(initialCount, splitSnapshotIds, List.of());
  }

  public static boolean isOperator(int bucketId) {
    return bucketId >= MAX_BUCKET_COUNT;
  }

  /** Returns the id by which change records address an operator bucket. */
  public static int toDestinationId(int bucketId, int shardCount) {
    return shardCount + bucketId - MAX_BUCKET_COUNT;
  }

  /** Returns 0 for a key bucket. A bucket reads the changes of all lower stages. */
  public int getStage(int bucketId) {
    return isOperator(bucketId) ? (bucketId - MAX_BUCKET_COUNT) / initialCount + 1 : 0;
  }

  /** Returns the key bucket whose owners have {@code bucketId}. */
  public int getPlacementId(int bucketId) {
    return isOperator(bucketId) ? (bucketId - MAX_BUCKET_COUNT) % initialCount : bucketId;
  }

  public int countOperatorBuckets() {
    return stageSnapshotIds.size() * initialCount;
  }

  public int[] listOperatorIds() {
    return IntStream.range(MAX_BUCKET_COUNT, MAX_BUCKET_COUNT + countOperatorBuckets()).toArray();
  }

  /** Returns the ids of the key buckets, as {@link #countBuckets} counts them, and all others. */
  public IntStream streamIds() {
    return IntStream.concat(IntStream.range(0, countBuckets()), IntStream.of(listOperatorIds()));
  }

  /** Returns a key bucket and the operator buckets that have its owners. */
  public IntStream streamColocatedIds(int keyBucketId) {
    return streamIds().filter(id -> getPlacementId(id) == keyBucketId);
  }

  /** Counts the key buckets, including that of an unfinished split. */
  public int countBuckets() {
    return initialCount + splitSnapshotIds.size();
  }

  /** Counts the buckets that own keys at {@code snapshotId}, which the earlier entries decide. */
  public int countActiveBuckets(long snapshotId) {
    int count = countBuckets();
    while (count > initialCount && getStartSnapshotId(count - 1) >= snapshotId) {
      count--;
    }
    return count;
  }

  /** Returns the snapshot after which the changes of a bucket begin. */
  public long getStartSnapshotId(int bucketId) {
    if (isOperator(bucketId)) {
      return stageSnapshotIds.get(getStage(bucketId) - 1);
    }
    return bucketId < initialCount ? 0 : splitSnapshotIds.get(bucketId - initialCount);
  }

  /** Returns whether the split that added {@code bucketId} is unfinished. */
  public boolean isPending(int bucketId) {
    return bucketId == countBuckets() - 1 && getStartSnapshotId(bucketId) == UNFINISHED;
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
    while (activeId >= activeCount && !isOperator(activeId)) {
      activeId = getParentId(activeId);
    }
    return activeId;
  }

  /** Returns how often the keys of {@code bucketId} have been halved at {@code snapshotId}. */
  public int computeDepth(int bucketId, long snapshotId) {
    int activeCount = isOperator(bucketId) ? 0 : countActiveBuckets(snapshotId);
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
