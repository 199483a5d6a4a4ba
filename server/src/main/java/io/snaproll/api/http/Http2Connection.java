package io.snaproll.api.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameReader;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.snaproll.access.Caller;
import io.snaproll.common.RequestException;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The streams of one HTTP/2 connection, after its preface. Netty parses the frames and HPACK; its
 * stream layer is not used (journal/http2.md). Runs on the connection's event loop.
 *
 * <p>A round handles a bounded number of frames and ends with one write of all their responses. No
 * frame is read while the socket refuses output. A flood of any frame type, resets included, thus
 * gets one round in each iteration of the loop and bounded memory. It does not end the connection,
 * which other callers may share.
 */
final class Http2Connection extends HttpConnection {
  static final int MAX_STREAM_COUNT = 256;

  private static final int MAX_FRAMES_PER_ROUND = 256;
  private static final int UNCHARGED_BYTES = 8 * 1024;

  /** Above every body's limit: the memory account, not flow control, bounds uploads. */
  private static final int RECEIVE_WINDOW_BYTES = 1 << 30;

  private enum State {
    AWAITING_SETTINGS,
    OPEN,
    CLOSED
  }

  final Http2Output output;

  /** Streams whose data waits for a window or the socket, the longest without progress first. */
  final SequencedSet<Http2Stream> blockedStreams = new LinkedHashSet<>();

  private final Http2RequestDecoder requestDecoder = new Http2RequestDecoder();
  private final Http2FrameReader frameReader = new DefaultHttp2FrameReader(requestDecoder);
  private final FrameListener frameListener = new FrameListener();
  private final Int2ObjectMap<Http2Stream> streamsById = new Int2ObjectOpenHashMap<>();
  private State state = State.AWAITING_SETTINGS;
  private ByteBuf input = Unpooled.EMPTY_BUFFER;
  private int lastStreamId;
  private int initialWindowBytes = DEFAULT_WINDOW_SIZE;
  private int consumedWindowBytes;
  private int headerBlockBytes;
  private int roundFrameCount;
  private int blockedTickCount;
  private boolean isRoundScheduled;

  Http2Connection(
      Services services, EventLoopState eventLoop, Channel channel, @Nullable DirectSocket socket) {
    super(services, eventLoop);
    output =
        new Http2Output(
            channel,
            socket,
            () -> {
              blockedTickCount = 0;
              resumeProcessing();
            });
    output.writeSettings(
        new Http2Settings()
            .maxConcurrentStreams(MAX_STREAM_COUNT)
            .initialWindowSize(RECEIVE_WINDOW_BYTES)
            .maxHeaderListSize(Http2RequestDecoder.MAX_HEADER_LIST_BYTES));
    output.writeWindowUpdate(RECEIVE_WINDOW_BYTES - DEFAULT_WINDOW_SIZE);
  }

