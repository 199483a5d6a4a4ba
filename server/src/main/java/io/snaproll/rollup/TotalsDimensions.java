package io.snaproll.rollup;

import io.snaproll.schema.ColumnType;
import io.snaproll.schema.View;

/**
 * Decides which dimensions the totals of a view have. Stored data depends on the result.
 *
 * <p>Totals by an id, such as a product's, are as large as the groups, so they triple the cost of a
 * change and answer nothing faster; journal/normalized-tiles.md has the measurements.
 */
public final class TotalsDimensions {
  private TotalsDimensions() {}

  /**
   * Returns false for the shard dimension. In a view with a plan it is also false for a hidden
   * dimension, and for a BIGINT other than the unit. Current rows have only their count.
   */
  public static boolean contains(View view, int dimensionIndex) {
    if (dimensionIndex == view.shardDimensionIndex()
        || dimensionIndex >= view.dimensions().size()
        || view.findRowKey() != null) {
      return false;
    }
    return view.errorCountIndex() < 0
        || dimensionIndex == view.unitDimensionIndex()
        || view.dimensions().get(dimensionIndex).type().kind() != ColumnType.Kind.BIGINT;
  }
}
