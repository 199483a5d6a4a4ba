package io.snaproll.acceptance.model;

import static java.util.stream.Collectors.joining;

import io.snaproll.acceptance.model.Marketplace.Table;
import java.util.List;

/**
 * A query on the view over {@code table}.
 *
 * @param sellerIds ascending and distinct; empty for all sellers, as in every ranking
 * @param currencyIndex an index, or {@link #ALL_CURRENCIES} unless the tile is a ranking
 */
public record Tile(
    Table table,
    List<Integer> sellerIds,
    int firstDayIndex,
    int lastDayIndex,
    int currencyIndex,
    Grouping grouping) {
  public static final int ALL_CURRENCIES = -1;
  static final int RANKED_SELLER_COUNT = 10;

  /** The dimensions kept besides the currency, which every tile keeps. */
  public enum Grouping {
    TOTAL(false, false),
    DAY(false, true),
    SELLER(true, false),
    TOP_SELLERS(true, false),
    BOTTOM_SELLERS(true, false),
    ALL_DIMENSIONS(true, true);

    final boolean keepsSeller;
    final boolean keepsDay;

    Grouping(boolean keepsSeller, boolean keepsDay) {
      this.keepsSeller = keepsSeller;
      this.keepsDay = keepsDay;
    }
  }

  /** Returns a tile with no filter on the day or the currency. */
  public static Tile ofAllDays(Table table, List<Integer> sellerIds, Grouping grouping) {
    return new Tile(table, sellerIds, 0, Marketplace.DAY_COUNT - 1, ALL_CURRENCIES, grouping);
  }

  boolean isRanking() {
    return grouping == Grouping.TOP_SELLERS || grouping == Grouping.BOTTOM_SELLERS;
  }

  boolean keepsReason() {
    return table == Table.REFUNDS && grouping == Grouping.ALL_DIMENSIONS;
  }

  /** Returns the view name and the query parameters. */
  public String formatQuery() {
    StringBuilder query = new StringBuilder(table.viewName).append("?group_by=");
    query.append(grouping.keepsSeller ? "seller_id," : "").append(grouping.keepsDay ? "day," : "");
    query.append(keepsReason() ? "currency,reason" : "currency");
    if (!sellerIds.isEmpty()) {
      query.append(
          sellerIds.stream().map(String::valueOf).collect(joining(",", "&seller_id=", "")));
    }
    if (firstDayIndex > 0) {
      query.append("&day.gte=").append(Marketplace.FIRST_DAY.plusDays(firstDayIndex));
    }
    if (lastDayIndex < Marketplace.DAY_COUNT - 1) {
      query.append("&day.lte=").append(Marketplace.FIRST_DAY.plusDays(lastDayIndex));
    }
    if (currencyIndex != ALL_CURRENCIES) {
      query.append("&currency=").append(Marketplace.CURRENCIES.get(currencyIndex));
    }
    if (isRanking()) {
      query.append(grouping == Grouping.TOP_SELLERS ? "&order_by=-" : "&order_by=");
      query.append(table.rankedMeasure).append("&limit=").append(RANKED_SELLER_COUNT);
    }
    return query.toString();
  }
}
