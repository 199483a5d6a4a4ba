package io.snaproll.rollup;

import static com.google.common.math.LongMath.saturatedAdd;
import static com.google.common.math.LongMath.saturatedSubtract;
import static io.snaproll.rollup.SeriesBounds.MAX_LEADER_COUNT;

import io.snaproll.rollup.LeaderSelector.Leaders;
import io.snaproll.rollup.segment.CellVisitor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the candidates of a ranking in a {@link LayeredReader} that has one term per cell, from a
 * lower bound of one accumulator's total of every series. The base's part comes from its {@link
 * SnapshotColumns}, or else from two running totals of each block. One thread owns it.
 */
final class LayeredRanking {
  private final LayeredReader reader;
  private final TableBase base;
  private final SeriesFilter filter;
  private final int accumulatorIndex;
  private final int baseSeriesCount;

  /** The matching series of the overlay that can reach {@code minTotal}. */
  private final IntArrayList overlaySeries;

  /** By unified index. It is below {@code minTotal} or arbitrary unless the series can match. */
  private final long[] totals;

  /** The most by which a series' total exceeds its element of {@code totals}. */
  private final long maxError;

  private final long minTotal;
  private boolean overflowed;

  /**
   * Prepares a search for totals from {@code threshold} on.
   *
   * @param overlayBound a total, at least 0, that no matching series exceeds in the overlay
   */
  LayeredRanking(
      LayeredReader reader,
      SeriesFilter filter,
      int accumulatorIndex,
      long threshold,
      long overlayBound) {
    this.reader = reader;
    this.filter = filter;
    this.accumulatorIndex = accumulatorIndex;
    base = reader.base();
    baseSeriesCount = base.getFirstIndex(base.layers().size());
    HeapReader overlay = reader.overlay();
    overlaySeries = IntArrayList.wrap(overlay.selectSeries(filter));
    totals = new long[baseSeriesCount + overlay.catalog().seriesCount()];
    maxError = sumBase();
    minTotal = saturatedSubtract(threshold, maxError);
    overlaySeries.removeIf(
        index ->
            overlayBound < Long.MAX_VALUE
                && saturatedAdd(totals[unifyOverlayIndex(index)], overlayBound) < minTotal);
    overlay.scan(
        overlaySeries.toIntArray(),
        false,
        (position, _, _, addends, _) ->
            addTerm(unifyOverlayIndex(overlaySeries.getInt(position)), addends[accumulatorIndex]));
  }

  /**
   * Returns the matching series whose total may be up to {@code max}, or null if it cannot tell.
   */
  int @Nullable [] selectSeries(long max) {
    if (overflowed) {
      return null;
    }
    BitSet selected = new BitSet();
    for (int index = 0; index < totals.length; index++) {
      if (totals[index] <= max && isCandidate(index)) {
        selected.set(index);
      }
    }
    return registerSeries(selected);
  }

  /** Returns the matching series with the highest totals. */
  Leaders findLeaders() {
    if (overflowed) {
      return LeaderSelector.UNBOUNDED;
    }
    IntHeapPriorityQueue leaders =
        new IntHeapPriorityQueue((left, right) -> Long.compare(totals[left], totals[right]));
    long otherTotal = Long.MIN_VALUE;
    for (int index = 0; index < totals.length; index++) {
      if (totals[index] > otherTotal && isCandidate(index)) {
        leaders.enqueue(index);
        otherTotal = leaders.size() > MAX_LEADER_COUNT ? totals[leaders.dequeueInt()] : otherTotal;
      }
    }
    BitSet selected = new BitSet();
    while (!leaders.isEmpty()) {
      selected.set(leaders.dequeueInt());
    }
    return new Leaders(registerSeries(selected), saturatedAdd(otherTotal, maxError));
  }

  /** Stores the base's part of the totals, and returns its largest error. */
  private long sumBase() {
    List<LayeredSlice> slices = reader.getSlices(false);
    long snapshotId = Math.min(reader.overlay().snapshotId(), base.lastSnapshotId());
    SnapshotColumns columns =
        new SnapshotColumns(
            reader.overlay().table(), snapshotId, accumulatorIndex, baseSeriesCount);
    CoarseTotals coarse = new CoarseTotals();
    for (int i = 0; i < slices.size() && slices.size() <= CoarseTotals.MAX_SLICE_COUNT; i++) {
      LayeredSlice slice = slices.get(i);
      coarse.addSlice(
          columns.findColumns(slice.startTime(), visitor -> visitCells(slice, visitor)),
          slice.slotMask());
    }
    if (coarse.hasSmallUnit() && coarse.trySumSlices(baseSeriesCount)) {
      for (int index = 0; index < baseSeriesCount; index++) {
        totals[index] = coarse.getLowerBound(index);
      }
      return coarse.getMaxError();
    }
    for (LayeredSlice slice : slices) {
      for (LayeredSlice.Part part : slice.parts()) {
        part.page()
            .sumBlocks(
                slice.slotMask(),
                accumulatorIndex,
                (index, term) -> addTerm(base.unifyIndex(part.layer(), index), term));
      }
    }
    return 0;
  }

  private void visitCells(LayeredSlice slice, CellVisitor visitor) {
    for (LayeredSlice.Part part : slice.parts()) {
      part.page()
          .visitCells(
              accumulatorIndex,
              (index, slot, term) ->
                  visitor.visitCell(base.unifyIndex(part.layer(), index), slot, term));
    }
  }

  /** An index that is not its series' unified one stands for no series. */
  private boolean isCandidate(int index) {
    if (totals[index] < minTotal) {
      return false;
    }
    int layer = base.findFirstLayer(index);
    int layerIndex = index - base.getFirstIndex(layer);
    return index
            == (index < baseSeriesCount
                ? base.unifyIndex(layer, layerIndex)
                : unifyOverlayIndex(layerIndex))
        && reader.matchesFilter(index, filter);
  }

  private int[] registerSeries(BitSet selected) {
    for (int i = 0; i < overlaySeries.size() && !selected.isEmpty(); i++) {
      if (selected.get(unifyOverlayIndex(overlaySeries.getInt(i)))) {
        var _ = reader.registerOverlaySeries(overlaySeries.getInt(i));
      }
    }
    return selected.stream().toArray();
  }

  private int unifyOverlayIndex(int overlayIndex) {
    return base.unifyOverlayIndex(reader.overlay(), overlayIndex);
  }

  private void addTerm(int index, long term) {
    long sum = totals[index] + term;
    overflowed |= ((totals[index] ^ sum) & (term ^ sum)) < 0;
    totals[index] = sum;
  }
}
