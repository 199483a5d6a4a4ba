package io.snaproll.lake.maintenance;

import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Proposer;
import io.snaproll.lake.Command;
import io.snaproll.lake.DataReferences;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfig;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.OrphanBoundary;
import io.snaproll.lake.SnapshotKeys;
import io.snaproll.runtime.Environment;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Raises the orphan boundary to the entry that raised it last, once that entry is old enough, so
 * that only proposals slower than that are refused. Its age is read from the log, so restarts keep
 * it; the local clock covers an idle log.
 */
final class BoundaryRaiser implements Job {
  private static final long MAX_MIN_AGE_MILLIS = 120_000;

  /** An erasure waits for two raises. This is still longer than a proposal's timeout. */
  private static final long ERASURE_MIN_AGE_MILLIS = 20_000;

  /** Without new files, the boundary rises only to free the proposal ids of this many entries. */
  private static final long IDLE_ENTRY_COUNT = 50;

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Proposer proposer;
  private final long minAgeMillis;
  private final LongSupplier limitSupplier;
  private long seenRaiseSnapshotId = -1;
  private long seenMillis;

  /** The boundary does not pass {@code limitSupplier}'s snapshot id, so a slow pack can commit. */
  BoundaryRaiser(
      Environment environment,
      Lake lake,
      LogFollower log,
      Proposer proposer,
      LongSupplier limitSupplier) {
    this.environment = environment;
    this.lake = lake;
    this.log = log;
    this.proposer = proposer;
    this.limitSupplier = limitSupplier;
    minAgeMillis = Math.min(lake.config().replacedFileGraceMillis(), MAX_MIN_AGE_MILLIS);
  }

  /** Returns the least time between an erasure's last rewrite and the raise that passes it. */
  static long getErasureAgeMillis(LakeConfig config) {
    return Math.min(config.replacedFileGraceMillis(), ERASURE_MIN_AGE_MILLIS);
  }

  @Override
  public CompletableFuture<?> run() {
    LakeState state = log.getState();
    OrphanBoundary boundary = state.getOrphanBoundary();
    long nowMillis = environment.monotonicMillis();
    if (seenRaiseSnapshotId != boundary.raiseSnapshotId()) {
      seenRaiseSnapshotId = boundary.raiseSnapshotId();
      seenMillis = nowMillis;
    }
    long logAgeMillis = state.getLatest().logTimeMillis() - boundary.raiseLogTimeMillis();
    long ageMillis =
        Math.max(logAgeMillis - state.getMaxAppendDelayMillis(), nowMillis - seenMillis);
    boolean delaysErasure = state.getErasures().phase() == Erasures.Phase.REPLACED_FILES;
    if (ageMillis < (delaysErasure ? getErasureAgeMillis(lake.config()) : minAgeMillis)
        || boundary.raiseSnapshotId() > limitSupplier.getAsLong()
        || !isUseful(state)) {
      return Job.done();
    }
    return Job.propose(
        proposer,
        state.getLatest().id(),
        new Command.RaiseOrphanBoundary(boundary.raiseSnapshotId()));
  }

  private static boolean isUseful(LakeState state) {
    DataReferences references = state.getDataReferences();
    long boundary = references.orphanBoundary();
    return !references.replacedFiles().isEmpty()
        || state.getErasures().phase() == Erasures.Phase.REPLACED_FILES
        || references.smallFileKeys().stream().anyMatch(key -> SnapshotKeys.parse(key) >= boundary)
        || state.getLatest().id() - boundary >= IDLE_ENTRY_COUNT;
  }
}
