package io.snaproll.api.http;

import static java.util.Objects.requireNonNull;

import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import io.snaproll.access.Caller;
import io.snaproll.access.RequestOwners;
import io.snaproll.api.http.ApiRouter.Accepted;
import io.snaproll.api.http.ApiRouter.Admission;
import io.snaproll.api.http.ApiRouter.Answered;
import io.snaproll.cluster.ConnectionLimiter;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects the requests of one connection and answers them in order, one at a time. It stops
 * reading while a response is outstanding or unsent, so a client that pipelines or reads slowly
 * holds a bounded amount of memory. When the connection closes, the work of its request stops. Runs
 * on the connection's event loop.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter
    implements ConnectionLimiter.Client {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final int MAX_IDLE_PERIOD_COUNT = 20;
  private static final int DISCARD_TIMEOUT_SECONDS = 10;
  private static final int MAX_REQUESTS_PER_ROUND = 16;

  private enum State {
    /** It waits for a request, or for the rest of one. */
    RECEIVING,
    /** A complete request waits for the event loop or for its answer. */
    ANSWERING,
    SENDING,
    /** Further input is discarded. */
    CLOSING
  }

  private final ApiRouter router;
  private final EventLoopState eventLoop;
  private final MeteredRequestDecoder decoder;
  private final RequestResources resources;
  private final ResponseSender sender;

  private final Queue<HttpObject> backlog = new ArrayDeque<>();
  private State state = State.RECEIVING;
  private @Nullable HttpRequest head;
  private @Nullable Admission admission;
  private @Nullable Caller lastCaller;
  private long bodyBytes;
  private long dispatchNanos = System.nanoTime();
  private int roundRequestCount;
  private int idlePeriodCount;
  private boolean countedAsActive;

  HttpConnection(
      ApiRouter router,
      EventLoopState eventLoop,
      MeteredRequestDecoder decoder,
      RequestResources resources,
      ResponseSender sender) {
    this.router = router;
    this.eventLoop = eventLoop;
    this.decoder = decoder;
    this.resources = resources;
    this.sender = sender;
  }

  @Override
  public ConnectionLimiter.@Nullable Activity getActivity() {
    Caller caller = lastCaller;
    return caller == null
        ? null
        : new ConnectionLimiter.Activity(
            caller.getPrincipal().hashCode(),
            state == State.RECEIVING || state == State.CLOSING,
            dispatchNanos);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    backlog.add((HttpObject) message);
    processBacklog(context);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    endRound(context);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    state = State.CLOSING;
    backlog.forEach(ReferenceCountUtil::release);
    backlog.clear();
    resources.markDisconnected();
    endRequest();
    endRound(context);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idle) {
      idlePeriodCount = idle.isFirst() ? 1 : idlePeriodCount + 1;

      // Netty fires the first event even if a large write is making progress.
      boolean stalled =
          state == State.SENDING ? !idle.isFirst() : state == State.RECEIVING && head != null;
      if (stalled || idlePeriodCount >= MAX_IDLE_PERIOD_COUNT) {
        var _ = context.close();
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // A failed TLS handshake arrives as the cause of a DecoderException.
    if (!(cause instanceof IOException || cause.getCause() instanceof IOException)) {
      LOG.warn("Closing an HTTP connection", cause);
    }
    var _ = context.close();
  }

  /** Continues with the waiting requests, outside a read. */
  private void resumeReceiving(ChannelHandlerContext context) {
    processBacklog(context);
    endRound(context);
  }

  /** Accounts for what the connection still holds when the event loop turns to others. */
  private void endRound(ChannelHandlerContext context) {
    roundRequestCount = 0;
    if (state != State.CLOSING && !decoder.tryUpdateReservation(backlog.size())) {
      if (state == State.RECEIVING) {
        refuseIncompleteRequest(
            context,
            new RequestException(
                ErrorCode.OVERLOADED, "too many connections have long URLs or headers"));
      }
      var _ = context.close();
    }
    if (countedAsActive != (head != null)) {
      countedAsActive = head != null;
      eventLoop.activeRequestCount().addAndGet(countedAsActive ? 1 : -1);
    }
  }

  private void processBacklog(ChannelHandlerContext context) {
    while ((state == State.RECEIVING || state == State.CLOSING) && !backlog.isEmpty()) {
      HttpObject message = backlog.remove();
      try {
        if (state == State.RECEIVING) {
          process(context, message);
        }
      } catch (RequestException e) {
        refuseIncompleteRequest(context, e);
      } finally {
        ReferenceCountUtil.release(message);
      }
    }
    if (context.channel().config().isAutoRead() != backlog.isEmpty()) {
      context.channel().config().setAutoRead(backlog.isEmpty());
    }
  }

  private void process(ChannelHandlerContext context, HttpObject message) {
    checkDecoded(message);
    if (message instanceof HttpRequest request) {
      head = request;
      admission = admit(request);
      if (admission instanceof Accepted accepted) {
        lastCaller = accepted.caller();
        resources.beginRequest(accepted);
      }
      ApiRouter.checkBodySize(request, HttpUtil.getContentLength(request, 0L));

      if (HttpUtil.is100ContinueExpected(request)) {
        ResponseSender.sendContinue(context);
      }
    }
    HttpRequest request = head;
    if (request != null && message instanceof HttpContent chunk) {
      if (chunk.content().isReadable()) {
        bodyBytes += chunk.content().readableBytes();
        ApiRouter.checkBodySize(request, bodyBytes);
        if (admission instanceof Accepted) {
          resources.addBodyChunk(chunk.content());
        }
      }
      if (message instanceof LastHttpContent) {
        dispatchOrDefer(context, request);
      }
    }
  }

  /**
   * A refusal keeps the connection, which other callers may share, unless the body may be large.
   */
  private Admission admit(HttpRequest request) {
    try {
      return router.admit(request);
    } catch (RuntimeException e) {
      RequestException refusal = RequestException.from(e);
      if (HttpUtil.getContentLength(request, 0L) > ApiRouter.MAX_JSON_BODY_BYTES
          || HttpUtil.isTransferEncodingChunked(request)
          || HttpUtil.is100ContinueExpected(request)) {
        throw refusal;
      }
      return new Answered(ApiResponse.ofRefusal(refusal));
    }
  }

  private static void checkDecoded(HttpObject message) {
    Throwable cause = message.decoderResult().cause();
    if (cause instanceof TooLongHttpLineException || cause instanceof TooLongHttpHeaderException) {
      throw new RequestException(
          ErrorCode.TOO_LARGE,
          "the URL (at most %d bytes) or the headers are too long: %s"
              .formatted(HttpServer.MAX_URL_BYTES, cause.getMessage()));
    }
    if (cause != null) {
      throw RequestException.invalid("the request is not valid HTTP: " + cause.getMessage());
    }
  }

  private void dispatchOrDefer(ChannelHandlerContext context, HttpRequest request) {
    dispatchNanos = System.nanoTime();
    // Requests without a caller are grouped by status, so that refusals cannot delay health checks.
    int ownerHash =
        switch (requireNonNull(admission)) {
          case Answered(ApiResponse response) -> response.status().code();
          case Accepted accepted ->
              RequestOwners.computeHash(accepted.caller(), resources.getOwnerConnectionId());
        };
    state = State.ANSWERING;
    if (++roundRequestCount <= MAX_REQUESTS_PER_ROUND && eventLoop.quota().hasQuota(ownerHash)) {
      dispatch(context, request, ownerHash, dispatchNanos);
      return;
    }
    Runnable deferred =
        () -> {
          if (state == State.ANSWERING) {
            dispatch(context, request, ownerHash, System.nanoTime());
            resumeReceiving(context);
          }
        };
    eventLoop.quota().deferTask(ownerHash, deferred);
  }

  private void dispatch(
      ChannelHandlerContext context, HttpRequest request, int ownerHash, long startNanos) {
    switch (requireNonNull(admission)) {
      case Answered(ApiResponse response) -> respond(context, request, response);
      case Accepted accepted -> callHandler(context, request, accepted);
    }
    eventLoop.quota().recordUsage(ownerHash, System.nanoTime() - startNanos);
  }

  private void callHandler(ChannelHandlerContext context, HttpRequest request, Accepted accepted) {
    if (eventLoop.shouldRefuseQuery() && ApiRouter.isQuery(request)) {
      RequestException refusal =
          new RequestException(
              ErrorCode.OVERLOADED, "this node receives more queries than it can answer");
      respond(context, request, ApiResponse.ofRefusal(refusal));
      return;
    }
    CompletableFuture<ApiResponse> response =
        accepted.handle(
            new ApiRequest(
                request,
                accepted.caller(),
                resources.getBodyChunks(),
                eventLoop.executor(),
                context.alloc(),
                resources));
    if (response.isDone()) {
      respond(context, request, response.join());
      return;
    }
    var _ =
        response.thenAcceptAsync(
            completed -> {
              if (state == State.ANSWERING) {
                respond(context, request, completed);
                resumeReceiving(context);
              } else {
                completed.body().release();
              }
            },
            eventLoop.executor());
  }

  private void respond(ChannelHandlerContext context, HttpRequest request, ApiResponse response) {
    router.getRequestMetrics().recordResponse(request, response.status(), dispatchNanos);
    ResponseSender.Framing framing = ResponseSender.selectFraming(request, response);
    boolean keepAlive = HttpUtil.isKeepAlive(request) && framing != ResponseSender.Framing.CLOSE;
    int sizeBytes = response.body().readableBytes();
    state = State.SENDING;
    ChannelFuture sent =
        sender.send(
            context,
            keepAlive && request.protocolVersion().isKeepAliveDefault()
                ? response
                : response.withHeader("connection", keepAlive ? "keep-alive" : "close"),
            framing,
            request.method().equals(HttpMethod.HEAD),
            resources);
    if (sent.isDone()) {
      finishResponse(context, sent.isSuccess() && keepAlive);
      return;
    }
    sent.addListener(
        _ -> {
          finishResponse(context, sent.isSuccess() && keepAlive);
          eventLoop.executor().execute(() -> resumeReceiving(context));
        });
    try {
      resources.get().reserve(sizeBytes);
    } catch (RequestException _) {
      // The caller has left too many responses unread.
      var _ = context.close();
    }
  }

  private void finishResponse(ChannelHandlerContext context, boolean keepAlive) {
    endRequest();
    state = keepAlive && state == State.SENDING ? State.RECEIVING : State.CLOSING;
    if (state == State.CLOSING) {
      var _ = context.close();
    }
  }

  /** Discards the rest of the request for a while: closing at once could reset the response. */
  private void refuseIncompleteRequest(ChannelHandlerContext context, RequestException refusal) {
    state = State.CLOSING;
    router.getRequestMetrics().recordRefusal(head, refusal.code().httpStatus());
    endRequest();
    var _ =
        sender.send(
            context,
            ApiResponse.ofRefusal(refusal).withHeader("connection", "close"),
            ResponseSender.Framing.LENGTH,
            false,
            resources);
    Runnable closure =
        () -> {
          var _ = context.close();
        };
    var _ = context.executor().schedule(closure, DISCARD_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private void endRequest() {
    head = null;
    admission = null;
    bodyBytes = 0;
    resources.endRequest();
  }
}
