package io.snaproll.api.http;

import com.google.common.primitives.Longs;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.snaproll.cluster.ConnectionLimiter;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.query.coordinate.ServeService;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.query.push.PageSource;
import io.snaproll.query.push.PageVersion;
import io.snaproll.query.push.SubscriptionService;
import io.snaproll.query.push.SubscriptionStatistics;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import io.snaproll.schema.ValueText;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/**
 * {@code POST /v1/queries} with {@code Accept: text/event-stream}. The first answer is read before
 * the response begins, so an invalid page gets the status that it gets without push. Thread-safe.
 */
final class SubscriptionEndpoint {
  private static final String EVENT_STREAM_TYPE = "text/event-stream";
  private static final String LAST_EVENT_ID = "Last-Event-ID";

  /** The second header keeps nginx from buffering the events. */
  private static final String HEADER_LINES =
      "content-type: " + EVENT_STREAM_TYPE + "\r\nx-accel-buffering: no\r\n";

  /** The exchange, its headers and the subscription's own objects. */
  private static final int STREAM_BYTES = 3 * 1024;

  private final MemoryAccount memory;
  private final HttpAuthenticator authenticator;
  private final PageSource source;
  private final SubscriptionStatistics statistics;
  private final SubscriptionService subscriptions;

  SubscriptionEndpoint(
      Environment environment,
      MemoryAccount memory,
      HttpAuthenticator authenticator,
      ServeService serve,
      PageSource source,
      SubscriptionStatistics statistics,
      int shardCount) {
    this.memory = memory;
    this.authenticator = authenticator;
    this.source = source;
    this.statistics = statistics;
    subscriptions = new SubscriptionService(environment, memory, source, statistics, shardCount);
    serve.addChangeListener(subscriptions::addChunks);
  }

  static boolean isSubscription(HttpRequest head) {
    String accepted = head.headers().get(HttpHeaderNames.ACCEPT);
    return accepted != null
        && accepted.length() >= EVENT_STREAM_TYPE.length()
        && accepted.toLowerCase(Locale.ROOT).contains(EVENT_STREAM_TYPE);
  }

  CompletableFuture<ApiResponse> subscribe(
      ApiRequest request, List<Query> queries, ReadOptions options) {
    HttpRequest head = request.head();
    if (options.fixesSnapshot()) {
      throw RequestException.invalid(
          "a page with snapshot or tag never changes; send it without Accept: "
              + EVENT_STREAM_TYPE);
    }
    if (head.protocolVersion().equals(HttpVersion.HTTP_1_0)) {
      throw RequestException.invalid("a subscription needs HTTP/1.1; the request is HTTP/1.0");
    }
    long minSnapshotId = Math.max(options.minSnapshot(), parseLastEventId(head));
    RequestException refusal = source.findNodeRefusal(PageSource.MIN_UNREADY_MILLIS);
    if (refusal != null) {
      throw refusal;
    }
    long subscriptionCount = statistics.getSubscriptionCount();
    if (ConnectionLimiter.isFilledByStreams(subscriptionCount)) {
      throw new RequestException(
          ErrorCode.OVERLOADED,
          "this node's %d subscriptions fill its connections; subscribe on another node, or raise `ulimit -n` and -Xmx"
              .formatted(subscriptionCount));
    }
    RequestContext context = request.context().get();
    RequestContext readContext = context.createChild();
    return source
        .readPage(
            queries,
            minSnapshotId,
            minSnapshotId,
            options.maxStalenessMillis(),
            request.eventLoop(),
            readContext)
        .thenApply(
            version -> {
              readContext.close();
              EventStream stream = openStream(request, queries, version, context);
              subscriptions.subscribe(
                  queries, options.maxStalenessMillis(), version, stream, context);
              return new ApiResponse(
                  HttpResponseStatus.OK, HEADER_LINES, Unpooled.EMPTY_BUFFER, stream);
            });
  }

  private EventStream openStream(
      ApiRequest request, List<Query> queries, PageVersion version, RequestContext context) {
    MemoryAccount.Reservation reservation =
        memory.openReservation(MemoryPool.SUBSCRIPTIONS, context.getOwner());
    context.addCancelListener(_ -> reservation.close());
    HttpRequest head = request.head();
    reservation.reserve(
        STREAM_BYTES
            + head.headers().entries().stream()
                .mapToLong(header -> header.getKey().length() + header.getValue().length())
                .sum()
            + request.bodyChunks().stream().mapToLong(chunk -> chunk.length).sum()
            + SubscriptionService.estimateSizeBytes(queries));
    return new EventStream(
        version,
        reservation,
        () -> {
          var _ = authenticator.authenticate(head.headers());
        });
  }

  private static long parseLastEventId(HttpRequest head) {
    String text = head.headers().get(LAST_EVENT_ID, "");
    Long snapshotId = text.isEmpty() ? Long.valueOf(0) : Longs.tryParse(text);
    if (snapshotId == null || snapshotId < 0) {
      throw RequestException.invalid(
          "%s=%s is not a snapshot id".formatted(LAST_EVENT_ID, ValueText.quote(text)));
    }
    return snapshotId;
  }
}
