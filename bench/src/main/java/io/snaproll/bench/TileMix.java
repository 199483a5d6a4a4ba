package io.snaproll.bench;

import java.util.List;
import java.util.SplittableRandom;

/** The tiles that make up the pages of a run. */
enum TileMix implements TileDistribution {
  STANDARD,
  SELLER_SERIES,
  WEEKLY_TOP_SELLERS;

  static final int DAYS_PER_WEEK = 7;

  @Override
  public List<TileType> listTypes() {
    return TileType.STANDARD;
  }

  @Override
  public Tile drawTile(Marketplace marketplace, SplittableRandom random, int pageSellerId) {
    TileType type =
        switch (this) {
          case STANDARD -> TileType.drawType(random);
          case SELLER_SERIES -> TileType.SELLER_SERIES;
          case WEEKLY_TOP_SELLERS -> TileType.TOP_SELLERS;
        };
    int dayCount = this == WEEKLY_TOP_SELLERS ? DAYS_PER_WEEK : type.drawDayCount(random);
    return Tile.draw(marketplace, random, type, dayCount, pageSellerId);
  }

  @Override
  public String toString() {
    return Main.formatLabel(this);
  }
}
