package io.snaproll.merge;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides whether replicas wait for the download of their indexes, and whether they afterwards skip
 * to the checkpoints that were written meanwhile. Their replay then does not grow with the size of
 * the indexes. The coordinator thread owns it.
 */
final class DownloadWaits {
  /** Under a minute at 100 MB/s. A regeneration has a reader that waits for it. */
  private static final long MAX_REGENERATION_BYTES = 4L << 30;

  /** After a shorter part of the checkpoint interval, the replay costs less than reopening. */
  private static final int MIN_SKIPPED_INTERVAL_DIVISOR = 3;

  /** By then a new process has the reports of its peers. */
  private static final long DISCOVERY_MILLIS = 1_000;

  private final MergeContext context;
  private final long discoveryEndMillis;

  /** By stage, the wait that ended in the last skip, until its replicas have begun to merge. */
  private final Map<Integer, Long> skippedMillisByStage = new HashMap<>();

  DownloadWaits(MergeContext context) {
    this.context = context;
    discoveryEndMillis = context.getNowMillis() + DISCOVERY_MILLIS;
  }

  /**
   * Lookups in the lake load the store and the processors that commits need, and slow the download
   * that ends them. They gain nothing while another replica is ahead, even if that one lags.
   */
  boolean shouldWait(List<BucketReplica> replicas) {
    long missingBytes = sumMissingBytes(replicas);
    return missingBytes > 0
        && (isLive() || missingBytes <= MAX_REGENERATION_BYTES)
        && replicas.stream().noneMatch(BucketReplica::hasWaitingSubscriber)
        && replicas.stream().allMatch(this::mayHaveLaterReplica);
  }

  private boolean mayHaveLaterReplica(BucketReplica replica) {
    int bucketId = replica.getBucketId();
    return context.hasRestoredOwner(bucketId, replica.getSnapshotId())
        || (context.getNowMillis() < discoveryEndMillis
            && context.bucketOwners().getOwnerIds(bucketId).size() > 1);
  }

  /**
   * Called once before a replay begins or continues. Returns whether {@code replicas} should be
   * opened again instead.
   */
  boolean finishWait(int stage, List<BucketReplica> replicas, long waitMillis) {
    Long previousMillis = skippedMillisByStage.remove(stage);
    boolean maySkip =
        isLive()
            && waitMillis >= context.checkpointIntervalMillis() / MIN_SKIPPED_INTERVAL_DIVISOR
            && replicas.stream().allMatch(DownloadWaits::maySkipSnapshots);
    if (!maySkip || sumMissingBytes(replicas) > 0) {
      return maySkip;
    }
    // Downloads that do not shrink would never end.
    if (previousMillis != null && waitMillis > previousMillis / 2) {
      return false;
    }
    skippedMillisByStage.put(stage, waitMillis);
    return true;
  }

  private boolean isLive() {
    return context.purpose() == MergeContext.Purpose.LIVE;
  }

  private static boolean maySkipSnapshots(BucketReplica replica) {
    return !replica.hasWaitingSubscriber()
        && replica.getMaxSkipSnapshotId() > replica.getSnapshotId();
  }

  private static long sumMissingBytes(List<BucketReplica> replicas) {
    return replicas.stream().mapToLong(BucketReplica::getMissingBytes).sum();
  }
}
