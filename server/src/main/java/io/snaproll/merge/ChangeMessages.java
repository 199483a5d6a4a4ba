package io.snaproll.merge;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.snaproll.cluster.Message;
import java.util.List;

/** The stream from a merge node or a relay to a subscription. */
final class ChangeMessages {
  private ChangeMessages() {}

  /**
   * @param readsLake whether the subscription already knows that a tail starts too late for it
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record BucketRequest(int bucketId, ChangePosition position, boolean readsLake) {}

  /** A tail that starts after the requested position. */
  record TrimmedTail(int bucketId, ChangePosition start) {}

  /**
   * Replaces the subscription's earlier fetch. The merge node replies each time it has new chunks,
   * until a reply ends the fetch.
   *
   * @param shardIds the words of a BitSet
   */
  record FetchChunks(
      long subscriptionId, long requestId, long[] shardIds, List<BucketRequest> buckets)
      implements Message {}

  /** Restarts the limits of a fetch, which spares a distant subscriber the pause between two. */
  record RenewFetch(long subscriptionId, long requestId) implements Message {}

  /** Continues where the previous reply to the same fetch ended. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record ChunksFetched(
      long subscriptionId,
      long requestId,
      List<ChangeRange> ranges,
      List<TrimmedTail> trimmedTails,
      boolean endsFetch)
      implements Message {
    @Override
    public boolean usesBulkConnection() {
      return true;
    }
  }

  /**
   * A fetch by a process that cannot write to the lake, and so cannot prove that it shares the
   * recipient's store. Changes depend on the log alone, so it gets those up to its last snapshot,
   * in one reply, if the recipient's log has that snapshot too.
   */
  record FetchCommonChunks(FetchChunks request, long lastSnapshotId, long commitTimeMillis)
      implements Message {
    @Override
    public boolean requiresSameStore() {
      return false;
    }
  }

  record CommonChunksFetched(ChunksFetched reply) implements Message {
    @Override
    public boolean usesBulkConnection() {
      return true;
    }

    @Override
    public boolean requiresSameStore() {
      return false;
    }
  }

  /** Tells the other owners of a bucket that they need not write these changes to the lake. */
  record SegmentWritten(int bucketId, ChangePosition start, ChangePosition end)
      implements Message {}

  /** Asks a merge node for its part of a {@link SnapshotSums}. */
  record BuildSums(long snapshotId) implements Message {}

  record RegenerateChunks(int bucketId, ChangePosition position, long lastSnapshotId)
      implements Message {}
}
