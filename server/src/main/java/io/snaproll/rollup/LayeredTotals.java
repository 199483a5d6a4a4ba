package io.snaproll.rollup;

import static com.google.common.math.LongMath.saturatedSubtract;

import io.snaproll.rollup.segment.CellVisitor;
import io.snaproll.rollup.segment.PageTerms;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the candidates of a ranking in a {@link LayeredReader} that has one term per cell, from a
 * lower bound of one accumulator's total of every series. The base's part comes from its {@link
 * SnapshotColumns}, or else from two running totals of each block. One thread owns it.
 */
final class LayeredTotals {
  /** An element of {@code totals}, and one of the queue while it grows. */
  private static final long BYTES_PER_SERIES = 18;

  private final LayeredReader reader;
  private final TableBase base;
  private final SeriesFilter filter;
  private final int accumulatorIndex;
  private final int baseSeriesCount;

  /** Selected before {@code totals} is sized, because the writer may add series. */
  private final int[] overlaySeries;

  /** By unified index. It is arbitrary unless the series matches. */
  private final long[] totals;

  /** The most by which a series' total exceeds its element of {@code totals}. */
  private final long maxError;

  private boolean overflowed;

  LayeredTotals(LayeredReader reader, SeriesFilter filter, int accumulatorIndex) {
    this.reader = reader;
    this.filter = filter;
    this.accumulatorIndex = accumulatorIndex;
    base = reader.base();
    baseSeriesCount = base.getFirstIndex(base.layers().size());
    reader
        .overlay()
        .reserveBuffer(
            reader.estimateSeriesCount() * BYTES_PER_SERIES
                + reader.overlay().estimateSeriesCount() * SeriesPruner.BYTES_PER_CANDIDATE);
    overlaySeries = reader.overlay().selectSeries(filter);
    totals = new long[reader.estimateSeriesCount()];
    maxError = sumBase();
  }

  static boolean mayHaveColumns(TableBase base) {
    return base.getFirstIndex(base.layers().size()) <= SnapshotColumns.MAX_SERIES_COUNT;
  }

  /**
   * Returns the matching series whose total may be in the closed interval, or null if it cannot
   * tell. It is called once.
   *
   * @param overlayBound a total, at least 0, that no matching series exceeds in the overlay
   * @param limit a series is omitted if this many others have higher totals
   */
  int @Nullable [] selectSeries(long min, long max, long overlayBound, long limit) {
    long minTotal = saturatedSubtract(min, maxError);
    addOverlay(
        overlayBound == Long.MAX_VALUE
            ? Long.MIN_VALUE
            : saturatedSubtract(minTotal, overlayBound));
    if (overflowed) {
      return null;
    }
    IntHeapPriorityQueue highestFirst =
        new IntHeapPriorityQueue((left, right) -> Long.compare(totals[right], totals[left]));
    for (int index = 0; index < totals.length; index++) {
      reader.overlay().recordExaminedSeries(1);
      if (totals[index] >= minTotal && totals[index] <= max && isUnified(index)) {
        highestFirst.enqueue(index);
      }
    }
    IntArrayList selected = new IntArrayList();
    while (!highestFirst.isEmpty() && totals[highestFirst.firstInt()] >= minTotal) {
      int index = highestFirst.dequeueInt();
      reader.overlay().recordExaminedSeries(1);
      if (reader.registerIfMatching(index, filter)) {
        selected.add(index);
        // Only a total above 0 shows that the series has rows.
        if (selected.size() == limit && totals[index] > 0) {
          minTotal = totals[index] - maxError;
        }
      }
    }
    return selected.toIntArray();
  }

  /** Adds the overlay's terms of the matching series with at least {@code minBaseTotal}. */
  private void addOverlay(long minBaseTotal) {
    IntArrayList series = IntArrayList.wrap(overlaySeries);
    series.removeIf(index -> totals[unifyOverlayIndex(index)] < minBaseTotal);
    reader
        .overlay()
        .scan(
            series.toIntArray(),
            false,
            (position, _, _, addends, _) ->
                addTerm(unifyOverlayIndex(series.getInt(position)), addends[accumulatorIndex]));
  }

  /** Stores the base's part of the totals, and returns its largest error. */
  private long sumBase() {
    List<LayeredSlice> slices = reader.getSlices(false);
    long snapshotId = Math.min(reader.overlay().snapshotId(), base.lastSnapshotId());
    SnapshotColumns columns =
        new SnapshotColumns(
            reader.overlay().table(),
            SnapshotColumns.Part.BASE,
            snapshotId,
            accumulatorIndex,
            baseSeriesCount);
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
        new PageTerms(
                part.page(),
                slice.slotMask(),
                accumulatorIndex,
                PageTerms.ALL_UNITS,
                reader.getPrefetcher())
            .scanTerms(
                PageTerms.NO_CUTOFF,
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
  private boolean isUnified(int index) {
    int layer = base.findFirstLayer(index);
    int layerIndex = index - base.getFirstIndex(layer);
    return index
        == (index < baseSeriesCount
            ? base.unifyIndex(layer, layerIndex)
            : unifyOverlayIndex(layerIndex));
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
