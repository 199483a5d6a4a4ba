package io.snaproll.rollup;

import static io.snaproll.rollup.segment.SegmentTable.ABSENT;

import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.segment.ByteRange;
import io.snaproll.rollup.segment.KeySearch;
import io.snaproll.rollup.segment.LinePrefetcher;
import io.snaproll.rollup.segment.MissingExtentException;
import io.snaproll.rollup.segment.SegmentTable;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the sum of a {@link TableBase} and its overlay, by unified series indexes. Opening it reads
 * no file; any other call may throw {@link MissingExtentException}.
 */
final class LayeredReader extends TableReader {
  /** Up to this size, the pages of a few series take less time in one request than their blocks. */
  private static final long MAX_WHOLE_RANGE_BYTES = 8L << 20;

  private static final int MAX_SEPARATELY_LOADED_VALUE_COUNT = 64;

  /** A scan of more shard values does not keep their keys, for which it reserves no memory. */
  private static final int MAX_RESOLVED_VALUE_COUNT = 16;

  /** {@code layerIndexes} is empty if they are unknown. */
  record ResolvedSeries(
      int unifiedIndex, byte[] key, DimensionValue[] values, int[] layerIndexes) {}

  private final TableBase base;
  private final HeapReader overlay;
  private final TimeRanges timeRanges;
  private final int layerCount;

  /** By unified index, the overlay's index of each series that has been selected. */
  private final Int2IntOpenHashMap overlayIndexes = new Int2IntOpenHashMap(4);

  /** By unified index, the series of a point query, whose keys are read only once. */
  private final Int2ObjectMap<ResolvedSeries> resolvedSeries = new Int2ObjectOpenHashMap<>(4);

  private @Nullable LinePrefetcher prefetcher;

  /** By unified index, the terms of the base's total of some series, as a ranking has read them. */
  private final Int2ObjectMap<List<long[]>> baseTermsBySeries = new Int2ObjectOpenHashMap<>(4);

  private @Nullable List<LayeredSlice> slices;
  private @Nullable List<LayeredSlice> excessSlices;

  LayeredReader(TableBase base, HeapReader overlay, TimeRanges timeRanges) {
    this.base = base;
    this.overlay = overlay;
    this.timeRanges = timeRanges;
    layerCount = base.layers().size();
  }

  @Override
  public int[] selectSeries(SeriesFilter filter) {
    IntArrayList selected = new IntArrayList();
    visitBaseSeries(filter, selected::add);
    return retainMatches(addOverlaySeries(overlay.selectSeries(filter), selected), filter);
  }

  @Override
  public int[] selectSeries(SeriesFilter filter, DimensionValue shardValue) {
    IntArrayList selected = new IntArrayList();
    addBaseSeries(StoredKeys.encodePrefix(shardValue), Integer.MAX_VALUE, selected::add);
    return retainMatches(
        addOverlaySeries(overlay.selectSeries(filter, shardValue), selected), filter);
  }

  @Override
  public void forEachRowBatch(SeriesFilter filter, boolean descending, Predicate<int[]> action) {
    new LayeredRows(this, filter, action).visitByTime(descending);
  }

  @Override
  public void forEachSeriesBatch(SeriesFilter filter, Consumer<int[]> action) {
    if (layout().findRowTimeDimension() >= 0) {
      Predicate<int[]> visitor =
          batch -> {
            action.accept(batch);
            return true;
          };
      new LayeredRows(this, filter, visitor).visitAll();
      return;
    }
    SeriesBatcher batcher = new SeriesBatcher(batch -> action.accept(retainMatches(batch, filter)));
    if (overlay.catalog().countIndexedSeries(filter) <= SERIES_BATCH_SIZE) {
      int[] newSeries = addOverlaySeries(overlay.selectSeries(filter), new IntArrayList());
      visitBaseSeries(filter, batcher::addSeries);
      Arrays.stream(newSeries).forEach(batcher::addSeries);
    } else {
      BitSet visitedSeries = visitOverlayBatches(filter, action);
      visitBaseSeries(
          filter,
          index -> {
            if (!visitedSeries.get(index)) {
              batcher.addSeries(index);
            }
          });
    }
    batcher.flushBatch();
  }

