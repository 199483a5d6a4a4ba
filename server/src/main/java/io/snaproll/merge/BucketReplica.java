package io.snaproll.merge;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.snaproll.change.Changes;
import io.snaproll.common.CorruptDataException;
import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.Command;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import io.snaproll.lake.SchemaHistory;
import io.snaproll.merge.index.IndexCheckpoints;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.merge.index.LostRunException;
import io.snaproll.schema.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An open index with its overlay and tail. A flush writes the change log segment before the rows,
 * so a replay from any index state regenerates every change that is not durable. During an
 * unfinished merge it writes only the segment. The coordinator thread owns it and runs at most one
 * merge, flush, large compaction, download and checkpoint at a time.
 */
final class BucketReplica {
  private static final Logger LOG = LoggerFactory.getLogger(BucketReplica.class);
  private static final long FLUSH_INTERVAL_MILLIS = 5_000;

  /** Bounds the runs that a lookup probes while compaction lags: at this many, flushes wait. */
  private static final int MAX_PENDING_COMPACTION_COUNT = 32;

  /** Snapshots that change nothing get no segment of their own until they are this many. */
  private static final long MAX_UNFLUSHED_EMPTY_SNAPSHOT_COUNT = 4_096;

  /** Reads the entries of {@code merger}, which are at {@code snapshotId}. */
  interface Read {
    void run(BucketMerger merger, long snapshotId) throws IOException;
  }

  private enum MergeState {
    FINISHED,
    HAS_INPUT,
    /** An operator bucket has consumed a part of a snapshot's input. */
    AWAITING_INPUT
  }

  private final MergeContext context;
  private final Generation generation;
  private final int bucketId;
  private final KeyIndex index;
  private final Merger merger;
  private final LongSupplier maxSkipSnapshotId;
  private final BucketEntries entries;
  private final ChangeLog changeLog;
  private final ChangeTail tail;
  private final BucketSplitter splitter;
  private final LongAdder staleEventCount = new LongAdder();

  /** Whoever clears it ends the task: its thread, or a stop while it waits behind other buckets. */
  private final AtomicBoolean isLargeCompactionQueued = new AtomicBoolean();

  private int bucketCount;
  private @Nullable Membership membership;
  private long bufferBytes;
  private ChangePosition durableEnd;

  /** The lake has the changes up to here, also those that the other replica has written. */
  private ChangePosition loggedEnd;

  private MergeState mergeState = MergeState.FINISHED;

  /** The end of the last range that had an oversized chunk; see {@link Changes#isOversized}. */
  private ChangePosition oversizedEnd;

  private long unsealedChangeBytes;
  private long nextFlushMillis;
  private long nextCheckpointMillis;
  private long nextDownloadMillis = Long.MIN_VALUE;
  private long missingBytes;
  private int pendingCompactionCount;
  private int pendingReportCount;
  private boolean compactingLargeRuns;
  private boolean diskBound;
  private boolean merging;
  private boolean reading;
  private boolean flushing;
  private boolean checkpointing;
  private boolean downloading;
  private boolean stopped;
  private boolean hasWaitingSubscriber;
  private @Nullable IOException indexFailure;

