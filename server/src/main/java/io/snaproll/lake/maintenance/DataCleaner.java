package io.snaproll.lake.maintenance;

import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.snaproll.cluster.Cluster;
import io.snaproll.lake.DataReferences;
import io.snaproll.lake.PackIndex;
import io.snaproll.lake.SnapshotKeys;
import io.snaproll.lake.datafile.DataKeys;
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

  private final Cluster cluster;
  private final StorePool deletePool;
  private @Nullable DataReferences cleanedReferences;
  private long nextRunMillis = Long.MIN_VALUE;

  DataCleaner(Cluster cluster, StorePool deletePool) {
    this.cluster = cluster;
    this.deletePool = deletePool;
  }

  @Override
  public CompletableFuture<?> run() throws IOException {
    long nowMillis = cluster.environment().monotonicMillis();
    if (nowMillis < nextRunMillis) {
      return Job.done();
    }
    DataReferences references = cluster.state().getDataReferences();
    if (references.equals(cleanedReferences)) {
      return Job.done();
    }
    long delayMillis =
        cluster.lake().config().replacedFileGraceMillis() / MAX_RUNS_PER_GRACE_PERIOD;
    return deletePool
        .forEach(listGarbage(references), cluster.lake().store()::delete)
        .thenRun(
            () -> {
              cleanedReferences = references;
              nextRunMillis = nowMillis + delayMillis;
            });
  }

  private List<String> listGarbage(DataReferences references) throws IOException {
    ObjectStore store = cluster.lake().store();
    Set<String> referencedKeys = new HashSet<>(references.smallFileKeys());
    PackIndex.listRecursively(store, references.packs(), Long.MAX_VALUE)
        .forEach(pack -> referencedKeys.addAll(pack.listKeys()));
    RangeSet<String> replacedKeys = TreeRangeSet.create();
    references.replacedFiles().forEach(files -> replacedKeys.add(files.toKeyRange()));
    return SnapshotKeys.list(store, DataKeys.PREFIX).stream()
        .filter(key -> SnapshotKeys.parse(key) < references.orphanBoundary())
        .filter(key -> !referencedKeys.contains(key) && !replacedKeys.contains(key))
        .toList();
  }
}
