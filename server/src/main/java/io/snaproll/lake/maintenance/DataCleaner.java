package io.snaproll.lake.maintenance;

import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.snaproll.cluster.LogFollower;
import io.snaproll.lake.DataReferences;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.lake.PackIndex;
import io.snaproll.lake.SnapshotKeys;
import io.snaproll.lake.datafile.DataKeys;
import io.snaproll.runtime.Environment;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Deletes replaced files, orphans and failed packs by the one rule of {@link DataReferences}. The
 * state has the grace periods and the pins, so no restart delays a deletion and a stale state only
 * deletes less.
 */
final class DataCleaner implements Job {
  /** Bounds the cost of listing, which grows with the grace period. */
  private static final int MAX_RUNS_PER_GRACE_PERIOD = 4;

  private record ErasureEpoch(long completeSnapshotId, List<Member> members) {}

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final StorePool deletePool;
  private @Nullable DataReferences cleanedReferences;
  private long nextRunMillis = Long.MIN_VALUE;
  private @Nullable ErasureEpoch epoch;
  private long epochStartMillis;

  DataCleaner(Environment environment, Lake lake, LogFollower log, StorePool deletePool) {
    this.environment = environment;
    this.lake = lake;
    this.log = log;
    this.deletePool = deletePool;
  }

  @Override
  public CompletableFuture<?> run() throws IOException {
    long nowMillis = environment.monotonicMillis();
    updateEpoch(nowMillis);
    if (nowMillis < nextRunMillis) {
      return Job.done();
    }
    DataReferences references = log.getState().getDataReferences();
    if (epoch == null && references.equals(cleanedReferences)) {
      return Job.done();
    }
    long delayMillis =
        Math.min(
            lake.config().replacedFileGraceMillis() / MAX_RUNS_PER_GRACE_PERIOD,
            epoch == null ? Long.MAX_VALUE : nowMillis - epochStartMillis);
    return deleteGarbage(references)
        .thenRun(
            () -> {
              cleanedReferences = references;
              nextRunMillis = nowMillis + delayMillis;
            });
  }

  CompletableFuture<?> deleteGarbage(DataReferences references) throws IOException {
    return deletePool.forEach(listGarbage(references), lake.store()::delete);
  }

  /**
   * A delayed request, or a paused process that joins again, can write erased values after their
   * erasure is complete. So the delay between runs starts again at zero, and then doubles.
   */
  private void updateEpoch(long nowMillis) {
    Erasures erasures = log.getState().getErasures();
    ErasureEpoch current =
        new ErasureEpoch(erasures.updateSnapshotId(), log.getState().getMembership().members());
    if (erasures.count() > 0
        && erasures.phase() == Erasures.Phase.COMPLETE
        && !current.equals(epoch)) {
      epoch = current;
      epochStartMillis = nowMillis;
      nextRunMillis = nowMillis;
    }
  }

  private List<String> listGarbage(DataReferences references) throws IOException {
    ObjectStore store = lake.store();
    Set<String> referencedKeys = new HashSet<>(references.smallFileKeys());
    PackIndex.listRecursively(store, references.packs(), Long.MAX_VALUE)
        .forEach(pack -> referencedKeys.addAll(pack.listKeys()));
    RangeSet<String> replacedKeys = TreeRangeSet.create();
    references.replacedFiles().forEach(files -> replacedKeys.addAll(files.listKeyRanges()));
    return SnapshotKeys.list(store, DataKeys.PREFIX).stream()
        .filter(key -> SnapshotKeys.parse(key) < references.orphanBoundary())
        .filter(key -> !referencedKeys.contains(key) && !replacedKeys.contains(key))
        .toList();
  }
}
