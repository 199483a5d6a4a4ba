package io.snaproll.api.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.snaproll.access.RequestOwners;
import io.snaproll.api.http.ApiResponse.BodyStream;
import io.snaproll.api.http.ApiResponse.PushedStream;
import io.snaproll.api.http.ApiRouter.Accepted;
import io.snaproll.api.http.ApiRouter.Admission;
import io.snaproll.api.http.ApiRouter.Answered;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request and its response, in any version of HTTP: admission, the body's limits, the owner's
 * share of the event loop, the handler, and the pace of a streamed response. A subclass only frames
 * bytes. When an exchange ends, its work stops and its memory is released. Runs on the connection's
 * event loop, except that the chunks of a stream are formatted on background threads.
 */
abstract class Exchange {
  static final long UNKNOWN_LENGTH = -1;

  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);

  /** Above the 1 s after which a tile is refused, and below the timeout of deploy/haproxy.cfg. */
  private static final long PROCESSING_INTERVAL_MILLIS = 1_150;

  enum State {
    RECEIVING,
    /** The complete request waits for the event loop or for its answer. */
    ANSWERING,
    SENDING,
    ENDED
  }

  final HttpRequest head;

  private final HttpConnection connection;
  private final RequestResources resources;
  private State state = State.RECEIVING;
  private @Nullable Admission admission;
  private @Nullable BodyStream remainingBody;
  private long bodyBytes;
  private boolean discardsBody;
  private long dispatchNanos;
  private int stalledTickCount;

  Exchange(HttpConnection connection, HttpRequest head) {
    this.connection = connection;
    this.head = head;
    resources =
        new RequestResources(
            connection.services.environment(), getRouter().getMemory(), connection.getId());
  }

  abstract void writeInterimResponse(HttpResponseStatus status);

  /**
   * Writes the head and {@code response.body()}. Returns whether they have left; otherwise {@link
   * #continueSending} must be called when they have.
   *
   * @param contentLength negative if the response has no such header
   */
  abstract boolean writeResponse(ApiResponse response, int contentLength);

  /** Like {@link #writeResponse}, for the next part of a streamed body. */
  abstract boolean writeChunk(ByteBuf chunk);

  /** Called once, after the exchange has ended with a complete response. */
  abstract void handleCompletion();

  /** Called once, after the exchange has ended; tells the client that the response is truncated. */
  abstract void handleAbort();

  /** Throws a refusal if the request may not wait in a queue, for lack of memory. */
  void reserveRequestMemory() {}

  final State getState() {
    return state;
  }

  final long getBodyBytes() {
    return bodyBytes;
  }

  /** Returns whether another chunk follows what is being written. */
  final boolean hasMoreChunks() {
    return remainingBody != null;
  }

  /** Throws a refusal that must not wait for the end of the body, which may be large. */
  final void beginRequest(long contentLength) {
    boolean expectsContinue = contentLength != 0 && HttpUtil.is100ContinueExpected(head);
    try {
      admission = getRouter().admit(head);
    } catch (RuntimeException e) {
      RequestException refusal = RequestException.from(e);
      if (contentLength > ApiRouter.MAX_JSON_BODY_BYTES
          || contentLength == UNKNOWN_LENGTH
          || expectsContinue) {
        throw refusal;
      }
      admission = new Answered(ApiResponse.ofRefusal(refusal));
    }
    if (admission instanceof Accepted accepted) {
      connection.recordCaller(accepted.caller());
      resources.beginRequest(accepted);
    }
    ApiRouter.checkBodySize(head, contentLength);
    if (expectsContinue) {
      writeInterimResponse(HttpResponseStatus.CONTINUE);
    }
  }

  /** Throws the refusal of a body that exceeds its limit or the free memory. */
  final void addBodyChunk(ByteBuf content) {
    if (content.isReadable()) {
      recordProgress();
      bodyBytes += content.readableBytes();
      ApiRouter.checkBodySize(head, bodyBytes);
      if (admission instanceof Accepted accepted && !discardsBody) {
        try {
          resources.addBodyChunk(content);
        } catch (RequestException e) {
          admission = getRouter().deferBodyRefusal(head, accepted, e);
          discardsBody = true;
          resources.endRequest();
        }
      }
    }
  }

  /** Answers the complete request, in a later round unless it {@code mayRunNow} and has quota. */
  final void dispatchRequest(boolean mayRunNow) {
    dispatchNanos = System.nanoTime();
    connection.recordRequest(dispatchNanos);
    // Requests without a caller are grouped by status, so that refusals cannot delay health checks.
    int ownerHash =
        switch (requireNonNull(admission)) {
          case Answered(ApiResponse response) -> response.status().code();
          case Accepted accepted ->
              RequestOwners.computeHash(accepted.caller(), resources.getOwnerConnectionId());
        };
    boolean runsNow = mayRunNow && connection.eventLoop.quota().hasQuota(ownerHash);
    // Only a query's handler can be cancelled if the reservation fails afterwards.
    if (!runsNow || (admission instanceof Accepted && !ApiRouter.isQuery(head))) {
      reserveRequestMemory();
    }
    state = State.ANSWERING;
    if (runsNow) {
      answerRequest(ownerHash, dispatchNanos);
    } else {
      connection.eventLoop.quota().deferTask(ownerHash, () -> answerDeferredRequest(ownerHash));
    }
  }

  /** Responds before the request is complete. */
  final void sendRefusal(RequestException refusal) {
    sendResponse(ApiResponse.ofRefusal(refusal));
  }

  /** Charges the owner until the exchange has ended and no queue or handler refers to it. */
  final boolean tryReserveOverhead(long byteCount) {
    return resources.tryReserveOverhead(byteCount);
  }

  /** Has a chunk formatted only after the previous one has left. */
  final void continueSending() {
    if (state != State.SENDING) {
      return;
    }
    BodyStream stream = remainingBody;
    if (stream == null) {
      endExchange();
      handleCompletion();
      return;
    }
    recordProgress();
    if (stream instanceof PushedStream pushed) {
      // Such a stream has a reservation of its own, from a pool that is sized for its lifetime.
      resources.releaseOverhead();
      pushed.awaitChunk(connection.eventLoop.pushQueue(), () -> sendPushedChunk(pushed));
      return;
    }
    ByteBuf chunk = ResponseBuffers.allocateChunk();
    var _ =
        connection
            .services
            .streamExecutor()
            .submit(resources.get(), () -> stream.writeChunk(chunk))
            .whenCompleteAsync(
                (hasMore, failure) -> {
                  if (failure != null) {
                    abortResponse(RequestException.from(failure).detail());
                  } else if (state == State.SENDING) {
                    remainingBody = hasMore ? stream : null;
                    if (writeChunk(chunk)) {
                      continueSending();
                    }
                  }
                  connection.resumeProcessing();
                },
                connection.eventLoop.executor());
  }

  private void sendPushedChunk(PushedStream stream) {
    if (state == State.SENDING) {
      ByteBuf chunk = ResponseBuffers.allocateBody(ByteBufAllocator.DEFAULT);
      remainingBody = stream.writeChunk(chunk) ? stream : null;
      if (writeChunk(chunk)) {
        continueSending();
      }
      connection.resumeProcessing();
    }
  }

  final void recordProgress() {
    stalledTickCount = 0;
  }

  /** Aborts a request after one stall timeout without progress, and a response after two. */
  final void checkStall() {
    stalledTickCount = state == State.ANSWERING ? 0 : stalledTickCount + 1;
    if (state == State.RECEIVING && stalledTickCount > HttpConnection.TICKS_PER_STALL_TIMEOUT) {
      abortExchange();
    } else if (stalledTickCount >= 2 * HttpConnection.TICKS_PER_STALL_TIMEOUT) {
      abortResponse("the response made no progress within the stall timeout");
    }
  }

  /** The client cannot be told the {@code reason} after the status, so it is logged. */
  final void abortResponse(String reason) {
    if (state != State.ENDED) {
      LOG.atWarn()
          .addKeyValue("path", new QueryStringDecoder(head.uri()).rawPath())
          .addKeyValue("reason", reason)
          .log("Aborting a response");
      abortExchange();
    }
  }

  final void abortExchange() {
    if (state != State.ENDED) {
      endExchange();
      handleAbort();
    }
  }

  /** Stops the request's work and releases its memory, without a message to the client. */
  final void endExchange() {
    if (state == State.RECEIVING || state == State.SENDING) {
      resources.releaseOverhead();
    }
    state = State.ENDED;
    resources.endRequest();
  }

  private ApiRouter getRouter() {
    return connection.services.router();
  }

  private void answerDeferredRequest(int ownerHash) {
    if (state == State.ANSWERING) {
      answerRequest(ownerHash, System.nanoTime());
      connection.resumeProcessing();
    } else {
      resources.releaseOverhead();
    }
  }

  private void answerRequest(int ownerHash, long startNanos) {
    switch (requireNonNull(admission)) {
      case Answered(ApiResponse response) -> sendResponse(response);
      case Accepted accepted -> callHandler(accepted);
    }
    connection.eventLoop.quota().recordUsage(ownerHash, System.nanoTime() - startNanos);
  }

  private void callHandler(Accepted accepted) {
    EventLoopState eventLoop = connection.eventLoop;
    if (eventLoop.shouldRefuseQuery() && ApiRouter.isQuery(head)) {
      sendRefusal(
          new RequestException(
              ErrorCode.OVERLOADED, "this node receives more queries than it can answer"));
      return;
    }
    CompletableFuture<ApiResponse> response =
        accepted.handle(
            new ApiRequest(
                head,
                accepted.caller(),
                resources.getBodyChunks(),
                eventLoop.executor(),
                ByteBufAllocator.DEFAULT,
                resources));
    if (response.isDone()) {
      sendResponse(response.join());
    } else {
      var _ = response.thenAcceptAsync(this::sendLateResponse, eventLoop.executor());
      if (head.headers().containsValue("Prefer", "processing", true)) {
        reportProcessing();
      }
    }
  }

  /** Lets a proxy with a short timeout tell a long scan from a node that has stopped. */
  private void reportProcessing() {
    Runnable task =
        () -> {
          if (state == State.ANSWERING) {
            // Node.js' fetch fails on an unsolicited 100, and Python's http.client on any other
            // 1xx.
            writeInterimResponse(
                head.headers().contains("Sec-Fetch-Mode")
                    ? HttpResponseStatus.PROCESSING
                    : HttpResponseStatus.CONTINUE);
            reportProcessing();
          }
        };
    connection
        .services
        .environment()
        .schedule(PROCESSING_INTERVAL_MILLIS, connection.eventLoop.executor(), task);
  }

  private void sendLateResponse(ApiResponse response) {
    if (state == State.ANSWERING) {
      sendResponse(response);
      connection.resumeProcessing();
    } else {
      response.body().release();
      resources.releaseOverhead();
    }
  }

  final void sendResponse(ApiResponse response) {
    getRouter().getRequestMetrics().recordResponse(head, response.status(), dispatchNanos);
    state = State.SENDING;
    int contentLength = response.getContentLength();
    if (head.method().equals(HttpMethod.HEAD)) {
      response.body().writerIndex(response.body().readerIndex());
    } else {
      remainingBody = response.stream();
    }
    if (writeResponse(getRouter().getCorsPolicy().addHeaders(head, response), contentLength)) {
      continueSending();
      return;
    }
    try {
      resources.get().reserve(Math.max(0, contentLength));
    } catch (RequestException e) {
      abortResponse("the caller has too many unread responses: " + e.detail());
    }
  }
}
