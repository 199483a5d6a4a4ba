package io.snaproll.rollup;

import static com.google.common.math.LongMath.saturatedAdd;

import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.PageSlices.Slice;
import io.snaproll.rollup.segment.PageTerms;
import io.snaproll.rollup.segment.RangeTerms;
import io.snaproll.rollup.segment.RankedTerms;
import io.snaproll.rollup.segment.SegmentTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RankedTerms} that add up to the totals of a {@link SeriesRanking}: one <em>source</em>
 * for each selected page of each part of a table. Only this class tells the heap from segments. One
 * thread owns it.
 */
final class RankedSources {
  private final List<RankedTerms> sources = new ArrayList<>(4);

  /** By source, its part as in {@link SeriesResolver}. */
  private final IntArrayList parts = new IntArrayList(4);

  private final TableReader reader;
  private final RankingContext context;

  /** Null for all series of the table. */
  private final @Nullable DimensionValue shardValue;

  /** Empty unless {@code isMerged}. */
  private List<MergedTerms> mergedSources = List.of();

  private boolean isMerged;

  /** By source, and their sum. They are read once, because the writer may raise them. */
  private long[] maxBounds = LongArrays.EMPTY_ARRAY;

  private long maxBound = -1;

  RankedSources(TableReader reader, RankingContext context, @Nullable DimensionValue shardValue) {
    this.reader = reader;
    this.context = context;
    this.shardValue = shardValue;
    int layerCount = 0;
    if (reader instanceof LayeredReader layered) {
      layerCount = layered.base().layers().size();
      isMerged = shardValue != null && tryAddMergedLayers(layered, shardValue);
      if (!isMerged) {
        addLayers(layered);
      }
    }
    addHeap(reader.getHeapReader(), layerCount);
  }

  int size() {
    return sources.size();
  }

  RankedTerms getSource(int index) {
    return sources.get(index);
  }

  int getPart(int index) {
    return parts.getInt(index);
  }

  /** Returns a total that no matching series exceeds. */
  long findMaxBound() {
    if (maxBound < 0) {
      maxBounds = new long[sources.size()];
      Arrays.setAll(maxBounds, i -> sources.get(i).findMaxBound());
      maxBound = CutoffPlanner.sumBounds(maxBounds);
    }
    return maxBound;
  }

  /** Returns one source's part of {@link #findMaxBound}. */
  long getMaxBound(int index) {
    var _ = findMaxBound();
    return maxBounds[index];
  }

  long sumFloors() {
    long sum = 0;
    for (RankedTerms source : sources) {
      sum = saturatedAdd(sum, source.findFloor());
    }
    return sum;
  }

  /** Returns the cost of scans above which {@link CoarseColumns} would be faster. */
  long computeMaxScanCost() {
    if (shardValue != null
        || (reader instanceof LayeredReader layered
            && !LayeredTotals.mayHaveColumns(layered.base()))) {
      return Long.MAX_VALUE;
    }
    long cost = 0;
    for (RankedTerms source : sources) {
      // The columns of a base leave its overlay to a scan.
      boolean isOverlay = source instanceof HeapTerms && !reader.isOnHeap();
      cost += source.estimateScanCost() / (isOverlay ? 1 : 4);
    }
    return cost;
  }

  SeriesResolver createResolver() {
    return switch (reader) {
      case HeapReader heap -> new SeriesResolver.OfHeap(heap, context.filter);
      case LayeredReader layered ->
          shardValue == null || isMerged
              ? new UnifiedResolver(layered, context.filter, mergedSources)
              : new KeyResolver(layered, context);
    };
  }

  /** Returns the terms of a shard value in each part of {@code slice}. */
  static RangeTerms[] openRanges(
      LayeredReader reader, RankingContext context, LayeredSlice slice, DimensionValue shardValue) {
    return openRanges(reader, context, slice, findSeriesRanges(reader, shardValue));
  }

  private static RangeTerms[] openRanges(
      LayeredReader reader, RankingContext context, LayeredSlice slice, int[][] seriesRanges) {
    RangeTerms[] terms = new RangeTerms[slice.parts().size()];
    for (int i = 0; i < terms.length; i++) {
      LayeredSlice.Part part = slice.parts().get(i);
      int[] range = seriesRanges[part.layer()];
      terms[i] =
          new RangeTerms(
              reader.base().layers().get(part.layer()),
              openPage(reader, context, slice, part),
              range[0],
              range[1]);
    }
    return terms;
  }

  private static int[][] findSeriesRanges(LayeredReader reader, DimensionValue shardValue) {
    return SegmentTable.findPrefixRanges(
        reader.base().layers(), StoredKeys.encodePrefix(shardValue), reader.getPrefetcher());
  }

  private static PageTerms openPage(
      LayeredReader reader, RankingContext context, LayeredSlice slice, LayeredSlice.Part part) {
    return new PageTerms(
        part.page(),
        slice.slotMask(),
        context.accumulatorIndex,
        context.unitTag,
        reader.getPrefetcher());
  }

  /** Adds one source for each page of the base, if all have {@link MergedLeaders}. */
  private boolean tryAddMergedLayers(LayeredReader layered, DimensionValue value) {
    List<LayeredSlice> slices = layered.getSlices(false);
    List<MergedTerms> merged = new ArrayList<>(slices.size());
    for (LayeredSlice slice : slices) {
      MergedLeaders leaders =
          MergedLeadersCache.findLeaders(layered, context, slice.startTime(), value);
      if (leaders != null && context.tryChargeBlocks(leaders.countMembers())) {
        merged.add(new MergedTerms(layered, context, slice, value, leaders));
      }
    }
    if (merged.size() < slices.size()) {
      return false;
    }
    mergedSources = merged;
    // The series indexes of layer 0 are unified ones too.
    merged.forEach(source -> addSource(source, 0));
    return true;
  }

  private void addLayers(LayeredReader layered) {
    int[][] seriesRanges = shardValue == null ? null : findSeriesRanges(layered, shardValue);
    for (LayeredSlice slice : layered.getSlices(false)) {
      RangeTerms[] ranges =
          seriesRanges == null ? null : openRanges(layered, context, slice, seriesRanges);
      for (int i = 0; i < slice.parts().size(); i++) {
        LayeredSlice.Part part = slice.parts().get(i);
        addSource(
            ranges == null ? openPage(layered, context, slice, part) : ranges[i], part.layer());
      }
    }
  }

  private void addHeap(HeapReader heap, int part) {
    if (shardValue == null) {
      for (Slice slice : heap.slices()) {
        addSource(HeapTerms.createForShard(heap, context, slice), part);
      }
      return;
    }
    int[] series = ShardValueIndex.listUnindexedSeries(heap.layout(), heap.catalog(), shardValue);
    for (int i = 0; i < heap.slices().size() && series.length > 0; i++) {
      addSource(
          HeapTerms.createForShardValue(heap, context, heap.slices().get(i), shardValue, series),
          part);
    }
  }

  private void addSource(RankedTerms source, int part) {
    if (source.estimateScanCost() > 0
        && context.tryChargeBlocks(1 + source.estimateSummaryCost())) {
      sources.add(source);
      parts.add(part);
    }
  }
}
