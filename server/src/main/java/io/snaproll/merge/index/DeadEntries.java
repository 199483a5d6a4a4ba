package io.snaproll.merge.index;

import io.snaproll.lake.Backfill;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.lake.SchemaHistory;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the runs in which the end of a view or of a backfill has left many entries that nothing
 * reads. A size-tiered compaction would reach those only after several times as many new bytes,
 * which a full disk refuses. A run is ordered by hash, so its first entries are a random sample.
 * One thread at a time uses it.
 */
final class DeadEntries {
  private static final long MAX_SAMPLE_BYTES = 4L << 20;

  /** Less is not worth a compaction. */
  private static final long MIN_DEAD_BYTES = 64L << 10;

  /** So a compaction writes at most nine bytes for each that it frees. */
  private static final int MAX_INPUT_BYTES_PER_DEAD_BYTE = 10;

  private static final int SHARE_SCALE = 1 << 16;

  /** The newest {@code inputCount} runs, and the estimates for their output. */
  record Plan(int inputCount, long entryCount, long entryBytes) {}

  /**
   * The shares of a run's entries, and of their bytes, that a compaction would keep, of {@link
   * #SHARE_SCALE}.
   */
  private record LiveShare(long ofEntries, long ofBytes) {
    static final LiveShare ALL = new LiveShare(SHARE_SCALE, SHARE_SCALE);
  }

  private final BooleanSupplier isCancelled;

  /** As of {@link #sampledEndSnapshotId}. */
  private final Map<RunLayout.Range, LiveShare> sharesByRange = new HashMap<>();

  private long sampledEndSnapshotId;

  DeadEntries(BooleanSupplier isCancelled) {
    this.isCancelled = isCancelled;
  }

  /**
   * Returns the compaction that frees the most and whose output has at most {@code maxOutputBytes},
   * or null if none is due.
   *
   * @param runs oldest first
   * @param isLive the filter of a compaction that ends with the last of {@code runs}
   */
  @Nullable Plan planCompaction(
      List<Run> runs,
      SchemaCatalog.Versions versions,
      Predicate<EntryCursor> isLive,
      long maxOutputBytes)
      throws IOException {
    long endId = findLastEnd(versions.history(), runs.getLast().range().lastSnapshotId());
    if (endId != sampledEndSnapshotId) {
      sampledEndSnapshotId = endId;
      sharesByRange.clear();
    }
    sharesByRange.keySet().retainAll(runs.stream().map(Run::range).toList());
    Plan plan = null;
    long inputBytes = 0;
    long outputBytes = 0;
    long entryCount = 0;
    long entryBytes = 0;
    boolean hasDeadRun = false;
    for (int i = runs.size() - 1; i >= 0; i--) {
      Run run = runs.get(i);
      LiveShare share =
          run.range().baseSnapshotId() < endId ? findLiveShare(run, isLive) : LiveShare.ALL;
      inputBytes += run.sizeBytes();
      outputBytes += share.ofBytes() * run.sizeBytes() / SHARE_SCALE;
      entryCount += share.ofEntries() * run.footer().entryCount() / SHARE_SCALE;
      entryBytes += share.ofBytes() * run.footer().entryBytes() / SHARE_SCALE;
      hasDeadRun |= SHARE_SCALE - share.ofBytes() >= SHARE_SCALE / MAX_INPUT_BYTES_PER_DEAD_BYTE;
      // An output must have another range than each input, so the newest run needs a partner.
      if (hasDeadRun && i < runs.size() - 1) {
        hasDeadRun = false;
        if (inputBytes - outputBytes
                >= Math.max(MIN_DEAD_BYTES, inputBytes / MAX_INPUT_BYTES_PER_DEAD_BYTE)
            && outputBytes <= maxOutputBytes) {
          plan = new Plan(runs.size() - i, entryCount, entryBytes);
        }
      }
    }
    return plan;
  }

  /** Returns the last schema change or last step of a backfill up to {@code maxSnapshotId}. */
  private static long findLastEnd(SchemaHistory history, long maxSnapshotId) {
    return history.backfills().values().stream()
        .filter(backfill -> backfill.hasAllSteps(maxSnapshotId))
        .flatMap(backfill -> Stream.ofNullable(backfill.progress()))
        .mapToLong(Backfill.Progress::lastSnapshotId)
        .reduce(history.getFirstSnapshotId(history.findVersion(maxSnapshotId)), Math::max);
  }

  private LiveShare findLiveShare(Run run, Predicate<EntryCursor> isLive) throws IOException {
    LiveShare share = sharesByRange.get(run.range());
    if (share == null) {
      share = sampleRun(run, isLive);
      sharesByRange.put(run.range(), share);
    }
    return share;
  }

  private LiveShare sampleRun(Run run, Predicate<EntryCursor> isLive) throws IOException {
    long count = 0;
    long bytes = 0;
    long liveCount = 0;
    long liveBytes = 0;
    for (RunScan entry = new RunScan(run, isCancelled);
        bytes < MAX_SAMPLE_BYTES && entry.advance(); ) {
      count++;
      bytes += entry.end - entry.offset;
      if (isLive.test(entry)) {
        liveCount++;
        liveBytes += entry.end - entry.offset;
      }
    }
    return count == 0
        ? LiveShare.ALL
        : new LiveShare(SHARE_SCALE * liveCount / count, SHARE_SCALE * liveBytes / bytes);
  }
}
