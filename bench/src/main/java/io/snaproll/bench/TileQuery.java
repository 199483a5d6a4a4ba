package io.snaproll.bench;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The content of one request: a tile, or a whole page if the server takes those. */
record TileQuery(List<Tile> tiles, long minSnapshotId, boolean isSampled) {
  /** Chooses the bearer token of a request. */
  interface TokenChooser {
    @Nullable String chooseToken(List<Tile> tiles);
  }

  /** Appends the path and query string of a request for a single tile. */
  StringBuilder appendTarget(StringBuilder target) {
    return tiles.getFirst().appendTarget(target).append("&min_snapshot=").append(minSnapshotId);
  }
}
