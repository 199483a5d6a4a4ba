package io.snaproll.bench;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The revenue groups of one order for each seller on each day, before any amendment. A group is
 * computed from the seed whenever it is read; only each day's totals are stored. Thread-safe.
 */
final class DenseHistory {
  private static final int CURRENCY_COUNT = Marketplace.CURRENCIES.size();

  /** Receives the measures of a packed key. */
  interface GroupConsumer {
    void acceptGroup(long key, long[] measures);
  }

  private final Orders orders;
  private final Marketplace marketplace;
  private final Map<Integer, Sums> totalsByDay = new ConcurrentHashMap<>();

  DenseHistory(Orders orders, Marketplace marketplace) {
    this.orders = orders;
    this.marketplace = marketplace;
  }

  /** Reads each group of {@code sellerId} in the inclusive range of days. */
  void readGroups(int sellerId, int firstDay, int lastDay, GroupConsumer consumer) {
    int endDay = Math.min(lastDay, marketplace.getLastDay());
    for (int day = Math.max(firstDay, marketplace.getFirstDay()); day <= endDay; day++) {
      Orders.Order order = orders.computeDenseOrder(sellerId, day);
      consumer.acceptGroup(
          Dimension.packKey(sellerId, day, order.currency()), toMeasures(1, order.amountCents()));
    }
  }

  /** Reads the sums of {@code day} over all sellers. The keys have seller 0. */
  void readDayTotals(int day, GroupConsumer consumer) {
    totalsByDay.computeIfAbsent(day, this::sumDay).readCurrencies(0, day, consumer);
  }

  /** Reads the sums of each seller over the inclusive range of days. The keys have day 0. */
  void readSellerTotals(int firstDay, int lastDay, GroupConsumer consumer) {
    for (int sellerId = 1; sellerId <= marketplace.getSellerCount(); sellerId++) {
      Sums sums = new Sums();
      for (int day = firstDay; day <= lastDay; day++) {
        sums.addOrder(orders.computeDenseOrder(sellerId, day));
      }
      sums.readCurrencies(sellerId, 0, consumer);
    }
  }

  private Sums sumDay(int day) {
    Sums sums = new Sums();
    for (int sellerId = 1; sellerId <= marketplace.getSellerCount(); sellerId++) {
      sums.addOrder(orders.computeDenseOrder(sellerId, day));
    }
    return sums;
  }

  private static long[] toMeasures(long orderCount, long amountCents) {
    return new long[] {orderCount, amountCents, 0, amountCents};
  }

  private static final class Sums {
    private final long[] orderCounts = new long[CURRENCY_COUNT];
    private final long[] amountsCents = new long[CURRENCY_COUNT];

    void addOrder(Orders.Order order) {
      orderCounts[order.currency()]++;
      amountsCents[order.currency()] += order.amountCents();
    }

    void readCurrencies(int sellerId, int day, GroupConsumer consumer) {
      for (int currency = 0; currency < CURRENCY_COUNT; currency++) {
        if (orderCounts[currency] > 0) {
          consumer.acceptGroup(
              Dimension.packKey(sellerId, day, currency),
              toMeasures(orderCounts[currency], amountsCents[currency]));
        }
      }
    }
  }
}