  BucketReplica(
      MergeContext context,
      Generation generation,
      int bucketId,
      KeyIndex index,
      LongSupplier maxSkipSnapshotId) {
    this.generation = generation;
    this.maxSkipSnapshotId = maxSkipSnapshotId;
    this.context = context;
    this.bucketId = bucketId;
    this.index = index;
    merger =
        isOperator()
            ? new OperatorMerger(
                context.lake(),
                context.environment(),
                context::computeReplicaLimits,
                context.backfillSteps(),
                bucketId,
                index)
            : new BucketMerger(
                context.lake(), context.backfillSteps(), bucketId, index, staleEventCount);
    changeLog = new ChangeLog(context.lake(), bucketId);
    entries = merger.getEntries();
    long emptySnapshotId =
        isOperator() ? context.lake().getBucketLayout().getStartSnapshotId(bucketId) : 0;
    tail = new ChangeTail(bucketId, Math.max(index.getSnapshotId(), emptySnapshotId));
    durableEnd = tail.getStart();
    loggedEnd = durableEnd;
    oversizedEnd = durableEnd;
    splitter = new BucketSplitter(context, bucketId);
    updateBucketCount();
    nextFlushMillis = computeNextFlushMillis();
    nextCheckpointMillis =
        generation.isPending()
            ? Long.MIN_VALUE
            : computeNextMillis(context.checkpointIntervalMillis(), 0);
    missingBytes = index.getMissingBytes();
    if (missingBytes > 0) {
      LOG.atInfo()
          .addKeyValue("bucket_id", bucketId)
          .addKeyValue("missing_bytes", missingBytes)
          .log("Merging while the key index downloads");
    }
    // An index loads its filters when it compacts.
    startCompaction();
  }

  int getBucketId() {
    return bucketId;
  }

  /** Returns the newest snapshot whose checkpoint may replace this replica if its input expires. */
  long getMaxSkipSnapshotId() {
    return maxSkipSnapshotId.getAsLong();
  }

  private boolean isOperator() {
    return BucketLayout.isOperator(bucketId);
  }

  OperatorSizes.@Nullable BucketSizes findOperatorSizes() {
    return merger instanceof OperatorMerger operators ? operators.findSizes() : null;
  }

  ChangeTail tail() {
    return tail;
  }

  /**
   * Returns the position from which subscribers get the changes even if the lake has lost its
   * segments.
   */
  ChangePosition getAvailableStart() {
    return context.purpose() == MergeContext.Purpose.LIVE ? tail.getStart() : durableEnd;
  }

  /** Returns the last merged snapshot. */
  long getSnapshotId() {
    return tail.getLastSnapshotId();
  }

  /** Returns whether merging must wait for a flush. Not valid during a merge. */
  boolean isFull() {
    return countFlushableBytes() >= bufferBytes;
  }

  boolean hasUnflushedOversizedChunk() {
    return durableEnd.isBefore(oversizedEnd);
  }

  /** Returns whether the last merge needs {@link #resumeMerges}. */
  boolean hasInput() {
    return mergeState == MergeState.HAS_INPUT;
  }

  boolean hasUnfinishedMerge() {
    return mergeState != MergeState.FINISHED;
  }

  /** Returns the size of the overlay that a flush is writing. */
  long getSealedBytes() {
    return entries.getSealedBytes();
  }

  /** A subscriber needs changes that no other replica and no segment has. */
  void recordWaitingSubscriber() {
    hasWaitingSubscriber = true;
  }

  /** Records that the lake has a new segment from {@code start} to {@code end}. */
  void recordSegment(ChangePosition start, ChangePosition end) {
    if (!loggedEnd.isBefore(start) && loggedEnd.isBefore(end)) {
      loggedEnd = end;
    }
  }

  boolean hasWaitingSubscriber() {
    return hasWaitingSubscriber;
  }

  boolean isFlushing() {
    return flushing;
  }

  /** Returns whether the last merge waited for the disk. */
  boolean isDiskBound() {
    return diskBound;
  }

  /** Returns the bytes of the index that only the lake has. */
  long getMissingBytes() {
    return missingBytes;
  }

  long estimateIndexBytes() {
    return index.estimateEntryBytes();
  }

  /** Like {@link BucketMerger#readRow}; null during a merge, or if it would wait for the lake. */
  @Nullable List<@Nullable String> tryReadRow(int tableId, byte[] key) {
    if (merging || reading || hasUnfinishedMerge() || missingBytes > 0) {
      return null;
    }
    try {
      return ((BucketMerger) merger).readRow(tableId, key, getSnapshotId());
    } catch (IOException e) {
      fail(e);
      return null;
    } catch (UncheckedIOException e) {
      fail(requireNonNull(e.getCause()));
      return null;
    }
  }

