package io.snaproll.merge;

import static java.util.Objects.requireNonNull;

import io.snaproll.cluster.BucketOwners;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.OwnMembership;
import io.snaproll.common.CorruptDataException;
import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Member;
import io.snaproll.lake.Pack;
import io.snaproll.lake.Snapshot;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.merge.index.KeyIndexFactory;
import io.snaproll.runtime.Environment;
import java.io.IOException;
import java.util.Collection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of one bucket on this node: it opens, replaces and destroys the replica, and calls
 * the factory only while no task uses the index. The coordinator thread owns it.
 */
sealed class Bucket permits ChangeRegenerator.ScratchBucket, KeyBucket {
  private static final Logger LOG = LoggerFactory.getLogger(Bucket.class);
  private static final long NO_RESTORE = -1;
  private static final long PEER_DISCOVERY_MILLIS = 3_000;

  /** Replaying one event of the lake costs a bucket as much time as downloading these bytes. */
  private static final long DOWNLOAD_BYTES_PER_EVENT = 100;

  private final MergeContext context;
  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Member self;
  private final OwnMembership ownMembership;
  private final BucketOwners bucketOwners;
  private final KeyIndexFactory factory;
  private final Generation generation;
  private final int bucketId;
  private final long discoveryEndMillis;
  private final Consumer<BucketReplica> openListener;
  private @Nullable BucketReplica replica;
  private long maxRestoreSnapshotId = NO_RESTORE;
  private long nextAttemptMillis = Long.MIN_VALUE;
  private boolean callingFactory;
  private boolean checkingGap;
  private boolean mayHaveLocalIndex = true;
  private boolean mustDiscardLocalIndex;
  private boolean openCancelled;
  private boolean hasCaughtUp;

  /** Set by the task that opens the index, so that its download can be cancelled. */
  private volatile @Nullable KeyIndex openingIndex;

  Bucket(
      MergeContext context,
      KeyIndexFactory factory,
      Generation generation,
      int bucketId,
      Consumer<BucketReplica> openListener) {
    this.context = context;
    this.factory = factory;
    this.generation = generation;
    this.bucketId = bucketId;
    this.openListener = openListener;
    discoveryEndMillis = context.getNowMillis() + PEER_DISCOVERY_MILLIS;
    environment = context.environment();
    lake = context.lake();
    log = context.log();
    self = context.self();
    ownMembership = context.ownMembership();
    bucketOwners = context.bucketOwners();
  }

  @Nullable BucketReplica findReplica() {
    return replica == null || replica.isStopped() ? null : replica;
  }

  int getId() {
    return bucketId;
  }

  /** Returns the last merged snapshot, or -1 without a running replica. */
  long getSnapshotId() {
    BucketReplica running = findReplica();
    return running == null ? -1 : running.getSnapshotId();
  }

  /** Returns {@code Long.MAX_VALUE} if none of {@code buckets} is a running operator bucket. */
  static long findMinOperatorSnapshotId(Collection<? extends Bucket> buckets) {
    long snapshotId = Long.MAX_VALUE;
    for (Bucket bucket : buckets) {
      if (BucketLayout.isOperator(bucket.bucketId) && bucket.getSnapshotId() >= 0) {
        snapshotId = Math.min(snapshotId, bucket.getSnapshotId());
      }
    }
    return snapshotId;
  }

  long getMissingBytes() {
    return replica == null ? 0 : replica.getMissingBytes();
  }

  boolean isOpening() {
    return callingFactory && isAssigned();
  }

  /** Nothing waits for the bucket of an unfinished split. */
  boolean isLagging() {
    return isAssigned()
        && !context.isCaughtUp(getSnapshotId())
        && !lake.getBucketLayout().isPending(bucketId);
  }

  boolean isAssigned() {
    return bucketOwners.getOwnerIds(bucketId).contains(self.nodeId()) || mustReplaceOwners();
  }

  /**
   * A process that started on a lake without room even for an empty object reaches no peer, and the
   * placement cannot change. It then merges the other buckets too.
   */
  private boolean mustReplaceOwners() {
    return !ownMembership.isMember()
        && ownMembership.isActingMember()
        && context.getNowMillis() > discoveryEndMillis
        && bucketOwners.listLiveOwners(bucketId).isEmpty();
  }

