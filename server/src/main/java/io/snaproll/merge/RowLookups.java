package io.snaproll.merge;

import io.snaproll.cluster.BucketOwners;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Message;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Transport;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import io.snaproll.lake.Restoration;
import io.snaproll.lake.Snapshot;
import io.snaproll.merge.index.KeyBatch;
import io.snaproll.runtime.Environment;
import io.snaproll.schema.RowBatch;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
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

  /**
   * A lookup between processes that cannot prove that they share a store, because one started on a
   * read-only lake. Rows depend on the log alone, so the recipient answers at {@code
   * lastSnapshotId} or earlier, if its own log has that snapshot and the same leader.
   */
  record LookUpCommonRow(
      LookUpRow request, long lastSnapshotId, long commitTimeMillis, @Nullable Member leader)
      implements Message {
    @Override
    public boolean requiresSameStore() {
      return false;
    }
  }

  record FoundCommonRow(FoundRow row) implements Message {
    @Override
    public boolean requiresSameStore() {
      return false;
    }
  }

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Transport transport;
  private final Peers peers;
  private final Member self;
  private final BucketOwners bucketOwners;
  private final Map<Long, CompletableFuture<FoundRow>> resultsById = new ConcurrentHashMap<>();

  public RowLookups(
      Environment environment,
      Lake lake,
      LogFollower log,
      Transport transport,
      Peers peers,
      Member self,
      BucketOwners bucketOwners) {
    this.environment = environment;
    this.lake = lake;
    this.log = log;
    this.transport = transport;
    this.peers = peers;
    this.self = self;
    this.bucketOwners = bucketOwners;
    transport.register(FoundRow.class, Runnable::run, (_, row) -> completeLookup(row));
    transport.register(
        FoundCommonRow.class, Runnable::run, (_, found) -> completeLookup(found.row));
  }

  /** Looks up the key of the first row of {@code keyRows}, at {@code minSnapshotId} or later. */
  public CompletableFuture<FoundRow> lookUpRow(RowBatch keyRows, long minSnapshotId) {
    Restoration loss = lake.config().findLoss(minSnapshotId);
    if (loss != null) {
      throw new RequestException(ErrorCode.SNAPSHOT_EXPIRED, loss.describeLoss(minSnapshotId));
    }
    if (resultsById.size() >= MAX_OPEN_COUNT) {
      throw new RequestException(
          ErrorCode.OVERLOADED, "this node has " + MAX_OPEN_COUNT + " open row lookups");
    }
    LookUpRow request =
        new LookUpRow(
            environment.nextRandomLong(),
            keyRows.table().id(),
            new KeyEncoder(keyRows.table()).encode(keyRows, 0).toByteArray(),
            minSnapshotId);
    CompletableFuture<FoundRow> result = new CompletableFuture<>();
    resultsById.put(request.requestId, result);
    sendAttempt(request, 0);
    return result.whenComplete((_, _) -> resultsById.remove(request.requestId));
  }

  static int computeBucketId(Lake lake, byte[] key, long snapshotId) {
    BucketLayout layout = lake.getBucketLayout();
    return layout.computeBucketId(
        KeyBatch.computeHash(key, 0, key.length), layout.countActiveBuckets(snapshotId));
  }

  /** The timer does not refer to the result, whose row it would keep on the heap. */
  private void sendAttempt(LookUpRow request, int index) {
    CompletableFuture<FoundRow> result = resultsById.get(request.requestId);
    if (result == null || result.isDone()) {
      return;
    }
    if (index == MAX_ATTEMPT_COUNT) {
      result.completeExceptionally(
          RequestException.unavailable(
              "no merge node answered for the key at min_snapshot=" + request.minSnapshotId));
      return;
    }
    int bucketId = computeBucketId(lake, request.key, log.getState().getLatest().id());
    List<Member> owners = bucketOwners.listLiveOwners(bucketId);
    if (owners.isEmpty()) {
      sendCommonLookup(request, bucketId, index);
    } else {
      transport.send(owners.get(index % owners.size()), request);
    }
    environment.schedule(
        ATTEMPT_TIMEOUT_MILLIS, Runnable::run, () -> sendAttempt(request, index + 1));
  }

  /** This node is a candidate too: it merges all buckets if it started on a read-only lake. */
  private void sendCommonLookup(LookUpRow request, int bucketId, int attemptIndex) {
    Membership membership = log.getState().getMembership();
    List<Member> candidates =
        Stream.concat(membership.bucketOwners().get(bucketId).stream(), Stream.of(self.nodeId()))
            .map(membership::findMember)
            .filter(Objects::nonNull)
            .map(peers::resolveProcess)
            .toList();
    if (!candidates.isEmpty()) {
      Snapshot latest = log.getState().getLatest();
      transport.send(
          candidates.get(attemptIndex % candidates.size()),
          new LookUpCommonRow(
              request, latest.id(), latest.commitTimeMillis(), log.getState().getLeader()));
    }
  }

  private void completeLookup(FoundRow row) {
    CompletableFuture<FoundRow> result = resultsById.get(row.requestId);
    if (result != null) {
      result.complete(row);
    }
  }
}
