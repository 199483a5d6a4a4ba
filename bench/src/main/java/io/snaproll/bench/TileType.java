package io.snaproll.bench;

import static io.snaproll.bench.Dimension.CURRENCY;
import static io.snaproll.bench.Dimension.DAY;
import static io.snaproll.bench.Dimension.SELLER;

import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/**
 * The tiles of all workloads: view, share of queries, seller count, range length, grouping. The
 * shares of the revenue view are those of the standard workload, and the others those of the
 * normalized one.
 */
@SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
enum TileType {
  SELLER_SERIES(View.SELLER_DAILY_REVENUE, 600, 1, 30, 30, DAY, CURRENCY),
  SELLER_TOTAL(View.SELLER_DAILY_REVENUE, 200, 1, 1, 365, CURRENCY),
  TEN_SELLERS(View.SELLER_DAILY_REVENUE, 40, 10, 30, 30, SELLER, CURRENCY),
  MARKETPLACE_SERIES(View.SELLER_DAILY_REVENUE, 75, 0, 1, 90, DAY, CURRENCY),
  MARKETPLACE_TOTAL(View.SELLER_DAILY_REVENUE, 75, 0, 1, 90, CURRENCY),
  TOP_SELLERS(View.SELLER_DAILY_REVENUE, 10, 0, 1, 30, SELLER),
  TOP_PRODUCTS(View.SELLER_PRODUCT_SALES, 100, 1, 1, 30, Dimension.PRODUCT),
  USD_SERIES(View.SELLER_DAILY_USD, 37.5, 1, 30, 30, DAY),
  BUYER_SERIES(View.SELLER_DAILY_BUYERS, 37.5, 1, 30, 30, DAY),
  ORDER_VALUE_SERIES(View.SELLER_DAILY_ORDER_VALUES, 37.5, 1, 30, 30, DAY, CURRENCY),
  REFUND_SERIES(View.SELLER_DAILY_REFUNDS, 37.5, 1, 30, 30, DAY, CURRENCY),
  REGION_TOTALS(View.REGION_DAILY_REVENUE, 25, 0, 1, 30, Dimension.REGION, CURRENCY),
  CATEGORY_SERIES(View.CATEGORY_DAILY_SALES, 25, 0, 30, 30, DAY, CURRENCY);

  static final List<TileType> ALL = List.of(values());
  static final List<TileType> STANDARD =
      ALL.stream().filter(type -> type.view == View.SELLER_DAILY_REVENUE).toList();

  final View view;
  final double sharePerMille;

  /** The number of sellers in the filter; 0 for tiles over all sellers. */
  final int sellerCount;

  final int minDayCount;
  final int maxDayCount;
  private final List<Dimension> groupBy;

  TileType(
      View view,
      double sharePerMille,
      int sellerCount,
      int minDayCount,
      int maxDayCount,
      Dimension... groupBy) {
    this.view = view;
    this.sharePerMille = sharePerMille;
    this.sellerCount = sellerCount;
    this.minDayCount = minDayCount;
    this.maxDayCount = maxDayCount;
    this.groupBy = List.of(groupBy);
  }

  /** Draws a type by its share of the standard mix. */
  static TileType drawType(SplittableRandom random) {
    double remainder = random.nextInt(1000);
    int index = 0;
    while (remainder >= STANDARD.get(index).sharePerMille) {
      remainder -= STANDARD.get(index++).sharePerMille;
    }
    return STANDARD.get(index);
  }

  int drawDayCount(SplittableRandom random) {
    return random.nextInt(minDayCount, maxDayCount + 1);
  }

  /** The length of a ranking by the view's last measure in one currency, or 0 for other tiles. */
  int getTopRowCount() {
    return switch (this) {
      case TOP_SELLERS -> Tile.TOP_SELLER_COUNT;
      case TOP_PRODUCTS -> 5;
      default -> 0;
    };
  }

  List<Dimension> getGroupBy() {
    return groupBy;
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