  /** Passes the matching series of the overlay, and returns those that the base has too. */
  private BitSet visitOverlayBatches(SeriesFilter filter, Consumer<int[]> action) {
    int baseSeriesCount = base.getFirstIndex(layerCount);
    // A BitSet doubles its capacity when it grows.
    overlay.reserveBuffer(2L * baseSeriesCount / Byte.SIZE);
    BitSet visitedSeries = new BitSet();
    overlay.forEachSeriesBatch(
        filter,
        batch -> {
          for (int position = 0; position < batch.length; position++) {
            batch[position] = registerOverlaySeries(batch[position]);
            if (batch[position] < baseSeriesCount) {
              visitedSeries.set(batch[position]);
            }
          }
          action.accept(batch);
          overlayIndexes.clear();
        });
    return visitedSeries;
  }

  @Override
  public void clearSelection() {
    overlayIndexes.clear();
    overlayIndexes.trim();
  }

  @Override
  public int estimateSeriesCount() {
    return base.getFirstIndex(layerCount) + overlay.estimateSeriesCount();
  }

  @Override
  public long estimateCellCount() {
    long count = 0;
    for (LayeredSlice slice : getSlices(false)) {
      for (LayeredSlice.Part part : slice.parts()) {
        count += part.page().cellCount() * Integer.bitCount(slice.slotMask());
      }
    }
    return count / Blocks.SLOT_COUNT + overlay.estimateCellCount();
  }

  @Override
  public long countTimeBuckets() {
    Long2IntMap slotMasks = new Long2IntOpenHashMap(4);
    getSlices(false).forEach(slice -> slotMasks.put(slice.startTime(), slice.slotMask()));
    for (PageSlices.Slice slice : overlay.slices()) {
      slotMasks.mergeInt(
          slice.page().startTime(), slice.getSlotMask(), (left, right) -> left | right);
    }
    return slotMasks.values().intStream().map(Integer::bitCount).sum();
  }

  /** Adjacent series often have equal values, which then share one instance. */
  @Override
  public void copyValues(
      int dimensionIndex, int[] series, DimensionValue[] target, int offset, int stride) {
    DimensionValue previous = DimensionValue.NULL;
    for (int position = 0; position < series.length; position++) {
      DimensionValue value = decodeValues(series[position])[dimensionIndex];
      previous = value.equals(previous) ? previous : value;
      target[offset + position * stride] = previous;
    }
  }

  @Override
  long countKeyBytes(int seriesIndex) {
    ResolvedSeries resolved = resolvedSeries.get(seriesIndex);
    if (resolved != null) {
      return resolved.key.length;
    }
    int layer = base.findFirstLayer(seriesIndex);
    int index = seriesIndex - base.getFirstIndex(layer);
    return layer == layerCount
        ? overlay.countKeyBytes(index)
        : base.layers().get(layer).getKeyLength(index);
  }

  @Override
  public boolean hasOneTermPerCell() {
    return overlay.hasOneTermPerCell() && getSlices(true).isEmpty();
  }

  @Override
  boolean hasReservedPages() {
    return overlay.hasReservedPages() || base.hasReservedPages();
  }

  @Override
  TableLayout layout() {
    return overlay.layout();
  }

