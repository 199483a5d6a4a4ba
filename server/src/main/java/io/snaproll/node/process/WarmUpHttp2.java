package io.snaproll.node.process;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.MAX_INITIAL_WINDOW_SIZE;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2FrameWriter;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameReader;
import io.netty.handler.codec.http2.Http2FrameWriter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.List;

/** Opens its windows once, for the whole warm-up, and passes on only the last frame of a body. */
final class WarmUpHttp2 extends WarmUpConnection {
  private final Http2FrameReader reader = new DefaultHttp2FrameReader();
  private final Http2FrameWriter writer = new DefaultHttp2FrameWriter();
  private final ResponseListener listener = new ResponseListener();
  private int streamId = -1;

  @Override
  public void channelActive(ChannelHandlerContext context) {
    var _ = context.write(Http2CodecUtil.connectionPrefaceBuf());
    var settings = new Http2Settings().initialWindowSize(MAX_INITIAL_WINDOW_SIZE);
    var _ = writer.writeSettings(context, settings, context.newPromise());
    int incrementBytes = MAX_INITIAL_WINDOW_SIZE - DEFAULT_WINDOW_SIZE;
    var _ = writer.writeWindowUpdate(context, 0, incrementBytes, context.newPromise());
  }

  @Override
  void writeRequest(ChannelHandlerContext context, Request request) {
    String body = request.body();
    Http2Headers headers =
        new DefaultHttp2Headers(false)
            .method(body == null ? "GET" : "POST")
            .scheme("https")
            .authority("localhost")
            .path(request.target());
    if (request.token() != null) {
      headers.add("authorization", "Bearer " + request.token());
    }
    if (body != null) {
      headers.add("content-type", "application/json");
    }
    streamId += 2;
    var _ = writer.writeHeaders(context, streamId, headers, 0, body == null, context.newPromise());
    if (body != null) {
      ByteBuf data = ByteBufUtil.writeAscii(context.alloc(), body);
      var _ = writer.writeData(context, streamId, data, 0, true, context.newPromise());
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Http2Exception {
    reader.readFrame(context, input, listener);
  }

  private final class ResponseListener extends Http2FrameAdapter {
    private boolean isAnswer;

    @Override
    public void onHeadersRead(
        ChannelHandlerContext context, int id, Http2Headers headers, int padding, boolean isLast) {
      isAnswer = "200".contentEquals(headers.status());
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean isLast) {
      if (isLast) {
        finishResponse(isAnswer ? data : null);
      }
      return 0;
    }
  }
}
