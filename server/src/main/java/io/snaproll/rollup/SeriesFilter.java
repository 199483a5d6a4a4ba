package io.snaproll.rollup;

import io.snaproll.change.DimensionValue;
import io.snaproll.schema.View;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The filters of a query, prepared once for all its shards. One list of values, preferably of the
 * shard dimension, is looked up in the index; its values are ranked by hash. Immutable.
 */
public final class SeriesFilter {
  private static final DimensionValue[] NO_VALUES = {};

  private final @Nullable DimensionFilter[] filters;
  private final int indexedDimension;
  private final boolean listsShardValues;
  private final DimensionValue[] values;

  /** The hash prefix and the index of each of {@code values}, in ascending order. */
  private final long[] rankedValues;

  /** {@code filters} has a filter or null for each dimension of the view. */
  public SeriesFilter(View view, @Nullable DimensionFilter[] filters) {
    this.filters = filters;
    int dimension = -1;
    DimensionValue[] listedValues = NO_VALUES;
    for (int i = 0; i < filters.length; i++) {
      if (i != view.timeDimensionIndex()
          && filters[i] instanceof DimensionFilter.ValueList list
          && (dimension < 0 || i == view.shardDimensionIndex())) {
        dimension = i;
        listedValues = list.values();
      }
    }
    indexedDimension = dimension;
    listsShardValues = dimension == view.shardDimensionIndex();
    values = listedValues;
    rankedValues = new long[values.length];
    for (int i = 0; i < values.length; i++) {
      rankedValues[i] = ((long) computeHashPrefix(values[i]) << Integer.SIZE) | i;
    }
    if (values.length > 1) {
      Arrays.sort(rankedValues);
    }
  }

  /** Returns the high 31 bits of the hash. */
  static int computeHashPrefix(DimensionValue value) {
    return (int) (value.computeShardHash() >>> (Integer.SIZE + 1));
  }

  @Nullable DimensionFilter[] filters() {
    return filters;
  }

  /** Returns -1 if no dimension has a list. */
  int indexedDimension() {
    return indexedDimension;
  }

  boolean listsShardValues() {
    return listsShardValues;
  }

  int valueCount() {
    return values.length;
  }

  DimensionValue getValue(int rank) {
    return values[(int) rankedValues[rank]];
  }

  int countValuesBelow(long hashPrefix) {
    int low = 0;
    int high = rankedValues.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (rankedValues[middle] >>> Integer.SIZE < hashPrefix) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
