package io.snaproll.merge;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.EvictingQueue;
import com.google.common.hash.Hashing;
import io.snaproll.cluster.LogFollower;
import io.snaproll.lake.Lake;
import io.snaproll.runtime.Environment;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.Executor;

/**
 * Compares the changes that the replicas of one bucket send to a subscription, which otherwise
 * takes the first and drops the rest. They are a function of the log, so a difference means that a
 * key index is wrong, and stops the node. The subscription's executor owns it.
 */
final class ReplicaComparison {
  private static final int RETAINED_RANGE_COUNT = 32;
  private static final long SYNC_RETRY_DELAY_MILLIS = 100;
  private static final Comparator<ChangePosition> POSITION_ORDER =
      Comparator.comparingLong(ChangePosition::snapshotId)
          .thenComparingInt(ChangePosition::chunkIndex);

  private record RangeDigest(
      String nodeId,
      ChangePosition start,
      ChangePosition end,
      NavigableMap<ChangePosition, Integer> checksums) {
    boolean contains(ChangePosition position) {
      return !position.isBefore(start) && position.isBefore(end);
    }
  }

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Executor executor;
  private final Queue<RangeDigest> recentRanges = EvictingQueue.create(RETAINED_RANGE_COUNT);

  ReplicaComparison(Environment environment, Lake lake, LogFollower log, Executor executor) {
    this.environment = environment;
    this.lake = lake;
    this.log = log;
    this.executor = executor;
  }

  /** Throws if {@code range} differs from a recent one where the two overlap. */
  void checkRange(String nodeId, ChangeRange range) {
    RangeDigest digest =
        new RangeDigest(nodeId, range.start(), range.end(), new TreeMap<>(POSITION_ORDER));
    for (ChangeChunk chunk : range.chunks()) {
      digest.checksums().put(chunk.position(), Hashing.crc32c().hashBytes(chunk.changes()).asInt());
    }
    for (RangeDigest earlier : recentRanges) {
      if (earlier.start().isBefore(digest.end()) && digest.start().isBefore(earlier.end())) {
        checkChunks(range.bucketId(), earlier, digest);
        checkChunks(range.bucketId(), digest, earlier);
      }
    }
    recentRanges.add(digest);
  }

  private void checkChunks(int bucketId, RangeDigest source, RangeDigest other) {
    for (Map.Entry<ChangePosition, Integer> chunk : source.checksums().entrySet()) {
      long snapshotId = chunk.getKey().snapshotId();
      if (other.contains(chunk.getKey())
          && !chunk.getValue().equals(other.checksums().get(chunk.getKey()))
          && !mayDiffer(snapshotId)) {
        String message =
            ("nodes %s and %s computed different changes for bucket_id=%d at snapshot=%d;"
                    + " run `snaproll verify`, and rebuild the derived data")
                .formatted(source.nodeId(), other.nodeId(), bucketId, snapshotId);
        // No erasure affects the views of a retained snapshot.
        long retentionMillis = lake.config().snapshotRetentionMillis();
        checkState(!log.wasNewestWithin(snapshotId, retentionMillis), "%s", message);
        checkAfterSync(snapshotId, message);
      }
    }
  }

  /** A sender may have read an erasure that this node has not. */
  private void checkAfterSync(long snapshotId, String message) {
    log.sync(
        isCurrent -> {
          if (isCurrent) {
            executor.execute(() -> checkState(mayDiffer(snapshotId), "%s", message));
          } else {
            environment.schedule(
                SYNC_RETRY_DELAY_MILLIS, executor, () -> checkAfterSync(snapshotId, message));
          }
        });
  }

  /** The changes of an erased view depend on the time of the merge. */
  private boolean mayDiffer(long snapshotId) {
    return ErasedViews.fromCatalog(lake.catalog()).getSecondChunkIndex(snapshotId) > 1;
  }
}
