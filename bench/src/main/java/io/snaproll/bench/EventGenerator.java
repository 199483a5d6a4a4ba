package io.snaproll.bench;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Chooses which version of which order each event carries: 86% new orders, 12% amendments, 1%
 * duplicates and 1% versions that were already superseded. Thread-safe.
 */
final class EventGenerator implements EventSequence {
  private static final int RECENT_ORDER_COUNT = 200_000;
  private static final int DELAYED_EVENT_COUNT = 128;

  private final SplittableRandom random;
  private final BytePerOrder amendmentCounts;
  private final LongArrayFIFOQueue delayedEvents = new LongArrayFIFOQueue();
  private final long[] recentEvents = new long[1 << 15];
  private long eventCount;
  private int orderCount;
  private boolean amendsUniformly;

  EventGenerator(SplittableRandom random, HistorySize history) {
    amendmentCounts = new BytePerOrder(history);
    this.random = random;
  }

  @Override
  public synchronized void amendUniformly() {
    amendsUniformly = true;
  }

  /** The history has only new orders. */
  @Override
  public synchronized long[] generateHistoryEvents(int count) {
    long[] events = new long[count];
    Arrays.setAll(events, _ -> rememberEvent(createOrder()));
    return events;
  }

  @Override
  public synchronized long[] generateLiveEvents(int count) {
    long[] events = new long[count];
    Arrays.setAll(events, _ -> rememberEvent(drawEvent()));
    return events;
  }

  private long drawEvent() {
    int percentile = random.nextInt(100);
    if (orderCount == 0 || percentile >= 14) {
      return createOrder();
    }
    if (percentile == 0) {
      return recentEvents[(int) random.nextLong(Math.min(eventCount, recentEvents.length))];
    }
    return percentile == 1 && !delayedEvents.isEmpty() ? delayedEvents.dequeueLong() : amendOrder();
  }

  private long createOrder() {
    orderCount = Math.incrementExact(orderCount);
    return Orders.packEvent(orderCount - 1, 1);
  }

  private long amendOrder() {
    int candidateCount =
        amendsUniformly || random.nextInt(3) == 0
            ? orderCount
            : Math.min(orderCount, RECENT_ORDER_COUNT);
    int orderIndex = orderCount - 1 - random.nextInt(candidateCount);
    int version = amendmentCounts.get(orderIndex) + 2;
    if (version > Orders.MAX_VERSION) {
      return createOrder();
    }
    if (delayedEvents.size() < DELAYED_EVENT_COUNT && version < Orders.MAX_VERSION) {
      delayedEvents.enqueue(Orders.packEvent(orderIndex, version++));
    }
    amendmentCounts.set(orderIndex, version - 1);
    return Orders.packEvent(orderIndex, version);
  }

  private long rememberEvent(long event) {
    recentEvents[(int) (eventCount++ % recentEvents.length)] = event;
    return event;
  }
}
