package io.snaproll.merge.index;

import io.snaproll.lake.BucketLayout;

/**
 * The keys of a bucket at one snapshot. After a split its older runs have other keys too, with
 * outdated rows.
 */
public record KeyRange(BucketLayout layout, int activeBucketCount, int activeBucketId) {
  public static KeyRange ofBucket(BucketLayout layout, int bucketId, long snapshotId) {
    return new KeyRange(
        layout,
        layout.countActiveBuckets(snapshotId),
        layout.findActiveBucketId(bucketId, snapshotId));
  }

  public boolean containsHash(long keyHash) {
    return layout.computeBucketId(keyHash, activeBucketCount) == activeBucketId;
  }
}
