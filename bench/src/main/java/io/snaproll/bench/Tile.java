package io.snaproll.bench;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * One query of the revenue view. Days are inclusive and count from 1970-01-01. Only {@link
 * TileType#TOP_SELLERS} filters by {@code currency}.
 */
record Tile(TileType type, int[] sellerIds, int firstDay, int lastDay, int currency) {
  static final String VIEW_NAME = "seller_daily_revenue";
  static final int TOP_SELLER_COUNT = 10;

  private static final double ENDS_TODAY_SHARE = 0.8;

  /** Draws the range, the other sellers and the currency of a tile of {@code pageSellerId}. */
  static Tile draw(
      Marketplace marketplace,
      SplittableRandom random,
      TileType type,
      int maxDayCount,
      int pageSellerId) {
    int dayCount = Math.min(maxDayCount, marketplace.getDayCount());
    int lastDay = marketplace.getLastDay();
    if (random.nextDouble() >= ENDS_TODAY_SHARE) {
      lastDay -= random.nextInt(marketplace.getDayCount() - dayCount + 1);
    }
    int[] sellerIds = new int[type.sellerCount];
    for (int index = 0; index < sellerIds.length; index++) {
      int sellerId = pageSellerId;
      while (containsSeller(sellerIds, sellerId)) {
        sellerId = marketplace.drawSellerId(random);
      }
      sellerIds[index] = sellerId;
    }
    int currency = random.nextInt(Marketplace.CURRENCIES.size());
    return new Tile(type, sellerIds, lastDay - dayCount + 1, lastDay, currency);
  }

  /** A query over all sellers, which needs every shard. */
  static String formatProbeTarget(Marketplace marketplace) {
    int today = marketplace.getLastDay();
    return new Tile(TileType.MARKETPLACE_TOTAL, new int[0], today, today, 0).formatTarget();
  }

  private static boolean containsSeller(int[] sellerIds, int sellerId) {
    return Arrays.stream(sellerIds).anyMatch(id -> id == sellerId);
  }

  /** Appends the request's path and query string. */
  StringBuilder appendTarget(StringBuilder target) {
    return appendQuery(target.append("/v1/rollups/"));
  }

  /** Appends the view and the query string, as in an element of a page. */
  StringBuilder appendQuery(StringBuilder target) {
    target.append(VIEW_NAME + "?");
    for (int index = 0; index < sellerIds.length; index++) {
      target.append(index == 0 ? "seller_id=" : "").append(sellerIds[index]);
      target.append(index == sellerIds.length - 1 ? '&' : ',');
    }
    target.append("day.gte=").append(LocalDate.ofEpochDay(firstDay));
    target.append("&day.lte=").append(LocalDate.ofEpochDay(lastDay));
    String separator = "&group_by=";
    for (Dimension dimension : type.getGroupBy()) {
      target.append(separator).append(dimension.getColumnName());
      separator = ",";
    }
    if (type == TileType.TOP_SELLERS) {
      target.append("&currency=").append(Marketplace.CURRENCIES.get(currency));
      target.append("&order_by=-net_cents&limit=" + TOP_SELLER_COUNT);
    }
    return target;
  }

  String formatTarget() {
    return appendTarget(new StringBuilder()).toString();
  }
}