  @Override
  int @Nullable [] trySelectSeries(
      SeriesFilter filter, @Nullable DimensionValue value, int maxCount) {
    int dimension = filter.indexedDimension();
    boolean leading = dimension == StoredKeys.findLeadingDimension(layout());
    int[] overlaySeries = overlay.trySelectSeries(filter, value, maxCount);
    IntArrayList selected = new IntArrayList();
    byte[] prefix = leading && value != null ? encodePrefix(filter, value) : null;
    boolean resolved = prefix != null && tryResolveSeries(prefix, maxCount, selected::add);
    if (overlaySeries == null || (!resolved && !addBaseSeries(prefix, maxCount, selected::add))) {
      return null;
    }
    if (value != null && !leading) {
      selected.removeIf(index -> !decodeValues(index)[dimension].equals(value));
    }
    int[] series = addOverlaySeries(overlaySeries, selected);
    return series.length <= maxCount ? series : null;
  }

  @Override
  int[] retainMatches(int[] series, SeriesFilter filter) {
    int count = 0;
    for (int index : series) {
      if (matchesFilter(index, filter)) {
        series[count++] = index;
      }
    }
    return IntArrays.trim(series, count);
  }

  @Override
  int[] listSeries() {
    IntArrayList selected = new IntArrayList();
    addBaseSeries(null, Integer.MAX_VALUE, selected::add);
    return addOverlaySeries(overlay.listSeries(), selected);
  }

  @Override
  byte[] encodeKey(int seriesIndex) {
    return StoredKeys.toDictionaryKey(layout(), getStoredKey(seriesIndex));
  }

  @Override
  HeapReader getHeapReader() {
    return overlay;
  }

  TableBase base() {
    return base;
  }

  HeapReader overlay() {
    return overlay;
  }

  LinePrefetcher getPrefetcher() {
    if (prefetcher == null) {
      prefetcher = new LinePrefetcher();
    }
    return prefetcher;
  }

  List<LayeredSlice> getSlices(boolean excess) {
    if (slices == null || excessSlices == null) {
      slices = findSlices(false);
      excessSlices = findSlices(true);
    }
    return excess ? excessSlices : slices;
  }

  /** Returns the unified index of a series of the overlay, and prepares the series for a scan. */
  private int registerOverlaySeries(int overlayIndex) {
    int index = base.unifyOverlayIndex(overlay, overlayIndex);
    overlayIndexes.put(index, overlayIndex);
    return index;
  }

  /** Prepares a series for a scan that reads no key, until {@link #clearResolvedSeries}. */
  void addResolvedSeries(ResolvedSeries series, int overlayIndex) {
    resolvedSeries.put(series.unifiedIndex, series);
    if (overlayIndex != ABSENT) {
      overlayIndexes.put(series.unifiedIndex, overlayIndex);
    }
  }

  /**
   * Like {@link #addResolvedSeries}. With {@code baseTerms}, a scan of its total reads no segment.
   */
  void addRankedSeries(
      int unifiedIndex,
      byte[] key,
      DimensionValue[] values,
      int overlayIndex,
      @Nullable List<long[]> baseTerms) {
    addResolvedSeries(
        new ResolvedSeries(unifiedIndex, key, values, IntArrays.EMPTY_ARRAY), overlayIndex);
    if (baseTerms != null) {
      baseTermsBySeries.put(unifiedIndex, baseTerms);
    }
  }

  @Override
  public void scan(int[] series, boolean byTime, CellConsumer consumer) {
    if (byTime || baseTermsBySeries.isEmpty()) {
      super.scan(series, byTime, consumer);
      return;
    }
    IntArrayList overlayPositions = new IntArrayList();
    IntArrayList otherPositions = new IntArrayList();
    for (int position = 0; position < series.length; position++) {
      List<long[]> terms = baseTermsBySeries.get(series[position]);
      if (terms == null) {
        otherPositions.add(position);
        continue;
      }
      for (long[] term : terms) {
        consumer.accept(position, 0, 1, term, 0);
      }
      if (findOverlayIndex(series[position]) != ABSENT) {
        overlayPositions.add(position);
      }
    }
    int[] overlaySeries = new int[overlayPositions.size()];
    Arrays.setAll(overlaySeries, i -> findOverlayIndex(series[overlayPositions.getInt(i)]));
    overlay.scan(overlaySeries, false, mapPositions(overlayPositions, consumer));
    if (!otherPositions.isEmpty()) {
      int[] otherSeries = otherPositions.intStream().map(position -> series[position]).toArray();
      super.scan(otherSeries, false, mapPositions(otherPositions, consumer));
    }
  }

