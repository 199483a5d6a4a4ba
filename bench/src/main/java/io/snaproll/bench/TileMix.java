package io.snaproll.bench;

import java.util.SplittableRandom;

/** The tiles that make up the pages of a run. */
enum TileMix {
  STANDARD,
  SELLER_SERIES,
  WEEKLY_TOP_SELLERS;

  static final int DAYS_PER_WEEK = 7;

  Tile drawTile(Marketplace marketplace, SplittableRandom random, int pageSellerId) {
    TileType type =
        switch (this) {
          case STANDARD -> TileType.drawType(random);
          case SELLER_SERIES -> TileType.SELLER_SERIES;
          case WEEKLY_TOP_SELLERS -> TileType.TOP_SELLERS;
        };
    int dayCount =
        this == WEEKLY_TOP_SELLERS
            ? DAYS_PER_WEEK
            : random.nextInt(type.minDayCount, type.maxDayCount + 1);
    return Tile.draw(marketplace, random, type, dayCount, pageSellerId);
  }

  @Override
  public String toString() {
    return Main.formatLabel(this);
  }
}
