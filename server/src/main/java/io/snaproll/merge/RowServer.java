package io.snaproll.merge;

import io.snaproll.cluster.Message;
import io.snaproll.cluster.Transport;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.merge.RowLookups.FoundCommonRow;
import io.snaproll.merge.RowLookups.FoundRow;
import io.snaproll.merge.RowLookups.LookUpCommonRow;
import io.snaproll.merge.RowLookups.LookUpRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link RowLookups} between two merges, when a replica is at exactly one snapshot. A
 * request that it cannot answer soon is dropped. The coordinator thread owns it.
 */
final class RowServer {
  private static final int MAX_PENDING_COUNT = 64;
  private static final long MAX_WAIT_MILLIS = 1_000;

  private record Pending(
      Member sender,
      LookUpRow request,
      long maxSnapshotId,
      Function<FoundRow, Message> replyFactory,
      long deadlineMillis) {}

  private final MergeContext context;
  private final IntFunction<@Nullable BucketReplica> replicasByBucketId;
  private final List<Pending> pendingLookups = new ArrayList<>();

  RowServer(MergeContext context, IntFunction<@Nullable BucketReplica> replicasByBucketId) {
    this.context = context;
    this.replicasByBucketId = replicasByBucketId;
    Transport transport = context.transport();
    transport.register(
        LookUpRow.class,
        context.coordinator(),
        (sender, request) -> addLookup(sender, request, Long.MAX_VALUE, row -> row));
    transport.register(LookUpCommonRow.class, context.coordinator(), this::addCommonLookup);
  }

  void answerPendingLookups() {
    pendingLookups.removeIf(
        pending -> context.getNowMillis() > pending.deadlineMillis || tryAnswer(pending));
  }

  private void addCommonLookup(Member sender, LookUpCommonRow lookup) {
    if (MergeContext.hasSnapshot(context.log(), lookup.lastSnapshotId(), lookup.commitTimeMillis())
        && Objects.equals(context.log().getState().getLeader(), lookup.leader())) {
      addLookup(sender, lookup.request(), lookup.lastSnapshotId(), FoundCommonRow::new);
    }
  }

  private void addLookup(
      Member sender,
      LookUpRow request,
      long maxSnapshotId,
      Function<FoundRow, Message> replyFactory) {
    if (pendingLookups.size() < MAX_PENDING_COUNT) {
      pendingLookups.add(
          new Pending(
              sender,
              request,
              maxSnapshotId,
              replyFactory,
              context.getNowMillis() + MAX_WAIT_MILLIS));
    }
  }

  /** Returns false if {@code pending} may still be answered later. */
  private boolean tryAnswer(Pending pending) {
    LookUpRow request = pending.request;
    Lake lake = context.lake();
    int bucketId = RowLookups.computeBucketId(lake, request.key(), context.getLatestSnapshotId());
    BucketReplica replica = replicasByBucketId.apply(bucketId);
    if (replica == null) {
      return false;
    }
    long snapshotId = replica.getSnapshotId();
    if (snapshotId > pending.maxSnapshotId) {
      return true;
    }
    if (snapshotId < request.minSnapshotId() || !context.isCaughtUp(snapshotId)) {
      return false;
    }
    List<@Nullable String> values = replica.tryReadRow(request.tableId(), request.key());
    if (values != null) {
      context
          .transport()
          .send(
              pending.sender,
              pending.replyFactory.apply(new FoundRow(request.requestId(), snapshotId, values)));
    }
    return values != null;
  }
}
