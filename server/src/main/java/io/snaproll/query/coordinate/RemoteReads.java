package io.snaproll.query.coordinate;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.google.common.collect.Lists;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Message;
import io.snaproll.cluster.Transport;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Member;
import io.snaproll.query.coordinate.ChunkedReply.ReplyChunk;
import io.snaproll.query.execute.PartialResult;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.KeyPartition;
import io.snaproll.query.plan.Query;
import io.snaproll.rollup.SliceIndex;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import io.snaproll.runtime.WorkLimits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Both ends of a read of another node's shards: one request and one reply, or a cancellation. A
 * message costs more than a tile, so the requests of one event-loop iteration share one, or under
 * load those of some milliseconds, and so do their replies. A cheap read runs in the thread that
 * receives it, and a scan in its owner's share of that node. Thread-safe.
 *
 * <p>The transport drops messages behind a full send buffer. A large reply therefore stays on the
 * node that computed it, and the requester fetches one chunk at a time. A scan without progress
 * sends a probe, which detects a lost chunk, request or small reply.
 */
final class RemoteReads {
  private static final int BULK_REPLY_BYTES = 64 * 1024;
  private static final int MAX_BATCH_SIZE = 32;
  private static final long MIN_REFETCH_DELAY_MILLIS = 1_000;
  private static final long MAX_REFETCH_DELAY_MILLIS = 8_000;
  private static final long REPLY_IDLE_TIMEOUT_MILLIS = 20_000;

  /** Keeps a {@link ReadUnknown} from overtaking the reply that has just ended its request. */
  private static final long UNKNOWN_REQUEST_DELAY_MILLIS = 500;

  /** A batch waits this long at most for an event-loop iteration to end, if more requests come. */
  private static final long MAX_ITERATION_WAIT_MILLIS = 4;

  /** The view id tells a view from an earlier or later one of the same name. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record EncodedPart(String queryText, int viewId, long[] shardIds, boolean whole) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Request(
      long requestId,
      List<EncodedPart> parts,
      KeyPartition partition,
      long snapshotId,
      String owner,
      MemoryPool pool) {}

  /** A {@link PartialResult}, or the JSON of a final result, which the client gets unchanged. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record EncodedResult(boolean json, int rowCount, byte[] bytes) {
    static EncodedResult encode(QueryPart.Result part, WorkLimits limits) {
      return switch (part) {
        case QueryPart.Partial(PartialResult result) -> {
          byte[] bytes = result.encode(limits);
          yield new EncodedResult(false, PartialResult.readRowCount(bytes), bytes);
        }
        case QueryPart.Final(QueryResult result) -> {
          limits.reserve(2 * result.estimateJsonBytes());
          ByteBuf json = Unpooled.buffer(Math.toIntExact(result.estimateJsonBytes()));
          result.writeJson(json);
          yield new EncodedResult(
              true, result.rowCount(), ByteBufUtil.getBytes(json, 0, json.readableBytes(), false));
        }
      };
    }

    QueryPart.Result decode(Query query, WorkLimits limits) {
      return json
          ? new QueryPart.Final(QueryResult.ofEncodedJson(query, bytes, rowCount))
          : new QueryPart.Partial(PartialResult.decode(query, bytes, limits));
    }
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Reply(
      long requestId, List<EncodedResult> results, @Nullable ErrorCode errorCode, String detail) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record ReadShards(List<Request> requests) implements Message {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record ShardsRead(List<Reply> replies) implements Message {}

  record FetchReplyChunk(long requestId, long offset) implements Message {}

  record ProbeReply(FetchReplyChunk fetch) implements Message {}

  /** Follows the chunk on its connection, so a chunk that has not arrived before it was lost. */
  record ReplyProbed(FetchReplyChunk fetch) implements Message {
    @Override
    public boolean usesBulkConnection() {
      return true;
    }
  }

  /**
   * Answers a fetch or probe if the request or its small reply was lost, or its large reply has
   * expired.
   */
  record ReadUnknown(long requestId) implements Message {}

  /** Also releases a large reply whose last chunk has arrived. */
  record CancelRead(long requestId) implements Message {}

  private record ReadId(long senderIncarnation, long requestId) {}

  private record PendingRead(
      Member member,
      boolean isTile,
      long startMillis,
      Download download,
      Supplier<CompletableFuture<List<EncodedResult>>> retry,
      CompletableFuture<List<EncodedResult>> results) {}

  /** The received prefix of a large reply. */
  private static final class Download {
    private final WorkLimits limits;
    private @Nullable ChunkedReply reply;
    private long offset;

    Download(WorkLimits limits) {
      this.limits = limits;
    }

    synchronized long getOffset() {
      return offset;
    }

