package io.snaproll.node.process;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.snaproll.cluster.Sockets;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A minimal client with one open request, for the {@link WarmUp}: compiling a full client would
 * take as long as compiling the server. Its event loop owns it.
 */
abstract class WarmUpConnection extends ByteToMessageDecoder {
  /** A GET, or with a JSON {@code body} a POST. All texts are ASCII. */
  record Request(String target, @Nullable String token, @Nullable String body) {}

  @SuppressWarnings("NullAway.Init")
  private ChannelHandlerContext context;

  private Consumer<@Nullable ByteBuf> callback = _ -> {};

  /**
   * The first connection is HTTP/1.1. This process itself listens on {@code address}, so its
   * certificate needs no check.
   */
  static List<WarmUpConnection> openAll(
      EventLoopGroup eventLoop, InetSocketAddress address, boolean usesTls)
      throws IOException, InterruptedException, ExecutionException {
    SslContext tls =
        usesTls
            ? SslContextBuilder.forClient()
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .endpointIdentificationAlgorithm(null)
                .build()
            : null;
    List<WarmUpConnection> connections =
        List.of(new WarmUpHttp1(), new WarmUpHttp1(), new WarmUpHttp2(), new WarmUpHttp2());
    for (WarmUpConnection connection : connections) {
      Sockets.connect(
              eventLoop,
              address.getAddress().getHostAddress(),
              address.getPort(),
              channel -> {
                if (tls != null) {
                  channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                }
                channel.pipeline().addLast(connection);
              })
          .get();
    }
    return connections;
  }

  /**
   * Lends the body to {@code bodyCallback}, or passes null unless the status is 200. Any thread may
   * call.
   */
  final void sendRequest(Request request, Consumer<@Nullable ByteBuf> bodyCallback) {
    context
        .executor()
        .execute(
            () -> {
              callback = bodyCallback;
              writeRequest(context, request);
              context.flush();
            });
  }

  abstract void writeRequest(ChannelHandlerContext channelContext, Request request);

  final void finishResponse(@Nullable ByteBuf body) {
    callback.accept(body);
  }

  @Override
  public final void handlerAdded(ChannelHandlerContext channelContext) {
    context = channelContext;
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext channelContext, Throwable cause) {
    var _ = channelContext.close();
  }
}
