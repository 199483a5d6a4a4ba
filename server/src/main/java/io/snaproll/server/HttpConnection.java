package io.snaproll.server;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufUtil;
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
import io.snaproll.cluster.Sockets;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.server.ApiRouter.Accepted;
import io.snaproll.server.ApiRouter.Admission;
import io.snaproll.server.ApiRouter.Answered;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects the requests of one connection and answers them in order, one at a time. It stops
 * reading while a response is outstanding or unsent, so a client that pipelines or reads slowly
 * holds a bounded amount of memory. Runs on the connection's event loop.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final int MAX_IDLE_PERIOD_COUNT = 20;
  private static final int DISCARD_TIMEOUT_SECONDS = 10;
  private static final int CHUNK_OVERHEAD_BYTES = 32;
  private static final int MAX_UNRESERVED_RESPONSE_BYTES = 64 * 1024;
  private static final int PENDING_REQUEST_BYTES = 4 * 1024;

  private final ApiRouter router;
  private final RequestBudget budget;
  private final LoadShedder shedder;
  private final Queue<HttpObject> backlog = new ArrayDeque<>();
  private final Executor eventLoop;
  private @Nullable HttpRequest head;
  private @Nullable Admission admission;
  private List<byte[]> bodyChunks = new ArrayList<>();
  private long bodyBytes;
  private long reservedBytes;
  private long dispatchNanos;
  private boolean responding;
  private boolean closing;
  private int idlePeriodCount;

  HttpConnection(ApiRouter router, RequestBudget budget, LoadShedder shedder, Executor eventLoop) {
    this.router = router;
    this.budget = budget;
    this.shedder = shedder;
    this.eventLoop = Sockets.toExecutor(eventLoop);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    backlog.add((HttpObject) message);
    processBacklog(context);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closing = true;
    backlog.forEach(ReferenceCountUtil::release);
    backlog.clear();
    if (!responding) {
      endRequest();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idle) {
      idlePeriodCount = idle.isFirst() ? 1 : idlePeriodCount + 1;
      // A response that is still being computed has a head; one that is being sent has none.
      boolean sending = head == null && responding;
      // Netty fires the first event even if a large write is making progress.
      boolean stalled = sending ? !idle.isFirst() : head != null && !responding;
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

  private void processBacklog(ChannelHandlerContext context) {
    while (!responding && !backlog.isEmpty()) {
      HttpObject message = backlog.remove();
      try {
        if (!closing) {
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
          reserve(chunk.content().readableBytes() + CHUNK_OVERHEAD_BYTES);
          bodyChunks.add(ByteBufUtil.getBytes(chunk.content()));
        }
      }
      if (message instanceof LastHttpContent) {
        dispatchNanos = System.nanoTime();
        switch (requireNonNull(admission)) {
          case Answered(ApiResponse response) -> respond(context, request, response);
          case Accepted accepted -> dispatch(context, request, accepted);
        }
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

  private void reserve(long byteCount) {
    if (!budget.tryReserve(byteCount, reservedBytes)) {
      throw refuseOverload();
    }
    reservedBytes += byteCount;
  }

  private void dispatch(ChannelHandlerContext context, HttpRequest request, Accepted accepted) {
    if (shedder.shouldRefuseQuery() && ApiRouter.isQuery(request)) {
      RequestException refusal =
          new RequestException(
              ErrorCode.OVERLOADED, "this node receives more queries than it can answer");
      respond(context, request, ApiResponse.ofRefusal(refusal));
      return;
    }
    CompletableFuture<ApiResponse> response =
        accepted.handle(
            new ApiRequest(request, accepted.caller(), bodyChunks, eventLoop, context.alloc()));
    if (response.isDone()) {
      respond(context, request, response.join());
      return;
    }
    responding = true;
    budget.reserve(PENDING_REQUEST_BYTES);
    reservedBytes += PENDING_REQUEST_BYTES;
    var _ =
        response.thenAcceptAsync(
            completed -> {
              responding = false;
              respond(context, request, completed);
              processBacklog(context);
            },
            context.executor());
  }

  private void respond(ChannelHandlerContext context, HttpRequest request, ApiResponse response) {
    endRequest();
    long sizeBytes =
        response.sizeBytes() > MAX_UNRESERVED_RESPONSE_BYTES ? response.sizeBytes() : 0;
    if (sizeBytes > 0 && !budget.tryReserve(sizeBytes, 0)) {
      response.body().release();
      respond(context, request, ApiResponse.ofRefusal(refuseOverload()));
      return;
    }
    router.getRequestMetrics().recordResponse(request, response.status(), dispatchNanos);
    boolean keepAlive = HttpUtil.isKeepAlive(request);
    closing |= !keepAlive;
    ChannelFuture sent =
        ResponseSender.send(
            context,
            keepAlive && request.protocolVersion().isKeepAliveDefault()
                ? response
                : response.withHeader("connection", keepAlive ? "keep-alive" : "close"),
            request.method().equals(HttpMethod.HEAD));
    if (sent.isSuccess() && sizeBytes == 0 && keepAlive) {
      return;
    }
    responding = true;
    budget.reserve(PENDING_REQUEST_BYTES);
    sent.addListener(
        _ -> {
          responding = false;
          budget.release(sizeBytes + PENDING_REQUEST_BYTES);
          if (sent.isSuccess() && keepAlive) {
            context.executor().execute(() -> processBacklog(context));
          } else {
            var _ = context.close();
          }
        });
  }

  private static RequestException refuseOverload() {
    return new RequestException(
        ErrorCode.OVERLOADED, "too many large requests or responses are in flight");
  }

  /** Discards the rest of the request for a while: closing at once could reset the response. */
  private void refuseIncompleteRequest(ChannelHandlerContext context, RequestException refusal) {
    closing = true;
    router.getRequestMetrics().recordRefusal(head, refusal.code().httpStatus());
    endRequest();
    var _ =
        ResponseSender.send(
            context, ApiResponse.ofRefusal(refusal).withHeader("connection", "close"), false);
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
    if (reservedBytes > 0) {
      budget.release(reservedBytes);
      reservedBytes = 0;
      bodyChunks = new ArrayList<>();
    }
  }
}
