package io.snaproll.rollup;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * Maps the series of one table to those of its totals, which have the same or fewer dimensions. It
 * is filled on demand, and starts over when the totals have a new dictionary. Writer only.
 */
final class SeriesMapping {
  private final SeriesDictionary source;

  /** By source series, 1 + the target series, or 0 if it is not known yet. */
  private int[] targetIndexes = IntArrays.EMPTY_ARRAY;

  /** Weak, so that it keeps no evicted table on the heap. */
  private WeakReference<@Nullable SeriesDictionary> targetDictionary = new WeakReference<>(null);

  SeriesMapping(SeriesDictionary source) {
    this.source = source;
  }

  long prefetchIndexes() {
    return targetIndexes.length;
  }

  /** Returns the series of each delta in {@code target}, to which new ones are added. */
  int[] mapSeries(Deltas deltas, Table target) {
    if (!targetDictionary.refersTo(target.dictionary())) {
      targetDictionary = new WeakReference<>(target.dictionary());
      targetIndexes = IntArrays.EMPTY_ARRAY;
    }
    if (targetIndexes.length < source.catalog().seriesCount()) {
      targetIndexes = IntArrays.grow(targetIndexes, source.catalog().seriesCount());
    }
    int[] result = new int[deltas.size()];
    for (int number = 0; number < result.length; number++) {
      result[number] = targetIndexes[deltas.getSeriesIndex(number)] - 1;
    }
    for (int number = 0; number < result.length; number++) {
      if (result[number] < 0) {
        int sourceIndex = deltas.getSeriesIndex(number);
        result[number] = target.dictionary().intern(source.catalog(), sourceIndex);
        targetIndexes[sourceIndex] = result[number] + 1;
      }
    }
    return result;
  }
}