  /** Takes the next step toward the placement. */
  void advance() {
    if (replica != null && !replica.isStopped()) {
      hasCaughtUp = hasCaughtUp || context.isCaughtUp(replica.getSnapshotId());
      if (isUnneeded()) {
        replica.stop();
      } else if (replica.hasMissedErasure()) {
        replica.stop();
        maxRestoreSnapshotId = getMaxStartSnapshotId();
        mustDiscardLocalIndex = true;
      } else {
        replica.maintain();
        return;
      }
    }
    if (replica != null && !replica.hasRunningTask()) {
      replica.close();
      handleIndexFailure(replica.getIndexFailure());
      replica = null;
    }
    KeyIndex opening = openingIndex;
    if (opening != null && isUnneeded()) {
      openCancelled = true;
      opening.cancelScans();
    }
    if (replica == null && !callingFactory && context.getNowMillis() >= nextAttemptMillis) {
      if (mustDiscardLocalIndex) {
        destroy();
      } else if (isAssigned()) {
        open();
      } else if (mayHaveLocalIndex && isHandedOver()) {
        maxRestoreSnapshotId = NO_RESTORE;
        destroy();
      }
    }
  }

  /**
   * Rewinds to before {@code position}, unless this replica has or will produce its changes, or the
   * lake has them. The caller repeats a request that arrives at a bad time.
   */
  void regenerate(ChangePosition position) {
    long snapshotId = position.snapshotId();
    BucketReplica checked = replica;
    if (checked != null) {
      checked.recordWaitingSubscriber();
    }
    if (checked == null || checkingGap || !position.isBefore(checked.getAvailableStart())) {
      return;
    }
    checkingGap = true;
    IoTask.submit(
        context.restoreExecutor(),
        context.coordinator(),
        () -> {
          boolean isMissing =
              new ChangeLog(lake, bucketId, BufferLimits.of(environment, lake).replicaBytes())
                      .read(position)
                  == null;
          return () -> {
            checkingGap = false;
            if (isMissing && !checked.isStopped()) {
              LOG.atWarn()
                  .addKeyValue("bucket_id", bucketId)
                  .addKeyValue("snapshot_id", snapshotId)
                  .log("Rewinding a bucket to regenerate its changes");
              checked.stop();
              maxRestoreSnapshotId = snapshotId - 1;
              mustDiscardLocalIndex = true;
            }
          };
        },
        failure -> {
          checkingGap = false;
          context.failureLog().report("read the change log of bucket " + bucketId, failure);
        });
  }

  /**
   * A substitute that is still restoring when the owner returns would only compete with the owner's
   * restore and with its own node's queries. Its files stay until the handover.
   */
  private boolean isUnneeded() {
    return isHandedOver()
        || (!hasCaughtUp
            && !isAssigned()
            && ownMembership.isMember()
            && context.countRestoredOwners(bucketId) > 0);
  }

  /** A node that is not a member keeps its indexes, because it is about to join. */
  boolean isHandedOver() {
    return !isAssigned() && ownMembership.isMember() && context.areOwnersRestored(bucketId);
  }

  /** Returns whether a replica may start from an index that was just opened. */
  boolean acceptIndex(KeyIndex index) {
    return true;
  }

  /** Returns whether neither a replica nor a task uses the index. */
  boolean isClosed() {
    return replica == null && !callingFactory;
  }

  void recordLocalIndex() {
    mayHaveLocalIndex = true;
  }

  boolean isDeleted() {
    return isClosed() && !mayHaveLocalIndex;
  }

  /** Returns the newest snapshot whose checkpoint a new replica may start from. */
  long getMaxStartSnapshotId() {
    return context.getLatestSnapshotId();
  }

  /** A replica that was rewound must pass through every snapshot, for whoever lacks its changes. */
  private long getMaxSkipSnapshotId(long maxRestoredSnapshotId) {
    return maxRestoredSnapshotId == NO_RESTORE || hasCaughtUp ? getMaxStartSnapshotId() : 0;
  }