    /** Returns the possibly incomplete reply, or null if {@code chunk} is a duplicate. */
    synchronized @Nullable ChunkedReply appendChunk(ReplyChunk chunk) {
      if (chunk.offset() != offset) {
        return null;
      }
      if (reply == null) {
        reply = ChunkedReply.allocateResults(chunk.headers(), limits);
      }
      reply.writeChunk(chunk);
      offset += chunk.bytes().length;
      if (offset == reply.countBytes()) {
        // The caller reserves the results of a complete reply, whatever its size.
        limits.release(offset);
      }
      return reply;
    }
  }

  private record RetainedReply(ChunkedReply reply, AtomicBoolean recentlyFetched) {}

  private record Batch(long startMillis, List<Request> requests) {}

  private final Environment environment;
  private final MemoryAccount memoryAccount;
  private final LogFollower log;
  private final Transport transport;
  private final Member self;
  private final ReadableViews views;
  private final LocalReader localReader;
  private final CoarseTimer timer;
  private final Executor executor;
  private final PeerLoad peerLoad = new PeerLoad();
  private final Map<ReadId, RequestContext> contextsById = new ConcurrentHashMap<>();
  private final Map<ReadId, RetainedReply> retainedById = new ConcurrentHashMap<>();
  private final Map<Long, PendingRead> pendingById = new ConcurrentHashMap<>();

  /** The requests that are not sent yet. It is its own lock. */
  private final Map<Member, Batch> batchesByMember = new HashMap<>();

  /** Starts at a random value, so that a reply to an earlier process matches no request. */
  private final AtomicLong nextRequestId;

  RemoteReads(
      Environment environment,
      MemoryAccount memoryAccount,
      LogFollower log,
      Transport transport,
      Member self,
      ReadableViews views,
      LocalReader localReader,
      CoarseTimer timer) {
    this.timer = timer;
    this.environment = environment;
    this.memoryAccount = memoryAccount;
    this.log = log;
    this.transport = transport;
    this.self = self;
    this.views = views;
    this.localReader = localReader;
    nextRequestId = new AtomicLong(environment.nextRandomLong());
    executor = environment.createExecutor("remote-read", 1);
    transport.register(ReadShards.class, Runnable::run, this::serveBatch);
    transport.register(CancelRead.class, Runnable::run, this::cancelRead);
    transport.register(FetchReplyChunk.class, Runnable::run, this::serveChunk);
    transport.register(ProbeReply.class, Runnable::run, this::serveProbe);
    transport.register(ReplyProbed.class, Runnable::run, this::refetchLostChunk);
    transport.register(ReplyChunk.class, Runnable::run, this::receiveChunk);
    transport.register(
        ReadUnknown.class, Runnable::run, (_, unknown) -> retryRead(unknown.requestId()));
    transport.register(
        ShardsRead.class, Runnable::run, (_, batch) -> batch.replies().forEach(this::completeRead));
  }

  /**
   * Requests the result of each of {@code parts}, once {@code callerExecutor} has run its queued
   * tasks. The request is cancelled when {@code context} ends.
   */
  CompletableFuture<List<EncodedResult>> read(
      Member member,
      List<QueryPart> parts,
      long snapshotId,
      boolean isTile,
      Executor callerExecutor,
      RequestContext context) {
    long requestId = nextRequestId.incrementAndGet();
    CompletableFuture<List<EncodedResult>> reply = new CompletableFuture<>();
    peerLoad.recordStart(member);
    pendingById.put(
        requestId,
        new PendingRead(
            member,
            isTile,
            environment.monotonicMillis(),
            new Download(context),
            () -> read(member, parts, snapshotId, isTile, callerExecutor, context),
            reply));
    List<EncodedPart> encodedParts = new ArrayList<>(parts.size());
    for (QueryPart part : parts) {
      Query query = part.query();
      encodedParts.add(
          new EncodedPart(
              query.text(), query.view().id(), part.shardIds().toLongArray(), part.whole()));
    }
    enqueueRequest(
        member,
        new Request(
            requestId,
            encodedParts,
            parts.getFirst().query().partition(),
            snapshotId,
            context.getOwner(),
            context.getPool()),
        callerExecutor);
    context.addCancelListener(
        cause -> {
          if (pendingById.remove(requestId) != null) {
            peerLoad.recordEnd(member);
            reply.completeExceptionally(cause);
            sendBatch(member);
            transport.send(member, new CancelRead(requestId));
          }
        });
    if (!isTile) {
      scheduleRefetch(requestId, 0, MIN_REFETCH_DELAY_MILLIS);
    }
    return reply;
  }

  PeerLoad getPeerLoad() {
    return peerLoad;
  }

  static long countBytes(List<EncodedResult> results) {
    long byteCount = 0;
    for (EncodedResult result : results) {
      byteCount += result.bytes().length;
    }
    return byteCount;
  }

