package io.snaproll.rollup;

import static io.snaproll.rollup.segment.SegmentTable.ABSENT;

import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.LayeredReader.ResolvedSeries;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Selects the series of a {@link LayeredReader} of current rows, in batches that are ready for a
 * scan. A series of the overlay is visited before the base would yield it, so each is passed once.
 * One thread uses it, for one traversal.
 */
final class LayeredRows {
  /** An element of {@link #visitedSeries}, while the set grows. */
  private static final int VISITED_SERIES_BYTES = 16;

  private final LayeredReader reader;
  private final TableBase base;
  private final HeapReader overlay;
  private final TableLayout layout;
  private final SeriesFilter filter;
  private final Predicate<int[]> action;
  private final IntArrayList batch = new IntArrayList();

  /** The unified indexes of the overlay's series that the base has too. */
  private final IntSet visitedSeries = new IntOpenHashSet();

  private long batchKeyBytes;
  private boolean isStopped;

  LayeredRows(LayeredReader reader, SeriesFilter filter, Predicate<int[]> action) {
    this.reader = reader;
    this.filter = filter;
    this.action = action;
    base = reader.base();
    overlay = reader.overlay();
    layout = reader.layout();
  }

  void visitAll() {
    overlay.forEachSeriesBatch(
        filter,
        series -> {
          for (int overlayIndex : series) {
            addOverlaySeries(overlayIndex);
          }
        });
    if (filter.listsShardValues()) {
      for (DimensionValue value : filter.values()) {
        addBaseSeries(openBase(value, false));
      }
    } else {
      addBaseSeries(openBase(null, false));
    }
    flushBatch();
  }

  /** Merges the overlay's rows of the filter's one shard value with the base's. */
  void visitByTime(boolean descending) {
    MergedRows baseRows = openBase(filter.values()[0], descending);
    ResolvedSeries baseRow = readBaseSeries(baseRows);
    IntIterator overlayRows = overlay.selectRowsByTime(filter, descending);
    while (overlayRows.hasNext() && !isStopped) {
      int overlayIndex = overlayRows.nextInt();
      long time = overlay.getRowTime(overlayIndex);
      while (baseRow != null
          && !isStopped
          && (descending ? getTime(baseRow) > time : getTime(baseRow) < time)) {
        addUnlessVisited(baseRow);
        baseRow = readBaseSeries(baseRows);
      }
      addOverlaySeries(overlayIndex);
    }
    if (baseRow != null) {
      addUnlessVisited(baseRow);
      addBaseSeries(baseRows);
    }
    flushBatch();
  }

  private MergedRows openBase(@Nullable DimensionValue shardValue, boolean descending) {
    return new MergedRows(
        base.layers(),
        shardValue,
        filter.filters()[layout.view().shardDimensionIndex()],
        filter.filters()[layout.findRowTimeDimension()],
        descending);
  }

  private long getTime(ResolvedSeries series) {
    return StoredKeys.toSortableTime(series.values()[layout.findRowTimeDimension()]);
  }

  private void addBaseSeries(MergedRows rows) {
    for (ResolvedSeries series; !isStopped && (series = readBaseSeries(rows)) != null; ) {
      addUnlessVisited(series);
    }
  }

  private @Nullable ResolvedSeries readBaseSeries(MergedRows rows) {
    int[] layerIndexes = new int[base.layers().size()];
    byte[] key = rows.readNextKey(layerIndexes);
    overlay.recordExaminedSeries(1);
    return key == null ? null : resolveSeries(key, layerIndexes, ABSENT);
  }

  private void addUnlessVisited(ResolvedSeries series) {
    for (int dimension : layout.seriesDimensions()) {
      DimensionFilter condition = filter.filters()[dimension];
      if (condition != null && !condition.matches(series.values()[dimension])) {
        return;
      }
    }
    if (!visitedSeries.contains(series.unifiedIndex())) {
      addSeries(series, ABSENT);
    }
  }

  private void addOverlaySeries(int overlayIndex) {
    byte[] key = StoredKeys.encodeKey(overlay, overlayIndex);
    int[] layerIndexes = new int[base.layers().size()];
    for (int layer = 0; layer < layerIndexes.length; layer++) {
      layerIndexes[layer] = base.layers().get(layer).findSeries(key);
    }
    ResolvedSeries series = resolveSeries(key, layerIndexes, overlayIndex);
    if (series.unifiedIndex() < base.getFirstIndex(layerIndexes.length)) {
      overlay.reserveBuffer(VISITED_SERIES_BYTES);
      visitedSeries.add(series.unifiedIndex());
    }
    addSeries(series, overlayIndex);
  }

  private ResolvedSeries resolveSeries(byte[] key, int[] layerIndexes, int overlayIndex) {
    int layer = 0;
    while (layer < layerIndexes.length && layerIndexes[layer] == ABSENT) {
      layer++;
    }
    int index = layer < layerIndexes.length ? layerIndexes[layer] : overlayIndex;
    return new ResolvedSeries(
        base.getFirstIndex(layer) + index, key, StoredKeys.decodeKey(layout, key), layerIndexes);
  }

  private void addSeries(ResolvedSeries series, int overlayIndex) {
    reader.addResolvedSeries(series, overlayIndex);
    batch.add(series.unifiedIndex());
    batchKeyBytes += series.key().length;
    if (batch.size() == TableReader.SERIES_BATCH_SIZE
        || batchKeyBytes >= TableReader.MAX_BATCH_KEY_BYTES) {
      flushBatch();
    }
  }

  private void flushBatch() {
    isStopped = isStopped || (!batch.isEmpty() && !action.test(batch.toIntArray()));
    batch.clear();
    batchKeyBytes = 0;
    reader.clearResolvedSeries();
  }
}
