package io.snaproll.bench;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.IntSupplier;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The tile load: one {@link SessionGroup} for each event loop, sharing nothing mutable. Independent
 * Poisson processes add up to one, so the groups need no coordination. Used by the main thread.
 */
final class QueryLoad implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(60);

  private static final int MAX_EVENT_LOOPS = 24;

  /** A loop cannot borrow the idle connections of another. */
  private static final int MIN_CONNECTIONS_PER_EVENT_LOOP = 6;

  private static final long POLL_INTERVAL_NANOS = 100_000;

  private final EventLoopGroup eventLoops;
  private final List<SessionGroup> groups = new ArrayList<>();
  private final RunMonitor monitor;
  private final int openedConnectionCount;

  /** Connections and rates are those of all {@code generatorCount} processes together. */
  QueryLoad(
      SessionGroup.Settings settings,
      int generatorCount,
      int connectionCount,
      SplittableRandom random)
      throws InterruptedException {
    monitor = settings.monitor();
    // One core stays free for the event stream, the checker and the collector.
    int loopCount =
        Math.clamp(
            Runtime.getRuntime().availableProcessors() - 1,
            1,
            Math.clamp(
                connectionCount / generatorCount / MIN_CONNECTIONS_PER_EVENT_LOOP,
                1,
                MAX_EVENT_LOOPS));
    int groupCount = loopCount * generatorCount;
    TileServer server = settings.server();
    List<URI> nodeUrls = server.getTileUrls();
    List<List<Integer>> owners =
        settings.routing() == SessionGroup.Routing.SELLER ? server.fetchShardOwners() : List.of();
    eventLoops =
        new MultiThreadIoEventLoopGroup(loopCount, createIoHandlerFactory(nodeUrls.getFirst()));
    int poolSize = Math.max(1, connectionCount / groupCount / nodeUrls.size());
    openedConnectionCount = poolSize * loopCount * nodeUrls.size();
    for (int index = 0; index < loopCount; index++) {
      EventLoop eventLoop = eventLoops.next();
      Bootstrap bootstrap =
          new Bootstrap()
              .group(eventLoop)
              .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
              .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 2000);
      List<ConnectionPool> pools =
          nodeUrls.stream()
              .map(url -> new ConnectionPool(bootstrap, server, url, poolSize, monitor))
              .toList();
      groups.add(
          new SessionGroup(
              settings,
              groupCount,
              eventLoop,
              pools,
              new SellerRouter(owners, pools),
              random.split()));
    }
  }

  private static IoHandlerFactory createIoHandlerFactory(URI nodeUrl) {
    if (!Epoll.isAvailable()) {
      return NioIoHandler.newFactory();
    }
    InetAddress address = new InetSocketAddress(nodeUrl.getHost(), nodeUrl.getPort()).getAddress();
    return address != null && address.isLoopbackAddress()
        ? EpollIoHandler.newFactory(0, () -> QueryLoad::pollSockets)
        : EpollIoHandler.newFactory();
  }

  /**
   * Polls instead of waiting on the sockets. Over loopback, a server's write would otherwise pay
   * for the interrupt that wakes this thread, which a remote client does not cost it.
   */
  private static int pollSockets(IntSupplier readyCountSupplier, boolean hasTasks)
      throws Exception {
    int readyCount = readyCountSupplier.get();
    if (readyCount == 0 && !hasTasks) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      return readyCountSupplier.get();
    }
    return readyCount;
  }

  void awaitConnections() throws InterruptedException {
    monitor.requireWithin(
        CONNECT_TIMEOUT,
        "all connections are open; check --connections against ulimit -n",
        () -> !callGroups(SessionGroup::isFullyConnected).contains(false));
  }

  /** Offers {@code queryRate}, with every session's token raised to {@code minSnapshotId}. */
  void start(int queryRate, Duration duration, long minSnapshotId) {
    runOnGroups(group -> group.start(queryRate, duration, minSnapshotId));
  }

  /** Changes the rate of the running schedule. */
  void setQueryRate(int queryRate) {
    runOnGroups(group -> group.setQueryRate(queryRate));
  }

  /** Sends later tiles only to these nodes. */
  void setActiveNodes(List<Integer> nodeIndexes) {
    runOnGroups(group -> group.setActiveNodes(nodeIndexes));
  }

  /** Cancels the pages that have not been started. */
  void cancel() {
    runOnGroups(SessionGroup::cancel);
  }

  void awaitIdle() throws InterruptedException {
    monitor.requireWithin(
        DRAIN_TIMEOUT, "all pages end", () -> !callGroups(SessionGroup::isIdle).contains(false));
  }

  /** Restarts the count of {@link #countUnansweredSinceMark}. */
  void setMark() {
    long nowNanos = System.nanoTime();
    runOnGroups(group -> group.setMark(nowNanos));
  }

  /** The refused and failed tiles whose intended send time is after the last {@link #setMark}. */
  long countUnansweredSinceMark() {
    return callGroups(SessionGroup::getUnansweredCountSinceMark).stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  /** The connections of this process: every event loop has equally many to each node. */
  int getConnectionCount() {
    return openedConnectionCount;
  }

  /** Returns the statistics since the previous call. */
  QueryStats takeStats() {
    QueryStats total = new QueryStats();
    callGroups(SessionGroup::takeStats).forEach(total::add);
    return total;
  }

  private void runOnGroups(Consumer<SessionGroup> action) {
    groups.forEach(
        group -> group.getEventLoop().execute(monitor.supervise(() -> action.accept(group))));
  }

  private <T> List<T> callGroups(Function<SessionGroup, T> function) {
    List<CompletableFuture<T>> results =
        groups.stream()
            .map(g -> CompletableFuture.supplyAsync(() -> function.apply(g), g.getEventLoop()))
            .toList();
    return results.stream().map(CompletableFuture::join).toList();
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
