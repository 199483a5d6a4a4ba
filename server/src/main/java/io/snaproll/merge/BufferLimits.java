package io.snaproll.merge;

import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.runtime.Environment;

/**
 * The sizes of the write path's buffers. They shrink with a small heap or many buckets, so that
 * they take at most an eighth of the heap when all are full. No result depends on them.
 *
 * @param replicaBytes bounds a bucket's overlay, its sealed overlay and the durable part of its
 *     tail, each
 * @param subscriptionBytes the changes of one bucket that a subscription has not returned
 * @param prefetchBytes the events that one pipeline has read and not begun to merge
 * @param maxOverlappedBytes the largest snapshot whose events may be in memory beside another's of
 *     that size
 * @param cacheBytes the pages that an operator bucket keeps; a further 1/32 of the heap for all,
 *     and {@link #computeSpareCacheBytes}
 */
record BufferLimits(
    long replicaBytes,
    long subscriptionBytes,
    long prefetchBytes,
    long maxOverlappedBytes,
    long cacheBytes) {
  private static final long MAX_SCALED_HEAP_BYTES = 3L << 30;
  private static final long HEAP_BYTES_WITHOUT_SPARE_CACHE = 1L << 30;

  /** A merge waits while its cache allocates one array of this size. */
  private static final long MAX_SPARE_BYTES_PER_BUCKET = 128L << 20;

  static BufferLimits of(Environment environment, Lake lake) {
    return of(environment, lake, 1, 0);
  }

  /** Returns the limits of a node that has a replica of one in {@code shareDivisor} buckets. */
  static BufferLimits of(
      Environment environment, Lake lake, int shareDivisor, long spareCacheBytes) {
    long replicaHeapBytes = environment.heapBytes() / 32 * shareDivisor;
    BucketLayout layout = lake.getBucketLayout();
    int bucketCount = layout.countBuckets() + layout.countOperatorBuckets();
    int operatorCount = Math.max(1, layout.countOperatorBuckets());
    long heapBytes = Math.min(MAX_SCALED_HEAP_BYTES, environment.heapBytes());
    return new BufferLimits(
        Math.min(lake.thresholds().replicaBytes(), replicaHeapBytes / bucketCount),
        Math.min(lake.thresholds().subscriptionBytes(), heapBytes / 64 / bucketCount),
        heapBytes / 64,
        environment.heapBytes() / 32,
        replicaHeapBytes / operatorCount
            + Math.min(MAX_SPARE_BYTES_PER_BUCKET, spareCacheBytes * shareDivisor / operatorCount));
  }

  /**
   * Returns the heap that the operators' caches take in place of rollups. A cached page needs no
   * disk read, and about a twentieth of the memory that its block needs in the page cache.
   */
  static long computeSpareCacheBytes(Environment environment, Member self) {
    return self.hasRole(Member.Role.SERVE)
        ? 0
        : Math.max(0, environment.heapBytes() - HEAP_BYTES_WITHOUT_SPARE_CACHE) / 4;
  }

  /** Returns the size beyond which the events of a snapshot are merged from a local file. */
  long maxSnapshotBytes() {
    return 2 * maxOverlappedBytes;
  }
}
