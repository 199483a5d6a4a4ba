package io.snaproll.api.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.ReferenceCountUtil;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Answers the HTTP/1.1 requests of one connection in order, one at a time. It stops reading while a
 * response is outstanding or unsent, so a client that pipelines or reads slowly holds a bounded
 * amount of memory. When the connection closes, the work of its request stops. Runs on the
 * connection's event loop.
 */
final class Http1Connection extends HttpConnection
    implements RequestBatch.Member, DirectSocket.Receiver {
  private static final int DISCARD_TIMEOUT_SECONDS = 10;
  private static final int MAX_REQUESTS_PER_ROUND = 16;
  private static final int MAX_BATCHED_RESPONSE_BYTES = 16 * 1024;
  private static final Pattern ABSOLUTE_TARGET =
      Pattern.compile("https?://([^/?]+)/?(.*)", Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  private enum State {
    OPEN,
    /** It does not read until its backlog is empty. */
    PAUSED,
    /** Further input is discarded. */
    CLOSING
  }

  private final MeteredRequestDecoder decoder;
  private final @Nullable DirectSocket socket;
  private final Http1Output output;
  private final Queue<HttpObject> backlog = new ArrayDeque<>();
  private State state = State.OPEN;
  private @Nullable Http1Exchange exchange;
  private @Nullable FullHttpRequest batchedRequest;
  private @Nullable ByteBuf batchedResponse;
  private int roundRequestCount;
  private long lastWriteProgress;

  Http1Connection(
      Services services,
      EventLoopState eventLoop,
      MeteredRequestDecoder decoder,
      Channel channel,
      @Nullable DirectSocket socket) {
    super(services, eventLoop);
    this.decoder = decoder;
    this.socket = socket;
    output = new Http1Output(channel, socket);
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
  }

  @Override
  boolean isAnswering() {
    Exchange current = exchange;
    return current != null && current.getState() != Exchange.State.RECEIVING;
  }

  @Override
  boolean hasIncompleteHead() {
    return state == State.OPEN && exchange == null && !decoder.isBetweenRequests();
  }

  /** Takes what the direct socket has read between two requests. */
  @Override
  public boolean tryReceive(byte[] input) {
    FullHttpRequest request = SimpleRequestParser.tryParse(input);
    if (request != null) {
      channelRead(context, request);
    }
    return request != null;
  }

  @Override
  public void answerBatchedRequest() {
    try {
      consumeMessage(requireNonNull(batchedRequest));
      roundRequestCount = 0;
      if (exchange != null) {
        endRound();
      }
    } catch (RuntimeException | Error e) {
      exceptionCaught(context, e);
    }
    batchedRequest = null;
  }

  @Override
  public void sendBatchedResponse() {
    if (batchedResponse != null) {
      var _ = output.writeBytes(batchedResponse);
      batchedResponse = null;
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext unused, Object message) {
    if (batchedRequest != null) {
      eventLoop.batch().runStages();
    }
    if (state == State.OPEN && isAnswering()) {
      state = State.PAUSED;
      context.channel().config().setAutoRead(false);
    }
    if (state == State.PAUSED) {
      backlog.add((HttpObject) message);
    } else if (message instanceof FullHttpRequest request) {
      batchedRequest = request;
      eventLoop.batch().addMember(this);
    } else {
      consumeMessage((HttpObject) message);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext unused) {
    recordInput();
    endRound();
  }

  /** A client may end its output together with its request, which is then still in the batch. */
  @Override
  public void userEventTriggered(ChannelHandlerContext unused, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      eventLoop.batch().runStages();
      closeChannel();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext unused) {
    discardInput();
  }

  @Override
  void checkStalls() {
    ChannelOutboundBuffer output = context.channel().unsafe().outboundBuffer();
    if (exchange == null || output == null) {
      return;
    }
    if (output.currentProgress() != lastWriteProgress || hasSocketProgress()) {
      lastWriteProgress = output.currentProgress();
      exchange.recordProgress();
    }
    exchange.checkStall();
  }

  @Override
  void resumeProcessing() {
    while (state == State.PAUSED && !isAnswering()) {
      consumeMessage(backlog.remove());
      if (state == State.PAUSED && backlog.isEmpty()) {
        state = State.OPEN;
        context.channel().config().setAutoRead(true);
      }
    }
    endRound();
  }

  @Override
  void closeChannel() {
    discardInput();
    super.closeChannel();
  }

  /** Accounts for what the connection still holds when the event loop turns to others. */
  private void endRound() {
    roundRequestCount = 0;
    int waitingCount = state == State.PAUSED ? backlog.size() : 0;
    if (state != State.CLOSING
        && !tryReserveBuffers(decoder.computeChargedBytes(waitingCount), Http1Connection.class)) {
      if (!isAnswering()) {
        refuseIncompleteRequest(
            new RequestException(
                ErrorCode.OVERLOADED, "too many connections have long URLs or headers"));
      }
      closeChannel();
    }
    setActive(exchange != null);
    if (socket != null) {
      boolean isIdle = state == State.OPEN && exchange == null && decoder.isBetweenRequests();
      socket.setReceiver(isIdle ? this : null);
    }
  }

  private void consumeMessage(HttpObject message) {
    try {
      if (state != State.CLOSING) {
        processMessage(message);
      }
    } catch (RequestException e) {
      refuseIncompleteRequest(e);
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private void processMessage(HttpObject message) {
    checkDecoded(message);
    if (message instanceof HttpRequest request) {
      if (!request.uri().startsWith("/")) {
        convertAbsoluteTarget(request);
      }
      request.setUri(RequestTarget.decodeRawBytes(request.uri()));
      exchange = new Http1Exchange(request);
      exchange.beginRequest(getContentLength(request));
    }
    Exchange current = exchange;
    if (current != null && message instanceof HttpContent chunk) {
      current.addBodyChunk(chunk.content());
      if (message instanceof LastHttpContent) {
        current.dispatchRequest(++roundRequestCount <= MAX_REQUESTS_PER_ROUND);
      }
    }
  }

  /** The target's authority replaces the Host header (RFC 9112, section 3.2.2). */
  private static void convertAbsoluteTarget(HttpRequest request) {
    Matcher matcher = ABSOLUTE_TARGET.matcher(request.uri());
    if (matcher.matches()) {
      request.headers().set(HttpHeaderNames.HOST, matcher.group(1));
      request.setUri("/" + matcher.group(2));
    }
  }

  private static long getContentLength(HttpRequest request) {
    if (request instanceof FullHttpRequest complete) {
      return complete.content().readableBytes();
    }
    return HttpUtil.isTransferEncodingChunked(request)
        ? Exchange.UNKNOWN_LENGTH
        : HttpUtil.getContentLength(request, 0L);
  }

  private static void checkDecoded(HttpObject message) {
    Throwable cause = message.decoderResult().cause();
    if (cause instanceof TooLongHttpLineException || cause instanceof TooLongHttpHeaderException) {
      throw HttpServer.refuseLongHead(String.valueOf(cause.getMessage()));
    }
    if (cause != null) {
      throw RequestException.invalid("the request is not valid HTTP: " + cause.getMessage());
    }
  }

  /** Discards the rest of the request for a while: closing at once could reset the response. */
  private void refuseIncompleteRequest(RequestException refusal) {
    services
        .router()
        .getRequestMetrics()
        .recordRefusal(exchange == null ? null : exchange.head, refusal.code().httpStatus());
    discardInput();
    ApiResponse response = ApiResponse.ofRefusal(refusal).withHeader("connection", "close");
    var _ =
        context.writeAndFlush(
            ResponseBuffers.frameResponse(
                eventLoop.heads(), response, response.getContentLength()));
    var _ =
        context.executor().schedule(this::closeChannel, DISCARD_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private void discardInput() {
    state = State.CLOSING;
    backlog.forEach(ReferenceCountUtil::release);
    backlog.clear();
    context.channel().config().setAutoRead(true);
    if (exchange != null) {
      exchange.endExchange();
      exchange = null;
    }
  }

  private final class Http1Exchange extends Exchange {
    private boolean keepsAlive;

    Http1Exchange(HttpRequest head) {
      super(Http1Connection.this, head);
    }

    @Override
    void writeInterimResponse(HttpResponseStatus status) {
      // HTTP/1.0 has neither chunks nor interim responses.
      if (supportsChunks()) {
        var _ = context.writeAndFlush(ResponseBuffers.frameInterimResponse(status));
      }
    }

    @Override
    boolean writeResponse(ApiResponse response, int contentLength) {
      boolean isStreamed = response.stream() != null;
      keepsAlive = HttpUtil.isKeepAlive(head) && (!isStreamed || supportsChunks());
      ApiResponse framed = response;
      if (!keepsAlive || !head.protocolVersion().isKeepAliveDefault()) {
        framed = framed.withHeader("connection", keepsAlive ? "keep-alive" : "close");
      }
      if (isStreamed && supportsChunks()) {
        framed = framed.withHeader("transfer-encoding", "chunked");
      }
      ByteBuf bytes = ResponseBuffers.frameResponse(eventLoop.heads(), framed, contentLength);
      if (batchedRequest == null
          || !keepsAlive
          || isStreamed
          || bytes.readableBytes() > MAX_BATCHED_RESPONSE_BYTES
          || output.hasPendingWrite()) {
        return writeBytes(bytes);
      }
      batchedResponse = bytes;
      return true;
    }

    @Override
    boolean writeChunk(ByteBuf chunk) {
      return writeBytes(
          supportsChunks() ? ResponseBuffers.frameChunk(chunk, hasMoreChunks()) : chunk);
    }

    @Override
    void handleCompletion() {
      exchange = null;
      if (!keepsAlive) {
        closeChannel();
      }
    }

    @Override
    void handleAbort() {
      closeChannel();
    }

    /** Otherwise closing ends the body. Only JSON is sent so: its syntax shows a truncation. */
    private boolean supportsChunks() {
      return !head.protocolVersion().equals(HttpVersion.HTTP_1_0);
    }

    private boolean writeBytes(ByteBuf bytes) {
      ChannelFuture written = output.writeBytes(bytes);
      if (written == null) {
        return true;
      }
      Runnable continuation =
          () -> {
            if (written.isSuccess()) {
              continueSending();
            } else {
              abortExchange();
            }
            resumeProcessing();
          };
      written.addListener(_ -> eventLoop.executor().execute(continuation));
      return false;
    }
  }
}
