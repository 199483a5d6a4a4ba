package io.snaproll.rollup;

import static com.google.common.base.Preconditions.checkArgument;

import io.snaproll.change.DimensionValue;
import io.snaproll.runtime.ArrayFootprint;
import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * One dimension's value for each series, and a posting list of the series of each value. The writer
 * fills a list before it publishes its length or its offset, so readers need no lock.
 *
 * <p>A list is its length, the two halves of the value's number, and the series. Its capacity is
 * the next power of two, and a full list moves to the end of the array.
 *
 * <p>Only text has objects. Those of numbers were most of what the collector had to mark
 * (journal/tile-profile.md).
 */
final class DimensionColumn extends ValueColumn {
  static final int NO_LIST = -1;

  private static final VarHandle LONGS = MethodHandles.arrayElementVarHandle(long[].class);
  private static final VarHandle INTS = MethodHandles.arrayElementVarHandle(int[].class);
  private static final DimensionValue[] NO_TEXTS = {};
  private static final int HEADER_LENGTH = 3;
  private static final int MIN_LIST_CAPACITY = 4;
  private static final int VALUE_SIZE_BYTES = 48;

  private final boolean isText;

  /** Empty unless {@code isText}. Series with equal values share one instance. */
  private final DimensionValue[] texts;

  /** Empty if {@code isText}, like {@code nulls}. NULL has the number 0. */
  private final long[] numbers;

  private final boolean[] nulls;

  /** {@link HashBuckets} of the offsets of the lists. */
  private final long[] buckets;

  private final int[] lists;
  private int listsLength;
  private int listCount;
  private long textBytes;

  DimensionColumn(boolean isText) {
    this.isText = isText;
    texts = NO_TEXTS;
    numbers = LongArrays.EMPTY_ARRAY;
    nulls = BooleanArrays.EMPTY_ARRAY;
    buckets = HashBuckets.create();
    lists = IntArrays.EMPTY_ARRAY;
  }

  private DimensionColumn(DimensionColumn source, int capacity, long[] buckets, int[] lists) {
    this.buckets = buckets;
    this.lists = lists;
    isText = source.isText;
    texts = isText ? Arrays.copyOf(source.texts, capacity) : source.texts;
    numbers = isText ? source.numbers : Arrays.copyOf(source.numbers, capacity);
    nulls = isText ? source.nulls : Arrays.copyOf(source.nulls, capacity);
    listsLength = source.listsLength;
    listCount = source.listCount;
    textBytes = source.textBytes;
  }

  @Override
  DimensionValue getValue(int seriesIndex) {
    if (isText) {
      return texts[seriesIndex];
    }
    long number = numbers[seriesIndex];
    return number == 0 && nulls[seriesIndex]
        ? DimensionValue.NULL
        : DimensionValue.ofNumber(number);
  }

  /** Loads the cache lines of a value's bucket and of its probable list, without a branch. */
  long prefetchList(int hash) {
    int list = HashBuckets.getValue(buckets[HashBuckets.getHomeBucket(buckets, hash)]);
    return lists.length == 0 ? 0 : lists[Math.max(0, list)];
  }

  /** Returns the list of {@code value}, or {@link #NO_LIST}. */
  int findList(DimensionValue value) {
    int hash = (int) value.computeShardHash();
    for (int bucket = HashBuckets.getHomeBucket(buckets, hash);
        ;
        bucket = HashBuckets.getNextBucket(buckets, bucket)) {
      long element = (long) LONGS.getAcquire(buckets, bucket);
      int list = HashBuckets.getValue(element);
      if (list == NO_LIST || (HashBuckets.getHash(element) == hash && hasValue(list, value))) {
        return list;
      }
    }
  }

  /** Returns the number of series in a list that are below {@code seriesCount}. */
  int countSeries(int list, int seriesCount) {
    int count = (int) INTS.getAcquire(lists, list);
    while (count > 0 && lists[list + HEADER_LENGTH + count - 1] >= seriesCount) {
      count--;
    }
    return count;
  }

