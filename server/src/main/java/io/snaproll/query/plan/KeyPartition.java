package io.snaproll.query.plan;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.TableReader;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The result rows whose key has a hash of {@code index} modulo {@code count}, a power of 2. */
public record KeyPartition(int index, int count) {
  public static final KeyPartition WHOLE = new KeyPartition(0, 1);
  private static final int SPLIT_FACTOR = 8;

  @JsonIgnore
  public boolean isWhole() {
    return count == 1;
  }

  public boolean canSplit() {
    return count <= Integer.MAX_VALUE / SPLIT_FACTOR;
  }

  /** Returns disjoint partitions that together have the rows of this one. */
  public List<KeyPartition> split() {
    return IntStream.range(0, SPLIT_FACTOR)
        .mapToObj(part -> new KeyPartition(index + part * count, count * SPLIT_FACTOR))
        .toList();
  }

  /** Returns those of {@code series} whose values of {@code keyDimensions} are in the partition. */
  public int[] filterSeries(TableReader reader, int[] series, int[] keyDimensions) {
    long[] hashes = new long[series.length];
    DimensionValue[] values = new DimensionValue[series.length];
    for (int dimension : keyDimensions) {
      reader.copyValues(dimension, series, values, 0, 1);
      Arrays.setAll(hashes, i -> HashCommon.mix(hashes[i]) + values[i].computeShardHash());
    }
    return IntStream.range(0, series.length)
        .filter(i -> (hashes[i] & (count - 1)) == index)
        .map(i -> series[i])
        .toArray();
  }
}
