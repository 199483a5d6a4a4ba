package io.snaproll.lake;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last rebuild of all derived state from the events. It trusts nothing that was derived before:
 *
 * <ol>
 *   <li>A new <em>generation</em> of the key indexes is built from the events up to the rebuild's
 *       first entry, whose id names it. It then merges the later snapshots beside the previous
 *       generation, whose changes the views still get.
 *   <li>One entry gives every view a replacement. The changes of all later snapshots come from the
 *       new generation, so its rows fill the replacements, with arrangements and shard tables of
 *       their own. They take their names at one snapshot, and the previous generation is deleted.
 * </ol>
 *
 * So each snapshot's changes come from one generation on every node, even if the two differ.
 * Generation 0 is that of a new lake. Immutable.
 *
 * @param generationId 0 if no rebuild has started
 * @param switchSnapshotId the last snapshot of the previous generation, or {@link #NO_SWITCH}
 * @param firstViewId the views with lower ids are older than the last switch of any rebuild
 * @param updateSnapshotId the last entry that changed this record
 */
public record FullRebuild(
    Phase phase,
    long generationId,
    long previousGenerationId,
    long switchSnapshotId,
    int firstViewId,
    long updateSnapshotId,
    @Nullable String failure) {
  public static final long NO_SWITCH = Long.MAX_VALUE;
  static final FullRebuild NONE = new FullRebuild(Phase.NONE, 0, 0, NO_SWITCH, 0, 0, null);

  /** What the rebuild is building, or how it ended. */
  public enum Phase {
    NONE,
    KEY_INDEXES,
    VIEWS,
    COMPLETE,
    FAILED
  }

  /** Returns the generation whose changes the newest snapshots have. */
  public long findCurrentGenerationId() {
    return switchSnapshotId == NO_SWITCH ? previousGenerationId : generationId;
  }

  /** Returns the generation that publishes the changes of {@code snapshotId}. */
  public long findPublisherId(long snapshotId) {
    return hasTwoGenerations() && snapshotId <= switchSnapshotId
        ? previousGenerationId
        : findCurrentGenerationId();
  }

  /** Returns whether the rebuild is running. */
  public boolean hasTwoGenerations() {
    return phase == Phase.KEY_INDEXES || phase == Phase.VIEWS;
  }

  public List<Long> listGenerationIds() {
    return hasTwoGenerations()
        ? List.of(previousGenerationId, generationId)
        : List.of(findCurrentGenerationId());
  }

  /** Returns whether no later state uses a generation. */
  public boolean hasRetired(long id) {
    return id <= generationId && !listGenerationIds().contains(id);
  }

  FullRebuild start(long entryId) {
    return new FullRebuild(
        Phase.KEY_INDEXES,
        entryId,
        findCurrentGenerationId(),
        NO_SWITCH,
        firstViewId,
        entryId,
        null);
  }

  FullRebuild switchGeneration(int nextViewId, long entryId) {
    return new FullRebuild(
        Phase.VIEWS, generationId, previousGenerationId, entryId, nextViewId, entryId, null);
  }

  FullRebuild finish(@Nullable String reason, long entryId) {
    return new FullRebuild(
        reason == null ? Phase.COMPLETE : Phase.FAILED,
        generationId,
        previousGenerationId,
        switchSnapshotId,
        firstViewId,
        entryId,
        reason);
  }
}