  @Override
  public void channelRead(ChannelHandlerContext unused, Object message) {
    if (state == State.CLOSED) {
      ((ByteBuf) message).release();
      return;
    }
    input =
        ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context.alloc(), input, (ByteBuf) message);
    readFrames();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext unused) {
    recordInput();
    endRound();
  }

  @Override
  public void channelInactive(ChannelHandlerContext unused) {
    releaseResources();
  }

  @Override
  boolean isAnswering() {
    return !streamsById.isEmpty();
  }

  /** A partial frame of any type blocks all streams, so it counts too. */
  @Override
  boolean hasIncompleteHead() {
    return !hasFrame() && (input.isReadable() || headerBlockBytes > 0);
  }

  @Override
  void checkStalls() {
    if (output.getBlockedBytes() > 0 && hasSocketProgress()) {
      // No stream can send or receive until the socket has taken the blocked buffer.
      blockedTickCount = 0;
      streamsById.values().forEach(Exchange::recordProgress);
      return;
    }
    blockedTickCount = output.getBlockedBytes() == 0 ? 0 : blockedTickCount + 1;
    if (blockedTickCount >= 2 * TICKS_PER_STALL_TIMEOUT) {
      List.copyOf(streamsById.values())
          .forEach(stream -> stream.abortResponse("the client stopped reading the connection"));
      closeChannel();
    } else if (!streamsById.isEmpty()) {
      List.copyOf(streamsById.values()).forEach(Exchange::checkStall);
      resumeProcessing();
    }
  }

  /** The round follows the loop's other tasks, so that their responses share its write. */
  @Override
  void resumeProcessing() {
    if (!isRoundScheduled && state != State.CLOSED && !context.executor().isShuttingDown()) {
      isRoundScheduled = true;
      var _ = context.executor().schedule(this::runRound, 0, TimeUnit.NANOSECONDS);
    }
  }

  @Override
  void closeChannel() {
    closeWithError(Http2Error.NO_ERROR, "");
  }

  void removeStream(int streamId) {
    streamsById.remove(streamId);
  }

  private void runRound() {
    isRoundScheduled = false;
    try {
      readFrames();
      endRound();
    } catch (RuntimeException e) {
      exceptionCaught(context, e);
    }
  }

  private void readFrames() {
    while (hasFrame()) {
      if (output.getBlockedBytes() > 0 || ++roundFrameCount > MAX_FRAMES_PER_ROUND) {
        context.channel().config().setAutoRead(false);
        return;
      }
      try {
        readFrame();
      } catch (Http2Exception.StreamException e) {
        Http2Stream stream = streamsById.get(e.streamId());
        if (headerBlockBytes > 0) {
          // Without this block, the HPACK table would differ from the client's.
          closeWithError(e.error(), String.valueOf(e.getMessage()));
        } else if (stream != null) {
          stream.resetStream(e.error());
        }
      } catch (Http2Exception e) {
        closeWithError(e.error(), String.valueOf(e.getMessage()));
      }
    }
  }

  /** Returns whether the input begins with a complete frame, or with an oversized one. */
  private boolean hasFrame() {
    if (input.readableBytes() < FRAME_HEADER_LENGTH) {
      return false;
    }
    int length = input.getUnsignedMedium(input.readerIndex());
    return length > DEFAULT_MAX_FRAME_SIZE || input.isReadable(FRAME_HEADER_LENGTH + length);
  }

  private void readFrame() throws Http2Exception {
    int length = input.getUnsignedMedium(input.readerIndex());
    byte type = input.getByte(input.readerIndex() + 3);
    if (length > DEFAULT_MAX_FRAME_SIZE) {
      throw new Http2Exception(Http2Error.FRAME_SIZE_ERROR, "a frame has " + length + " bytes");
    }
    checkProtocol(
        state == State.OPEN || type == Http2FrameTypes.SETTINGS, "SETTINGS must come first");
    checkProtocol(type != Http2FrameTypes.PUSH_PROMISE, "a client cannot send PUSH_PROMISE");
    if (type == Http2FrameTypes.HEADERS || type == Http2FrameTypes.CONTINUATION) {
      headerBlockBytes += length;
    }
    frameReader.readFrame(context, input.readSlice(FRAME_HEADER_LENGTH + length), frameListener);
  }

  private static void checkProtocol(boolean condition, String message) throws Http2Exception {
    if (!condition) {
      throw new Http2Exception(Http2Error.PROTOCOL_ERROR, message);
    }
  }

  private void endRound() {
    if (state == State.CLOSED) {
      return;
    }
    roundFrameCount = 0;
    if (!blockedStreams.isEmpty()) {
      List.copyOf(blockedStreams).forEach(Http2Stream::resumeWriting);
    }
    output.flushFrames();
    compactInput();
    context.channel().config().setAutoRead(!hasFrame());
    if (hasFrame() && output.getBlockedBytes() == 0) {
      resumeProcessing();
    }
    setActive(!streamsById.isEmpty() || output.getBlockedBytes() > 0);
    int bufferBytes = input.capacity() + headerBlockBytes + output.getBlockedBytes();
    Caller caller = bufferBytes > UNCHARGED_BYTES ? getLastCaller() : null;
    if (!tryReserveBuffers(
        Math.max(0, bufferBytes - UNCHARGED_BYTES),
        caller == null ? Http2Connection.class : caller.getPrincipal())) {
      closeWithError(Http2Error.ENHANCE_YOUR_CALM, "too many connections have full buffers");
    }
  }

  /** Keeps a few unread bytes from holding a large buffer. */
  private void compactInput() {
    if (input.readableBytes() <= input.capacity() / 2) {
      ByteBuf remainder = Unpooled.copiedBuffer(input);
      input.release();
      input = remainder;
    }
  }

  private void closeWithError(Http2Error error, String reason) {
    if (state != State.CLOSED) {
      output.writeGoAway(lastStreamId, error, reason);
      releaseResources();
      super.closeChannel();
    }
  }

  private void releaseResources() {
    state = State.CLOSED;
    List.copyOf(streamsById.values()).forEach(Http2Stream::closeStream);
    output.flushFrames();
    frameReader.close();
    input.release();
    input = Unpooled.EMPTY_BUFFER;
  }

  /** Returns null for a closed stream, whose frames may have been sent before it was reset. */
  private @Nullable Http2Stream findStream(int streamId) throws Http2Exception {
    checkProtocol(streamId <= lastStreamId && streamId % 2 == 1, "a frame names an idle stream");
    return streamsById.get(streamId);
  }

  private void openStream(int streamId, Http2Headers fields, boolean endsStream) {
    lastStreamId = streamId;
    if (streamsById.size() >= MAX_STREAM_COUNT) {
      output.writeReset(streamId, Http2Error.REFUSED_STREAM);
      return;
    }
    HttpRequest head;
    try {
      head = requestDecoder.convertHeaders(fields);
    } catch (RequestException e) {
      HttpRequest placeholder = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
      addStream(streamId, placeholder, endsStream).sendRefusal(e);
      return;
    }
    addStream(streamId, head, endsStream).receiveHead();
  }

  private Http2Stream addStream(int streamId, HttpRequest head, boolean endsStream) {
    Http2Stream stream = new Http2Stream(this, streamId, head, initialWindowBytes, endsStream);
    streamsById.put(streamId, stream);
    return stream;
  }

  private final class FrameListener extends Http2FrameAdapter {
    @Override
    public void onHeadersRead(
        ChannelHandlerContext unused,
        int streamId,
        Http2Headers fields,
        int padding,
        boolean endsStream)
        throws Http2Exception {
      headerBlockBytes = 0;
      if (streamId > lastStreamId && streamId % 2 == 1) {
        openStream(streamId, fields, endsStream);
        return;
      }
      // These are trailers, which are ignored.
      Http2Stream stream = findStream(streamId);
      if (stream != null && endsStream) {
        stream.receiveData(Unpooled.EMPTY_BUFFER, true);
      } else if (stream != null) {
        stream.resetStream(Http2Error.PROTOCOL_ERROR);
      }
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext unused,
        int streamId,
        Http2Headers fields,
        int dependency,
        short weight,
        boolean isExclusive,
        int padding,
        boolean endsStream)
        throws Http2Exception {
      onHeadersRead(context, streamId, fields, padding, endsStream);
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext unused, int streamId, ByteBuf data, int padding, boolean endsStream)
        throws Http2Exception {
      int frameBytes = data.readableBytes() + padding;
      consumedWindowBytes += frameBytes;
      if (consumedWindowBytes >= RECEIVE_WINDOW_BYTES / 1024) {
        output.writeWindowUpdate(consumedWindowBytes);
        consumedWindowBytes = 0;
      }
      Http2Stream stream = findStream(streamId);
      if (stream != null) {
        stream.receiveData(data, endsStream);
      }
      return frameBytes;
    }

    @Override
    public void onRstStreamRead(ChannelHandlerContext unused, int streamId, long errorCode)
        throws Http2Exception {
      Http2Stream stream = findStream(streamId);
      if (stream != null) {
        stream.closeStream();
      }
    }

    @Override
    public void onWindowUpdateRead(ChannelHandlerContext unused, int streamId, int incrementBytes)
        throws Http2Exception {
      if (streamId == 0) {
        output.increaseWindow(incrementBytes);
        return;
      }
      Http2Stream stream = findStream(streamId);
      if (stream != null) {
        stream.increaseWindow(incrementBytes);
      }
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext unused, Http2Settings settings)
        throws Http2Exception {
      state = State.OPEN;
      Integer windowBytes = settings.initialWindowSize();
      if (windowBytes != null) {
        for (Http2Stream stream : streamsById.values()) {
          stream.increaseWindow(windowBytes - initialWindowBytes);
        }
        initialWindowBytes = windowBytes;
      }
      output.acknowledgeSettings(settings);
    }

    @Override
    public void onPingRead(ChannelHandlerContext unused, long content) {
      output.acknowledgePing(content);
    }
  }
}
