package io.snaproll.api.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTING_ENTRY_LENGTH;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.FastThreadLocal;
import org.jspecify.annotations.Nullable;

/**
 * Collects the outgoing frames of one connection in one buffer, so that many responses share a TLS
 * record and a {@code send}. DATA stays within the connection's flow-control window, and waits
 * while the socket has not taken an earlier buffer. Owned by the connection's event loop.
 */
final class Http2Output {
  private static final int INITIAL_BUFFER_BYTES = 16 * 1024;
  private static final int FLUSH_THRESHOLD_BYTES = 48 * 1024;

  // RFC 7541: a literal with the name of static entry 28, and a dynamic table size of 0.
  private static final int HPACK_CONTENT_LENGTH = 0x0f0d;
  private static final int HPACK_EMPTY_TABLE = 0x20;

  /** The last buffer that a socket took at once, which is still in the processor's cache. */
  private static final FastThreadLocal<@Nullable ByteBuf> SPARE_BUFFER =
      new FastThreadLocal<>() {
        @Override
        protected void onRemoval(@Nullable ByteBuf spare) {
          ReferenceCountUtil.release(spare);
        }
      };

  private final Channel channel;
  private final @Nullable DirectSocket socket;
  private final Runnable drainListener;
  private @Nullable ByteBuf buffer;
  private int windowBytes = DEFAULT_WINDOW_SIZE;
  private int blockedBytes;
  private boolean needsTableSizeUpdate;

  /** {@code drainListener} runs when a write that had to wait for the socket has ended. */
  Http2Output(Channel channel, @Nullable DirectSocket socket, Runnable drainListener) {
    this.socket = socket;
    this.channel = channel;
    this.drainListener = drainListener;
  }

  /** Returns the new size of a flow-control window. */
  static int addToWindow(int windowBytes, int incrementBytes) throws Http2Exception {
    if ((long) windowBytes + incrementBytes > Integer.MAX_VALUE) {
      throw new Http2Exception(Http2Error.FLOW_CONTROL_ERROR, "a window exceeds 2^31-1 bytes");
    }
    return windowBytes + incrementBytes;
  }

  void increaseWindow(int incrementBytes) throws Http2Exception {
    windowBytes = addToWindow(windowBytes, incrementBytes);
  }

  /** Returns the size of the buffers that wait for the socket. */
  int getBlockedBytes() {
    return blockedBytes;
  }

  /** A negative {@code contentLength} is left out. */
  void writeHeaders(int streamId, byte[] block, int contentLength, boolean endsStream) {
    String digits = contentLength < 0 ? "" : Integer.toString(contentLength);
    int length =
        (needsTableSizeUpdate ? 1 : 0)
            + block.length
            + (digits.isEmpty() ? 0 : 3 + digits.length());
    int flags = Http2Flags.END_HEADERS | (endsStream ? Http2Flags.END_STREAM : 0);
    ByteBuf frame = beginFrame(Http2FrameTypes.HEADERS, flags, streamId, length);
    if (needsTableSizeUpdate) {
      needsTableSizeUpdate = false;
      frame.writeByte(HPACK_EMPTY_TABLE);
    }
    frame.writeBytes(block);
    if (!digits.isEmpty()) {
      frame.writeShort(HPACK_CONTENT_LENGTH).writeByte(digits.length());
      frame.writeCharSequence(digits, ISO_8859_1);
    }
  }

  /** Consumes up to {@code maxBytes} of {@code data}, and returns how many. */
  int writeData(int streamId, ByteBuf data, int maxBytes, boolean endsStream) {
    if (!data.isReadable() && endsStream) {
      beginFrame(Http2FrameTypes.DATA, Http2Flags.END_STREAM, streamId, 0);
    }
    int writtenBytes = 0;
    while (data.isReadable() && writtenBytes < maxBytes && windowBytes > 0 && blockedBytes == 0) {
      int length =
          Math.min(
              Math.min(data.readableBytes(), DEFAULT_MAX_FRAME_SIZE),
              Math.min(maxBytes - writtenBytes, windowBytes));
      int flags = endsStream && length == data.readableBytes() ? Http2Flags.END_STREAM : 0;
      beginFrame(Http2FrameTypes.DATA, flags, streamId, length).writeBytes(data, length);
      writtenBytes += length;
      windowBytes -= length;
    }
    return writtenBytes;
  }

  void writeSettings(Http2Settings settings) {
    ByteBuf frame =
        beginFrame(Http2FrameTypes.SETTINGS, 0, 0, settings.size() * SETTING_ENTRY_LENGTH);
    settings.forEach((key, value) -> frame.writeChar(key).writeInt(value.intValue()));
  }

  void acknowledgeSettings(Http2Settings settings) {
    needsTableSizeUpdate |= settings.headerTableSize() != null;
    beginFrame(Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0, 0);
  }

  void acknowledgePing(long content) {
    beginFrame(Http2FrameTypes.PING, Http2Flags.ACK, 0, Long.BYTES).writeLong(content);
  }

  void writeWindowUpdate(int incrementBytes) {
    beginFrame(Http2FrameTypes.WINDOW_UPDATE, 0, 0, Integer.BYTES).writeInt(incrementBytes);
  }

  void writeReset(int streamId, Http2Error error) {
    beginFrame(Http2FrameTypes.RST_STREAM, 0, streamId, Integer.BYTES).writeInt((int) error.code());
  }

  void writeGoAway(int lastStreamId, Http2Error error, String reason) {
    byte[] debugData = reason.getBytes(ISO_8859_1);
    beginFrame(Http2FrameTypes.GO_AWAY, 0, 0, 2 * Integer.BYTES + debugData.length)
        .writeInt(lastStreamId)
        .writeInt((int) error.code())
        .writeBytes(debugData);
  }

  void flushFrames() {
    ByteBuf frames = buffer;
    if (frames == null) {
      return;
    }
    buffer = null;
    int sizeBytes = frames.capacity();
    frames.retain();
    ChannelFuture written =
        socket == null ? channel.writeAndFlush(frames) : socket.writeBytes(frames);
    ReferenceCountUtil.release(written == null ? SPARE_BUFFER.getAndSet(frames.clear()) : frames);
    if (written != null && !written.isSuccess()) {
      blockedBytes += sizeBytes;
      written.addListener(
          _ -> {
            if (written.isSuccess()) {
              blockedBytes -= sizeBytes;
              drainListener.run();
            } else {
              var _ = channel.close();
            }
          });
    }
  }

  private ByteBuf beginFrame(byte type, int flags, int streamId, int payloadLength) {
    if (buffer != null && buffer.readableBytes() >= FLUSH_THRESHOLD_BYTES) {
      flushFrames();
    }
    if (buffer == null) {
      ByteBuf spare = SPARE_BUFFER.getAndSet(null);
      buffer = spare == null ? channel.alloc().ioBuffer(INITIAL_BUFFER_BYTES) : spare;
    }
    return buffer.writeInt(payloadLength << Byte.SIZE | type).writeByte(flags).writeInt(streamId);
  }
}
