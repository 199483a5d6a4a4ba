package io.snaproll.query.plan;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.CellConsumer;
import io.snaproll.rollup.DimensionFilter;
import io.snaproll.rollup.TableReader;
import io.snaproll.schema.View;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The result rows whose key has a hash of {@code index} modulo {@code count}, and whose time has a
 * hash of {@code timeIndex} modulo {@code timeCount}. Both counts are powers of 2.
 */
public record KeyPartition(int index, int count, int timeIndex, int timeCount) {
  public static final KeyPartition WHOLE = new KeyPartition(0, 1, 0, 1);
  private static final int SPLIT_FACTOR = 8;

  /** Splits by key come first, because each part of a split by time scans all of the series. */
  private static final int KEY_PARTS_PER_TIME_PART = 512;

  /**
   * The first three splits of current rows follow the leading bits of the shard hash, so that a
   * part does not scan all shards again.
   */
  private static final int SHARD_BITS = 9;

  private static final int SHARD_MASK = (1 << SHARD_BITS) - 1;

  @JsonIgnore
  public boolean isWhole() {
    return count == 1 && timeCount == 1;
  }

  boolean canSplit() {
    return Math.max(count, timeCount) <= Integer.MAX_VALUE / SPLIT_FACTOR;
  }

  /** Returns disjoint partitions that together have this one's rows of {@code query}. */
  public List<KeyPartition> split(Query query) {
    boolean splitsByTime =
        query.isByTime()
            && (count / timeCount >= KEY_PARTS_PER_TIME_PART || query.keyDimensions().length == 0);
    return IntStream.range(0, SPLIT_FACTOR)
        .mapToObj(
            part ->
                splitsByTime
                    ? new KeyPartition(
                        index, count, timeIndex + part * timeCount, timeCount * SPLIT_FACTOR)
                    : new KeyPartition(
                        index + part * count, count * SPLIT_FACTOR, timeIndex, timeCount))
        .toList();
  }

  public boolean containsTime(long time) {
    return (HashCommon.murmurHash3(time) & (timeCount - 1)) == timeIndex;
  }

  /** Returns a consumer that passes to {@code target} the terms whose time is in the partition. */
  public CellConsumer filterTimes(View view, CellConsumer target) {
    if (timeCount == 1) {
      return target;
    }
    int width = view.accumulatorCount();
    long bucketWidth = view.timeBucketWidth();
    long[] term = new long[width];
    return (position, startTime, slotMask, addends, shift) -> {
      for (int slots = slotMask, offset = 0; slots != 0; slots &= slots - 1, offset += width) {
        long time = startTime + Integer.numberOfTrailingZeros(slots) * bucketWidth;
        if (containsTime(time)) {
          System.arraycopy(addends, offset, term, 0, width);
          target.accept(position, time, 1, term, shift);
        }
      }
    };
  }

  static boolean followsShards(Query query) {
    int shardIndex = query.view().shardDimensionIndex();
    return query.view().findRowKey() != null
        && query.getKeyPosition(shardIndex) >= 0
        && !(query.filters()[shardIndex] instanceof DimensionFilter.ValueList);
  }

  /** Returns the shard hashes of the partition's rows, or null if it may have any. */
  DimensionFilter.@Nullable HashRange findShardHashes(Query query) {
    if (count == 1 || !followsShards(query)) {
      return null;
    }
    long firstHash = Long.reverse(index & SHARD_MASK);
    int bitCount = Math.min(SHARD_BITS, Integer.numberOfTrailingZeros(count));
    return new DimensionFilter.HashRange(firstHash, firstHash | (-1L >>> bitCount));
  }

  /** Returns those of {@code series} whose keys in {@code query} are in the partition. */
  public int[] filterSeries(TableReader reader, int[] series, Query query) {
    long[] hashes = new long[series.length];
    DimensionValue[] values = new DimensionValue[series.length];
    for (int dimension : query.keyDimensions()) {
      reader.copyValues(dimension, series, values, 0, 1);
      Arrays.setAll(hashes, i -> HashCommon.mix(hashes[i]) + values[i].computeShardHash());
    }
    if (followsShards(query)) {
      reader.copyValues(query.view().shardDimensionIndex(), series, values, 0, 1);
      Arrays.setAll(
          hashes,
          i ->
              (hashes[i] << SHARD_BITS)
                  | (Long.reverse(values[i].computeShardHash()) & SHARD_MASK));
    }
    return IntStream.range(0, series.length)
        .filter(i -> (hashes[i] & (count - 1)) == index)
        .map(i -> series[i])
        .toArray();
  }
}
