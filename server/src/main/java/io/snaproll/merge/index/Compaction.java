package io.snaproll.merge.index;

import io.snaproll.merge.index.KeyIndex.Tier;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Size-tiered compaction. A row is rewritten once each time the data after it has grown by the
 * fan-in, and a lookup probes fewer than fan-in runs for each such tier.
 */
final class Compaction {
  private static final int MIN_FAN_IN = 5;
  private static final int FAN_IN_COUNT = 4;

  /** A smaller run is merged with whatever follows it, so that a slow stream leaves few files. */
  private static final long MIN_RUN_BYTES = 256 << 10;

  private static final long MAX_SMALL_OUTPUT_BYTES = 256L << 20;

  /** Bounds the temporary disk space, the time of a compaction and the size of an object. */
  private static final long MAX_OUTPUT_BYTES = 256L << 30;

  private static final long EXHAUSTED = Long.MAX_VALUE;

  private Compaction() {}

  static Tier getTier(long sizeBytes) {
    return sizeBytes <= MAX_SMALL_OUTPUT_BYTES ? Tier.SMALL : Tier.LARGE;
  }

  /**
   * Returns how many of the newest runs are due to be merged: none, or at least two. Buckets grow
   * at the same rate, so their fan-ins differ, or their largest compactions would coincide.
   *
   * @param runSizes in bytes, oldest first
   */
  static int countInputs(long[] runSizes, int bucketId, Tier tier, long freeDiskBytes) {
    int fanIn = MIN_FAN_IN + bucketId % FAN_IN_COUNT;
    long maxOutputBytes =
        Math.min(tier == Tier.SMALL ? MAX_SMALL_OUTPUT_BYTES : MAX_OUTPUT_BYTES, freeDiskBytes / 2);
    int inputCount = 0;
    long newerBytes = 0;
    for (int i = runSizes.length - 1; i >= 0 && newerBytes + runSizes[i] <= maxOutputBytes; i--) {
      long sizeBytes = runSizes[i];
      boolean reachesFinalSize =
          sizeBytes < MAX_OUTPUT_BYTES / 2 && newerBytes + sizeBytes >= MAX_OUTPUT_BYTES * 3 / 4;
      if (newerBytes > 0
          && getTier(newerBytes + sizeBytes) == tier
          && (sizeBytes < MIN_RUN_BYTES
              || sizeBytes * (fanIn - 1) <= newerBytes
              || reachesFinalSize)) {
        inputCount = runSizes.length - i;
      }
      newerBytes += sizeBytes;
    }
    return inputCount;
  }

  /**
   * Returns the largest number of newest runs of which splits have moved away at least a third.
   *
   * @param depths for each run, how often the bucket's keys had been halved at its end
   */
  static int countInputsAfterSplit(long[] runSizes, int[] depths, Tier tier, long freeDiskBytes) {
    int inputCount = 0;
    long inputBytes = 0;
    long outputBytes = 0;
    for (int i = runSizes.length - 1; i >= 0; i--) {
      inputBytes += runSizes[i];
      outputBytes += runSizes[i] >> (depths[depths.length - 1] - depths[i]);
      if (3 * outputBytes <= 2 * inputBytes
          && getTier(inputBytes) == tier
          && outputBytes <= Math.min(MAX_OUTPUT_BYTES, freeDiskBytes / 2)) {
        inputCount = runSizes.length - i;
      }
    }
    return inputCount;
  }

  /**
   * Appends each key of {@code inputs}, which are ordered by age, with its newest value, if that
   * passes {@code filter}.
   */
  static void merge(
      List<Run> inputs,
      Predicate<EntryCursor> filter,
      RunWriter writer,
      BooleanSupplier isCancelled)
      throws IOException {
    mergeCursors(
        inputs.reversed().stream().<EntryCursor>map(run -> new RunScan(run, isCancelled)).toList(),
        filter,
        writer);
  }

  /** Like {@link #merge}, for {@code inputs} that start with the newest. */
  static void mergeCursors(
      List<EntryCursor> inputs, Predicate<EntryCursor> filter, RunWriter writer)
      throws IOException {
    EntryCursor[] cursors = inputs.toArray(EntryCursor[]::new);
    // The rank above the cursor's index: the minimum is the newest entry of the lowest rank.
    long[] heads = new long[cursors.length];
    for (int i = 0; i < cursors.length; i++) {
      advance(cursors, heads, i);
    }
    while (true) {
      long first = EXHAUSTED;
      long second = EXHAUSTED;
      for (long head : heads) {
        second = min(second, head ^ first ^ min(first, head));
        first = min(first, head);
      }
      if (first == EXHAUSTED) {
        return;
      }
      int index =
          getRank(first) == getRank(second) ? resolveTie(cursors, heads, first) : getIndex(first);
      if (filter.test(cursors[index])) {
        writer.append(cursors[index]);
      }
      advance(cursors, heads, index);
    }
  }

  /** Returns the newest cursor with the lowest key, after the older ones have skipped that key. */
  private static int resolveTie(EntryCursor[] cursors, long[] heads, long first)
      throws IOException {
    int index = getIndex(first);
    for (int i = index + 1; i < cursors.length; i++) {
      if (getRank(heads[i]) == getRank(first)) {
        int order = cursors[i].compareKey(cursors[index]);
        if (order == 0) {
          advance(cursors, heads, i);
        } else if (order < 0) {
          index = i;
        }
      }
    }
    return index;
  }

  private static void advance(EntryCursor[] cursors, long[] heads, int index) throws IOException {
    EntryCursor cursor = cursors[index];
    heads[index] =
        cursor.advance() ? (EntryCursor.getRank(cursor.hash) << Short.SIZE) | index : EXHAUSTED;
  }

  /** For values that are not negative. The order is random, so a branch would be mispredicted. */
  private static long min(long first, long second) {
    long difference = first - second;
    return second + (difference & (difference >> (Long.SIZE - 1)));
  }

  private static long getRank(long head) {
    return head >>> Short.SIZE;
  }

  private static int getIndex(long head) {
    return (char) head;
  }
}
