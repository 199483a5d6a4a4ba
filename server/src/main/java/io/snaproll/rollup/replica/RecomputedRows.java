package io.snaproll.rollup.replica;

import static java.util.Objects.requireNonNull;

import io.snaproll.common.RequestException;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.merge.ChangeFeed;
import io.snaproll.merge.LocalSums;
import io.snaproll.rollup.SeriesFilter;
import io.snaproll.rollup.Shard;
import io.snaproll.runtime.FailureLog;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The current rows of pins and tags from before an erasure, which has removed them from the
 * checkpoints. They are a function of the rewritten events, so the first read computes them for
 * this node's shards. The result is a cache of local segments: the lake never has it, and the start
 * of any erasure ends it. One snapshot is computed at a time. Thread-safe.
 */
public final class RecomputedRows {
  private static final int MAX_SNAPSHOT_COUNT = 3;
  private static final Duration IDLE_LIFETIME = Duration.ofHours(1);

  /** For this long after the start of a computation, a read waits instead of being refused. */
  private static final long MAX_WAIT_MILLIS = 2_000;

  private final ShardReplay.Context context;
  private final SchemaCatalog catalog;
  private final Supplier<BitSet> servedShardIds;
  private final DiskReserve diskReserve;
  private final FailureLog failureLog;

  /** The least recently read comes first. */
  private final SequencedMap<Long, Computation> resultsBySnapshotId = new LinkedHashMap<>();

  private @Nullable LocalSums localSums;
  private @Nullable Computation running;

  public RecomputedRows(ShardReplicator replicator, DiskReserve diskReserve) {
    this.diskReserve = diskReserve;
    context = replicator.getContext();
    catalog = context.lake().catalog();
    servedShardIds = () -> replicator.getServed().shardIds();
    failureLog = new FailureLog(context.environment());
  }

  /** Returns whether no checkpoint may be read for {@code view}, but only {@link #findShards}. */
  public boolean isDiscarded(View view, long snapshotId) {
    return catalog.getErasures().count() > 0 && catalog.getVersions().isDiscarded(view, snapshotId);
  }

  /**
   * Returns shards that include {@code shardIds} and have the discarded views of {@code filters},
   * or null if the caller should try again soon.
   *
   * @throws RequestException if they will take longer
   */
  public synchronized @Nullable List<Shard> findShards(
      BitSet shardIds, List<SeriesFilter> filters, long snapshotId) {
    Erasures erasures = catalog.getErasures();
    if (erasures.rewritesData()) {
      throw createRefusal(snapshotId, "erasure %d is rewriting".formatted(erasures.count()));
    }
    Computation result = resultsBySnapshotId.remove(snapshotId);
    if (result != null && result.isValid() && result.canRead(shardIds, filters)) {
      result.lastUseMillis = getNowMillis();
      resultsBySnapshotId.put(snapshotId, result);
      return result.spill.getNewShards();
    }
    if (running == null) {
      if (!context.log().getState().isHeld(snapshotId) || diskReserve.getMissingBytes() > 0) {
        throw createRefusal(snapshotId, "that needs a pin or a tag, and free space in --data-dir");
      }
      running = new Computation(snapshotId, erasures.count());
    }
    if (getNowMillis() - running.startMillis < MAX_WAIT_MILLIS) {
      return null;
    }
    throw createRefusal(
        snapshotId,
        "this node has %d%% of snapshot=%d"
            .formatted(running.task.computePercent(), running.snapshotId));
  }

  private static RequestException createRefusal(long snapshotId, String cause) {
    return RequestException.unavailable(
        "after an erasure, the current rows of snapshot=%d are computed from the events; %s"
            .formatted(snapshotId, cause));
  }

  /** Ends what is invalid or idle, and keeps the {@link SegmentCache} from deleting the rest. */
  synchronized void recordUses() {
    long minUseMillis = getNowMillis() - IDLE_LIFETIME.toMillis();
    resultsBySnapshotId
        .values()
        .removeIf(result -> !result.isValid() || result.lastUseMillis < minUseMillis);
    resultsBySnapshotId.values().forEach(Computation::recordUse);
    if (running != null && running.isValid()) {
      running.recordUse();
    } else if (running != null) {
      running.cancel();
    }
  }

  private long getNowMillis() {
    return context.environment().monotonicMillis();
  }

  private LocalSums getLocalSums() {
    if (localSums == null) {
      localSums = new LocalSums(context.environment(), context.lake(), context.log(), failureLog);
    }
    return localSums;
  }

  private synchronized void finishComputation(@Nullable Exception failure) {
    Computation result = requireNonNull(running);
    running = null;
    if (result.isCancelled) {
      return;
    }
    if (failure != null) {
      failureLog.report(
          "compute the current rows of snapshot " + result.snapshotId, new IOException(failure));
    } else {
      result.lastUseMillis = getNowMillis();
      resultsBySnapshotId.put(result.snapshotId, result);
      if (resultsBySnapshotId.size() > MAX_SNAPSHOT_COUNT) {
        resultsBySnapshotId.pollFirstEntry();
      }
    }
  }

  /** The lock of {@link #spill} guards its use, and that of the outer class all other state. */
  private final class Computation {
    final long snapshotId;
    final long startMillis = getNowMillis();
    final SnapshotSpill spill;
    final LocalSums.Task task;
    long lastUseMillis;
    boolean isCancelled;
    private final int erasureCount;
    private final BitSet shardIds = servedShardIds.get();
    private final List<View> views;
    private final SegmentCache.FileRetention files = context.catalog().getSegments().retainFiles();

    Computation(long snapshotId, int erasureCount) {
      this.snapshotId = snapshotId;
      this.erasureCount = erasureCount;
      Schema schema = catalog.getVersions().findSchema(snapshotId);
      views =
          schema.queryableViews().stream().filter(view -> isDiscarded(view, snapshotId)).toList();
      spill = SnapshotSpill.createLocal(context.withTarget(snapshotId), schema, shardIds);
      task =
          getLocalSums()
              .startTask(
                  snapshotId,
                  views,
                  changes -> addChunks(new ChangeFeed.Chunks(List.of(changes), false)),
                  this::writeShards);
    }

    boolean isValid() {
      return erasureCount == catalog.getErasures().count()
          && context.log().getState().isHeld(snapshotId)
          && diskReserve.getMissingBytes() == 0;
    }

    /** A damaged segment cannot be fetched, so it is computed again. */
    boolean canRead(BitSet requiredIds, List<SeriesFilter> filters) {
      return requiredIds.stream().allMatch(shardIds::get)
          && filters.stream()
              .allMatch(filter -> views.stream().anyMatch(view -> view.id() == filter.view().id()))
          && spill.getNewShards().stream()
              .filter(shard -> requiredIds.get(shard.shardId()))
              .allMatch(shard -> ArchivedShards.isReady(shard, filters, snapshotId));
    }

    void recordUse() {
      spill.getNewShards().forEach(context.catalog().getSegments()::recordUse);
    }

    void cancel() {
      isCancelled = true;
      task.cancel();
      spill.cancel();
    }

    private @Nullable Exception addChunks(ChangeFeed.Chunks chunks) {
      synchronized (spill) {
        spill.addChunks(chunks);
        return spill.getFailure();
      }
    }

    private void writeShards(@Nullable IOException sumFailure) {
      finishComputation(
          sumFailure != null ? sumFailure : addChunks(new ChangeFeed.Chunks(List.of(), true)));
      files.close();
    }
  }
}
