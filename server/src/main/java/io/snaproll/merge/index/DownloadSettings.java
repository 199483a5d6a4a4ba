package io.snaproll.merge.index;

import io.snaproll.runtime.Environment;
import java.util.concurrent.Executor;

/**
 * How a node's indexes read runs from the lake.
 *
 * @param minLazyRunBytes a restore downloads a smaller run whole
 * @param stepBytes the bytes of blocks after which a download saves its progress
 * @param blockExecutor runs the reads of lookups
 * @param partExecutor runs the reads of downloads, so that lookups cannot starve them
 */
public record DownloadSettings(
    long minLazyRunBytes, long stepBytes, Executor blockExecutor, Executor partExecutor) {
  /** Transferring a smaller run costs less than the additional requests. */
  private static final long MIN_LAZY_RUN_BYTES = 256 << 10;

  private static final long STEP_BYTES = 32 << 20;
  private static final int BLOCK_THREAD_COUNT = 128;
  private static final int PART_THREAD_COUNT = 32;

  /** Each read runs on its caller's thread. */
  static final DownloadSettings SEQUENTIAL =
      new DownloadSettings(MIN_LAZY_RUN_BYTES, STEP_BYTES, Runnable::run, Runnable::run);

  public static DownloadSettings create(Environment environment) {
    return new DownloadSettings(
        MIN_LAZY_RUN_BYTES,
        STEP_BYTES,
        environment.createBackgroundExecutor("index-block-read", BLOCK_THREAD_COUNT),
        environment.createBackgroundExecutor("index-part-read", PART_THREAD_COUNT));
  }
}
