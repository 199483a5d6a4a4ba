package io.snaproll.merge;

import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.Message;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.lake.Restoration;
import io.snaproll.merge.index.KeyBatch;
import io.snaproll.schema.RowBatch;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads the current row of a key from a replica of its bucket, on any node. An attempt that gets no
 * row within its timeout is repeated on the next replica. Thread-safe.
 */
public final class RowLookups {
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final long ATTEMPT_TIMEOUT_MILLIS = 200;
  private static final int MAX_OPEN_COUNT = 256;

  record LookUpRow(long requestId, int tableId, byte[] key, long minSnapshotId)
      implements Message {}

  /** {@code values} has the text of each column at the snapshot, and is empty without a row. */
  public record FoundRow(long requestId, long snapshotId, List<@Nullable String> values)
      implements Message {}

  private final Cluster cluster;
  private final Map<Long, CompletableFuture<FoundRow>> resultsById = new ConcurrentHashMap<>();

  public RowLookups(Cluster cluster) {
    this.cluster = cluster;
    cluster.transport().register(FoundRow.class, Runnable::run, (_, row) -> completeLookup(row));
  }

  /** Looks up the key of the first row of {@code keyRows}, at {@code minSnapshotId} or later. */
  public CompletableFuture<FoundRow> lookUpRow(RowBatch keyRows, long minSnapshotId) {
    Restoration loss = cluster.lake().config().findLoss(minSnapshotId);
    if (loss != null) {
      throw new RequestException(ErrorCode.SNAPSHOT_EXPIRED, loss.describeLoss(minSnapshotId));
    }
    if (resultsById.size() >= MAX_OPEN_COUNT) {
      throw new RequestException(
          ErrorCode.OVERLOADED, "this node has " + MAX_OPEN_COUNT + " open row lookups");
    }
    LookUpRow request =
        new LookUpRow(
            cluster.environment().nextRandomLong(),
            keyRows.table().id(),
            new KeyEncoder(keyRows.table()).encode(keyRows, 0).toByteArray(),
            minSnapshotId);
    CompletableFuture<FoundRow> result = new CompletableFuture<>();
    resultsById.put(request.requestId, result);
    sendAttempt(request, result, 0);
    return result.whenComplete((_, _) -> resultsById.remove(request.requestId));
  }

  static int computeBucketId(Lake lake, byte[] key, long snapshotId) {
    BucketLayout layout = lake.getBucketLayout();
    return layout.computeBucketId(
        KeyBatch.computeHash(key, 0, key.length), layout.countActiveBuckets(snapshotId));
  }

  private void sendAttempt(LookUpRow request, CompletableFuture<FoundRow> result, int index) {
    if (result.isDone()) {
      return;
    }
    if (index == MAX_ATTEMPT_COUNT) {
      result.completeExceptionally(
          RequestException.unavailable(
              "no merge node answered for the key at min_snapshot=" + request.minSnapshotId));
      return;
    }
    int bucketId = computeBucketId(cluster.lake(), request.key, cluster.state().getLatest().id());
    List<Member> owners = MergeContext.listLiveOwners(cluster, bucketId);
    if (!owners.isEmpty()) {
      cluster.transport().send(owners.get(index % owners.size()), request);
    }
    cluster
        .environment()
        .schedule(
            ATTEMPT_TIMEOUT_MILLIS, Runnable::run, () -> sendAttempt(request, result, index + 1));
  }

  private void completeLookup(FoundRow row) {
    CompletableFuture<FoundRow> result = resultsById.get(row.requestId);
    if (result != null) {
      result.complete(row);
    }
  }
}
