package io.snaproll.bench;

import java.util.List;
import java.util.SplittableRandom;

/** The tiles of the normalized workload. Those of absent views leave their share to the others. */
final class NormalizedTileMix implements TileDistribution {
  private static final double STANDARD_TILES_SHARE = 0.7;

  private final List<TileType> types;
  private final double totalWeight;

  NormalizedTileMix(List<View> views) {
    types = TileType.ALL.stream().filter(type -> views.contains(type.view)).toList();
    totalWeight = types.stream().mapToDouble(NormalizedTileMix::getWeight).sum();
  }

  private static double getWeight(TileType type) {
    return type.sharePerMille * (type.view == View.SELLER_DAILY_REVENUE ? STANDARD_TILES_SHARE : 1);
  }

  @Override
  public List<TileType> listTypes() {
    return types;
  }

  @Override
  public Tile drawTile(Marketplace marketplace, SplittableRandom random, int pageSellerId) {
    double remainder = random.nextDouble(totalWeight);
    int index = 0;
    while (index < types.size() - 1 && remainder >= getWeight(types.get(index))) {
      remainder -= getWeight(types.get(index++));
    }
    TileType type = types.get(index);
    return Tile.draw(marketplace, random, type, type.drawDayCount(random), pageSellerId);
  }

  @Override
  public String toString() {
    return "normalized";
  }
}
