package io.snaproll.merge;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.EvictingQueue;
import com.google.common.hash.Hashing;
import io.snaproll.lake.SchemaCatalog;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;

/**
 * Compares the changes that the replicas of one bucket send to a subscription, which otherwise
 * takes the first and drops the rest. They are a function of the log, so a difference means that a
 * key index is wrong, and stops the node. The subscription's executor owns it.
 */
final class ReplicaComparison {
  private static final int RETAINED_RANGE_COUNT = 32;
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

  private final SchemaCatalog catalog;
  private final Queue<RangeDigest> recentRanges = EvictingQueue.create(RETAINED_RANGE_COUNT);

  ReplicaComparison(SchemaCatalog catalog) {
    this.catalog = catalog;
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
    source
        .checksums()
        .forEach(
            (position, checksum) ->
                checkState(
                    !other.contains(position)
                        || checksum.equals(other.checksums().get(position))
                        || mayDiffer(position.snapshotId()),
                    "nodes %s and %s computed different changes for bucket_id=%s at snapshot=%s;"
                        + " run `snaproll verify`, and rebuild the derived data",
                    source.nodeId(),
                    other.nodeId(),
                    bucketId,
                    position.snapshotId()));
  }

  /** The changes of an erased view depend on the time of the merge. */
  private boolean mayDiffer(long snapshotId) {
    return ErasedViews.fromCatalog(catalog).getSecondChunkIndex(snapshotId) > 1;
  }
}
