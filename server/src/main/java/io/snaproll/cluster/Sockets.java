package io.snaproll.cluster;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Netty set-up on epoll, or on the JDK's selector where the platform has no epoll. */
public final class Sockets {
  private static final Logger LOG = LoggerFactory.getLogger(Sockets.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;

  /** Without it, retransmission backoff keeps a link down for minutes after a partition heals. */
  private static final int UNACKNOWLEDGED_DATA_TIMEOUT_MILLIS = 3_000;

  private Sockets() {}

  public static EventLoopGroup createEventLoops(String name, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(name, true),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  /** Drops a task that outlives its event loop: an exception would stop the submitting node. */
  public static Executor toExecutor(Executor eventLoop) {
    return task -> {
      try {
        eventLoop.execute(task);
      } catch (RejectedExecutionException e) {
        LOG.debug("Dropping a request that outlived its server", e);
      }
    };
  }

  /** Accepts connections on {@code acceptLoops}, and serves them on {@code eventLoops}. */
  public static Channel listen(
      EventLoopGroup acceptLoops,
      EventLoopGroup eventLoops,
      InetAddress address,
      int port,
      Consumer<Channel> initializer)
      throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(acceptLoops, eventLoops)
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .handler(ConnectionLimiter.PROCESS)
            .childHandler(toHandler(initializer))
            .bind(address, port)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on %s:%d: %s"
              .formatted(address.getHostAddress(), port, bound.cause().getMessage()),
          bound.cause());
    }
    return bound.channel();
  }

  public static ChannelFuture connect(
      EventLoopGroup eventLoops, String host, int port, Consumer<Channel> initializer) {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoops)
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(toHandler(initializer));
    if (Epoll.isAvailable()) {
      bootstrap.option(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_DATA_TIMEOUT_MILLIS);
    }
    return bootstrap.connect(host, port);
  }

  private static ChannelInitializer<Channel> toHandler(Consumer<Channel> initializer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        initializer.accept(channel);
      }
    };
  }
}
