package io.snaproll.node.process;

import io.netty.channel.EventLoopGroup;
import io.snaproll.access.TlsContext;
import io.snaproll.access.Tokens;
import io.snaproll.api.http.ApiRouter;
import io.snaproll.api.http.HttpServer;
import io.snaproll.cluster.Sockets;
import io.snaproll.node.Node;
import io.snaproll.runtime.Environment;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JIT compile the read path before clients depend on it. Interpreted, that path cannot take
 * a share of the traffic, and the backlog then starves the compiler. The node sends {@link
 * WarmUpQueries} to a listener of its own on loopback, which has the TLS and authentication of the
 * public one, but its own metrics.
 *
 * <p>A node that starts on a large lake is ready only afterwards, unless no other node answers
 * meanwhile: the warm-up would then prolong the outage, so it follows readiness, and only if few
 * clients send tiles. On a small lake it is ready at once, and warms up when the lake has grown.
 * Runs on a thread of its own.
 */
final class WarmUp {
  /** A smaller lake is a test or a trial, for which a quick start matters more. */
  static final long MIN_ROW_COUNT = Long.getLong("snaproll.warm-up.min-rows", 2_000_000);

  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final Duration RESTORE_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration GROWTH_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MAX_READINESS_DELAY = Duration.ofSeconds(7);
  private static final Duration MAX_BACKGROUND_DURATION = Duration.ofSeconds(20);
  private static final int MAX_REQUEST_COUNT = 100_000;
  private static final Duration TRAFFIC_SAMPLE_DURATION = Duration.ofSeconds(2);
  private static final int MIN_CLIENT_READ_COUNT = 2_000;

  /**
   * Its scans keep evicted tables, for which a smaller heap has no room during a load. Some
   * collectors report -Xmx512m as up to a ninth less.
   */
  private static final long MIN_HEAP_BYTES = 448L << 20;

  /** {@code tokens} is null without a secret, and {@code tls} without a certificate. */
  record Listener(
      Supplier<ApiRouter> routerFactory, @Nullable Tokens tokens, @Nullable TlsContext tls) {}

  private final Node node;
  private final Listener listener;
  private final long minRowCount;
  private final Environment environment;
  private final AtomicInteger refusedCount = new AtomicInteger();
  private final AtomicInteger answeredCount = new AtomicInteger();
  private final CompletableFuture<?> lastResponse = new CompletableFuture<>();

  private WarmUp(Node node, Listener listener, long minRowCount) {
    this.node = node;
    this.listener = listener;
    this.minRowCount = minRowCount;
    environment = node.getCluster().environment();
  }

  /** Warms {@code node} up once its lake has {@code minRowCount} events. */
  static void start(Node node, Listener listener, long minRowCount) {
    if (node.findServe().isPresent()
        && node.getCluster().environment().heapBytes() >= MIN_HEAP_BYTES) {
      WarmUp warmUp = new WarmUp(node, listener, minRowCount);
      boolean delaysReadiness = warmUp.isLakeLarge();
      node.setWarmingUp(delaysReadiness);
      Duration maxDuration = delaysReadiness ? MAX_READINESS_DELAY : MAX_BACKGROUND_DURATION;
      warmUp.environment.createExecutor("warm-up", 1).execute(() -> warmUp.run(maxDuration));
    }
  }

  private boolean isLakeLarge() {
    return node.getCluster().state().getLatest().totalRowCount() >= minRowCount;
  }

  private void run(Duration maxDuration) {
    try {
      waitUntil(this::isLakeLarge, GROWTH_POLL_INTERVAL);
      InetAddress host = InetAddress.getLoopbackAddress();
      EventLoopGroup eventLoop = Sockets.createEventLoops("warm-up", 1);
      try (HttpServer server =
          new HttpServer(
              listener.routerFactory().get(),
              new InetSocketAddress(host, 0),
              listener.tls(),
              environment)) {
        var address = new InetSocketAddress(host, server.getPort());
        sendQueries(
            WarmUpConnection.openAll(eventLoop, address, listener.tls() != null), maxDuration);
      } finally {
        var _ = eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (IOException | ExecutionException | TimeoutException | RuntimeException e) {
      LOG.atWarn().addKeyValue("error", e.toString()).log("Skipping the warm-up");
    } finally {
      node.setWarmingUp(false);
    }
  }

  private void sendQueries(List<WarmUpConnection> connections, Duration maxDuration)
      throws InterruptedException, ExecutionException, TimeoutException {
    waitUntil(() -> node.isServing() || wouldProlongOutage(), RESTORE_POLL_INTERVAL);
    if (wouldProlongOutage()) {
      node.setWarmingUp(false);
      waitUntil(node::isServing, RESTORE_POLL_INTERVAL);
      Thread.sleep(TRAFFIC_SAMPLE_DURATION);
      if (node.findServe().orElseThrow().getInlineAttemptCount() >= MIN_CLIENT_READ_COUNT) {
        LOG.info("Skipping the warm-up, because the clients' reads replace it");
        return;
      }
    }
    long startMillis = environment.monotonicMillis();
    var _ = lastResponse.completeOnTimeout(null, maxDuration.toMillis(), TimeUnit.MILLISECONDS);
    WarmUpQueries queries =
        new WarmUpQueries(
            node.getCluster().lake().schema(), listener.tokens(), connections.getFirst());
    if (queries.isEmpty()) {
      return;
    }
    // A cold ranking takes as long as hundreds of other tiles, so only one connection sends them.
    for (int index = 0; index < connections.size(); index++) {
      boolean hasRankings = index == 0;
      sendNextQuery(connections.get(index), () -> queries.drawRequest(hasRankings));
    }
    lastResponse.get();
    node.setWarmingUp(false);
    LOG.atInfo()
        .addKeyValue("answered_count", answeredCount.get())
        .addKeyValue("refused_count", refusedCount.get())
        .addKeyValue("duration_ms", environment.monotonicMillis() - startMillis)
        .log("Warmed up");
  }

  private boolean wouldProlongOutage() {
    return node.isWarmingUp() && node.hasRestoredInOutage();
  }

  private void sendNextQuery(
      WarmUpConnection connection, Supplier<WarmUpConnection.Request> queries) {
    if (lastResponse.isDone() || answeredCount.get() + refusedCount.get() >= MAX_REQUEST_COUNT) {
      lastResponse.complete(null);
      return;
    }
    connection.sendRequest(
        queries.get(),
        body -> {
          (body == null ? refusedCount : answeredCount).incrementAndGet();
          sendNextQuery(connection, queries);
        });
  }

  private static void waitUntil(BooleanSupplier condition, Duration interval)
      throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(interval);
    }
  }
}
