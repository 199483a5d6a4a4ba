package io.snaproll.lake.maintenance;

import io.snaproll.cluster.Cluster;
import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.DataReferences;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Pack;
import io.snaproll.lake.datafile.PackEraser;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes the next step of an erasure. Its progress is in the log, so any node can continue it. */
public final class Eraser implements Job {
  /** Counts the buckets whose retained checkpoints have all applied an erasure. */
  public interface BucketCounter {
    int countErasedBuckets(int erasureNumber) throws IOException;
  }

  /** Searches the lake for the groups and changes of dropped views that read the erased columns. */
  public interface RollupSearch {
    boolean hasErasedValues() throws IOException;
  }

  private final Cluster cluster;
  private final BucketCounter bucketCounter;
  private final RollupSearch rollupSearch;
  private final StorePool deletePool;
  private volatile long activeBaseSnapshotId = Long.MAX_VALUE;

  Eraser(
      Cluster cluster,
      BucketCounter bucketCounter,
      RollupSearch rollupSearch,
      StorePool deletePool) {
    this.rollupSearch = rollupSearch;
    this.cluster = cluster;
    this.bucketCounter = bucketCounter;
    this.deletePool = deletePool;
  }

  /** Returns the base snapshot of the pack that is being written, or {@code Long.MAX_VALUE}. */
  long getActiveBaseSnapshotId() {
    return activeBaseSnapshotId;
  }

  @Override
  public CompletableFuture<?> run() throws IOException {
    LakeState state = cluster.state();
    long baseId = state.getLatest().id();
    Erasures erasures = state.getErasures();
    int number = erasures.count();
    return switch (erasures.phase()) {
      // Each report is a new snapshot too, without which an idle bucket would write no checkpoint.
      case KEY_INDEX ->
          Job.propose(
              cluster,
              baseId,
              new Command.ReportErasedBuckets(number, bucketCounter.countErasedBuckets(number)));
      case EVENT_FILES ->
          rewriteNextPack(state.findPack(erasures.progress() + 1), erasures, baseId);
      case REPLACED_FILES -> deleteReplacedFiles(state.getDataReferences(), erasures);
      case COMPLETE -> Job.done();
    };
  }

  private CompletableFuture<?> rewriteNextPack(
      @Nullable Pack pack, Erasures erasures, long baseId) {
    if (pack == null) {
      return Job.done();
    }
    activeBaseSnapshotId = baseId;
    CompletableFuture<?> outcome;
    try {
      PackEraser eraser =
          new PackEraser(cluster.lake(), erasures, baseId, cluster.environment()::nextRandomLong);
      outcome = Job.propose(cluster, baseId, eraser.rewriteNextPack(pack));
    } catch (IOException e) {
      outcome = CompletableFuture.failedFuture(e);
    }
    return outcome.whenComplete((_, _) -> activeBaseSnapshotId = Long.MAX_VALUE);
  }

  private CompletableFuture<?> deleteReplacedFiles(DataReferences references, Erasures erasures)
      throws IOException {
    if (new CommitLog(cluster.lake()).hasObjectBefore(erasures.rewriteSnapshotId())
        || rollupSearch.hasErasedValues()) {
      // Without new snapshots, no manifest or checkpoint would replace them.
      return Job.propose(cluster, cluster.state().getLatest().id(), new Command.Barrier());
    }
    if (references.orphanBoundary() <= erasures.rewriteSnapshotId()
        || references.replacedFiles().stream().anyMatch(erasures::awaitsDeletion)) {
      return Job.done();
    }
    long minAgeMillis = BoundaryRaiser.getErasureAgeMillis(cluster.lake().config());
    cluster.lake().store().discardStalledPuts(Duration.ofMillis(minAgeMillis));
    return new DataCleaner(cluster, deletePool)
        .run()
        .thenCompose(
            _ ->
                Job.propose(
                    cluster,
                    cluster.state().getLatest().id(),
                    new Command.CompleteErasure(erasures.count())));
  }
}
