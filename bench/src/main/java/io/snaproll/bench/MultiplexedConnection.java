package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * Tiles as streams of one HTTP/2 connection. The requests of one pass of the event loop share a
 * write, after which the pool turns to its next connection. Paths and tokens stay out of the HPACK
 * table, where they would only evict each other.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its stream or the channel.
final class MultiplexedConnection extends TileConnection {
  private static final int MAX_STREAM_COUNT = 256;
  private static final int WINDOW_BYTES = 16 << 20;
  private static final AsciiString SNAPSHOT_ID = AsciiString.cached("snapshot-id");
  private static final AsciiString PATH = Http2Headers.PseudoHeaderName.PATH.value();

  private enum State {
    AWAITING_SETTINGS,
    OPEN,
    CLOSING
  }

  private final AsciiString scheme;
  private final AsciiString authority;
  private final TileQuery.TokenChooser tokenChooser;
  private final Http2ConnectionHandler handler;
  private final Int2ObjectLinkedOpenHashMap<Exchange> exchangesByStreamId =
      new Int2ObjectLinkedOpenHashMap<>();
  private @Nullable ChannelHandlerContext handlerContext;
  private State state = State.AWAITING_SETTINGS;
  private int streamLimit;
  private boolean isFlushScheduled;

  MultiplexedConnection(ConnectionPool pool, URI nodeUrl, TileQuery.TokenChooser tokenChooser) {
    super(pool);
    scheme = AsciiString.of(nodeUrl.getScheme());
    authority = AsciiString.of(nodeUrl.getAuthority());
    this.tokenChooser = tokenChooser;
    ResponseListener listener = new ResponseListener();
    handler =
        new Http2ConnectionHandlerBuilder()
            .server(false)
            .validateHeaders(false)
            .headerSensitivityDetector(
                (name, _) ->
                    PATH.contentEquals(name) || HttpHeaderNames.AUTHORIZATION.contentEquals(name))
            .initialSettings(
                Http2Settings.defaultSettings().pushEnabled(false).initialWindowSize(WINDOW_BYTES))
            .gracefulShutdownTimeoutMillis(0)
            .frameListener(listener)
            .build();
    handler.connection().addListener(listener);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    handlerContext = context.pipeline().addBefore(context.name(), null, handler).context(handler);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.flush();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    stopSending();
    expireRequests(System.nanoTime());
  }

  @Override
  boolean hasCapacity() {
    return state == State.OPEN && exchangesByStreamId.size() < streamLimit;
  }

  @Override
  void sendRequest(ConnectionPool.Request request) {
    TileQuery query = request.createQuery();
    int streamId = handler.connection().local().incrementAndGetNextStreamId();
    exchangesByStreamId.put(streamId, new Exchange(request, query));
    ChannelHandlerContext context = requireNonNull(handlerContext);
    handler
        .encoder()
        .writeHeaders(context, streamId, createHeaders(query), 0, true, context.newPromise());
    scheduleFlush();
  }

  private Http2Headers createHeaders(TileQuery query) {
    AsciiString path = toAscii(query.appendTarget(new StringBuilder(256)).toString());
    String token = tokenChooser.chooseToken(query.tiles());
    AsciiString[] otherHeaders =
        token == null
            ? new AsciiString[0]
            : new AsciiString[] {HttpHeaderNames.AUTHORIZATION, toAscii("Bearer " + token)};
    return ReadOnlyHttp2Headers.clientHeaders(
        false, HttpMethod.GET.asciiName(), path, scheme, authority, otherHeaders);
  }

  private static AsciiString toAscii(String text) {
    return new AsciiString(text.getBytes(ISO_8859_1), false);
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      getChannel().eventLoop().execute(this::flushRequests);
    }
  }

  private void flushRequests() {
    isFlushScheduled = false;
    getChannel().flush();
    pool.rotateConnection(this);
  }

  @Override
  void expireRequests(long cutoffNanos) {
    while (!exchangesByStreamId.isEmpty()) {
      int streamId = exchangesByStreamId.firstIntKey();
      if (exchangesByStreamId.get(streamId).sentNanos - cutoffNanos > 0) {
        return;
      }
      ChannelHandlerContext context = requireNonNull(handlerContext);
      handler.resetStream(context, streamId, Http2Error.CANCEL.code(), context.newPromise());
      scheduleFlush();
      endExchange(streamId);
    }
  }

  private void endExchange(int streamId) {
    boolean hadCapacity = hasCapacity();
    Exchange exchange = exchangesByStreamId.remove(streamId);
    if (exchange == null) {
      return;
    }
    if (exchange.isComplete) {
      pool.completeRequest(exchange.request, exchange);
    } else {
      pool.failRequest(exchange.request);
    }
    if (!hadCapacity && hasCapacity() && getChannel().isActive()) {
      pool.offerCapacity(this);
    }
  }

  private void stopSending() {
    if (state == State.OPEN) {
      pool.removeConnection(this);
    }
    state = State.CLOSING;
  }

  private final class ResponseListener extends Http2EventAdapter {
    @Override
    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings)
        throws Http2Exception {
      if (state == State.AWAITING_SETTINGS) {
        state = State.OPEN;
        handler
            .decoder()
            .flowController()
            .incrementWindowSize(handler.connection().connectionStream(), WINDOW_BYTES);
        streamLimit = Math.min(MAX_STREAM_COUNT, handler.connection().local().maxActiveStreams());
        pool.addConnection(MultiplexedConnection.this);
      }
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext context,
        int streamId,
        Http2Headers headers,
        int dependency,
        short weight,
        boolean isExclusive,
        int padding,
        boolean endsStream) {
      Exchange exchange = exchangesByStreamId.get(streamId);
      if (exchange != null) {
        exchange.status = AsciiString.of(headers.status()).parseInt();
        exchange.snapshotId = headers.getLong(SNAPSHOT_ID, -1);
        exchange.isComplete = endsStream;
      }
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext context,
        int streamId,
        ByteBuf data,
        int padding,
        boolean endsStream) {
      Exchange exchange = exchangesByStreamId.get(streamId);
      if (exchange != null) {
        exchange.appendData(data);
        exchange.isComplete = endsStream;
      }
      return data.readableBytes() + padding;
    }

    @Override
    public void onStreamClosed(Http2Stream stream) {
      endExchange(stream.id());
    }

    @Override
    public void onGoAwayReceived(int lastStreamId, long errorCode, ByteBuf debugData) {
      stopSending();
    }
  }

  private static final class Exchange implements TileResponse {
    final ConnectionPool.Request request;
    final long sentNanos = System.nanoTime();
    int status;
    long snapshotId;
    boolean isComplete;
    private final TileQuery query;
    private final ByteArrayOutputStream body = new ByteArrayOutputStream(0);
    private int bodyLength;

    Exchange(ConnectionPool.Request request, TileQuery query) {
      this.request = request;
      this.query = query;
    }

    void appendData(ByteBuf data) {
      bodyLength += data.readableBytes();
      if (query.isSampled() || status != 200) {
        body.writeBytes(ByteBufUtil.getBytes(data));
      }
    }

    @Override
    public int getStatus() {
      return status;
    }

    @Override
    public long getSnapshotId() {
      return snapshotId;
    }

    @Override
    public int getBodyLength() {
      return bodyLength;
    }

    @Override
    public byte[] copyBody() {
      return body.toByteArray();
    }
  }
}
