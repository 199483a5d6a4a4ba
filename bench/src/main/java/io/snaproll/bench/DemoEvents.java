package io.snaproll.bench;

import java.time.LocalDate;
import java.util.SplittableRandom;

/**
 * The demo's orders and amendments, with growth and a weekly cycle. Most live events arrive late,
 * for earlier days: at the demo's rate, today's bar would otherwise flatten all others within a
 * minute. Used by one thread at a time.
 */
abstract class DemoEvents {
  static final int SELLER_COUNT = 200;
  static final int DAY_COUNT = 180;
  static final double LIVE_SHARE_OF_TODAY = 0.01;

  private static final double[] WEIGHT_BY_WEEKDAY = {0.72, 0.68, 0.7, 0.78, 0.92, 1, 0.86};
  private static final double OLDEST_DAY_WEIGHT = 0.4;

  abstract String readSchema();

  /** The last day that gets orders. */
  abstract LocalDate getToday();

  abstract byte[] encodeHistoryEvents(int eventCount);

  abstract byte[] encodeLiveEvents(int eventCount);

  /** A fixed ranking of sellers keeps the printed commands the same in every run. */
  static Marketplace createMarketplace(int dayCount, LocalDate date) {
    return new Marketplace(0, SELLER_COUNT, dayCount, date);
  }

  /** Samples by rejection. */
  static LocalDate drawDate(SplittableRandom random, LocalDate today, double extraShareOfToday) {
    if (random.nextDouble() < extraShareOfToday) {
      return today;
    }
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
