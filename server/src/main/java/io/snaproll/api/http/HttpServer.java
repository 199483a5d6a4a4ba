package io.snaproll.api.http;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.snaproll.access.TlsContext;
import io.snaproll.cluster.Sockets;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FairExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The listener for HTTP/1.1 and HTTP/2, with one event loop per processor. It serves HTTPS if it
 * has a TLS context.
 */
public final class HttpServer implements AutoCloseable {
  static final int MAX_URL_BYTES = 64 * 1024;
  static final int MAX_HEADER_BYTES = 16 * 1024;

  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(100);

  private final HttpConnection.Services services;
  private final @Nullable TlsContext tls;

  /**
   * A listener accepts one connection per iteration of its loop, which a flood makes 10 ms long.
   */
  private final EventLoopGroup acceptLoop = Sockets.createEventLoops("http-accept", 1);

  private final EventLoopGroup eventLoops;
  private final Map<EventExecutor, EventLoopState> statesByEventLoop = new HashMap<>();
  private final Map<Executor, DirectIoHandler> handlersByEventLoop = new HashMap<>();
  private final List<Channel> listeners = new ArrayList<>();
  private final int port;

  public HttpServer(
      ApiRouter router,
      InetSocketAddress address,
      @Nullable TlsContext tls,
      Environment environment)
      throws IOException {
    this(router, address, tls, environment, STALL_TIMEOUT);
  }

  /** A request or response that makes no progress for {@code stallTimeout} ends its connection. */
  public HttpServer(
      ApiRouter router,
      InetSocketAddress address,
      @Nullable TlsContext tls,
      Environment environment,
      Duration stallTimeout)
      throws IOException {
    this.tls = tls;
    FairExecutor streamExecutor =
        FairExecutor.createInBackground(environment, "stream", 2 * environment.processorCount());
    services = new HttpConnection.Services(router, environment, streamExecutor, stallTimeout);
    eventLoops = createEventLoops(environment.processorCount());
    for (EventExecutor eventLoop : eventLoops) {
      statesByEventLoop.put(eventLoop, EventLoopState.start(eventLoop, environment));
    }
    port = addListener(address, this::initialize);
  }

  static RequestException refuseLongHead(String reason) {
    return new RequestException(
        ErrorCode.TOO_LARGE,
        "the URL (at most %d bytes) or the headers are too long: %s"
            .formatted(MAX_URL_BYTES, reason));
  }

  public int getPort() {
    return port;
  }

  /** Serves another protocol on the same event loops, and returns its port. */
  public int addListener(InetSocketAddress address, BiConsumer<Channel, EventLoopState> initializer)
      throws IOException {
    listeners.add(
        Sockets.listen(
            acceptLoop,
            eventLoops,
            address.getAddress(),
            address.getPort(),
            channel ->
                initializer.accept(
                    channel, requireNonNull(statesByEventLoop.get(channel.eventLoop())))));
    return ((InetSocketAddress) listeners.getLast().localAddress()).getPort();
  }

  /** Stops accepting connections and waits for the requests in flight. */
  public void drain(Duration timeout) throws InterruptedException {
    listeners.forEach(listener -> listener.close().awaitUninterruptibly());
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    do {
      Thread.sleep(DRAIN_POLL_INTERVAL);
    } while (!isIdle() && System.nanoTime() - deadlineNanos < 0);
  }

  /** Returns whether no request is being received, answered or sent. */
  boolean isIdle() {
    return statesByEventLoop.values().stream()
        .allMatch(state -> state.activeRequestCount().get() == 0);
  }

  @Override
  public void close() {
    acceptLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private EventLoopGroup createEventLoops(int threadCount) {
    if (!Epoll.isAvailable()) {
      return Sockets.createEventLoops("http", threadCount);
    }
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory("http", true),
        eventLoop ->
            handlersByEventLoop.computeIfAbsent(
                eventLoop,
                _ -> new DirectIoHandler(EpollIoHandler.newFactory().newHandler(eventLoop))));
  }

  private void initialize(Channel channel, EventLoopState eventLoop) {
    if (tls != null) {
      tls.secure(channel);
    }
    DirectIoHandler handler = handlersByEventLoop.get(channel.eventLoop());
    DirectSocket socket = handler == null ? null : handler.findSocket(channel);
    channel.pipeline().addLast(new ProtocolSelector(services, eventLoop, socket));
  }
}
