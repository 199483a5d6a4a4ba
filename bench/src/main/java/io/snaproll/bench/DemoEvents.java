package io.snaproll.bench;

import java.io.ByteArrayOutputStream;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * The demo's orders and amendments, with growth and a weekly cycle. Most live events arrive late,
 * for earlier days: at the demo's rate, today's bar would otherwise flatten all others within a
 * minute. Used by one thread at a time.
 */
final class DemoEvents {
  static final int SELLER_COUNT = 200;
  static final int DAY_COUNT = 180;

  private static final int HISTORY_EVENTS_PER_REQUEST = 25_000;
  private static final double[] WEIGHT_BY_WEEKDAY = {0.72, 0.68, 0.7, 0.78, 0.92, 1, 0.86};
  private static final double OLDEST_DAY_WEIGHT = 0.4;
  private static final double AMENDMENT_SHARE = 0.15;
  private static final double LIVE_SHARE_OF_TODAY = 0.01;

  /** The orders of one day. Each is amended at most once, oldest first. */
  private final class Day {
    private final Orders orders;
    private int orderCount;
    private int amendedCount;

    Day(LocalDate date) {
      orders = new Orders(random.nextLong(), createMarketplace(date), HistorySize.EMPTY);
    }

    byte[] encodeNextEvent() {
      long event =
          amendedCount < orderCount && random.nextDouble() < AMENDMENT_SHARE
              ? Orders.packEvent(amendedCount++, 2)
              : Orders.packEvent(orderCount++, 1);
      return orders.encodeEvents(new long[] {event});
    }
  }

  private final SplittableRandom random = new SplittableRandom();
  private final Map<LocalDate, Day> daysByDate = new HashMap<>();
  private final ApiClient client;
  private long requestCount;

  DemoEvents(ApiClient client) {
    this.client = client;
  }

  /** A fixed ranking of sellers keeps the printed commands the same in every run. */
  static Marketplace createMarketplace(LocalDate date) {
    return new Marketplace(0, SELLER_COUNT, 1, date);
  }

  /** Returns the snapshot of the last commit. */
  long commitHistory(int eventCount) throws InterruptedException {
    long snapshotId = -1;
    for (int remaining = eventCount; remaining > 0; remaining -= HISTORY_EVENTS_PER_REQUEST) {
      snapshotId = commitEvents(Math.min(remaining, HISTORY_EVENTS_PER_REQUEST), 0);
    }
    return snapshotId;
  }

  void commitLiveEvents(int eventCount) throws InterruptedException {
    commitEvents(eventCount, LIVE_SHARE_OF_TODAY);
  }

  private long commitEvents(int eventCount, double extraShareOfToday) throws InterruptedException {
    LocalDate today = LocalDate.now(ZoneOffset.UTC);
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (int index = 0; index < eventCount; index++) {
      LocalDate date = random.nextDouble() < extraShareOfToday ? today : drawDate(today);
      body.writeBytes(daysByDate.computeIfAbsent(date, Day::new).encodeNextEvent());
    }
    String idempotencyKey = UUID.randomUUID().toString();
    return client.postEvents(requestCount++, idempotencyKey, body.toByteArray()).snapshotId();
  }

  /** Samples by rejection. */
  private LocalDate drawDate(LocalDate today) {
    while (true) {
      int ageDays = random.nextInt(DAY_COUNT);
      LocalDate date = today.minusDays(ageDays);
      double growth = 1 - (1 - OLDEST_DAY_WEIGHT) * ageDays / DAY_COUNT;
      if (random.nextDouble() < growth * WEIGHT_BY_WEEKDAY[date.getDayOfWeek().getValue() - 1]) {
        return date;
      }
    }
  }
}
