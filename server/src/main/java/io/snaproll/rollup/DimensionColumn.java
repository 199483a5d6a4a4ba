package io.snaproll.rollup;

import io.snaproll.change.DimensionValue;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * One dimension's value for each series, and the series of each value as a linked list from the
 * newest. The writer adds a series before it publishes it as the head of its list, so readers need
 * no lock. The arrays have a fixed capacity, and a full column is replaced by a copy.
 */
final class DimensionColumn {
  static final int NO_SERIES = -1;

  private static final VarHandle ELEMENTS = MethodHandles.arrayElementVarHandle(long[].class);
  private static final int VALUE_SIZE_BYTES = 40;

  private final DimensionValue[] values;
  private final int[] previousSeries;

  /** {@link HashBuckets} of each value's newest series. */
  private final long[] buckets;

  private int distinctCount;

  DimensionColumn() {
    this(new DimensionValue[0], new int[0], HashBuckets.create(), 0);
  }

  private DimensionColumn(
      DimensionValue[] values, int[] previousSeries, long[] buckets, int distinctCount) {
    this.values = values;
    this.previousSeries = previousSeries;
    this.buckets = buckets;
    this.distinctCount = distinctCount;
  }

  DimensionValue getValue(int seriesIndex) {
    return values[seriesIndex];
  }

  /** Returns the newest series that has {@code value}, or {@link #NO_SERIES}. */
  int findNewestSeries(DimensionValue value) {
    int hash = (int) value.computeShardHash();
    for (int bucket = HashBuckets.getHomeBucket(buckets, hash);
        ;
        bucket = HashBuckets.getNextBucket(buckets, bucket)) {
      long element = (long) ELEMENTS.getAcquire(buckets, bucket);
      int seriesIndex = HashBuckets.getValue(element);
      if (element == 0
          || (HashBuckets.getHash(element) == hash && value.equals(values[seriesIndex]))) {
        return seriesIndex;
      }
    }
  }

  /** Returns the next older series with the same value, or {@link #NO_SERIES}. */
  int getPreviousSeries(int seriesIndex) {
    return previousSeries[seriesIndex];
  }

  /** Returns whether {@link #addSeries} needs a {@link #copy} first. Writer only. */
  boolean isFull() {
    return HashBuckets.isFull(buckets, distinctCount);
  }

  DimensionColumn copy(int seriesCapacity) {
    return new DimensionColumn(
        Arrays.copyOf(values, seriesCapacity),
        Arrays.copyOf(previousSeries, seriesCapacity),
        isFull() ? HashBuckets.grow(buckets) : buckets.clone(),
        distinctCount);
  }

  /** Series with equal values share one instance. Writer only. */
  void addSeries(int seriesIndex, DimensionValue value) {
    int previous = findNewestSeries(value);
    values[seriesIndex] = previous == NO_SERIES ? value : values[previous];
    previousSeries[seriesIndex] = previous;
    distinctCount += previous == NO_SERIES ? 1 : 0;
    int hash = (int) value.computeShardHash();
    int bucket = HashBuckets.getHomeBucket(buckets, hash);
    while (HashBuckets.getValue(buckets[bucket]) != previous) {
      bucket = HashBuckets.getNextBucket(buckets, bucket);
    }
    ELEMENTS.setRelease(buckets, bucket, HashBuckets.createElement(hash, seriesIndex));
  }

  long estimateSizeBytes() {
    return (long) values.length * (Long.BYTES + Integer.BYTES)
        + (long) buckets.length * Long.BYTES
        + (long) distinctCount * VALUE_SIZE_BYTES;
  }
}
