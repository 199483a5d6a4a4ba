package io.snaproll.merge;

import io.snaproll.cluster.LogFollower;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.runtime.Environment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one bucket that a subscription has received and not yet returned, without a hole.
 * It reads the change log when a replica's tail starts too late, or when no replica answers. A
 * relay's tail may start after the end of the change log, so only a merge node can prove a gap. The
 * subscription's executor owns it.
 */
final class BucketBuffer {
  private static final long LAKE_READ_DELAY_MILLIS = 500;

  private final ChangeSubscription.Context context;
  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final int bucketId;
  private final Runnable lakeReadListener;
  private final ChangeLog changeLog;
  private final long maxSizeBytes;
  private final Deque<ChangeChunk> chunks = new ArrayDeque<>();
  private long sizeBytes;
  private ChangePosition end;
  private ChangePosition takenEnd;
  private ChangePosition latestTailStart;
  private ChangePosition relayTailStart;
  private ChangePosition bypassEnd;
  private @Nullable ChangePosition missingPosition;
  private long nextLakeReadMillis;
  private boolean readingLake;

  BucketBuffer(
      ChangeSubscription.Context context,
      int bucketId,
      long firstSnapshotId,
      Runnable lakeReadListener) {
    this.context = context;
    this.bucketId = bucketId;
    this.lakeReadListener = lakeReadListener;
    environment = context.environment();
    lake = context.lake();
    log = context.log();
    changeLog = new ChangeLog(lake, bucketId, BufferLimits.of(environment, lake).replicaBytes());
    maxSizeBytes = BufferLimits.of(environment, lake).subscriptionBytes();
    end = ChangePosition.startOf(firstSnapshotId);
    takenEnd = end;
    latestTailStart = end;
    relayTailStart = end;
    bypassEnd = end;
    delayLakeRead();
  }

  int getBucketId() {
    return bucketId;
  }

  /** Returns the position of the first change that has not arrived. */
  ChangePosition getEnd() {
    return end;
  }

  boolean isFull() {
    return sizeBytes >= maxSizeBytes;
  }

  /** Returns whether some replica has dropped the next changes from its tail. */
  boolean needsLake() {
    return end.isBefore(latestTailStart);
  }

  boolean isBehindRelay() {
    return end.isBefore(relayTailStart);
  }

  /** Returns whether the next changes were found neither on the relay nor in the lake. */
  boolean needsMergeNode() {
    return end.isBefore(bypassEnd);
  }

  boolean hasGap() {
    return end.equals(missingPosition);
  }

  boolean hasPermanentGap() {
    return hasGap()
        && (LegacySegmentReader.isLegacyPosition(end)
            || ErasedViews.fromCatalog(lake.catalog()).isObsolete(end));
  }

  /** Returns whether the oldest chunk is of {@code snapshotId} and has {@code endsSnapshot}. */
  boolean hasChunk(long snapshotId, boolean endsSnapshot) {
    ChangeChunk chunk = chunks.peekFirst();
    return chunk != null
        && chunk.position().snapshotId() == snapshotId
        && chunk.endsSnapshot() == endsSnapshot;
  }

  /** Removes the oldest chunk and returns its changes. */
  byte[] takeChunk() {
    ChangeChunk chunk = chunks.removeFirst();
    sizeBytes -= chunk.estimateSizeBytes();
    return chunk.changes();
  }

  /** Removes all chunks, and returns the range since the previous call. */
  ChangeRange takeRange() {
    ChangeRange range = new ChangeRange(bucketId, takenEnd, end, List.copyOf(chunks));
    chunks.clear();
    sizeBytes = 0;
    takenEnd = end;
    return range;
  }

  /** Appends the new part of {@code range}, if that continues the buffer. */
  void add(ChangeRange range) {
    if (isFull() || !range.continues(end)) {
      return;
    }
    for (ChangeChunk chunk : range.chunks()) {
      if (!chunk.position().isBefore(end)) {
        chunks.addLast(chunk);
        sizeBytes += chunk.estimateSizeBytes();
      }
    }
    end = range.end();
    delayLakeRead();
  }

  /** Records that a replica's tail starts at {@code tailStart}. */
  void recordTrim(ChangePosition tailStart) {
    if (!needsLake() && end.isBefore(tailStart)) {
      nextLakeReadMillis = Long.MIN_VALUE;
    }
    if (latestTailStart.isBefore(tailStart)) {
      latestTailStart = tailStart;
    }
  }

  void recordRelayTrim(ChangePosition tailStart) {
    if (!isBehindRelay() && end.isBefore(tailStart)) {
      nextLakeReadMillis = Long.MIN_VALUE;
    }
    relayTailStart = tailStart;
  }

  /** {@code extraDelayMillis} applies unless a source has dropped the next changes. */
  void readLakeIfDue(long extraDelayMillis) {
    boolean isTrimmed = needsLake() || isBehindRelay();
    if (!isTrimmed && end.snapshotId() > log.getState().getLatest().id()) {
      delayLakeRead();
    } else if (!readingLake
        && !isFull()
        && environment.monotonicMillis() - (isTrimmed ? 0 : extraDelayMillis)
            >= nextLakeReadMillis) {
      if (isTrimmed || !areOwnersMergingNextSnapshot()) {
        readLake(end, needsLake());
      } else {
        delayLakeRead();
      }
    }
  }

  /**
   * The lake cannot have that snapshot then. When the buckets are slow, listings by every
   * subscription would overload the store, and so slow the commits too.
   */
  private boolean areOwnersMergingNextSnapshot() {
    List<Member> owners = context.bucketOwners().listLiveOwners(bucketId);
    return owners.size() == context.bucketOwners().getOwnerIds(bucketId).size()
        && owners.stream()
                .mapToLong(owner -> context.peers().getMergeProgress(owner).getSnapshotId(bucketId))
                .max()
                .orElse(-1)
            == end.snapshotId() - 1;
  }

  /** A miss proves a gap only if the position had been trimmed before the listing began. */
  private void readLake(ChangePosition position, boolean wasTrimmed) {
    readingLake = true;
    IoTask.submit(
        context.readExecutor(),
        context.executor(),
        () -> {
          ChangeRange range = changeLog.read(position);
          if (range == null) {
            return () -> handleMiss(position, wasTrimmed);
          }
          ChangeRange retained = range.retainShards(context.shardIds(), lake.config().shardCount());
          return () -> {
            readingLake = false;
            add(retained);
            nextLakeReadMillis = Long.MIN_VALUE;
            lakeReadListener.run();
          };
        },
        failure -> {
          readingLake = false;
          bypassEnd = relayTailStart;
          delayLakeRead();
          context.failureLog().report("read the change log of bucket " + bucketId, failure);
        });
  }

  private void handleMiss(ChangePosition position, boolean wasTrimmed) {
    readingLake = false;
    delayLakeRead();
    bypassEnd = relayTailStart;
    if (wasTrimmed) {
      missingPosition = position;
      lakeReadListener.run();
    }
  }

  private void delayLakeRead() {
    nextLakeReadMillis = environment.monotonicMillis() + LAKE_READ_DELAY_MILLIS;
  }
}
