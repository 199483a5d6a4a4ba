package io.snaproll.bench;

import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's keep-alive connections to one node. A connection carries one request at a time;
 * requests wait in arrival order when none is free. Every submitted request gets exactly one
 * callback. Owned by the event loop.
 */
final class ConnectionPool {
  private static final long QUEUE_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long RESPONSE_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  /** A tile request and the receiver of its outcome. */
  interface Request {
    long getDueNanos();

    void writeRequest(TileCodec codec, ByteBuf output);

    void handleResponse(TileCodec response);

    /** The request timed out or lost its connection. */
    void handleFailure();
  }

  private final Bootstrap bootstrap;
  private final URI nodeUrl;
  private final RunMonitor monitor;
  private final int size;
  private final TileServer server;
  private final List<Connection> connections = new ArrayList<>();
  private final ArrayDeque<Connection> idleConnections = new ArrayDeque<>();
  private final ArrayDeque<Request> waitingRequests = new ArrayDeque<>();
  private int activeCount;

  ConnectionPool(
      Bootstrap bootstrap, TileServer server, URI nodeUrl, int size, RunMonitor monitor) {
    this.bootstrap =
        bootstrap
            .clone()
            .remoteAddress(new InetSocketAddress(nodeUrl.getHost(), nodeUrl.getPort()));
    this.nodeUrl = nodeUrl;
    this.monitor = monitor;
    this.size = size;
    this.server = server;
  }

  boolean isReachable() {
    return activeCount > 0;
  }

  boolean isFullyConnected() {
    return activeCount == size;
  }

  /** The requests that wait for a connection or for their response. */
  int getOpenRequestCount() {
    return waitingRequests.size() + activeCount - idleConnections.size();
  }

  void submit(Request request) {
    Connection connection = idleConnections.pollLast();
    if (connection == null) {
      waitingRequests.add(request);
    } else {
      connection.send(request);
    }
  }

  /** Fails overdue requests and opens missing connections, gradually to spare the accept queue. */
  void maintain(long nowNanos) {
    while (!waitingRequests.isEmpty()
        && nowNanos - waitingRequests.element().getDueNanos() > QUEUE_TIMEOUT_NANOS) {
      waitingRequests.remove().handleFailure();
    }
    for (Connection connection : connections) {
      if (connection.request != null && nowNanos - connection.sentNanos > RESPONSE_TIMEOUT_NANOS) {
        connection.close();
      }
    }
    connections.removeIf(connection -> connection.channel != null && !connection.channel.isOpen());
    int targetCount = Math.min(size, activeCount + (isReachable() ? 32 : 1));
    while (connections.size() < targetCount) {
      Connection connection = new Connection();
      connection.channel =
          bootstrap.clone().handler(createInitializer(connection)).connect().channel();
      connections.add(connection);
    }
  }

  private ChannelInitializer<Channel> createInitializer(Connection connection) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        if (nodeUrl.getScheme().equals("https")) {
          SslContext tls = server.getTlsContext();
          channel
              .pipeline()
              .addLast(tls.newHandler(channel.alloc(), nodeUrl.getHost(), nodeUrl.getPort()));
        }
        channel.pipeline().addLast(connection);
      }
    };
  }

  private final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    private final TileCodec codec = server.createCodec(nodeUrl);
    private @Nullable Channel channel;
    private @Nullable Request request;
    private long sentNanos;

    @Override
    public void channelActive(ChannelHandlerContext context) {
      channel = context.channel();
      activeCount++;
      takeNextRequest();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      activeCount--;
      idleConnections.remove(this);
      if (request != null) {
        request.handleFailure();
        request = null;
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      if (request == null) {
        close();
      } else if (codec.readResponse(bytes)) {
        request.handleResponse(codec);
        request = null;
        takeNextRequest();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (cause.getCause() instanceof SSLException failure) {
        monitor.reportFailure("TLS with " + nodeUrl + " failed: " + failure.getMessage());
      } else if (!(cause instanceof IOException)) {
        monitor.reportFailure(
            cause instanceof RuntimeException failure ? failure : new IllegalStateException(cause));
      }
      close();
    }

    private void takeNextRequest() {
      Request next = waitingRequests.poll();
      if (next == null) {
        idleConnections.addLast(this);
      } else {
        send(next);
      }
    }

    // A failed write closes the channel, which fails the request.
    @SuppressWarnings("FutureReturnValueIgnored")
    private void send(Request next) {
      request = next;
      sentNanos = System.nanoTime();
      Channel open = requireNonNull(channel);
      ByteBuf output = open.alloc().ioBuffer();
      next.writeRequest(codec, output);
      open.writeAndFlush(output, open.voidPromise());
    }

    @SuppressWarnings("FutureReturnValueIgnored") // channelInactive follows.
    private void close() {
      requireNonNull(channel).close();
    }
  }
}
