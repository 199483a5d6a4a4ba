package io.snaproll.merge;

import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Message;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Transport;
import io.snaproll.lake.Member;
import io.snaproll.runtime.Environment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Asks the merge nodes how large their operator buckets are, on any node. State belongs to its
 * executor.
 */
public final class OperatorSizes {
  private static final long TIMEOUT_MILLIS = 1_000;

  /** {@code sizes} is the input of {@link io.snaproll.dataflow.ArrangementSize#decodeAll}. */
  public record BucketSizes(int bucketId, long snapshotId, byte[] sizes) {}

  record FetchOperatorSizes(long requestId) implements Message {}

  record FoundOperatorSizes(long requestId, List<BucketSizes> buckets) implements Message {
    @Override
    public boolean usesBulkConnection() {
      return true;
    }
  }

  private static final class Request {
    final CompletableFuture<Map<Integer, BucketSizes>> result = new CompletableFuture<>();
    final Map<Integer, BucketSizes> sizesByBucketId = new HashMap<>();
    int missingReplyCount;
  }

  private final Environment environment;
  private final LogFollower log;
  private final Transport transport;
  private final Peers peers;
  private final Executor executor;
  private final Map<Long, Request> requestsById = new HashMap<>();

  /** {@code executor} has one thread, which also completes the results. */
  public OperatorSizes(
      Environment environment,
      LogFollower log,
      Transport transport,
      Peers peers,
      Executor executor) {
    this.environment = environment;
    this.log = log;
    this.transport = transport;
    this.peers = peers;
    this.executor = executor;
    transport.register(FoundOperatorSizes.class, executor, (_, reply) -> addReply(reply));
  }

  /** Returns the newest sizes of each bucket that has a replica which replies in time. */
  public CompletableFuture<Map<Integer, BucketSizes>> fetchSizes() {
    Request request = new Request();
    executor.execute(() -> sendRequest(request));
    return request.result;
  }

  private void sendRequest(Request request) {
    long requestId = environment.nextRandomLong();
    requestsById.put(requestId, request);
    for (Member member : log.getState().getMembership().members()) {
      if (member.hasRole(Member.Role.MERGE)) {
        request.missingReplyCount++;
        transport.send(peers.resolveProcess(member), new FetchOperatorSizes(requestId));
      }
    }
    environment.schedule(TIMEOUT_MILLIS, executor, () -> finishRequest(requestId));
  }

  private void addReply(FoundOperatorSizes reply) {
    Request request = requestsById.get(reply.requestId());
    if (request == null) {
      return;
    }
    for (BucketSizes bucket : reply.buckets()) {
      request.sizesByBucketId.merge(
          bucket.bucketId(),
          bucket,
          (first, second) -> first.snapshotId() >= second.snapshotId() ? first : second);
    }
    if (--request.missingReplyCount == 0) {
      finishRequest(reply.requestId());
    }
  }

  private void finishRequest(long requestId) {
    Request request = requestsById.remove(requestId);
    if (request != null) {
      request.result.complete(request.sizesByBucketId);
    }
  }
}
