package io.snaproll.merge;

import io.snaproll.cluster.Message;
import java.util.List;

/** The stream from a merge node to a subscription. Arrays are indexed by bucket id. */
final class ChangeMessages {
  /** The next snapshot id of a bucket whose buffer is full, or that another node supplies. */
  static final long NOT_REQUESTED = Long.MAX_VALUE;

  private ChangeMessages() {}

  /**
   * Replaces the subscription's earlier fetch. The merge node replies each time it has news, until
   * a reply ends the fetch.
   *
   * @param shardIds the words of a BitSet
   * @param readsLake whether the subscription already knows that a tail starts too late for it
   */
  record FetchChanges(
      long subscriptionId,
      long requestId,
      long[] shardIds,
      long[] nextSnapshotIds,
      boolean[] readsLake)
      implements Message {}

  /**
   * Continues where the previous reply to the same fetch ended.
   *
   * @param trimmedSnapshotIds the last snapshot before the tail; 0 for a bucket that the node lacks
   */
  record ChangesFetched(
      long subscriptionId,
      long requestId,
      List<ChangeRange> ranges,
      long[] trimmedSnapshotIds,
      boolean endsFetch)
      implements Message {
    @Override
    public boolean usesBulkConnection() {
      return true;
    }
  }

  record RegenerateChanges(int bucketId, long snapshotId) implements Message {}
}
