package io.snaproll.rollup;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Maps the series of one table to those of a table with the same or fewer dimensions. It is filled
 * on demand, and starts over when either table has a new dictionary. Writer only.
 */
final class SeriesMapping {
  private final TableWriter source;
  private final IntArrayList targetIndexes = new IntArrayList();
  private @Nullable SeriesDictionary sourceDictionary;
  private @Nullable SeriesDictionary targetDictionary;

  SeriesMapping(TableWriter source) {
    this.source = source;
  }

  /** Returns the index of a source series in {@code target}, to which it is added if it is new. */
  @SuppressWarnings("ReferenceEquality")
  int mapSeries(int sourceIndex, TableWriter target) {
    if (sourceDictionary != source.table().dictionary()
        || targetDictionary != target.table().dictionary()) {
      sourceDictionary = source.table().dictionary();
      targetDictionary = target.table().dictionary();
      targetIndexes.clear();
      targetIndexes.trim();
    }
    while (targetIndexes.size() <= sourceIndex) {
      targetIndexes.add(-1);
    }
    if (targetIndexes.getInt(sourceIndex) < 0) {
      int[] dimensions = target.table().layout().seriesDimensions();
      byte[] key = source.table().dictionary().catalog().encodeKey(sourceIndex, dimensions);
      targetIndexes.set(sourceIndex, target.table().dictionary().intern(key));
    }
    return targetIndexes.getInt(sourceIndex);
  }
}
