package io.snaproll.api.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2Flags.END_HEADERS;
import static io.netty.handler.codec.http2.Http2Flags.END_STREAM;
import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Ints;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One HTTP/2 connection that reads, and opens its windows, only when it is told to. */
final class RawHttp2Client implements AutoCloseable {
  static final int LARGE_WINDOW_BYTES = 1 << 30;

  private static final int RECEIVE_BUFFER_BYTES = 64 * 1024;

  /** What has arrived on one stream. */
  static final class Stream {
    final int id;
    final StringBuilder body = new StringBuilder();
    Http2Headers headers = new DefaultHttp2Headers();
    boolean isComplete;
    @Nullable Http2Error resetError;

    Stream(int id) {
      this.id = id;
    }

    int getStatus() {
      return headers.getInt(":status", 0);
    }
  }

  private final Socket socket = new Socket();
  private final DataInputStream input;
  private final DataOutputStream output;
  private final DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder();
  private final DefaultHttp2HeadersDecoder decoder = new DefaultHttp2HeadersDecoder(true, true);
  private final Map<Integer, Stream> streamsById = new HashMap<>();
  private int pendingPingCount;
  private @Nullable Http2Error connectionError;

  RawHttp2Client(int port, int streamWindowBytes) throws IOException {
    socket.setReceiveBufferSize(RECEIVE_BUFFER_BYTES);
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    socket.setTcpNoDelay(true);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    output.write(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()));
    setInitialWindow(streamWindowBytes);
  }

  void setInitialWindow(int windowBytes) throws IOException {
    ByteBuffer setting =
        ByteBuffer.allocate(6).putChar(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE);
    writeFrame(Http2FrameTypes.SETTINGS, 0, 0, setting.putInt(windowBytes).array());
  }

  void increaseWindow(int streamId, int byteCount) throws IOException {
    writeFrame(Http2FrameTypes.WINDOW_UPDATE, 0, streamId, Ints.toByteArray(byteCount));
  }

  Stream sendGet(String path, String... namesAndValues) throws Exception {
    return sendHead("GET", path, true, namesAndValues);
  }

  Stream sendPost(String path, String body, String... namesAndValues) throws Exception {
    Stream stream = sendHead("POST", path, false, namesAndValues);
    sendData(stream, body, true);
    return stream;
  }

  Stream sendHead(String method, String path, boolean endsStream, String... namesAndValues)
      throws Exception {
    Stream stream = new Stream(2 * streamsById.size() + 1);
    streamsById.put(stream.id, stream);
    Http2Headers headers =
        new DefaultHttp2Headers(false)
            .method(method)
            .scheme("http")
            .path(path)
            .authority("localhost");
    for (int i = 0; i < namesAndValues.length; i += 2) {
      headers.set(namesAndValues[i], namesAndValues[i + 1]);
    }
    ByteBuf block = Unpooled.buffer();
    encoder.encodeHeaders(stream.id, headers, block);
    byte[] bytes = ByteBufUtil.getBytes(block);
    for (int start = 0; start < bytes.length; start += DEFAULT_MAX_FRAME_SIZE) {
      int end = Math.min(bytes.length, start + DEFAULT_MAX_FRAME_SIZE);
      writeFrame(
          start == 0 ? Http2FrameTypes.HEADERS : Http2FrameTypes.CONTINUATION,
          (start == 0 && endsStream ? END_STREAM : 0) | (end == bytes.length ? END_HEADERS : 0),
          stream.id,
          Arrays.copyOfRange(bytes, start, end));
    }
    return stream;
  }

  void sendData(Stream stream, String text, boolean endsStream) throws IOException {
    for (int start = 0; start < text.length(); start += DEFAULT_MAX_FRAME_SIZE) {
      int end = Math.min(text.length(), start + DEFAULT_MAX_FRAME_SIZE);
      writeFrame(
          Http2FrameTypes.DATA,
          endsStream && end == text.length() ? END_STREAM : 0,
          stream.id,
          text.substring(start, end).getBytes(ISO_8859_1));
    }
  }

  void cancelStream(Stream stream) throws IOException {
    byte[] code = Ints.toByteArray((int) Http2Error.CANCEL.code());
    writeFrame(Http2FrameTypes.RST_STREAM, 0, stream.id, code);
  }

  void writeFrame(byte type, int flags, int streamId, byte[] payload) throws IOException {
    output.writeInt(payload.length << Byte.SIZE | type);
    output.writeByte(flags);
    output.writeInt(streamId);
    output.write(payload);
  }

  /** Reads until {@code stream} is complete or reset. */
  Stream readResponse(Stream stream) throws Exception {
    readUntil(() -> stream.isComplete || stream.resetError != null);
    return stream;
  }

  /** Returns when the server has handled every earlier frame. */
  void exchangePing() throws Exception {
    pendingPingCount++;
    writeFrame(Http2FrameTypes.PING, 0, 0, new byte[Long.BYTES]);
    readUntil(() -> pendingPingCount == 0);
  }

  @Nullable Http2Error readConnectionError() throws Exception {
    readUntil(() -> connectionError != null);
    return connectionError;
  }

  void readUntil(BooleanSupplier condition) throws Exception {
    output.flush();
    while (!condition.getAsBoolean()) {
      readFrame();
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private void readFrame() throws IOException, Http2Exception {
    int lengthAndType = input.readInt();
    int flags = input.readUnsignedByte();
    Stream stream = streamsById.getOrDefault(input.readInt(), new Stream(0));
    ByteBuf payload = Unpooled.wrappedBuffer(input.readNBytes(lengthAndType >>> Byte.SIZE));
    switch ((byte) lengthAndType) {
      case Http2FrameTypes.HEADERS -> stream.headers = decoder.decodeHeaders(stream.id, payload);
      case Http2FrameTypes.DATA -> stream.body.append(payload.toString(ISO_8859_1));
      case Http2FrameTypes.RST_STREAM -> stream.resetError = Http2Error.valueOf(payload.getInt(0));
      case Http2FrameTypes.GO_AWAY -> connectionError = Http2Error.valueOf(payload.getInt(4));
      case Http2FrameTypes.PING -> pendingPingCount--;
      default -> {}
    }
    stream.isComplete |= (flags & END_STREAM) != 0;
  }
}
