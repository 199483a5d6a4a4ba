package io.snaproll.bench;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * One query of a view. Days are inclusive and count from 1970-01-01. Only rankings filter by {@code
 * currency}, and only {@link TileType#CATEGORY_SERIES} by {@code category}.
 */
record Tile(TileType type, int[] sellerIds, int firstDay, int lastDay, int currency, int category) {
  static final String VIEW_NAME = "seller_daily_revenue";
  static final int TOP_SELLER_COUNT = 10;

  private static final double ENDS_TODAY_SHARE = 0.8;

  Tile(TileType type, int[] sellerIds, int firstDay, int lastDay, int currency) {
    this(type, sellerIds, firstDay, lastDay, currency, 0);
  }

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
    int currency =
        type == TileType.TOP_PRODUCTS
            ? Marketplace.getMainCurrency(pageSellerId)
            : random.nextInt(Marketplace.CURRENCIES.size());
    int category =
        type == TileType.CATEGORY_SERIES ? random.nextInt(NormalizedRows.CATEGORIES.size()) : 0;
    return new Tile(type, sellerIds, lastDay - dayCount + 1, lastDay, currency, category);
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
    target.append(type.view).append('?');
    if (type == TileType.CATEGORY_SERIES) {
      target.append("category=").append(NormalizedRows.CATEGORIES.get(category)).append('&');
    }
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
    if (type.getTopRowCount() > 0) {
      target.append("&currency=").append(Marketplace.CURRENCIES.get(currency));
      target.append("&order_by=-").append(type.view.measureNames.getLast());
      target.append("&limit=").append(type.getTopRowCount());
    }
    return target;
  }

  String formatTarget() {
    return appendTarget(new StringBuilder()).toString();
  }
}