  private void handleIndexFailure(@Nullable IOException failure) {
    if (failure != null) {
      context.environment().recordJobFailure();
      LOG.atWarn()
          .addKeyValue("bucket_id", bucketId)
          .addKeyValue("error", failure)
          .log("The key index failed");
      nextAttemptMillis = context.getNowMillis() + IoTask.RETRY_DELAY_MILLIS;
      if (failure instanceof CorruptDataException && maxRestoreSnapshotId == NO_RESTORE) {
        maxRestoreSnapshotId = getMaxStartSnapshotId();
        mustDiscardLocalIndex = true;
      }
    }
  }

  /** After a failure, the next attempt continues the download. */
  private void open() {
    openCancelled = false;
    hasCaughtUp = false;
    mayHaveLocalIndex = true;
    long maxSnapshotId = maxRestoreSnapshotId;
    callFactory(
        "open",
        () -> {
          KeyIndex index =
              maxSnapshotId == NO_RESTORE ? openNewestIndex() : restoreIndex(maxSnapshotId);
          return () -> {
            callingFactory = false;
            openingIndex = null;
            if (openCancelled || !acceptIndex(index)) {
              return;
            }
            LOG.atDebug()
                .addKeyValue("bucket_id", bucketId)
                .addKeyValue("snapshot_id", index.getSnapshotId())
                .log("Opened a bucket");
            maxRestoreSnapshotId = NO_RESTORE;
            replica =
                new BucketReplica(
                    context,
                    generation,
                    bucketId,
                    index,
                    () -> getMaxSkipSnapshotId(maxSnapshotId));
            openListener.accept(replica);
          };
        });
  }

  /**
   * Downloads what the local index lacks, unless replaying those events is less work. The input of
   * an operator bucket may have expired instead.
   */
  private KeyIndex openNewestIndex() throws IOException {
    KeyIndex index = openLocalIndex();
    long latestSnapshotId = getMaxStartSnapshotId();
    if (!isFromThisHistory(index)) {
      factory.destroy(bucketId);
      return restoreIndex(latestSnapshotId);
    }
    long checkpointId = generation.openCheckpoints(bucketId).findRestorePoint(latestSnapshotId);
    if (checkpointId > index.getSnapshotId()) {
      index.restore(
          checkpointId,
          BucketLayout.isOperator(bucketId)
              ? Long.MAX_VALUE
              : estimateEventCount(index.getSnapshotId() + 1, checkpointId)
                  * DOWNLOAD_BYTES_PER_EVENT);
    }
    return index;
  }

  private KeyIndex restoreIndex(long maxSnapshotId) throws IOException {
    KeyIndex index = openLocalIndex();
    index.restore(maxSnapshotId, Long.MAX_VALUE);
    return index;
  }

  private KeyIndex openLocalIndex() throws IOException {
    KeyIndex index = factory.open(bucketId);
    openingIndex = index;
    return index;
  }

  /** Counts each pack that overlaps the range in full, because a replay fetches all of it. */
  private long estimateEventCount(long firstSnapshotId, long lastSnapshotId) {
    LakeState state = log.getState();
    long eventCount = 0;
    for (long id = firstSnapshotId; id <= lastSnapshotId; id++) {
      // In this order: a snapshot leaves the state only after it has been packed.
      Snapshot snapshot = state.findSnapshot(id);
      Pack pack = state.findPack(id);
      if (pack != null) {
        eventCount += pack.files().stream().mapToLong(EventFile::rowCount).sum();
        id = pack.lastSnapshotId();
      } else {
        eventCount += EventPrefetcher.countRows(requireNonNull(snapshot));
      }
    }
    return eventCount;
  }

  private boolean isFromThisHistory(KeyIndex local) throws IOException {
    try {
      return HistoryAnchor.matches(local, lake, log.getState());
    } catch (CorruptDataException e) {
      return false;
    }
  }

  private void destroy() {
    callFactory(
        "delete",
        () -> {
          factory.destroy(bucketId);
          return () -> {
            callingFactory = false;
            mayHaveLocalIndex = false;
            mustDiscardLocalIndex = false;
          };
        });
  }

  private void callFactory(String verb, IoTask task) {
    callingFactory = true;
    IoTask.submit(
        context.restoreExecutor(),
        context.coordinator(),
        task,
        failure -> {
          callingFactory = false;
          openingIndex = null;
          nextAttemptMillis = context.getNowMillis() + IoTask.RETRY_DELAY_MILLIS;
          context.failureLog().report(verb + " the index of bucket " + bucketId, failure);
        });
  }
}
