package io.snaproll.rollup;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Maps the series of one table to those of a table with the same or fewer dimensions. It is filled
 * on demand, and starts over when either table has a new dictionary. Writer only.
 */
final class SeriesMapping {
  private final TableWriter source;

  /** By source series, 1 + the target series, or 0 if it is not known yet. */
  private int[] targetIndexes = IntArrays.EMPTY_ARRAY;

  private @Nullable SeriesDictionary sourceDictionary;
  private @Nullable SeriesDictionary targetDictionary;

  SeriesMapping(TableWriter source) {
    this.source = source;
  }

  /** Returns the series of each delta in {@code target}, to which new ones are added. */
  @SuppressWarnings("ReferenceEquality")
  int[] mapSeries(Deltas deltas, TableWriter target) {
    SeriesDictionary from = source.table().dictionary();
    SeriesDictionary to = target.table().dictionary();
    if (sourceDictionary != from || targetDictionary != to) {
      sourceDictionary = from;
      targetDictionary = to;
      targetIndexes = IntArrays.EMPTY_ARRAY;
    }
    targetIndexes = IntArrays.grow(targetIndexes, from.catalog().seriesCount());
    int[] result = new int[deltas.size()];
    Arrays.setAll(result, number -> targetIndexes[deltas.getSeriesIndex(number)] - 1);
    for (int number = 0; number < result.length; number++) {
      if (result[number] < 0) {
        int sourceIndex = deltas.getSeriesIndex(number);
        int[] dimensions = target.table().layout().seriesDimensions();
        result[number] = to.intern(from.catalog().encodeKey(sourceIndex, dimensions));
        targetIndexes[sourceIndex] = result[number] + 1;
      }
    }
    return result;
  }
}
