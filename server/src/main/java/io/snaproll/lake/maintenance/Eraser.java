package io.snaproll.lake.maintenance;

import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Proposer;
import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.CursorUpdate;
import io.snaproll.lake.DataReferences;
import io.snaproll.lake.Erasure;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Pack;
import io.snaproll.lake.datafile.PackEraser;
import io.snaproll.runtime.Environment;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes the next step of an erasure. Its progress is in the log, so any node can continue it. */
public final class Eraser implements Job {
  /** Counts the buckets whose retained checkpoints have all applied an erasure. */
  public interface BucketCounter {
    int countErasedBuckets(int erasureNumber) throws IOException;
  }

  /**
   * Searches the lake for the groups and changes of dropped views that read the erased columns, and
   * for index checkpoints that appeared after the first phase.
   */
  public interface RollupSearch {
    boolean hasErasedValues() throws IOException;
  }

  /** Returns the updates that remove an erasure's values from the rows that wait in cursors. */
  public interface CursorSearch {
    List<CursorUpdate> listUpdates(Erasure erasure, Table table);
  }

  private interface CommandFactory {
    Command createCommand() throws IOException;
  }

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Proposer proposer;
  private final CursorSearch cursorSearch;
  private final BucketCounter bucketCounter;
  private final RollupSearch rollupSearch;
  private final StorePool deletePool;
  private volatile long activeBaseSnapshotId = Long.MAX_VALUE;

  Eraser(
      Environment environment,
      Lake lake,
      LogFollower log,
      Proposer proposer,
      BucketCounter bucketCounter,
      RollupSearch rollupSearch,
      CursorSearch cursorSearch,
      StorePool deletePool) {
    this.cursorSearch = cursorSearch;
    this.rollupSearch = rollupSearch;
    this.environment = environment;
    this.lake = lake;
    this.log = log;
    this.proposer = proposer;
    this.bucketCounter = bucketCounter;
    this.deletePool = deletePool;
  }

  /** Returns the base snapshot of the step that is running, or {@code Long.MAX_VALUE}. */
  long getActiveBaseSnapshotId() {
    return activeBaseSnapshotId;
  }

  @Override
  public CompletableFuture<?> run() throws IOException {
    LakeState state = log.getState();
    long baseId = state.getLatest().id();
    Erasures erasures = state.getErasures();
    return switch (erasures.phase()) {
      case KEY_INDEX -> proposeSlowCommand(baseId, () -> createKeyIndexCommand(erasures));
      case EVENT_FILES ->
          rewriteNextPack(state.findPack(erasures.progress() + 1), erasures, baseId);
      case REPLACED_FILES -> deleteReplacedFiles(state.getDataReferences(), erasures);
      case COMPLETE -> Job.done();
    };
  }

  /** A waiting row that is written before the cutoff is erased like any other event. */
  private Command createKeyIndexCommand(Erasures erasures) throws IOException {
    Schema schema = lake.schema();
    Erasure erasure = erasures.last();
    List<CursorUpdate> updates =
        cursorSearch.listUpdates(erasure, schema.tables().get(erasure.tableId()));
    if (!updates.isEmpty()) {
      return new Command.CommitEvents(List.of(), 1, List.of(), updates, schema.version());
    }
    // Each report is a new snapshot too, without which an idle bucket would write no checkpoint.
    int number = erasures.count();
    return new Command.ReportErasedBuckets(number, bucketCounter.countErasedBuckets(number));
  }

  private CompletableFuture<?> rewriteNextPack(
      @Nullable Pack pack, Erasures erasures, long baseId) {
    if (pack == null) {
      return Job.done();
    }
    PackEraser eraser = new PackEraser(lake, erasures, baseId, environment::nextRandomLong);
    return proposeSlowCommand(baseId, () -> eraser.rewriteNextPack(pack));
  }

  /** Keeps the orphan boundary from passing {@code baseId}, which would refuse the command. */
  private CompletableFuture<?> proposeSlowCommand(long baseId, CommandFactory factory) {
    activeBaseSnapshotId = baseId;
    CompletableFuture<?> outcome;
    try {
      outcome = Job.propose(proposer, baseId, factory.createCommand());
    } catch (IOException e) {
      outcome = CompletableFuture.failedFuture(e);
    }
    return outcome.whenComplete((_, _) -> activeBaseSnapshotId = Long.MAX_VALUE);
  }

  private CompletableFuture<?> deleteReplacedFiles(DataReferences references, Erasures erasures)
      throws IOException {
    if (new CommitLog(lake).hasObjectBefore(erasures.rewriteSnapshotId())
        || rollupSearch.hasErasedValues()) {
      // Without new snapshots, no manifest or checkpoint would replace them.
      return Job.propose(proposer, log.getState().getLatest().id(), new Command.Barrier());
    }
    if (references.orphanBoundary() <= erasures.rewriteSnapshotId()
        || references.replacedFiles().stream().anyMatch(erasures::awaitsDeletion)) {
      return Job.done();
    }
    long minAgeMillis = BoundaryRaiser.getErasureAgeMillis(lake.config());
    lake.store().discardStalledPuts(Duration.ofMillis(minAgeMillis));
    return new DataCleaner(environment, lake, log, deletePool)
        .deleteGarbage(references)
        .thenCompose(
            _ ->
                Job.propose(
                    proposer,
                    log.getState().getLatest().id(),
                    new Command.CompleteErasure(erasures.count())));
  }
}
