package io.snaproll.rollup;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/** Numbers pairs of a series and a time from 0, in order of insertion. One thread owns it. */
final class CellIndex {
  private static final int INITIAL_CAPACITY = 16;

  /** A hash table of 1 + a pair's number, at most half full. */
  private int[] buckets = new int[2 * INITIAL_CAPACITY];

  /** The series index and the time of each pair. */
  private long[] pairs = new long[2 * INITIAL_CAPACITY];

  private int size;

  int size() {
    return size;
  }

  int getSeriesIndex(int number) {
    return (int) pairs[2 * number];
  }

  long getTime(int number) {
    return pairs[2 * number + 1];
  }

  /** Returns the number of a pair, or -1. */
  int find(int seriesIndex, long time) {
    return buckets[findBucket(seriesIndex, time)] - 1;
  }

  /** Returns the number of a pair, which is added if it is new. */
  int intern(int seriesIndex, long time) {
    if (2 * size == pairs.length) {
      pairs = Arrays.copyOf(pairs, Math.multiplyExact(pairs.length, 2));
      buckets = new int[pairs.length];
      for (int number = 0; number < size; number++) {
        buckets[findBucket(getSeriesIndex(number), getTime(number))] = number + 1;
      }
    }
    int bucket = findBucket(seriesIndex, time);
    if (buckets[bucket] == 0) {
      pairs[2 * size] = seriesIndex;
      pairs[2 * size + 1] = time;
      buckets[bucket] = ++size;
    }
    return buckets[bucket] - 1;
  }

  void clear() {
    Arrays.fill(buckets, 0);
    size = 0;
  }

  private int findBucket(int seriesIndex, long time) {
    int mask = buckets.length - 1;
    int bucket = (int) HashCommon.mix(HashCommon.mix(time) + seriesIndex) & mask;
    for (int number = buckets[bucket] - 1;
        number >= 0 && (getSeriesIndex(number) != seriesIndex || getTime(number) != time);
        number = buckets[bucket] - 1) {
      bucket = (bucket + 1) & mask;
    }
    return bucket;
  }
}
