package io.snaproll.rollup;

import io.snaproll.change.DimensionValue;
import io.snaproll.schema.View;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a query selects from the table of each shard. One list of values, preferably of the shard
 * dimension, is looked up in the index. One thread at a time uses it.
 */
public final class SeriesFilter {
  private static final DimensionValue[] NO_VALUES = {};

  private final View view;
  private final boolean totals;
  private final @Nullable DimensionFilter[] filters;
  private final TimeRanges timeRanges;
  private final int indexedDimension;
  private final DimensionValue[] values;

  /** The hash prefix and the index of each of {@code values}, ascending; empty until it is used. */
  private long[] rankedValues = LongArrays.EMPTY_ARRAY;

  /**
   * Creates a filter for the view's groups, or for its {@code totals}, which ignore the filters of
   * the dimensions that they lack.
   *
   * @param filters has a filter or null for each dimension of the view
   */
  public SeriesFilter(
      View view, boolean totals, @Nullable DimensionFilter[] filters, TimeRanges timeRanges) {
    this.view = view;
    this.totals = totals;
    this.filters = filters;
    this.timeRanges = timeRanges;
    int dimension = -1;
    DimensionValue[] listedValues = NO_VALUES;
    for (int i = 0; i < filters.length; i++) {
      if (i != view.timeDimensionIndex()
          && hasIndex(view, i)
          && filters[i] instanceof DimensionFilter.ValueList list
          && (!totals || TotalsDimensions.contains(view, i))
          && (dimension < 0 || i == view.shardDimensionIndex())) {
        dimension = i;
        listedValues = list.values();
      }
    }
    indexedDimension = dimension;
    values = listedValues;
  }

  static boolean hasIndex(View view, int dimension) {
    return view.findRowKey() == null || dimension == view.shardDimensionIndex();
  }

  /** Returns -1 if no dimension has a list. */
  public int indexedDimension() {
    return indexedDimension;
  }

  /** Returns the list of the {@link #indexedDimension}, in ascending order. */
  public DimensionValue[] values() {
    return values;
  }

  public boolean listsShardValues() {
    return indexedDimension == view.shardDimensionIndex();
  }

  /** Returns the high 31 bits of the hash. */
  static int computeHashPrefix(DimensionValue value) {
    return (int) (value.computeShardHash() >>> (Integer.SIZE + 1));
  }

  /** Returns whether the bounds and coarse columns of the reader's table apply to a ranking. */
  boolean allowsRankingIndexes(TableReader reader) {
    return reader.hasOneTermPerCell() && !totals && !listsShardValues();
  }

  /** Returns whether {@link #values} is one value of the unit dimension. */
  boolean hasOneUnit(TableLayout layout) {
    return values.length == 1 && indexedDimension == layout.findUnitDimension();
  }

  /** Returns the one value that a dimension's filter lists, or null, as for a dimension of -1. */
  @Nullable DimensionValue findSingleValue(int dimension) {
    return dimension >= 0
            && filters[dimension] instanceof DimensionFilter.ValueList(DimensionValue[] listed)
            && listed.length == 1
        ? listed[0]
        : null;
  }

  /** {@code seriesValues} has the value of each series dimension, by dimension index. */
  boolean matchesSeries(TableLayout layout, DimensionValue[] seriesValues) {
    for (int dimension : layout.seriesDimensions()) {
      DimensionFilter condition = filters[dimension];
      if (condition != null && !condition.matches(seriesValues[dimension])) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether there are dimensions besides the indexed one, and each has one value. */
  boolean fixesOtherDimensions(TableLayout layout) {
    for (int dimension : layout.seriesDimensions()) {
      if (dimension != indexedDimension && findSingleValue(dimension) == null) {
        return false;
      }
    }
    return layout.seriesDimensions().length > 1;
  }

  public View view() {
    return view;
  }

  boolean totals() {
    return totals;
  }

  @Nullable DimensionFilter[] filters() {
    return filters;
  }

  TimeRanges timeRanges() {
    return timeRanges;
  }

  /** Returns the listed values whose hash prefix is in the closed interval. */
  DimensionValue[] findValues(int minHashPrefix, int maxHashPrefix) {
    if (rankedValues.length < values.length) {
      rankedValues = new long[values.length];
      Arrays.setAll(rankedValues, i -> ((long) computeHashPrefix(values[i]) << Integer.SIZE) | i);
      Arrays.sort(rankedValues);
    }
    int from = countValuesBelow(minHashPrefix);
    DimensionValue[] found =
        new DimensionValue[Math.max(0, countValuesBelow(maxHashPrefix + 1L) - from)];
    Arrays.setAll(found, i -> values[(int) rankedValues[from + i]]);
    return found;
  }

  private int countValuesBelow(long hashPrefix) {
    int index = Arrays.binarySearch(rankedValues, (hashPrefix << Integer.SIZE) - 1);
    return -index - 1;
  }
}
