package io.snaproll.bench;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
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
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.AsciiString;
import io.netty.util.ReferenceCountUtil;
import java.io.File;
import java.util.concurrent.Callable;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * {@code snaproll bench fixed-body}. Answers every request with the same body, on Netty's standard
 * codecs and one epoll loop for each core. Needs Linux.
 */
@Command(
    name = "fixed-body",
    description = "Answers every tile with the same bytes, as a control for bench tiles.",
    showDefaultValues = true,
    sortOptions = false)
final class FixedBodyServer implements Callable<Integer> {
  private static final AsciiString SNAPSHOT_ID_HEADER = AsciiString.cached("Snapshot-Id");

  /** Above every session's token. */
  private static final AsciiString SNAPSHOT_ID = AsciiString.cached("999999999");

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Option(names = "--host", description = "The address to listen on.")
  private String host = "127.0.0.1";

  @Option(
      names = "--port",
      description = "The port to listen on.",
      converter = Main.PositiveInt.class)
  private int port = 8400;

  @Option(
      names = "--body-bytes",
      required = true,
      description = "Bytes for each tile: the mean body of the run to compare with.",
      converter = Main.PositiveInt.class)
  private int tileLength;

  @Option(names = "--protocol", description = "http, pages or http2.")
  private TileProtocol protocol = TileProtocol.HTTP;

  @Option(names = "--tls-cert", paramLabel = "FILE", description = "The PEM certificate chain.")
  private @Nullable File certificateFile;

  @Option(names = "--tls-key", paramLabel = "FILE", description = "Its PKCS #8 private key.")
  private @Nullable File keyFile;

  @Override
  public Integer call() throws InterruptedException {
    Main.requireOption(
        spec, !protocol.isSql(), "--protocol=" + protocol + " must be http, pages or http2");
    Main.requireOption(
        spec,
        (certificateFile == null) == (keyFile == null),
        "--tls-cert and --tls-key need each other");
    int bodyLength =
        protocol == TileProtocol.PAGES
            ? (int) (tileLength * SessionGroup.MEAN_TILES_PER_PAGE)
            : tileLength;
    ByteBuf body =
        Unpooled.unreleasableBuffer(Unpooled.directBuffer(bodyLength).writeZero(bodyLength));
    SslContext tls = createTlsContext();
    int coreCount = Runtime.getRuntime().availableProcessors();
    ChannelFuture binding =
        new ServerBootstrap()
            .group(new MultiThreadIoEventLoopGroup(coreCount, EpollIoHandler.newFactory()))
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    addHandlers(channel, tls, body);
                  }
                })
            .bind(host, port)
            .await();
    if (!binding.isSuccess()) {
      throw new RunFailedException(
          "cannot listen on --host=%s --port=%d: %s".formatted(host, port, binding.cause()));
    }
    binding.channel().closeFuture().sync();
    return 0;
  }

  private @Nullable SslContext createTlsContext() {
    if (certificateFile == null) {
      return null;
    }
    try {
      return SslContextBuilder.forServer(certificateFile, keyFile)
          .applicationProtocolConfig(
              protocol == TileProtocol.HTTP2 ? TileProtocol.createHttp2Negotiation() : null)
          .build();
    } catch (IllegalArgumentException | SSLException e) {
      throw new RunFailedException(
          "cannot read --tls-cert=%s and --tls-key=%s: %s"
              .formatted(certificateFile, keyFile, e.getMessage()));
    }
  }

  private void addHandlers(Channel channel, @Nullable SslContext tls, ByteBuf body) {
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    }
    if (protocol == TileProtocol.HTTP2) {
      channel.pipeline().addLast(new StreamResponder(body).handler);
    } else {
      channel.pipeline().addLast(new HttpServerCodec(), new FixedBodyHandler(body));
    }
  }

  /** The handler flushes once for all the responses that one read produced. */
  private static final class StreamResponder extends Http2FrameAdapter {
    final Http2ConnectionHandler handler =
        new Http2ConnectionHandlerBuilder().frameListener(this).build();
    private final ByteBuf body;
    private final Http2Headers responseHeaders;

    StreamResponder(ByteBuf body) {
      this.body = body;
      responseHeaders =
          new DefaultHttp2Headers()
              .status(HttpResponseStatus.OK.codeAsText())
              .add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
              .addInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes())
              .add(SNAPSHOT_ID_HEADER.toLowerCase(), SNAPSHOT_ID);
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
      Http2ConnectionEncoder encoder = handler.encoder();
      var _ =
          encoder.writeHeaders(context, streamId, responseHeaders, 0, false, context.newPromise());
      var _ = encoder.writeData(context, streamId, body.duplicate(), 0, true, context.newPromise());
    }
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