  private static boolean isLarge(Reply reply) {
    return countBytes(reply.results()) > BULK_REPLY_BYTES;
  }

  private void enqueueRequest(Member member, Request request, Executor callerExecutor) {
    long nowMillis = environment.monotonicMillis();
    Batch batch;
    int size;
    synchronized (batchesByMember) {
      batch = batchesByMember.computeIfAbsent(member, _ -> new Batch(nowMillis, new ArrayList<>()));
      batch.requests().add(request);
      size = batch.requests().size();
    }
    long delayMillis = peerLoad.getBatchDelayMillis(nowMillis);
    if (size >= MAX_BATCH_SIZE
        || nowMillis - batch.startMillis() >= delayMillis + MAX_ITERATION_WAIT_MILLIS) {
      sendBatch(member);
    } else if (size == 1 && delayMillis > 0) {
      timer.schedule(delayMillis, () -> sendBatch(member));
    } else if (size == 1) {
      callerExecutor.execute(() -> sendBatch(member));
    }
  }

  private void sendBatch(Member member) {
    Batch batch;
    synchronized (batchesByMember) {
      batch = batchesByMember.remove(member);
    }
    if (batch != null) {
      transport.send(member, new ReadShards(batch.requests()));
    }
  }

  private void serveBatch(Member sender, ReadShards batch) {
    List<Reply> replies = new ArrayList<>(batch.requests().size());
    for (Request request : batch.requests()) {
      RequestContext context =
          new RequestContext(environment, memoryAccount, request.pool(), request.owner());
      CompletableFuture<Reply> reply = createReply(request, context);
      if (reply.state() == Future.State.SUCCESS && !isLarge(reply.resultNow())) {
        replies.add(reply.resultNow());
        context.close();
      } else {
        sendWhenComplete(sender, request.requestId(), reply, context);
      }
    }
    if (!replies.isEmpty()) {
      transport.send(sender, new ShardsRead(replies));
    }
  }

  private void sendWhenComplete(
      Member sender, long requestId, CompletableFuture<Reply> pending, RequestContext context) {
    ReadId id = new ReadId(sender.incarnation(), requestId);
    if (contextsById.putIfAbsent(id, context) != null) {
      // A duplicate may encode its rows in another order, so its chunks must not be sent.
      context.close();
      return;
    }
    context.addCancelListener(_ -> contextsById.remove(id, context));
    var _ =
        pending.thenAccept(
            reply -> {
              if (isLarge(reply)) {
                ChunkedReply chunked = new ChunkedReply(reply.results());
                retainedById.put(id, new RetainedReply(chunked, new AtomicBoolean()));
                context.addCancelListener(_ -> retainedById.remove(id));
                scheduleExpiry(id, context);
                transport.send(sender, chunked.readChunk(requestId, 0));
              } else {
                transport.send(sender, new ShardsRead(List.of(reply)));
                context.close();
              }
            });
  }

  private void scheduleExpiry(ReadId id, RequestContext context) {
    Runnable expiry =
        () -> {
          RetainedReply retained = retainedById.get(id);
          if (retained != null && retained.recentlyFetched().getAndSet(false)) {
            scheduleExpiry(id, context);
          } else {
            context.close();
          }
        };
    environment.schedule(REPLY_IDLE_TIMEOUT_MILLIS, executor, expiry);
  }

  private void answerRequester(
      Member sender, long requestId, Function<ChunkedReply, Message> answerFactory) {
    ReadId id = new ReadId(sender.incarnation(), requestId);
    RetainedReply retained = retainedById.get(id);
    if (retained != null) {
      retained.recentlyFetched().set(true);
      transport.send(sender, answerFactory.apply(retained.reply()));
    } else if (!contextsById.containsKey(id)) {
      Runnable send = () -> transport.send(sender, new ReadUnknown(requestId));
      environment.schedule(UNKNOWN_REQUEST_DELAY_MILLIS, executor, send);
    }
  }

  private void serveChunk(Member sender, FetchReplyChunk fetch) {
    answerRequester(
        sender, fetch.requestId(), reply -> reply.readChunk(fetch.requestId(), fetch.offset()));
  }

  private void serveProbe(Member sender, ProbeReply probe) {
    answerRequester(sender, probe.fetch().requestId(), _ -> new ReplyProbed(probe.fetch()));
  }

  private void refetchLostChunk(Member sender, ReplyProbed probed) {
    PendingRead pending = pendingById.get(probed.fetch().requestId());
    if (pending != null && pending.download().getOffset() == probed.fetch().offset()) {
      transport.send(sender, probed.fetch());
    }
  }

