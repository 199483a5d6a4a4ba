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

  private Compaction() {}

  static Tier getTier(long sizeBytes) {
    return sizeBytes <= MAX_SMALL_OUTPUT_BYTES ? Tier.SMALL : Tier.LARGE;
  }

  static long computeMaxOutputBytes(Tier tier, long freeDiskBytes) {
    return Math.min(
        tier == Tier.SMALL ? MAX_SMALL_OUTPUT_BYTES : MAX_OUTPUT_BYTES, freeDiskBytes / 2);
  }

  /**
   * Returns how many of the newest runs are due to be merged: none, or at least two. Buckets grow
   * at the same rate, so their fan-ins differ, or their largest compactions would coincide.
   *
   * @param runSizes in bytes, oldest first
   */
  static int countInputs(long[] runSizes, int bucketId, Tier tier, long freeDiskBytes) {
    int fanIn = MIN_FAN_IN + bucketId % FAN_IN_COUNT;
    long maxOutputBytes = computeMaxOutputBytes(tier, freeDiskBytes);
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
    CursorMerge merge = new CursorMerge(inputs);
    for (EntryCursor entry; (entry = merge.nextEntry()) != null; ) {
      if (filter.test(entry)) {
        writer.append(entry);
      }
    }
  }
}
