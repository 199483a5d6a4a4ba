package io.snaproll.bench;

import static io.snaproll.bench.Dimension.CURRENCY;
import static io.snaproll.bench.Dimension.DAY;
import static io.snaproll.bench.Dimension.SELLER;

import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/** The tiles of the standard workload: share of queries, seller count, range length, grouping. */
@SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
enum TileType {
  SELLER_SERIES(600, 1, 30, 30, DAY, CURRENCY),
  SELLER_TOTAL(200, 1, 1, 365, CURRENCY),
  TEN_SELLERS(40, 10, 30, 30, SELLER, CURRENCY),
  MARKETPLACE_SERIES(75, 0, 1, 90, DAY, CURRENCY),
  MARKETPLACE_TOTAL(75, 0, 1, 90, CURRENCY),
  TOP_SELLERS(10, 0, 1, 30, SELLER);

  static final List<TileType> ALL = List.of(values());

  private final int sharePerMille;

  /** The number of sellers in the filter; 0 for tiles over all sellers. */
  final int sellerCount;

  final int minDayCount;
  final int maxDayCount;
  private final List<Dimension> groupBy;

  TileType(
      int sharePerMille, int sellerCount, int minDayCount, int maxDayCount, Dimension... groupBy) {
    this.sharePerMille = sharePerMille;
    this.sellerCount = sellerCount;
    this.minDayCount = minDayCount;
    this.maxDayCount = maxDayCount;
    this.groupBy = List.of(groupBy);
  }

  /** Draws a type by its share of the standard mix. */
  static TileType drawType(SplittableRandom random) {
    int remainder = random.nextInt(1000);
    int index = 0;
    while (remainder >= ALL.get(index).sharePerMille) {
      remainder -= ALL.get(index++).sharePerMille;
    }
    return ALL.get(index);
  }

  List<Dimension> getGroupBy() {
    return groupBy;
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
