package io.snaproll.rollup;

/**
 * Operations on a hash table with linear probing in a {@code long[]}. An element is a 32-bit hash
 * and a value that is not negative, or 0 if the bucket is empty. The caller compares the keys.
 */
final class HashBuckets {
  private static final int INITIAL_LENGTH = 4;

  private HashBuckets() {}

  static long[] create() {
    return new long[INITIAL_LENGTH];
  }

  static long createElement(int hash, int value) {
    return ((long) hash << Integer.SIZE) | (value + 1L);
  }

  static int getHash(long element) {
    return (int) (element >>> Integer.SIZE);
  }

  /** Returns -1 for an empty bucket. */
  static int getValue(long element) {
    return (int) element - 1;
  }

  static int getHomeBucket(long[] buckets, int hash) {
    return hash & (buckets.length - 1);
  }

  static int getNextBucket(long[] buckets, int bucket) {
    return (bucket + 1) & (buckets.length - 1);
  }

  static boolean isFull(long[] buckets, int elementCount) {
    return elementCount >= buckets.length / 4 * 3;
  }

  /** Returns a table of twice the length with the same elements. */
  static long[] grow(long[] buckets) {
    long[] grown = new long[Math.multiplyExact(buckets.length, 2)];
    for (long element : buckets) {
      if (element != 0) {
        int bucket = getHomeBucket(grown, getHash(element));
        while (grown[bucket] != 0) {
          bucket = getNextBucket(grown, bucket);
        }
        grown[bucket] = element;
      }
    }
    return grown;
  }
}
