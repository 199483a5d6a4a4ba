package io.snaproll.rollup;

import io.snaproll.change.DimensionValue;

/**
 * One dimension's value for each series of a {@link SeriesCatalog}. Its arrays have a fixed
 * capacity, and a full column is replaced by a copy, so readers need no lock.
 */
abstract sealed class ValueColumn permits DimensionColumn, RowColumn {
  abstract DimensionValue getValue(int seriesIndex);

  /** Returns this column, or a copy if it has no room for a series. Writer only. */
  abstract ValueColumn ensureCapacity(int seriesIndex, DimensionValue value);

  /** Writer only. */
  abstract void addSeries(int seriesIndex, DimensionValue value);

  abstract long estimateSizeBytes();

  /** Leaves out the values, which a copy of the column shares. */
  abstract long estimateArrayBytes();
}
