package io.snaproll.rollup.replica;

import io.snaproll.rollup.segment.ByteRange;
import io.snaproll.rollup.segment.Segment;
import io.snaproll.runtime.Environment;
import java.io.IOException;
import java.util.BitSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads the segments of a restore whole, in large concurrent requests, before anything reads
 * them. A long download is followed by one of the checkpoints that were written meanwhile, so the
 * replay that follows does not grow with the size of the shards. It is only an optimization:
 * whatever it leaves out is fetched when it is read. Thread-safe.
 */
final class ChainDownloader {
  private static final Logger LOG = LoggerFactory.getLogger(ChainDownloader.class);
  private static final int MIN_THREAD_COUNT = 2;
  private static final int MAX_THREAD_COUNT = 16;

  private static final long HEAP_BYTES_PER_THREAD = 64L << 20;
  private static final long REQUEST_BYTES = 2L << 20;

  /** After a shorter round, a replay of its duration costs less than another round. */
  private static final long MIN_REPEATED_ROUND_MILLIS = 3_000;

  private interface Task {
    void run() throws IOException;
  }

  private final Environment environment;
  private final CheckpointCatalog catalog;
  private final long targetId;
  private final Executor executor;

  ChainDownloader(ShardReplay.Context context) {
    environment = context.environment();
    catalog = context.catalog();
    targetId = context.targetId();
    int threadCount =
        Math.clamp(
            environment.heapBytes() / HEAP_BYTES_PER_THREAD, MIN_THREAD_COUNT, MAX_THREAD_COUNT);
    // The requests of background threads are paced, which protects the commits of all nodes.
    executor = environment.createBackgroundExecutor("segment-download", threadCount);
  }

  /**
   * Downloads the restore points of shards whose checkpoints have been listed, and then runs {@code
   * callback} on any thread. It ends early at a failure, or once {@code mayContinue} is false.
   */
  void downloadChains(BitSet shardIds, BooleanSupplier mayContinue, Runnable callback) {
    new Round(shardIds, mayContinue, callback, Long.MAX_VALUE).start(() -> {});
  }

  private final class Round {
    private final BitSet shardIds;
    private final BooleanSupplier mayContinue;
    private final Runnable callback;
    private final long previousDurationMillis;
    private final long startMillis = environment.monotonicMillis();
    private final AtomicInteger pendingTaskCount = new AtomicInteger();
    private final AtomicLong downloadedBytes = new AtomicLong();
    private final AtomicBoolean isFinished = new AtomicBoolean();

    Round(
        BitSet shardIds,
        BooleanSupplier mayContinue,
        Runnable callback,
        long previousDurationMillis) {
      this.shardIds = shardIds;
      this.mayContinue = mayContinue;
      this.callback = callback;
      this.previousDurationMillis = previousDurationMillis;
    }

    void start(Task preparation) {
      submitTask(
          () -> {
            preparation.run();
            shardIds.stream().forEach(shardId -> submitTask(() -> openChain(shardId)));
          });
    }

    private void openChain(int shardId) throws IOException {
      Checkpoint checkpoint =
          catalog
              .getCheckpoints()
              .findOrRead(shardId, catalog.chooseRestorePoint(shardId, targetId));
      if (checkpoint == null) {
        return;
      }
      for (Segment segment : catalog.getSegments().openShared(checkpoint)) {
        // Checking all of an earlier process's files would take as long as they are large.
        if (!segment.hasLastLine()) {
          segment.splitContent(REQUEST_BYTES).forEach(range -> submitTask(() -> loadRange(range)));
        }
      }
    }

    private void loadRange(ByteRange range) throws IOException {
      range.loadBytes();
      downloadedBytes.addAndGet(range.sizeBytes());
    }

    private void submitTask(Task task) {
      pendingTaskCount.incrementAndGet();
      executor.execute(
          () -> {
            try {
              if (!isFinished.get() && mayContinue.getAsBoolean()) {
                task.run();
              } else {
                finishRound(false);
              }
            } catch (IOException e) {
              // The load that follows repeats the request, and reports its failure.
              finishRound(false);
            }
            if (pendingTaskCount.decrementAndGet() == 0) {
              finishRound(true);
            }
          });
    }

    private void finishRound(boolean isComplete) {
      if (isFinished.getAndSet(true)) {
        return;
      }
      long durationMillis = environment.monotonicMillis() - startMillis;
      if (downloadedBytes.get() > 0) {
        LOG.atInfo()
            .addKeyValue("downloaded_bytes", downloadedBytes.get())
            .addKeyValue("duration_ms", durationMillis)
            .addKeyValue("is_complete", isComplete)
            .log("Downloaded segments");
      }
      // Rounds that do not shrink would never end.
      if (isComplete
          && durationMillis >= MIN_REPEATED_ROUND_MILLIS
          && durationMillis <= previousDurationMillis / 2) {
        new Round(shardIds, mayContinue, callback, durationMillis)
            .start(catalog.getCheckpoints()::listAllShards);
      } else {
        callback.run();
      }
    }
  }
}