  int getSeriesIndex(int list, int position) {
    return lists[list + HEADER_LENGTH + position];
  }

  void copySeries(int list, int count, int[] target, int offset) {
    System.arraycopy(lists, list + HEADER_LENGTH, target, offset, count);
  }

  @Override
  DimensionColumn ensureCapacity(int seriesIndex, DimensionValue value) {
    int neededLength = listsLength + computeNewListLength(findList(value));
    boolean bucketsFull = HashBuckets.isFull(buckets, listCount);
    if (seriesIndex < getCapacity() && neededLength <= lists.length && !bucketsFull) {
      return this;
    }
    return new DimensionColumn(
        this,
        seriesIndex + seriesIndex / 4 + 4,
        bucketsFull ? HashBuckets.grow(buckets) : buckets.clone(),
        Arrays.copyOf(lists, neededLength + neededLength / 4));
  }

  @Override
  void addSeries(int seriesIndex, DimensionValue value) {
    int oldList = findList(value);
    int count = oldList == NO_LIST ? 0 : lists[oldList];
    if (isText) {
      texts[seriesIndex] = oldList == NO_LIST ? value : texts[getSeriesIndex(oldList, 0)];
    } else {
      checkArgument(value.countTextBytes() == 0, "a column of numbers got text");
      numbers[seriesIndex] = value.number();
      nulls[seriesIndex] = value.isNull();
    }
    int newListLength = computeNewListLength(oldList);
    if (newListLength == 0) {
      lists[oldList + HEADER_LENGTH + count] = seriesIndex;
      INTS.setRelease(lists, oldList, count + 1);
      return;
    }
    int list = listsLength;
    listsLength += newListLength;
    if (oldList == NO_LIST) {
      listCount++;
      textBytes += value.countTextBytes();
    }
    lists[list] = count + 1;
    lists[list + 1] = (int) value.number();
    lists[list + 2] = (int) (value.number() >>> Integer.SIZE);
    copySeries(oldList, count, lists, list + HEADER_LENGTH);
    lists[list + HEADER_LENGTH + count] = seriesIndex;
    int hash = (int) value.computeShardHash();
    int bucket = HashBuckets.getHomeBucket(buckets, hash);
    while (HashBuckets.getValue(buckets[bucket]) != oldList) {
      bucket = HashBuckets.getNextBucket(buckets, bucket);
    }
    LONGS.setRelease(buckets, bucket, HashBuckets.createElement(hash, list));
  }

  @Override
  long estimateSizeBytes() {
    return estimateArrayBytes() + (isText ? (long) listCount * VALUE_SIZE_BYTES + textBytes : 0);
  }

  @Override
  long estimateArrayBytes() {
    return ArrayFootprint.estimateBytes(getCapacity(), Long.BYTES)
        + ArrayFootprint.estimateBytes(nulls.length, 1)
        + ArrayFootprint.estimateBytes(buckets.length, Long.BYTES)
        + ArrayFootprint.estimateBytes(lists.length, Integer.BYTES);
  }

  private int getCapacity() {
    return isText ? texts.length : numbers.length;
  }

  /** Text and NULL have the number 0, so any other number identifies its value. */
  private boolean hasValue(int list, DimensionValue value) {
    long number =
        Integer.toUnsignedLong(lists[list + 1]) | ((long) lists[list + 2] << Integer.SIZE);
    return number == value.number()
        && (number != 0 || value.equals(getValue(getSeriesIndex(list, 0))));
  }

  /** Returns the length of the list that replaces {@code list} to add a series, or 0. */
  private int computeNewListLength(int list) {
    if (list == NO_LIST) {
      return HEADER_LENGTH + MIN_LIST_CAPACITY;
    }
    int count = lists[list];
    return count >= MIN_LIST_CAPACITY && Integer.bitCount(count) == 1
        ? HEADER_LENGTH + 2 * count
        : 0;
  }
}
