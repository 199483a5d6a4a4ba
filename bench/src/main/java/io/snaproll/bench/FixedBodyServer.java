package io.snaproll.bench;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;

/**
 * Answers every request with the same body, on Netty's standard HTTP codec and one epoll loop for
 * each core. The arguments are the port and the body's length. Needs Linux.
 */
public final class FixedBodyServer {
  private static final AsciiString SNAPSHOT_ID_HEADER = AsciiString.cached("Snapshot-Id");

  /** Above every session's token. */
  private static final AsciiString SNAPSHOT_ID = AsciiString.cached("999999999");

  private FixedBodyServer() {}

  public static void main(String[] args) throws InterruptedException {
    int bodyLength = Integer.parseInt(args[1]);
    ByteBuf body =
        Unpooled.unreleasableBuffer(Unpooled.directBuffer(bodyLength).writeZero(bodyLength));
    int coreCount = Runtime.getRuntime().availableProcessors();
    new ServerBootstrap()
        .group(new MultiThreadIoEventLoopGroup(coreCount, EpollIoHandler.newFactory()))
        .channel(EpollServerSocketChannel.class)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channel.pipeline().addLast(new HttpServerCodec(), new FixedBodyHandler(body));
              }
            })
        .bind(InetAddress.getLoopbackAddress(), Integer.parseInt(args[0]))
        .sync();
  }

  private static final class FixedBodyHandler extends ChannelInboundHandlerAdapter {
    private final ByteBuf body;
    private final AsciiString contentLength;

    FixedBodyHandler(ByteBuf body) {
      this.body = body;
      contentLength = AsciiString.cached(Integer.toString(body.readableBytes()));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof HttpRequest) {
        FullHttpResponse response =
            new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.OK, body.duplicate());
        response
            .headers()
            .add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
            .add(HttpHeaderNames.CONTENT_LENGTH, contentLength)
            .add(SNAPSHOT_ID_HEADER, SNAPSHOT_ID);
        var _ = context.writeAndFlush(response, context.voidPromise());
      }
      ReferenceCountUtil.release(message);
    }
  }
}
