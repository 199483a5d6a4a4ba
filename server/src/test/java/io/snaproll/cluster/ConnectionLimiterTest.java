package io.snaproll.cluster;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ConnectionLimiterTest {
  private static final int MAX_COUNT = 32;
  private static final int SESSION_COUNT = 16;

  private static final class AuthenticatedClient extends ChannelInboundHandlerAdapter
      implements ConnectionLimiter.Client {
    @Override
    public ConnectionLimiter.Activity getActivity() {
      return new ConnectionLimiter.Activity(1, true, 0);
    }
  }

  private final ConnectionLimiter limiter = new ConnectionLimiter(MAX_COUNT * 32L * 1024);
  private final List<Channel> channels = new CopyOnWriteArrayList<>();

  @Test
  void closesABurstThatAwaitsABusyEventLoopBeforeAnySession() throws Exception {
    EventLoopGroup acceptLoop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    EventLoopGroup eventLoop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    Semaphore blocker = new Semaphore(0);
    try (Closer sockets = Closer.create()) {
      Channel listener = startListener(acceptLoop, eventLoop);
      for (int i = 0; i <= MAX_COUNT; i++) {
        if (i == SESSION_COUNT) {
          waitUntil(() -> channels.size() == SESSION_COUNT, TIMEOUT);
          eventLoop.execute(blocker::acquireUninterruptibly);
        }
        sockets.register(new Socket()).connect(listener.localAddress());
      }
      waitUntil(() -> !listener.config().isAutoRead(), TIMEOUT);
      // The task that paused the listener also selects the connections to close.
      acceptLoop.submit(() -> {}).get();
      blocker.release();

      waitUntil(() -> channels.stream().filter(channel -> !channel.isOpen()).count() >= 2, TIMEOUT);
      assertThat(channels.stream().limit(SESSION_COUNT)).allMatch(Channel::isOpen);
    } finally {
      blocker.release();
      acceptLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).get();
      eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).get();
    }
  }

  private Channel startListener(EventLoopGroup acceptLoop, EventLoopGroup eventLoop) {
    return new ServerBootstrap()
        .group(acceptLoop, eventLoop)
        .channel(NioServerSocketChannel.class)
        .handler(limiter)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                if (channels.size() < SESSION_COUNT) {
                  channel.pipeline().addLast(new AuthenticatedClient());
                }
                channels.add(channel);
              }
            })
        .bind(InetAddress.getLoopbackAddress(), 0)
        .syncUninterruptibly()
        .channel();
  }
}
