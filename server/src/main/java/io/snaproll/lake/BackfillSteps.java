package io.snaproll.lake;

import static java.util.Objects.requireNonNull;

import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the step of any snapshot, in the state or in a pack's index. The buckets of a node replay
 * the same snapshots, so it keeps the last part of an index that it has read. Thread-safe.
 */
public final class BackfillSteps {
  private final ObjectStore store;
  private final SchemaCatalog catalog;
  private final Supplier<LakeState> states;
  private volatile PackIndex.@Nullable Segment lastSegment;

  public BackfillSteps(ObjectStore store, SchemaCatalog catalog, Supplier<LakeState> states) {
    this.store = store;
    this.catalog = catalog;
    this.states = states;
  }

  /** Returns the {@link FeatureLevel} at which the buckets report their steps. */
  public int getFeatureLevel() {
    return states.get().getFeatureLevel();
  }

  /** Returns false only if the snapshot has no step, of any feature level. Does not block. */
  public boolean mayHaveStep(long snapshotId) {
    SchemaHistory history = catalog.getVersions().history();
    if (history.isWithinSteps(snapshotId) || !history.operatorReports().isEmpty()) {
      Snapshot snapshot = states.get().findSnapshot(snapshotId);
      if (snapshot == null ? history.isWithinSteps(snapshotId) : snapshot.backfillStep() != null) {
        return true;
      }
    }
    return history.backfills().values().stream()
        .anyMatch(backfill -> backfill.getListedSteps().hasStep(snapshotId));
  }

  /** Blocks on the store for a snapshot that has left the state. */
  public @Nullable BackfillStep readStep(long snapshotId) throws IOException {
    return catalog.getVersions().history().isWithinSteps(snapshotId) ? loadStep(snapshotId) : null;
  }

  /** Returns {@link BackfillStep#restatedPairCount}, or 0. Blocks like {@link #readStep}. */
  public long readRestatedPairCount(long snapshotId) throws IOException {
    BackfillStep step = loadStep(snapshotId);
    return step == null ? 0 : step.restatedPairCount();
  }

  private @Nullable BackfillStep loadStep(long snapshotId) throws IOException {
    LakeState state = states.get();
    Snapshot snapshot = state.findSnapshot(snapshotId);
    if (snapshot != null) {
      return snapshot.backfillStep();
    }
    PackIndex.Segment segment = lastSegment;
    if (segment == null
        || snapshotId < segment.firstSnapshotId()
        || snapshotId > segment.lastSnapshotId()) {
      segment =
          PackIndex.findLastSegment(
              store,
              requireNonNull(state.findPack(snapshotId)),
              range -> range.firstSnapshotId() <= snapshotId);
      lastSegment = segment;
    }
    return segment.backfillSteps().stream()
        .filter(step -> step.snapshotId() == snapshotId)
        .findAny()
        .orElse(null);
  }
}
