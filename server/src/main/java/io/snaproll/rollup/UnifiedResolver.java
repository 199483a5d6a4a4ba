package io.snaproll.rollup;

import static io.snaproll.rollup.segment.SegmentTable.ABSENT;

import io.snaproll.change.DimensionValue;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** Identifies series by their unified indexes, which a {@link TableBase} caches as they recur. */
final class UnifiedResolver implements SeriesResolver {
  private final LayeredReader reader;
  private final SeriesFilter filter;
  private final int overlayPart;

  /** Empty, or the sources that stand for the whole base. Their part is 0. */
  private final List<MergedTerms> mergedSources;

  private final Int2IntMap overlayIndexesById = new Int2IntOpenHashMap();

  UnifiedResolver(LayeredReader reader, SeriesFilter filter, List<MergedTerms> mergedSources) {
    this.reader = reader;
    this.filter = filter;
    this.mergedSources = mergedSources;
    overlayPart = reader.base().layers().size();
  }

  @Override
  public void identifySeries(int part, int[] series, int count) {
    int[] indexes = series.clone();
    for (int i = 0; i < count; i++) {
      series[i] = SeriesResolver.unifyIndex(reader, part, series[i]);
    }
    for (int i = 0; i < count && part == overlayPart; i++) {
      overlayIndexesById.put(series[i], indexes[i]);
    }
  }

  @Override
  public int resolveSeries(int seriesId, IntPredicate isComplete) {
    byte[] key = null;
    boolean isMerged = !mergedSources.isEmpty();
    List<long[]> baseTerms = new ArrayList<>(mergedSources.size());
    for (MergedTerms source : mergedSources) {
      MergedLeaders leaders = source.leaders();
      int member = leaders.findMember(seriesId);
      if (member >= 0) {
        key = leaders.getKey(member);
        long[] totals = new long[reader.layout().accumulatorCount()];
        for (int i = 0; i < totals.length; i++) {
          totals[i] = leaders.sumSlots(member, source.slotMask(), i);
        }
        baseTerms.add(totals);
      }
      isMerged &= member >= 0 || leaders.getSummarizedBlockCount() == 0;
    }
    key = key != null ? key : reader.getStoredKey(seriesId);
    DimensionValue[] values = StoredKeys.decodeKey(reader.layout(), key);
    if (!filter.matchesSeries(reader.layout(), values)) {
      return ABSENT;
    }
    int overlayIndex = overlayIndexesById.getOrDefault(seriesId, ABSENT);
    if (overlayIndex == ABSENT && !isComplete.test(overlayPart)) {
      overlayIndex = reader.overlay().catalog().findSeriesByValues(values);
    }
    reader.addRankedSeries(seriesId, key, values, overlayIndex, isMerged ? baseTerms : null);
    return seriesId;
  }
}
