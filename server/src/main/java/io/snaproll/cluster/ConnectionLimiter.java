package io.snaproll.cluster;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.RateLimiter;
import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the accepted connections of all ports within the file descriptors and the heap of the
 * process, less a reserve for the store, the key index and links with peers. At the limit a
 * listener pauses while some connections are closed: first those that never authenticated, then
 * those of the owner who has the most, the longest idle first. Thread-safe.
 */
@ChannelHandler.Sharable
public final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimiter.class);
  private static final long MIN_RESERVED_DESCRIPTOR_COUNT = 4_096;
  private static final long MAX_RESERVED_DESCRIPTOR_COUNT = 8_192;

  /** An idle connection takes about an eighth of this. */
  private static final long HEAP_BYTES_PER_CONNECTION = 32 * 1024;

  private static final int CLOSED_SHARE_DIVISOR = 16;
  private static final int HANDSHAKE_SHARE_DIVISOR = 4;
  private static final long PAUSE_MILLIS = 2;

  /** Descriptors belong to the process, so all its listeners share one limiter. */
  static final ConnectionLimiter PROCESS = new ConnectionLimiter(Runtime.getRuntime().maxMemory());

  /** The handler of a client protocol. A connection without one has not authenticated. */
  public interface Client extends ChannelHandler {
    /** Returns null until the client has authenticated. Any thread calls it; stale values do. */
    @Nullable Activity getActivity();
  }

  /** {@code lastRequestNanos} is a value of {@link System#nanoTime}. */
  public record Activity(int ownerHash, boolean isIdle, long lastRequestNanos) {}

  private record Candidate(Channel channel, boolean isAuthenticated, Activity activity) {}

  private record RankedChannel(Channel channel, int rank) {}

  private final @Nullable UnixOperatingSystemMXBean system =
      ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
          ? unix
          : null;
  private final long initialDescriptorCount =
      system == null ? 0 : system.getOpenFileDescriptorCount();
  private final AtomicInteger openCount = new AtomicInteger();
  private final Map<Channel, Long> acceptNanosByChannel = new ConcurrentHashMap<>();
  private final AtomicInteger closingCount = new AtomicInteger();
  private final RateLimiter warningLimiter = RateLimiter.create(0.1);

  private final long heapBytes;
  private volatile int maxCount;

  ConnectionLimiter(long heapBytes) {
    this.heapBytes = heapBytes;
  }

  /**
   * Returns whether {@code streamCount} responses without an end leave too few connections for
   * other requests. They are never idle, so at the limit the connections of those requests would be
   * closed.
   */
  public static boolean isFilledByStreams(long streamCount) {
    int limit = PROCESS.maxCount;
    return limit > 0
        && Math.min(streamCount, PROCESS.openCount.get()) >= limit - limit / CLOSED_SHARE_DIVISOR;
  }

  /** An operator can change the limit of a running process. */
  private int computeMaxCount() {
    long count = heapBytes / HEAP_BYTES_PER_CONNECTION;
    if (system != null) {
      long freeCount = system.getMaxFileDescriptorCount() - initialDescriptorCount;
      long reservedCount =
          Math.clamp(freeCount / 4, MIN_RESERVED_DESCRIPTOR_COUNT, MAX_RESERVED_DESCRIPTOR_COUNT);
      count = Math.min(count, freeCount - Math.min(freeCount / 2, reservedCount));
    }
    return Math.clamp(count, CLOSED_SHARE_DIVISOR, Integer.MAX_VALUE / 4);
  }

  /** Counts a connection in its listener's thread, before that accepts more. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object connection) {
    addChannel(context, (Channel) connection);
    if (context.channel().config().isAutoRead()) {
      pauseWhileFull(context.channel());
    }
  }

  /**
   * Makes a connection a candidate for closing at once, since its event loop may be busy. The lock
   * keeps other listeners from closing it before {@code fireChannelRead} has assigned that loop.
   */
  private synchronized void addChannel(ChannelHandlerContext context, Channel channel) {
    openCount.incrementAndGet();
    acceptNanosByChannel.put(channel, System.nanoTime());
    context.fireChannelRead(channel);
    channel.closeFuture().addListener(_ -> removeChannel(channel));
  }

  /** Stops counting a connection, which is then never closed to admit another. */
  void removeChannel(Channel channel) {
    if (acceptNanosByChannel.remove(channel) != null) {
      openCount.decrementAndGet();
    }
  }

  private void pauseWhileFull(Channel listener) {
    maxCount = computeMaxCount();
    boolean isFull = openCount.get() > maxCount && listener.isOpen();
    listener.config().setAutoRead(!isFull);
    if (isFull) {
      closeConnections();
      Runnable retry = () -> pauseWhileFull(listener);
      var _ = listener.eventLoop().schedule(retry, PAUSE_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** Closes many at once, because ranking them takes a sort. */
  private synchronized void closeConnections() {
    if (closingCount.get() > 0 || openCount.get() <= maxCount) {
      return;
    }
    if (warningLimiter.tryAcquire()) {
      LOG.atWarn()
          .addKeyValue("max_connection_count", maxCount)
          .log("Closing connections to admit new ones; raise `ulimit -n` and -Xmx for more");
    }
    for (RankedChannel ranked : Iterables.limit(rankChannels(), maxCount / CLOSED_SHARE_DIVISOR)) {
      closingCount.incrementAndGet();
      // Past the TLS handler, which would wait until the client has read its close_notify.
      ChannelHandlerContext first = ranked.channel().pipeline().firstContext();
      (first == null ? ranked.channel().close() : first.close())
          .addListener(_ -> closingCount.decrementAndGet());
    }
  }

  /**
   * Returns the connections in the order of closing. A connection's rank is the number of its
   * owner's that are more active. The newest unauthenticated ones may be in their handshake, so
   * they rank like those of one more owner.
   */
  private List<RankedChannel> rankChannels() {
    List<Candidate> candidates = new ArrayList<>();
    acceptNanosByChannel.forEach(
        (channel, acceptNanos) -> {
          Client client = channel.pipeline().get(Client.class);
          Activity activity = client == null ? null : client.getActivity();
          candidates.add(
              activity == null
                  ? new Candidate(channel, false, new Activity(0, true, acceptNanos))
                  : new Candidate(channel, true, activity));
        });
    candidates.sort(
        Comparator.comparing((Candidate candidate) -> candidate.activity().isIdle())
            .thenComparingLong(candidate -> -candidate.activity().lastRequestNanos()));
    Map<Integer, Integer> countsByOwner = new HashMap<>();
    List<RankedChannel> ranked = new ArrayList<>();
    for (Candidate candidate : candidates) {
      int rank = countsByOwner.merge(candidate.activity().ownerHash(), 1, Integer::sum);
      boolean goesFirst = !candidate.isAuthenticated() && rank > maxCount / HANDSHAKE_SHARE_DIVISOR;
      ranked.add(new RankedChannel(candidate.channel(), goesFirst ? 2 * maxCount + rank : rank));
    }
    ranked.sort(Comparator.comparingInt(RankedChannel::rank));
    return ranked.reversed();
  }
}
