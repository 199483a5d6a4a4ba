package io.snaproll.bench;

import java.util.List;
import java.util.SplittableRandom;

/** Draws the tiles of pages. Immutable. */
interface TileDistribution {
  /** The types that a report lists, which include all that are drawn. */
  List<TileType> listTypes();

  Tile drawTile(Marketplace marketplace, SplittableRandom random, int pageSellerId);
}