  /** Runs {@code read} on a worker, unless a merge or another read uses the entries. */
  boolean tryStartRead(Read read) {
    if (merging || reading || hasUnfinishedMerge()) {
      return false;
    }
    reading = true;
    long snapshotId = getSnapshotId();
    IoTask.submit(
        missingBytes > 0 ? context.lazyMergeExecutor() : context.liveWorkers().mergeExecutor(),
        context.coordinator(),
        () -> {
          try {
            read.run((BucketMerger) merger, snapshotId);
          } catch (UncheckedIOException e) {
            throw requireNonNull(e.getCause());
          }
          return () -> reading = false;
        },
        failure -> {
          reading = false;
          fail(failure);
        });
    return true;
  }

  /** Returns whether merging must wait for {@link #tryStartRead}'s task. */
  boolean isReading() {
    return reading;
  }

  /** Starts no further task, and ends the long ones. */
  void stop() {
    stopped = true;
    index.cancelScans();
    if (isLargeCompactionQueued.getAndSet(false)) {
      compactingLargeRuns = false;
    }
  }

  /** Frees the disk space of a stopped replica that has no running task. */
  void close() {
    entries.close();
  }

  boolean isStopped() {
    return stopped;
  }

  boolean hasRunningTask() {
    return merging
        || reading
        || flushing
        || checkpointing
        || downloading
        || compactingLargeRuns
        || pendingCompactionCount > 0;
  }

  /** Returns the failure of the local index that stopped this replica, if any. */
  @Nullable IOException getIndexFailure() {
    return indexFailure;
  }

  /**
   * Prepares {@link #resumeMerges} for consecutive {@code snapshots}, which include the next one.
   */
  void beginMerge(List<SnapshotEvents> snapshots) {
    int firstIndex = Iterables.indexOf(snapshots, next -> next.snapshotId() > getSnapshotId());
    var _ = ((BucketMerger) merger).beginMerge(snapshots.subList(firstIndex, snapshots.size()));
    mergeState = MergeState.HAS_INPUT;
  }

  /** Like {@link #beginMerge}, for an operator bucket. */
  void addInput(OperatorMerger.Input input) {
    ((OperatorMerger) merger).addInput(input);
    mergeState = MergeState.HAS_INPUT;
  }

  /**
   * Returns a task for a worker, which continues the merges of {@code replicas} in turn until one
   * yields, so that only one holds buffers. The task returns the step that publishes the changes on
   * the coordinator.
   */
  static Supplier<Runnable> resumeMerges(List<BucketReplica> replicas) {
    replicas.forEach(replica -> replica.merging = true);
    return () -> {
      List<Runnable> results = new ArrayList<>();
      for (BucketReplica replica : replicas) {
        results.add(replica.runMerge());
        if (replica.merger.hasInput()) {
          break;
        }
      }
      return () -> {
        replicas.forEach(replica -> replica.merging = false);
        results.forEach(Runnable::run);
      };
    };
  }

  private Runnable runMerge() {
    try {
      long diskReadCount = entries.getDiskReadCount();
      ChangeRange range = merger.resume();
      if (!merger.isFinished()) {
        entries.limitBackfillEntries(2 * bufferBytes, context.environment().temporaryDirectory());
      }
      List<Command> reports = merger.listReports(range.end().snapshotId() - 1);
      return () -> {
        mergeState =
            merger.isFinished()
                ? MergeState.FINISHED
                : merger.hasInput() ? MergeState.HAS_INPUT : MergeState.AWAITING_INPUT;
        long staleCount = staleEventCount.sumThenReset();
        if (generation.publishes(range.start().snapshotId())) {
          context.staleEventCount().add(staleCount);
          proposeReports(reports);
        }
        diskBound = entries.getDiskReadCount() > diskReadCount;
        tail.append(range, context.getNowMillis());
        unsealedChangeBytes += range.estimateSizeBytes();
        if (range.chunks().stream()
            .anyMatch(chunk -> Changes.isOversized(chunk.changes().length))) {
          oversizedEnd = range.end();
        }
      };
    } catch (IOException e) {
      return () -> fail(e);
    } catch (UncheckedIOException e) {
      return () -> fail(requireNonNull(e.getCause()));
    }
  }

