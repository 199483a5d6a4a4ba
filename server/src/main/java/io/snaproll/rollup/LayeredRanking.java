package io.snaproll.rollup;

import static io.snaproll.rollup.SeriesBounds.MAX_LEADER_COUNT;

import io.snaproll.rollup.LeaderSelector.Leaders;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the candidates of a ranking in a {@link LayeredReader} that has one term per cell, from one
 * accumulator's total of every series: two running totals of each block, in the order of the file.
 * One thread owns it.
 */
final class LayeredRanking {
  private final LayeredReader reader;
  private final SeriesFilter filter;
  private final int[] overlaySeries;

  /** By unified index; exact for the matching series. */
  private final long[] totals;

  private final boolean[] hasTerms;
  private boolean overflowed;

  LayeredRanking(LayeredReader reader, SeriesFilter filter, int accumulatorIndex) {
    this.reader = reader;
    this.filter = filter;
    TableBase base = reader.base();
    HeapReader overlay = reader.overlay();
    overlaySeries = overlay.selectSeries(filter);
    totals = new long[base.getFirstIndex(base.layers().size()) + overlay.catalog().seriesCount()];
    hasTerms = new boolean[totals.length];
    for (LayeredSlice slice : reader.getSlices(false)) {
      for (LayeredSlice.Part part : slice.parts()) {
        part.page()
            .sumBlocks(
                slice.slotMask(),
                accumulatorIndex,
                (index, term) -> addTerm(base.unifyIndex(part.layer(), index), term));
      }
    }
    overlay.scan(
        overlaySeries,
        false,
        (position, _, _, addends, _) ->
            addTerm(
                base.unifyOverlayIndex(overlay, overlaySeries[position]),
                addends[accumulatorIndex]));
  }

  /** Returns the matching series with a total in the closed interval, or null if it cannot tell. */
  int @Nullable [] selectSeries(long min, long max) {
    if (overflowed) {
      return null;
    }
    BitSet selected = new BitSet();
    for (int index = 0; index < totals.length; index++) {
      if (hasTerms[index]
          && totals[index] >= min
          && totals[index] <= max
          && reader.matchesFilter(index, filter)) {
        selected.set(index);
      }
    }
    return registerSeries(selected);
  }

  /** Returns the matching series with the highest totals from {@code threshold} on. */
  Leaders findLeaders(long threshold) {
    if (overflowed) {
      return LeaderSelector.UNBOUNDED;
    }
    IntHeapPriorityQueue leaders =
        new IntHeapPriorityQueue((left, right) -> Long.compare(totals[left], totals[right]));
    long otherBound = Long.MIN_VALUE;
    for (int index = 0; index < totals.length; index++) {
      if (hasTerms[index]
          && totals[index] >= threshold
          && totals[index] > otherBound
          && reader.matchesFilter(index, filter)) {
        leaders.enqueue(index);
        otherBound = leaders.size() > MAX_LEADER_COUNT ? totals[leaders.dequeueInt()] : otherBound;
      }
    }
    BitSet selected = new BitSet();
    while (!leaders.isEmpty()) {
      selected.set(leaders.dequeueInt());
    }
    return new Leaders(registerSeries(selected), otherBound);
  }

  private int[] registerSeries(BitSet selected) {
    for (int i = 0; i < overlaySeries.length && !selected.isEmpty(); i++) {
      if (selected.get(reader.base().unifyOverlayIndex(reader.overlay(), overlaySeries[i]))) {
        var _ = reader.registerOverlaySeries(overlaySeries[i]);
      }
    }
    return selected.stream().toArray();
  }

  private void addTerm(int index, long term) {
    long sum = totals[index] + term;
    overflowed |= ((totals[index] ^ sum) & (term ^ sum)) < 0;
    totals[index] = sum;
    hasTerms[index] = true;
  }
}