  /** Probes for the chunk at {@code offset} unless it arrives within {@code delayMillis}. */
  private void scheduleRefetch(long requestId, long offset, long delayMillis) {
    Runnable refetch =
        () -> {
          PendingRead pending = pendingById.get(requestId);
          if (pending == null) {
            return;
          }
          long currentOffset = pending.download().getOffset();
          if (currentOffset == offset) {
            transport.send(
                pending.member(), new ProbeReply(new FetchReplyChunk(requestId, offset)));
            scheduleRefetch(requestId, offset, Math.min(2 * delayMillis, MAX_REFETCH_DELAY_MILLIS));
          } else {
            scheduleRefetch(requestId, currentOffset, delayMillis);
          }
        };
    environment.schedule(delayMillis, executor, refetch);
  }

  private void receiveChunk(Member sender, ReplyChunk chunk) {
    long requestId = chunk.requestId();
    PendingRead pending = pendingById.get(requestId);
    if (pending == null) {
      transport.send(sender, new CancelRead(requestId));
      return;
    }
    try {
      ChunkedReply reply = pending.download().appendChunk(chunk);
      if (reply == null) {
        return;
      }
      long nextOffset = chunk.offset() + chunk.bytes().length;
      if (nextOffset < reply.countBytes()) {
        transport.send(pending.member(), new FetchReplyChunk(requestId, nextOffset));
        return;
      }
      completeRead(new Reply(requestId, reply.results(), null, ""));
    } catch (RequestException refusal) {
      completeRead(new Reply(requestId, List.of(), refusal.code(), refusal.detail()));
    }
    transport.send(pending.member(), new CancelRead(requestId));
  }

  /** Leaves only the encoded results reserved in {@code context}. */
  private CompletableFuture<Reply> createReply(Request request, RequestContext context) {
    RequestContext scanContext = context.createChild();
    return readLocally(request, scanContext)
        .thenApply(
            results -> {
              List<EncodedResult> encoded =
                  List.copyOf(
                      Lists.transform(
                          results, result -> EncodedResult.encode(result, scanContext)));
              scanContext.close();
              context.reserve(countBytes(encoded));
              return encoded;
            })
        .handle(
            (encoded, failure) -> {
              if (failure == null) {
                return new Reply(request.requestId(), encoded, null, "");
              }
              RequestException refusal = RequestException.from(failure);
              return new Reply(request.requestId(), List.of(), refusal.code(), refusal.detail());
            });
  }

  private void cancelRead(Member sender, CancelRead request) {
    RequestContext context =
        contextsById.get(new ReadId(sender.incarnation(), request.requestId()));
    if (context != null) {
      context.close();
    }
  }

  private CompletableFuture<List<QueryPart.Result>> readLocally(
      Request request, RequestContext context) {
    List<QueryPart> parts = new ArrayList<>(request.parts().size());
    for (EncodedPart part : request.parts()) {
      Query query = tryParseQuery(part, request.snapshotId());
      if (query == null) {
        return CompletableFuture.failedFuture(
            RequestException.unavailable(
                "node " + self.nodeId() + " has another version of the schema"));
      }
      parts.add(
          new QueryPart(
              parts.size(),
              query.restrictTo(request.partition()),
              BitSet.valueOf(part.shardIds()),
              SliceIndex.EMPTY,
              part.whole()));
    }
    // The cancellation may be lost, or its sender may fail.
    CoordinatedRead.setTimeout(context, parts.getFirst().query().options());
    return localReader.read(parts, request.snapshotId(), executor, context);
  }

  private @Nullable Query tryParseQuery(EncodedPart part, long snapshotId) {
    try {
      Query query = views.getParser().parseForView(part.viewId(), part.queryText());
      return query != null
          ? query
          : views
              .getParser(log.getState().findReadSchema(snapshotId))
              .parseForView(part.viewId(), part.queryText());
    } catch (RequestException e) {
      return null;
    }
  }

  /** The retry has a new request id, so that chunks of two executions are never combined. */
  private void retryRead(long requestId) {
    PendingRead pending = pendingById.remove(requestId);
    if (pending != null) {
      peerLoad.recordEnd(pending.member());
      var _ =
          pending
              .retry()
              .get()
              .thenApply(pending.results()::complete)
              .exceptionally(pending.results()::completeExceptionally);
    }
  }

  private void completeRead(Reply reply) {
    PendingRead pending = pendingById.remove(reply.requestId());
    if (pending == null) {
      return;
    }
    peerLoad.recordEnd(pending.member());
    if (reply.errorCode() == null) {
      // One caller's scans must not delay the batches and hedges of others' tiles.
      if (pending.isTile()) {
        peerLoad.recordReply(pending.startMillis(), environment.monotonicMillis());
      }
      pending.results().complete(reply.results());
    } else {
      pending
          .results()
          .completeExceptionally(new RequestException(reply.errorCode(), reply.detail()));
    }
  }
}
