package io.snaproll.rollup;

import static io.snaproll.rollup.segment.SegmentTable.ABSENT;

import java.util.function.IntPredicate;

/**
 * Tells which terms of a {@link SeriesRanking} belong to one series. The <em>parts</em> of a table
 * are its layers and then the heap, and each numbers its own series. One thread owns it.
 */
interface SeriesResolver {
  /** Replaces each series of a part by its <em>id</em>, which stands for it in all parts. */
  void identifySeries(int part, int[] series, int count);

  /**
   * Prepares a series for a scan, and returns its index in the reader, or ABSENT unless it matches.
   *
   * @param isComplete tells the parts of which every series with a selected cell was identified
   */
  int resolveSeries(int seriesId, IntPredicate isComplete);

  static int unifyIndex(LayeredReader reader, int part, int seriesIndex) {
    TableBase base = reader.base();
    return part < base.layers().size()
        ? base.unifyIndex(part, seriesIndex)
        : base.unifyOverlayIndex(reader.overlay(), seriesIndex);
  }

  /** The series ids of a table without a base are its series indexes. */
  record OfHeap(HeapReader reader, SeriesFilter filter) implements SeriesResolver {
    @Override
    public void identifySeries(int part, int[] series, int count) {}

    @Override
    public int resolveSeries(int seriesId, IntPredicate isComplete) {
      int[] matches = reader.catalog().retainMatches(new int[] {seriesId}, filter.filters(), -1);
      return matches.length > 0 ? seriesId : ABSENT;
    }
  }
}
