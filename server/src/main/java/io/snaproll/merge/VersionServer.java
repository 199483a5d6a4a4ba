package io.snaproll.merge;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.lake.Member;
import io.snaproll.merge.VersionLookups.FoundVersions;
import io.snaproll.merge.VersionLookups.LookUpVersions;
import io.snaproll.merge.index.KeyBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link VersionLookups} between two merges of a replica, on the merge threads. A request
 * that it cannot answer soon is dropped. The coordinator thread owns it.
 */
final class VersionServer {
  private static final long MAX_PENDING_BYTES = Runtime.getRuntime().maxMemory() / 32;
  private static final long MAX_WAIT_MILLIS = 2 * VersionLookups.ATTEMPT_TIMEOUT_MILLIS;

  private record Pending(Member sender, LookUpVersions request, long deadlineMillis) {}

  private final MergeContext context;
  private final IntFunction<@Nullable BucketReplica> replicasByBucketId;
  private final List<Pending> pendingLookups = new ArrayList<>();
  private long pendingBytes;

  VersionServer(MergeContext context, IntFunction<@Nullable BucketReplica> replicasByBucketId) {
    this.context = context;
    this.replicasByBucketId = replicasByBucketId;
    context.transport().register(LookUpVersions.class, context.coordinator(), this::addLookup);
  }

  void answerPendingLookups() {
    pendingLookups.removeIf(
        pending -> {
          boolean isDone = tryAnswer(pending) || context.getNowMillis() > pending.deadlineMillis;
          pendingBytes -= isDone ? pending.request.keys().length : 0;
          return isDone;
        });
  }

  private void addLookup(Member sender, LookUpVersions request) {
    if (pendingBytes < MAX_PENDING_BYTES) {
      pendingBytes += request.keys().length;
      pendingLookups.add(new Pending(sender, request, context.getNowMillis() + MAX_WAIT_MILLIS));
    }
  }

  /** A bucket that owns a key at the latest snapshot has its row at every earlier one too. */
  private boolean tryAnswer(Pending pending) {
    LookUpVersions request = pending.request;
    BucketReplica replica = replicasByBucketId.apply(request.bucketId());
    long latestId = context.getLatestSnapshotId();
    return replica != null
        && replica.getSnapshotId() >= request.minSnapshotId()
        && context.lake().getBucketLayout().countActiveBuckets(latestId)
            == request.activeBucketCount()
        && replica.tryStartRead(
            (merger, snapshotId) -> {
              ByteWriter versions = new ByteWriter();
              merger.readVersions(
                  request.tableId(),
                  decodeKeys(request.keys()),
                  snapshotId,
                  version -> VersionLookups.writeVersion(version, versions));
              context
                  .transport()
                  .send(
                      pending.sender,
                      new FoundVersions(request.requestId(), versions.toByteArray()));
            });
  }

  private static KeyBatch decodeKeys(byte[] encoded) {
    KeyBatch keys = new KeyBatch(1, encoded.length);
    for (ByteReader reader = new ByteReader(encoded); reader.hasRemaining(); ) {
      byte[] key = reader.readBytes();
      keys.add(key, key.length, KeyBatch.computeHash(key, 0, key.length));
    }
    return keys;
  }
}
