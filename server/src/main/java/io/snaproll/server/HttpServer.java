package io.snaproll.server;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.EventExecutor;
import io.snaproll.access.TlsContext;
import io.snaproll.cluster.Sockets;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.ThreadPriority;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP listener, with one event loop per processor. It serves HTTPS if it has a TLS context.
 */
final class HttpServer implements AutoCloseable {
  static final int MAX_URL_BYTES = 64 * 1024;
  private static final int REQUEST_LINE_OVERHEAD_BYTES = 32;
  private static final int MAX_HEADER_BYTES = 16 * 1024;
  private static final int MAX_CHUNK_BYTES = 64 * 1024;
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(100);

  private final ApiRouter router;
  private final @Nullable TlsContext tls;
  private final RequestBudget budget;
  private final Duration stallTimeout;
  private final EventLoopGroup eventLoops;
  private final Map<EventExecutor, LoadShedder> sheddersByEventLoop = new HashMap<>();
  private final List<Channel> listeners = new ArrayList<>();
  private final int port;

  HttpServer(
      ApiRouter router,
      InetSocketAddress address,
      @Nullable TlsContext tls,
      Environment environment)
      throws IOException {
    this(
        router,
        address,
        tls,
        environment,
        new RequestBudget(Runtime.getRuntime().maxMemory() / 4),
        STALL_TIMEOUT);
  }

  /** A request or response that makes no progress for {@code stallTimeout} ends its connection. */
  HttpServer(
      ApiRouter router,
      InetSocketAddress address,
      @Nullable TlsContext tls,
      Environment environment,
      RequestBudget budget,
      Duration stallTimeout)
      throws IOException {
    this.router = router;
    this.tls = tls;
    this.budget = budget;
    this.stallTimeout = stallTimeout;
    eventLoops = Sockets.createEventLoops("http", environment.processorCount());
    for (EventExecutor eventLoop : eventLoops) {
      eventLoop.execute(ThreadPriority::shortenCurrentTimeSlice);
      LoadShedder shedder = new LoadShedder(environment::monotonicMillis);
      sheddersByEventLoop.put(eventLoop, shedder);
      var _ =
          eventLoop.scheduleWithFixedDelay(
              shedder::beginIteration, 0, LoadShedder.PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
    port = addListener(address, this::initialize);
  }

  int getPort() {
    return port;
  }

  /** Serves another protocol on the same event loops, and returns its port. */
  int addListener(InetSocketAddress address, BiConsumer<Channel, LoadShedder> initializer)
      throws IOException {
    listeners.add(
        Sockets.listen(
            eventLoops,
            address.getAddress(),
            address.getPort(),
            channel ->
                initializer.accept(
                    channel, requireNonNull(sheddersByEventLoop.get(channel.eventLoop())))));
    return ((InetSocketAddress) listeners.getLast().localAddress()).getPort();
  }

  /** Stops accepting connections and waits for the requests in flight. */
  void drain(Duration timeout) throws InterruptedException {
    listeners.forEach(listener -> listener.close().awaitUninterruptibly());
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    do {
      Thread.sleep(DRAIN_POLL_INTERVAL);
    } while (!budget.isIdle() && System.nanoTime() - deadlineNanos < 0);
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void initialize(Channel channel, LoadShedder shedder) {
    HttpDecoderConfig config =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_URL_BYTES + REQUEST_LINE_OVERHEAD_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(MAX_CHUNK_BYTES);
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(true, 0, 0, stallTimeout.toMillis(), TimeUnit.MILLISECONDS),
            new HttpRequestDecoder(config),
            new HttpConnection(router, budget, shedder, channel.eventLoop()));
    if (tls != null) {
      tls.secure(channel);
    }
  }
}
