package io.snaproll.bench;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The sellers, days and currencies of one run, and their skew. Immutable. Events and queries share
 * one ranking of sellers, so the sellers that are read most also have the densest history.
 */
final class Marketplace {
  /** In byte order, so that sorting by index sorts by name. */
  static final List<String> CURRENCIES = List.of("EUR", "GBP", "JPY", "USD");

  private static final int[] CURRENCY_BY_DECILE = {3, 3, 3, 3, 3, 0, 0, 0, 1, 2};
  private static final double MAIN_CURRENCY_SHARE = 0.95;
  private static final double HOT_SELLER_SHARE = 0.30;

  /** What all processes of one run must agree on. */
  record Definition(
      long seed, int sellerCount, int dayCount, LocalDate today, boolean hasHotWriter) {
    Marketplace createMarketplace() {
      return new Marketplace(
          new SplittableRandom(seed).nextLong(), sellerCount, dayCount, today, hasHotWriter);
    }

    @Override
    public String toString() {
      return "seed %d: %,d sellers, %,d days until %s%s"
          .formatted(seed, sellerCount, dayCount, today, hasHotWriter ? ", with a hot seller" : "");
    }
  }

  private final int dayCount;
  private final int lastDay;
  private final int[] sellerIdByRank;
  private final double[] cumulativeZipfWeights;
  private final boolean hasHotWriter;

  Marketplace(long seed, int sellerCount, int dayCount, LocalDate today) {
    this(seed, sellerCount, dayCount, today, false);
  }

  private Marketplace(
      long seed, int sellerCount, int dayCount, LocalDate today, boolean hasHotWriter) {
    this.hasHotWriter = hasHotWriter;
    this.dayCount = dayCount;
    lastDay = Math.toIntExact(today.toEpochDay());
    sellerIdByRank = new int[sellerCount];
    cumulativeZipfWeights = new double[sellerCount];
    SplittableRandom random = new SplittableRandom(seed);
    double totalWeight = 0;
    for (int rank = 0; rank < sellerCount; rank++) {
      int otherRank = random.nextInt(rank + 1);
      sellerIdByRank[rank] = sellerIdByRank[otherRank];
      sellerIdByRank[otherRank] = rank + 1;
      totalWeight += 1.0 / (rank + 1);
      cumulativeZipfWeights[rank] = totalWeight;
    }
  }

  /** Seller ids run from 1 to this count. */
  int getSellerCount() {
    return sellerIdByRank.length;
  }

  int getDayCount() {
    return dayCount;
  }

  /** The first day of history, in days since 1970-01-01. */
  int getFirstDay() {
    return lastDay - dayCount + 1;
  }

  /** The day of live orders, in days since 1970-01-01. */
  int getLastDay() {
    return lastDay;
  }

  int getHotSellerId() {
    return sellerIdByRank[0];
  }

  int getLeastReadSellerId() {
    return sellerIdByRank[sellerIdByRank.length - 1];
  }

  /** Draws from Zipf(1) over all sellers. */
  int drawSellerId(SplittableRandom random) {
    return sellerIdByRank[drawZipfRank(random, sellerIdByRank.length)];
  }

  /** With {@code --hot-seller}, orders have the skew of pages. */
  int drawOrderSellerId(SplittableRandom random) {
    return hasHotWriter ? drawPageSellerId(random) : drawSellerId(random);
  }

  /** Draws the hot seller for 30% of pages, and from Zipf(1) over the others for the rest. */
  int drawPageSellerId(SplittableRandom random) {
    return random.nextDouble() < HOT_SELLER_SHARE
        ? getHotSellerId()
        : sellerIdByRank[1 + drawZipfRank(random, sellerIdByRank.length - 1)];
  }

  /** Draws the currency index of an order: mostly the seller's main currency. */
  static int drawCurrency(SplittableRandom random, int sellerId) {
    return random.nextDouble() < MAIN_CURRENCY_SHARE
        ? getMainCurrency(sellerId)
        : random.nextInt(CURRENCIES.size());
  }

  static int getMainCurrency(int sellerId) {
    return CURRENCY_BY_DECILE[sellerId % CURRENCY_BY_DECILE.length];
  }

  private int drawZipfRank(SplittableRandom random, int rankCount) {
    double weight = random.nextDouble(cumulativeZipfWeights[rankCount - 1]);
    int index = Arrays.binarySearch(cumulativeZipfWeights, 0, rankCount, weight);
    return index >= 0 ? index : -index - 1;
  }
}