  /** Starts the flush, the download and the checkpoint that are due. */
  void maintain() {
    scheduleErasure();
    updateBucketCount();
    long nowMillis = context.getNowMillis();
    tail.trim(durableEnd, bufferBytes, nowMillis);
    if (!merging && !reading) {
      entries.releaseWrittenOverlay();
    }
    if (!merging
        && !reading
        && !flushing
        && pendingCompactionCount < MAX_PENDING_COMPACTION_COUNT
        && isFlushDue(nowMillis)) {
      flushing = true;
      nextFlushMillis = computeNextFlushMillis();
      unsealedChangeBytes = 0;
      ChangeRange range = requireNonNull(tail.read(durableEnd, Long.MAX_VALUE));
      if (hasUnfinishedMerge()) {
        writeSegment(range, () -> flushing = false);
      } else {
        entries.sealOverlay(context.log().getState().getLatest(), 2 * bufferBytes);
        writeSegment(range, () -> writeIndex(range.end().snapshotId() - 1));
      }
    }
    if (missingBytes > 0
        && !downloading
        && nowMillis >= nextDownloadMillis
        && !context.shouldYieldToShards(bucketId)) {
      startDownload();
    }
    if (context.purpose() == MergeContext.Purpose.LIVE
        && !checkpointing
        && nowMillis >= nextCheckpointMillis) {
      nextCheckpointMillis = computeNextMillis(context.checkpointIntervalMillis(), 0);
      // Without events, no flush repeats a removal of a view's entries that lacked free space.
      if (context.lake().schema().version() > 0) {
        startLargeCompaction();
      }
      List<Member> owners = context.listCheckpointWriters(bucketId);
      // The first checkpoint of a new bucket uploads every run.
      boolean awaitsDownload =
          missingBytes > 0 && context.lake().getBucketLayout().isPending(bucketId);
      // Whichever owner has the index of a new generation uploads it, if the lake has none.
      boolean isFirstOwner = owners.indexOf(context.self()) == 0;
      if ((isFirstOwner || generation.isPending()) && !awaitsDownload) {
        startCheckpoint(isFirstOwner);
      }
    }
  }

  /** Returns whether the index has values that the event files are losing, or have lost. */
  boolean hasMissedErasure() {
    return index.getErasureCount() < getErasures().countRequired();
  }

  private void scheduleErasure() {
    Erasures erasures = getErasures();
    if (erasures.phase() == Erasures.Phase.KEY_INDEX) {
      Table table = context.lake().schema().tables().get(erasures.last().tableId());
      index.scheduleErasure(
          new KeyIndex.PendingErasure(
              erasures.count(),
              erasures.startSnapshotId(),
              // Only dropped views read an erased column, and a compaction removes their pages.
              () ->
                  isOperator()
                      ? (_, value) -> value
                      : BucketEraser.createRewriter(table, erasures, index)));
    }
  }

  private Erasures getErasures() {
    return context.lake().catalog().getErasures();
  }

  @SuppressWarnings("ReferenceEquality") // An equal membership only costs a computation.
  private void updateBucketCount() {
    BucketLayout layout = context.lake().getBucketLayout();
    int newCount = layout.countBuckets() + layout.countOperatorBuckets();
    Membership current = context.log().getState().getMembership();
    if (newCount != bucketCount || current != membership) {
      bucketCount = newCount;
      membership = current;
      bufferBytes = context.computeReplicaLimits().replicaBytes();
    }
  }