  private static CellConsumer mapPositions(IntArrayList positions, CellConsumer consumer) {
    return (index, startTime, slotMask, addends, shift) ->
        consumer.accept(positions.getInt(index), startTime, slotMask, addends, shift);
  }

  void clearResolvedSeries() {
    resolvedSeries.clear();
    overlayIndexes.clear();
  }

  /** Returns the overlay's index of a selected series, or {@link SegmentTable#ABSENT}. */
  int findOverlayIndex(int seriesIndex) {
    return overlayIndexes.getOrDefault(seriesIndex, ABSENT);
  }

  byte[] getStoredKey(int seriesIndex) {
    int layer = base.findFirstLayer(seriesIndex);
    int index = seriesIndex - base.getFirstIndex(layer);
    return layer == layerCount
        ? StoredKeys.encodeKey(overlay, index)
        : base.layers().get(layer).getKey(index);
  }

  /** Ignores a list of shard values, by which series are selected. */
  private boolean matchesFilter(int seriesIndex, SeriesFilter filter) {
    DimensionValue[] values = null;
    for (int dimension : layout().seriesDimensions()) {
      DimensionFilter condition = filter.filters()[dimension];
      if (condition != null
          && !(filter.listsShardValues() && dimension == filter.indexedDimension())) {
        values = values == null ? decodeValues(seriesIndex) : values;
        if (!condition.matches(values[dimension])) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns whether a series matches, in which case it is prepared for a scan. */
  boolean registerIfMatching(int seriesIndex, SeriesFilter filter) {
    if (!matchesFilter(seriesIndex, filter)) {
      return false;
    }
    int overlayIndex = overlay.catalog().findSeriesByValues(decodeValues(seriesIndex));
    if (overlayIndex != ABSENT) {
      overlayIndexes.put(seriesIndex, overlayIndex);
    }
    return true;
  }

  /** Stores each layer's index of a series, or {@link SegmentTable#ABSENT}, from {@code offset}. */
  void copyLayerIndexes(int seriesIndex, int[] target, int offset) {
    ResolvedSeries resolved = resolvedSeries.get(seriesIndex);
    if (resolved != null && resolved.layerIndexes.length > 0) {
      System.arraycopy(resolved.layerIndexes, 0, target, offset, layerCount);
      return;
    }
    int first = base.findFirstLayer(seriesIndex);
    Arrays.fill(target, offset, offset + first, ABSENT);
    if (first < layerCount) {
      target[offset + first] = seriesIndex - base.getFirstIndex(first);
    }
    if (first + 1 < layerCount) {
      byte[] key = getStoredKey(seriesIndex);
      for (int layer = first + 1; layer < layerCount; layer++) {
        target[offset + layer] = base.layers().get(layer).findSeries(key);
      }
    }
  }

  /** Fetches what a scan with {@code filter} reads. */
  void loadPages(SeriesFilter filter) throws IOException {
    boolean selective =
        filter.listsShardValues() && filter.values().length <= MAX_SEPARATELY_LOADED_VALUE_COUNT;
    long maxBytes = selective ? MAX_WHOLE_RANGE_BYTES : Long.MAX_VALUE;
    while (true) {
      try {
        for (SegmentTable layer : base.layers()) {
          loadRanges(List.of(layer.getIndexRange()), maxBytes);
          loadRanges(TableBase.listPageRanges(layer, filter), maxBytes);
        }
        if (selective) {
          forEachSeriesBatch(
              filter,
              series -> {
                for (int index : series) {
                  var _ = getStoredKey(index);
                }
                scan(series, true, (_, _, _, _, _) -> {});
              });
        }
        return;
      } catch (MissingExtentException e) {
        e.fetchExtent();
      }
    }
  }

  private static void loadRanges(List<ByteRange> ranges, long maxBytes) throws IOException {
    for (ByteRange range : ranges) {
      if (range.sizeBytes() <= maxBytes) {
        range.loadBytes();
      }
    }
  }

  private List<LayeredSlice> findSlices(boolean excess) {
    return LayeredSlice.findSlices(
        base.layers(), excess, timeRanges, layout().bucketWidth(), overlay.snapshotId());
  }

  private DimensionValue[] decodeValues(int seriesIndex) {
    ResolvedSeries resolved = resolvedSeries.get(seriesIndex);
    return resolved != null
        ? resolved.values
        : StoredKeys.decodeKey(layout(), getStoredKey(seriesIndex));
  }

  /**
   * Returns the start of the keys that match with {@code leadingValue}, which may be a whole key.
   */
  private byte[] encodePrefix(SeriesFilter filter, DimensionValue leadingValue) {
    return filter.fixesOtherDimensions(layout())
        ? StoredKeys.encodeKey(
            layout(),
            dimension ->
                dimension == filter.indexedDimension()
                    ? leadingValue
                    : Objects.requireNonNull(filter.findSingleValue(dimension)))
        : StoredKeys.encodePrefix(leadingValue);
  }

  /** Passes the series whose keys have {@code prefix}, with one lookup in each layer, if few. */
  private boolean tryResolveSeries(byte[] prefix, int maxCount, IntConsumer visitor) {
    return KeySearch.tryVisitKeys(
        base.layers(),
        prefix,
        maxCount,
        getPrefetcher(),
        (key, layerIndexes) -> {
          int layer = 0;
          while (layerIndexes[layer] == ABSENT) {
            layer++;
          }
          int index = base.getFirstIndex(layer) + layerIndexes[layer];
          resolvedSeries.put(
              index,
              new ResolvedSeries(index, key, StoredKeys.decodeKey(layout(), key), layerIndexes));
          visitor.accept(index);
        });
  }

  /** Passes the series of the base that can match, if the filter lists shard values, or all. */
  private void visitBaseSeries(SeriesFilter filter, IntConsumer visitor) {
    if (!filter.listsShardValues()) {
      addBaseSeries(null, Integer.MAX_VALUE, visitor);
      return;
    }
    for (DimensionValue value : filter.values()) {
      byte[] prefix = encodePrefix(filter, value);
      if (filter.values().length > MAX_RESOLVED_VALUE_COUNT
          || !tryResolveSeries(prefix, SERIES_BATCH_SIZE / filter.values().length, visitor)) {
        addBaseSeries(prefix, Integer.MAX_VALUE, visitor);
      }
    }
  }

  /**
   * Adds the series whose keys have {@code prefix}, or all if it is null. Returns false instead of
   * examining more than {@code maxCount} of one layer.
   */
  private boolean addBaseSeries(byte @Nullable [] prefix, int maxCount, IntConsumer selected) {
    for (int layer = 0; layer < layerCount; layer++) {
      SegmentTable table = base.layers().get(layer);
      int from = prefix == null ? 0 : table.findPrefixBound(prefix, false);
      int to = prefix == null ? table.seriesCount() : table.findPrefixBound(prefix, true);
      if (to - from > maxCount) {
        return false;
      }
      for (int i = from; i < to; i++) {
        int index = base.unifyIndex(layer, i);
        overlay.recordExaminedSeries(1);
        if (index >= base.getFirstIndex(layer)) {
          selected.accept(index);
        }
      }
    }
    return true;
  }

  /** Returns {@code selected}, and those of {@code overlaySeries} that the base lacks. */
  private int[] addOverlaySeries(int[] overlaySeries, IntArrayList selected) {
    for (int overlayIndex : overlaySeries) {
      int index = registerOverlaySeries(overlayIndex);
      if (index >= base.getFirstIndex(layerCount)) {
        selected.add(index);
      }
    }
    return selected.toIntArray();
  }
}
