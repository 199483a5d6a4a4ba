package io.snaproll.rollup;

import static io.snaproll.rollup.segment.SegmentTable.ABSENT;

import io.snaproll.rollup.segment.ByteRange;
import io.snaproll.rollup.segment.MissingExtentException;
import io.snaproll.rollup.segment.SegmentTable;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The <em>layers</em> of a table in a chain of segments, oldest first. A cell is the sum of its
 * terms in the layers and in the overlay. Each of them numbers its own series; a series'
 * <em>unified index</em> is its position, in the first that has it, among the series of all.
 *
 * <p>Thread-safe. The unified indexes that were looked up are cached for one overlay dictionary,
 * without synchronization: an element is either 0 or right.
 */
final class TableBase {
  /** Larger layers have no cache, so that the heap does not grow with the files. */
  private static final int MAX_CACHED_SERIES_COUNT = 1 << 16;

  private final List<SegmentTable> layers;

  /** By layer, and then for the overlay, the unified index of its series 0. */
  private final int[] firstIndexes;

  /** By layer, and then for the overlay: by series, 1 + the unified index, or 0 if unknown. */
  private final AtomicReferenceArray<int[]> caches;

  /** Null until {@link #hasReservedPages} has read the layers. */
  private volatile @Nullable Boolean hasReservedPages;

  TableBase(List<SegmentTable> layers) {
    this.layers = layers;
    firstIndexes = new int[layers.size() + 1];
    for (int i = 0; i < layers.size(); i++) {
      firstIndexes[i + 1] = Math.addExact(firstIndexes[i], layers.get(i).seriesCount());
    }
    int[][] emptyCaches = new int[firstIndexes.length][];
    Arrays.fill(emptyCaches, IntArrays.EMPTY_ARRAY);
    caches = new AtomicReferenceArray<>(emptyCaches);
  }

  List<SegmentTable> layers() {
    return layers;
  }

  /** Returns whether a layer has a page for {@link ErrorCounts}. */
  boolean hasReservedPages() {
    Boolean found = hasReservedPages;
    if (found == null) {
      found = false;
      for (SegmentTable layer : layers) {
        found |= hasReservedPages(layer, false) || hasReservedPages(layer, true);
      }
      hasReservedPages = found;
    }
    return found;
  }

  private static boolean hasReservedPages(SegmentTable layer, boolean excess) {
    return layer.countPages(excess) > 0 && layer.getStartTime(excess, 0) < TimeRanges.MIN_TIME;
  }

  /** Returns the snapshot from which on the layers' cells are constant. */
  long lastSnapshotId() {
    return layers.getLast().segment().reference().lastSnapshotId();
  }

  /** Returns the unified index of series 0 of a layer; the overlay follows the last layer. */
  int getFirstIndex(int layer) {
    return firstIndexes[layer];
  }

  /**
   * Returns the first layer that has a series, or the number of layers if only the overlay does.
   */
  int findFirstLayer(int unifiedIndex) {
    int layer = 0;
    while (layer < layers.size() && unifiedIndex >= firstIndexes[layer + 1]) {
      layer++;
    }
    return layer;
  }

  int unifyIndex(int layer, int seriesIndex) {
    if (layer == 0) {
      return seriesIndex;
    }
    int cached = findCachedIndex(layer, seriesIndex);
    SegmentTable table = layers.get(layer);
    return cached != ABSENT
        ? cached
        : lookUpIndex(layer, seriesIndex, table.getKey(seriesIndex), table.seriesCount());
  }

  int unifyOverlayIndex(HeapReader overlay, int seriesIndex) {
    overlay.recordExaminedSeries(1);
    int cached = findCachedIndex(layers.size(), seriesIndex);
    return cached != ABSENT
        ? cached
        : lookUpIndex(
            layers.size(),
            seriesIndex,
            StoredKeys.encodeKey(overlay, seriesIndex),
            overlay.catalog().seriesCount() * 5 / 4);
  }

  /** Returns whether the indexes and the pages of the filter's time ranges are loaded. */
  boolean isLoaded(SeriesFilter filter) {
    try {
      return layers.stream()
          .allMatch(
              layer ->
                  layer.isLocal()
                      || (layer.getIndexRange().isLoaded()
                          && listPageRanges(layer, filter).stream().allMatch(ByteRange::isLoaded)));
    } catch (MissingExtentException e) {
      return false;
    }
  }

  static List<ByteRange> listPageRanges(SegmentTable layer, SeriesFilter filter) {
    List<ByteRange> ranges = new ArrayList<>();
    for (boolean excess : new boolean[] {false, true}) {
      List<LayeredSlice> slices =
          LayeredSlice.findSlices(
              List.of(layer),
              excess,
              filter.timeRanges(),
              filter.view().timeBucketWidth(),
              Long.MAX_VALUE);
      // The slices are in the order of time, but the pages of months are not.
      slices.stream()
          .map(slice -> slice.parts().getFirst().page().getRange())
          .reduce(ByteRange::extendThrough)
          .ifPresent(ranges::add);
    }
    return ranges;
  }

  long estimateSizeBytes() {
    long sizeBytes = 0;
    for (int i = 0; i < caches.length(); i++) {
      sizeBytes += (long) caches.get(i).length * Integer.BYTES;
    }
    return sizeBytes;
  }

  private int findCachedIndex(int layer, int seriesIndex) {
    int[] cache = caches.get(layer);
    return seriesIndex < cache.length ? cache[seriesIndex] - 1 : ABSENT;
  }

  private int lookUpIndex(int layer, int seriesIndex, byte[] key, int cacheLength) {
    int unifiedIndex = firstIndexes[layer] + seriesIndex;
    for (int older = 0; older < layer; older++) {
      int found = layers.get(older).findSeries(key);
      if (found != ABSENT) {
        unifiedIndex = firstIndexes[older] + found;
        break;
      }
    }
    if (cacheLength <= MAX_CACHED_SERIES_COUNT || layer == layers.size()) {
      int[] cache = caches.get(layer);
      if (seriesIndex >= cache.length) {
        cache = Arrays.copyOf(cache, cacheLength);
        caches.set(layer, cache);
      }
      cache[seriesIndex] = unifiedIndex + 1;
    }
    return unifiedIndex;
  }
}