  /** A report that is skipped or lost comes again with the next merge. */
  private void proposeReports(List<Command> reports) {
    if (pendingReportCount == 0) {
      pendingReportCount = reports.size();
      for (Command report : reports) {
        context.proposer().propose(report, _ -> context.coordinator().execute(this::finishReport));
      }
    }
  }

  /** An idle lake has no next merge, and a restatement advances only once it is reported. */
  private void finishReport() {
    if (--pendingReportCount == 0 && merger instanceof OperatorMerger operators) {
      context.scheduleRetry(
          () -> {
            if (!merging && !stopped) {
              proposeReports(operators.listReports(getSnapshotId()));
            }
          });
    }
  }

  /** Each bucket has a phase of its own in the interval, which spreads the work over time. */
  private long computeNextMillis(long intervalMillis, long offsetMillis) {
    long phaseMillis = offsetMillis + intervalMillis * bucketId / bucketCount;
    long nowMillis = context.getNowMillis();
    return nowMillis + intervalMillis - Math.floorMod(nowMillis - phaseMillis, intervalMillis);
  }

  /**
   * A checkpoint holds only flushed rows, so flushes are at least as frequent. The owners take
   * turns, or both would write the same changes at once.
   */
  private long computeNextFlushMillis() {
    long intervalMillis = Math.min(FLUSH_INTERVAL_MILLIS, context.checkpointIntervalMillis());
    boolean isSecondOwner =
        context.bucketOwners().getOwnerIds(bucketId).indexOf(context.self().nodeId()) > 0;
    return computeNextMillis(intervalMillis, isSecondOwner ? intervalMillis / 2 : 0);
  }

  private long countFlushableBytes() {
    return unsealedChangeBytes
        + (hasUnfinishedMerge() ? 0 : entries.getOverlay().estimateSizeBytes());
  }

  private boolean isFlushDue(long nowMillis) {
    // No subscriber reads the tail of a regeneration.
    long maxEmptyCount =
        context.purpose() == MergeContext.Purpose.LIVE ? MAX_UNFLUSHED_EMPTY_SNAPSHOT_COUNT : 1;
    boolean hasWork =
        countFlushableBytes() > 0
            || hasUnflushedSchemaChange()
            || (delaysErasure() && getSnapshotId() >= durableEnd.snapshotId())
            || getSnapshotId() + 1 - durableEnd.snapshotId() >= maxEmptyCount;
    boolean endsGeneration =
        getSnapshotId() == generation.findLastSnapshotId()
            && getSnapshotId() >= durableEnd.snapshotId();
    return isFull()
        || endsGeneration
        || hasUnflushedOversizedChunk()
        || (hasWork && nowMillis >= nextFlushMillis);
  }

  /** A compaction frees the entries of a dropped view only if its last run has the drop. */
  private boolean hasUnflushedSchemaChange() {
    SchemaHistory history = context.lake().catalog().getVersions().history();
    long changeId = history.getFirstSnapshotId(history.changes().size());
    return durableEnd.snapshotId() <= changeId && changeId <= getSnapshotId();
  }

  /** The checkpoints of an operator bucket also retain the change logs that it reads. */
  private boolean delaysErasure() {
    Erasures.Phase phase = getErasures().phase();
    return isOperator() ? phase != Erasures.Phase.COMPLETE : phase == Erasures.Phase.KEY_INDEX;
  }

  private void writeSegment(ChangeRange range, Runnable onDurable) {
    if (stopped) {
      flushing = false;
      return;
    }
    // The last snapshot is written in any case, so a segment ends where each run does.
    long loggedId = Math.min(loggedEnd.snapshotId(), range.end().snapshotId() - 1) - 1;
    ChangeRange published = range.selectAfter(Math.max(generation.findStartSnapshotId(), loggedId));
    IoTask.submit(
        context.flushExecutor(),
        context.coordinator(),
        () -> {
          if (published != null) {
            changeLog.write(published);
          }
          return () -> {
            durableEnd = range.end();
            recordSegment(range.start(), range.end());
            if (published != null) {
              announceSegment(published);
            }
            onDurable.run();
          };
        },
        failure -> {
          context.failureLog().report("write the change log of bucket " + bucketId, failure);
          context.scheduleRetry(() -> writeSegment(range, onDurable));
        });
  }

