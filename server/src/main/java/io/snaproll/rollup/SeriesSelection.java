package io.snaproll.rollup;

import io.snaproll.change.DimensionValue;
import io.snaproll.common.RequestException;
import org.jspecify.annotations.Nullable;

/** Some distinct series of the table that {@code reader} reads. */
public record SeriesSelection(TableReader reader, int[] series) {
  /**
   * Selects the series of each of the filter's listed values, in their order, or else all matching
   * series of the first shard. Returns null instead of examining more than {@code maxCount}, or
   * selecting more than {@link TableReader#MAX_BATCH_KEY_BYTES} of keys.
   *
   * @param shards for each listed value, the shard that holds it
   * @throws SnapshotUnavailableException if a shard cannot read {@code snapshotId}
   * @throws RequestException if the view or a selected cell has an error
   */
  public static SeriesSelection @Nullable [] selectByValue(
      Shard[] shards, DimensionValue[] values, SeriesFilter filter, long snapshotId, int maxCount) {
    TableReader[] readers = TableReader.openAll(shards, values, filter, snapshotId);
    SeriesSelection[] selections = new SeriesSelection[readers.length];
    int remainingCount = maxCount;
    long keyBytes = 0;
    for (int i = 0; i < readers.length; i++) {
      DimensionValue value = filter.indexedDimension() >= 0 ? values[i] : null;
      int[] series = readers[i].trySelectSeries(filter, value, remainingCount);
      if (series == null || series.length > remainingCount) {
        return null;
      }
      remainingCount -= series.length;
      selections[i] = new SeriesSelection(readers[i], readers[i].retainMatches(series, filter));
      for (int seriesIndex : selections[i].series) {
        keyBytes += readers[i].countKeyBytes(seriesIndex);
      }
      if (keyBytes > TableReader.MAX_BATCH_KEY_BYTES) {
        return null;
      }
      readers[i].checkCells(selections[i].series);
    }
    return selections;
  }
}
