package io.snaproll.rollup;

import static io.snaproll.rollup.segment.SegmentTable.ABSENT;

import com.google.common.primitives.Bytes;
import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.segment.SegmentTable;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the distinct keys that the layers of a table of current rows have within the bounds
 * of a filter on the time. It merges the layers, so a row costs no search, and it skips a shard
 * value's other times with two. One thread owns it.
 */
final class MergedRows {
  private final @Nullable DimensionFilter shardFilter;
  private final byte[] firstTime;
  private final byte[] lastTime;
  private final int step;
  private final LayerCursor[] cursors;

  /**
   * @param shardValue null for all that {@code shardFilter} matches, in the order of their hashes
   * @param descending requires a {@code shardValue}
   */
  MergedRows(
      List<SegmentTable> layers,
      @Nullable DimensionValue shardValue,
      @Nullable DimensionFilter shardFilter,
      @Nullable DimensionFilter timeFilter,
      boolean descending) {
    this.shardFilter = shardFilter;
    firstTime = StoredKeys.encodeRowTime(findLowerBound(timeFilter));
    lastTime = StoredKeys.encodeRowTime(findUpperBound(timeFilter));
    step = descending ? -1 : 1;
    cursors =
        layers.stream()
            .map(layer -> new LayerCursor(layer, shardValue))
            .toArray(LayerCursor[]::new);
  }

  private static DimensionValue findLowerBound(@Nullable DimensionFilter filter) {
    return switch (filter) {
      case DimensionFilter.Range(var lower, _) when lower != null -> lower.value();
      case DimensionFilter.ValueList(var values) when values.length > 0 -> values[0];
      case null, default -> DimensionValue.ofNumber(Long.MIN_VALUE);
    };
  }

  private static DimensionValue findUpperBound(@Nullable DimensionFilter filter) {
    return switch (filter) {
      case DimensionFilter.Range(_, var upper) when upper != null -> upper.value();
      case DimensionFilter.ValueList(var values) when values.length > 0 ->
          values[values.length - 1];
      case null, default -> DimensionValue.NULL;
    };
  }

  /** Returns the next key and stores each layer's index of it or ABSENT; null at the end. */
  byte @Nullable [] readNextKey(int[] layerIndexes) {
    byte[] next = null;
    for (LayerCursor cursor : cursors) {
      if (cursor.key != null
          && (next == null || step * Arrays.compareUnsigned(cursor.key, next) < 0)) {
        next = cursor.key;
      }
    }
    for (int layer = 0; next != null && layer < cursors.length; layer++) {
      layerIndexes[layer] = Arrays.equals(cursors[layer].key, next) ? cursors[layer].pop() : ABSENT;
    }
    return next;
  }

  private final class LayerCursor {
    private final SegmentTable layer;

    /** The first series of the next shard value to visit. */
    private int nextValueIndex;

    private int index;
    private int remainingCount;
    byte @Nullable [] key;

    LayerCursor(SegmentTable layer, @Nullable DimensionValue shardValue) {
      this.layer = layer;
      if (shardValue != null) {
        selectRange(StoredKeys.encodePrefix(shardValue));
        nextValueIndex = layer.seriesCount();
      }
      loadKey();
    }

    int pop() {
      int current = index;
      index += step;
      remainingCount--;
      loadKey();
      return current;
    }

    private void loadKey() {
      while (remainingCount <= 0 && nextValueIndex < layer.seriesCount()) {
        DimensionValue value = StoredKeys.decodeLeadingValue(layer.getKey(nextValueIndex));
        byte[] prefix = StoredKeys.encodePrefix(value);
        if (shardFilter == null || shardFilter.matches(value)) {
          selectRange(prefix);
        }
        nextValueIndex = layer.findPrefixBound(prefix, true);
      }
      key = remainingCount > 0 ? layer.getKey(index) : null;
    }

    private void selectRange(byte[] prefix) {
      int from = layer.findPrefixBound(Bytes.concat(prefix, firstTime), false);
      int to = layer.findPrefixBound(Bytes.concat(prefix, lastTime), true);
      remainingCount = to - from;
      index = step > 0 ? from : to - 1;
    }
  }
}
