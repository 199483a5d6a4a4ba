package io.snaproll.query.coordinate;

import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.Message;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Member;
import io.snaproll.query.execute.PartialResult;
import io.snaproll.query.plan.KeyPartition;
import io.snaproll.query.plan.Query;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import io.snaproll.runtime.WorkLimits;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Both ends of a read of another node's shards: one request and one reply, or a cancellation. The
 * read runs in its owner's share of that node. Thread-safe.
 */
final class RemoteReads {
  private static final int BULK_REPLY_BYTES = 64 * 1024;

  /** The view ids tell a view from an earlier or later one of the same name. */
  record ReadShards(
      long requestId,
      List<String> queryTexts,
      List<Integer> viewIds,
      KeyPartition partition,
      long[] shardIds,
      long snapshotId,
      String owner,
      MemoryPool pool)
      implements Message {}

  record CancelRead(long requestId) implements Message {}

  private record ReadId(Member sender, long requestId) {}

  record ShardsRead(
      long requestId, List<byte[]> partialResults, @Nullable ErrorCode errorCode, String detail)
      implements Message {
    @Override
    public boolean usesBulkConnection() {
      return partialResults.stream().mapToLong(bytes -> bytes.length).sum() > BULK_REPLY_BYTES;
    }
  }

  private final Cluster cluster;
  private final ReadableViews views;
  private final LocalReader localReader;
  private final Executor executor;
  private final Map<ReadId, RequestContext> contextsById = new ConcurrentHashMap<>();
  private final Map<Long, CompletableFuture<List<byte[]>>> pendingById = new ConcurrentHashMap<>();

  /** Starts at a random value, so that a reply to an earlier process matches no request. */
  private final AtomicLong nextRequestId;

  RemoteReads(Cluster cluster, ReadableViews views, LocalReader localReader) {
    this.cluster = cluster;
    this.views = views;
    this.localReader = localReader;
    nextRequestId = new AtomicLong(cluster.environment().nextRandomLong());
    executor = cluster.environment().createExecutor("remote-read", 1);
    cluster.transport().register(ReadShards.class, Runnable::run, this::serve);
    cluster.transport().register(CancelRead.class, Runnable::run, this::cancel);
    cluster.transport().register(ShardsRead.class, Runnable::run, (_, reply) -> complete(reply));
  }

  /** Requests encoded partial results. The request is cancelled when {@code context} ends. */
  CompletableFuture<List<byte[]>> read(
      Member member,
      List<Query> queries,
      BitSet shardIds,
      long snapshotId,
      RequestContext context) {
    long requestId = nextRequestId.incrementAndGet();
    CompletableFuture<List<byte[]>> reply = new CompletableFuture<>();
    pendingById.put(requestId, reply);
    var _ = reply.whenComplete((_, _) -> pendingById.remove(requestId));
    List<String> queryTexts = queries.stream().map(Query::text).toList();
    cluster
        .transport()
        .send(
            member,
            new ReadShards(
                requestId,
                queryTexts,
                listViewIds(queries),
                queries.getFirst().partition(),
                shardIds.toLongArray(),
                snapshotId,
                context.getOwner(),
                context.getPool()));
    context.addCancelListener(
        cause -> {
          if (reply.completeExceptionally(cause)) {
            cluster.transport().send(member, new CancelRead(requestId));
          }
        });
    return reply;
  }

  static List<PartialResult> decode(List<Query> queries, List<byte[]> encoded, WorkLimits limits) {
    return IntStream.range(0, queries.size())
        .mapToObj(i -> PartialResult.decode(queries.get(i), encoded.get(i), limits))
        .toList();
  }

  private void serve(Member sender, ReadShards request) {
    RequestContext context =
        new RequestContext(
            cluster.environment(), cluster.memory(), request.pool(), request.owner());
    ReadId id = new ReadId(sender, request.requestId());
    contextsById.put(id, context);
    var _ =
        readLocally(request, context)
            .thenApply(results -> results.stream().map(result -> result.encode(context)).toList())
            .handle(
                (encoded, failure) -> {
                  if (failure == null) {
                    return new ShardsRead(request.requestId(), encoded, null, "");
                  }
                  RequestException refusal = RequestException.from(failure);
                  return new ShardsRead(
                      request.requestId(), List.of(), refusal.code(), refusal.detail());
                })
            .thenAccept(reply -> cluster.transport().send(sender, reply))
            .whenComplete(
                (_, _) -> {
                  contextsById.remove(id, context);
                  context.close();
                });
  }

  private void cancel(Member sender, CancelRead request) {
    RequestContext context = contextsById.get(new ReadId(sender, request.requestId()));
    if (context != null) {
      context.close();
    }
  }

  private CompletableFuture<List<PartialResult>> readLocally(
      ReadShards request, RequestContext context) {
    List<Query> queries;
    try {
      queries =
          request.queryTexts().stream()
              .map(views.getParser()::parse)
              .map(query -> query.restrictTo(request.partition()))
              .toList();
    } catch (RequestException e) {
      queries = List.of();
    }
    if (!listViewIds(queries).equals(request.viewIds())) {
      return CompletableFuture.failedFuture(
          RequestException.unavailable(
              "node " + cluster.self().nodeId() + " has another version of the schema"));
    }
    // The cancellation may be lost, or its sender may fail.
    CoordinatedRead.setTimeout(context, queries.getFirst().options());
    return localReader.read(
        queries, BitSet.valueOf(request.shardIds()), request.snapshotId(), executor, context);
  }

  private static List<Integer> listViewIds(List<Query> queries) {
    return queries.stream().map(query -> query.view().id()).toList();
  }

  private void complete(ShardsRead reply) {
    CompletableFuture<List<byte[]>> pending = pendingById.get(reply.requestId());
    if (pending == null) {
      return;
    }
    if (reply.errorCode() == null) {
      pending.complete(reply.partialResults());
    } else {
      pending.completeExceptionally(new RequestException(reply.errorCode(), reply.detail()));
    }
  }
}