  private void announceSegment(ChangeRange range) {
    for (Member owner : context.bucketOwners().listLiveOwners(bucketId)) {
      if (!owner.equals(context.self())) {
        context
            .transport()
            .send(owner, new ChangeMessages.SegmentWritten(bucketId, range.start(), range.end()));
      }
    }
  }

  private void writeIndex(long snapshotId) {
    IoTask.submit(
        context.flushExecutor(),
        context.coordinator(),
        () -> {
          entries.writeSealedOverlay(snapshotId);
          return () -> {
            flushing = false;
            startCompaction();
          };
        },
        failure -> {
          flushing = false;
          fail(failure);
        });
  }

  private void startCompaction() {
    pendingCompactionCount++;
    IoTask.submit(
        context.compactionExecutor(),
        context.coordinator(),
        () -> {
          index.compact(KeyIndex.Tier.SMALL);
          return () -> {
            pendingCompactionCount--;
            startLargeCompaction();
          };
        },
        failure -> {
          pendingCompactionCount--;
          handleBackgroundFailure("compact", failure);
        });
  }

  private void startLargeCompaction() {
    if (stopped || compactingLargeRuns) {
      return;
    }
    compactingLargeRuns = true;
    isLargeCompactionQueued.set(true);
    IoTask.submit(
        context.largeCompactionExecutor(),
        context.coordinator(),
        () -> {
          if (isLargeCompactionQueued.getAndSet(false)) {
            index.compact(KeyIndex.Tier.LARGE);
          }
          return () -> compactingLargeRuns = false;
        },
        failure -> {
          compactingLargeRuns = false;
          handleBackgroundFailure("compact", failure);
        });
  }

  private void startDownload() {
    downloading = true;
    IoTask.submit(
        context.downloadExecutor(),
        context.coordinator(),
        () -> {
          index.downloadNextBlocks();
          return () -> {
            downloading = false;
            missingBytes = index.getMissingBytes();
            if (missingBytes == 0) {
              LOG.atInfo().addKeyValue("bucket_id", bucketId).log("Downloaded the key index");
            }
          };
        },
        failure -> {
          downloading = false;
          nextDownloadMillis = context.getNowMillis() + IoTask.RETRY_DELAY_MILLIS;
          handleBackgroundFailure("download", failure);
        });
  }

  private void startCheckpoint(boolean isFirstOwner) {
    checkpointing = true;
    IndexCheckpoints checkpoints = generation.openCheckpoints(bucketId);
    IoTask.submit(
        context.checkpointExecutor(),
        context.coordinator(),
        () -> {
          long storedId = checkpoints.findSnapshotId(Long.MAX_VALUE);
          if (index.getSnapshotId() > storedId && (isFirstOwner || storedId == 0)) {
            index.checkpoint();
          }
          long sizeBytes = index.estimateEntryBytes();
          return () -> {
            checkpointing = false;
            if (!isOperator()) {
              splitter.proposeDueStep(sizeBytes);
            }
          };
        },
        failure -> {
          checkpointing = false;
          handleBackgroundFailure("checkpoint", failure);
        });
  }

  private void handleBackgroundFailure(String verb, IOException failure) {
    if (failure instanceof CorruptDataException || failure instanceof LostRunException) {
      fail(failure);
    } else if (!stopped) {
      context.failureLog().report(verb + " the index of bucket " + bucketId, failure);
    }
  }

  private void fail(IOException failure) {
    if (!stopped && !(failure instanceof CorruptDataException)) {
      context.recordIndexFailure();
    }
    stop();
    if (!(indexFailure instanceof CorruptDataException)) {
      indexFailure = failure;
    }
  }
}
