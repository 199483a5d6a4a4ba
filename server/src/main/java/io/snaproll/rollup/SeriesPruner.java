package io.snaproll.rollup;

import io.snaproll.rollup.PageSlices.Slice;
import io.snaproll.rollup.segment.CellVisitor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.VarHandle;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the series whose total of one accumulator can reach a threshold: is at least the threshold
 * if the ranking is descending, and at most otherwise. Its results may have other series too. One
 * thread owns it, and uses it for all shards of a query.
 */
public final class SeriesPruner {
  /** A held snapshot gets columns of its own after a change for every 16th series. */
  private static final int HELD_CHANGE_DIVISOR = 16;

  /** A series' elements in the lists of candidates and in the arrays of their totals. */
  public static final long BYTES_PER_CANDIDATE = 24;

  private final SeriesFilter filter;
  private final int accumulatorIndex;
  private final boolean descending;
  private final long limit;
  private final SeriesTotals totals;
  private final CoarseTotals coarseTotals = new CoarseTotals();

  /** A series may be omitted if {@code limit} others of its table precede it. */
  public SeriesPruner(SeriesFilter filter, int accumulatorIndex, boolean descending, long limit) {
    this.limit = limit;
    this.filter = filter;
    this.accumulatorIndex = accumulatorIndex;
    this.descending = descending;
    totals = new SeriesTotals(accumulatorIndex);
  }

  /**
   * Returns the matching series that can reach {@code threshold}. It reads the blocks of them all
   * unless every page has {@link CoarseColumns}, which it then requests for later queries. Returns
   * null if {@code reader} has a base and no series can be ruled out.
   */
  public int @Nullable [] findCandidates(TableReader reader, long threshold) {
    HeapReader heapReader = reader.getHeapReader();
    if (reader.isOnHeap()) {
      heapReader.reserveBuffer(
          heapReader.catalog().countIndexedSeries(filter) * BYTES_PER_CANDIDATE);
    }
    int[] series = null;
    if (filter.allowsRankingIndexes(reader)) {
      long min = descending ? threshold : Long.MIN_VALUE;
      long max = descending ? Long.MAX_VALUE : threshold;
      series =
          switch (reader) {
            case HeapReader heap -> selectByColumns(heap, min, max);
            case LayeredReader layered -> selectByTotals(layered, min, max);
          };
    }
    if (series == null && !reader.isOnHeap()) {
      return null;
    }
    return pruneSeries(reader, series == null ? reader.selectSeries(filter) : series, threshold);
  }

  /** Returns those of {@code series} that can reach {@code threshold}, from their blocks. */
  private int[] pruneSeries(TableReader reader, int[] series, long threshold) {
    if (series.length == 0 || !(reader instanceof HeapReader heap) || !heap.hasOneTermPerCell()) {
      return series;
    }
    totals.sumSeries(heap, heap.slices(), series);
    long min = descending ? threshold : Long.MIN_VALUE;
    long max = descending ? Long.MAX_VALUE : threshold;
    IntArrayList selected = new IntArrayList();
    for (int position = 0; position < series.length; position++) {
      if (totals.mayBeWithin(position, min, max)) {
        selected.add(series[position]);
      }
    }
    totals.clearTotals();
    return selected.toIntArray();
  }

  private int @Nullable [] selectByTotals(LayeredReader reader, long min, long max) {
    RankingContext context = new RankingContext(reader, filter, accumulatorIndex, Long.MAX_VALUE);
    long overlayBound = SeriesRanking.createForShard(reader.overlay(), context).findMaxBound();
    return new LayeredTotals(reader, filter, accumulatorIndex)
        .selectSeries(min, max, overlayBound, descending ? limit : Long.MAX_VALUE);
  }

  /** The columns of the newest snapshot serve an earlier one unless too much has changed since. */
  private int @Nullable [] selectByColumns(HeapReader reader, long min, long max) {
    if (reader.slices().size() > CoarseTotals.MAX_SLICE_COUNT) {
      return null;
    }
    int seriesCount = reader.catalog().seriesCount();
    SnapshotColumns heldColumns =
        reader.isHeld() && reader.findModifiedSeries(seriesCount / HELD_CHANGE_DIVISOR) == null
            ? new SnapshotColumns(
                reader.table(),
                SnapshotColumns.Part.HEAP,
                reader.snapshotId(),
                accumulatorIndex,
                seriesCount)
            : null;
    coarseTotals.clear();
    for (Slice slice : reader.slices()) {
      long startTime = slice.page().startTime();
      CoarseColumns columns =
          heldColumns == null
              ? findNewestColumns(reader, slice.page())
              : heldColumns.findColumns(
                  startTime, visitor -> visitCells(reader, startTime, visitor));
      coarseTotals.addSlice(columns, slice.getSlotMask());
    }
    // The coarse totals, and the candidates before they are filtered.
    reader.reserveBuffer(2L * seriesCount * Integer.BYTES);
    if (!coarseTotals.trySumSlices(seriesCount)) {
      return null;
    }
    VarHandle.acquireFence();
    BitSet series = heldColumns == null ? reader.findModifiedSeries(seriesCount) : new BitSet();
    if (series == null) {
      return null;
    }
    coarseTotals.selectSeries(min, max, series);
    int[] candidates = series.get(0, seriesCount).stream().toArray();
    return reader.catalog().retainMatches(candidates, filter.filters(), -1);
  }

  private @Nullable CoarseColumns findNewestColumns(HeapReader reader, Page page) {
    CoarseColumns columns = page.findColumns(accumulatorIndex);
    if (columns == null) {
      reader.table().columnSet().requestColumns(page, accumulatorIndex);
    }
    return columns;
  }

  private void visitCells(HeapReader reader, long startTime, CellVisitor visitor) {
    int width = reader.layout().accumulatorCount();
    reader.scanPage(
        startTime,
        false,
        reader.listSeries(),
        new long[CellScanner.computeBufferLength(width, true)],
        (seriesIndex, _, slotMask, addends, _) -> {
          for (int slots = slotMask, i = accumulatorIndex;
              slots != 0;
              slots &= slots - 1, i += width) {
            visitor.visitCell(seriesIndex, Integer.numberOfTrailingZeros(slots), addends[i]);
          }
        });
  }
}
