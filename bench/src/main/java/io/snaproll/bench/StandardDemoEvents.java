package io.snaproll.bench;

import java.io.ByteArrayOutputStream;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;

/** The demo's events in the marketplace schema. */
final class StandardDemoEvents extends DemoEvents {
  private static final double AMENDMENT_SHARE = 0.15;

  /** The orders of one day. Each is amended at most once, oldest first. */
  private final class Day {
    private final Orders orders;
    private int orderCount;
    private int amendedCount;

    Day(LocalDate date) {
      orders = new Orders(random.nextLong(), createMarketplace(1, date), HistorySize.EMPTY);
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

  @Override
  String readSchema() {
    return Dataset.readStandardSchema();
  }

  @Override
  LocalDate getToday() {
    return LocalDate.now(ZoneOffset.UTC);
  }

  @Override
  byte[] encodeHistoryEvents(int eventCount) {
    return encodeEvents(eventCount, 0);
  }

  @Override
  byte[] encodeLiveEvents(int eventCount) {
    return encodeEvents(eventCount, LIVE_SHARE_OF_TODAY);
  }

  private byte[] encodeEvents(int eventCount, double extraShareOfToday) {
    LocalDate today = getToday();
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (int index = 0; index < eventCount; index++) {
      LocalDate date = drawDate(random, today, extraShareOfToday);
      body.writeBytes(daysByDate.computeIfAbsent(date, Day::new).encodeNextEvent());
    }
    return body.toByteArray();
  }
}
