package io.snaproll.merge;

import io.snaproll.merge.index.KeyIndex;
import io.snaproll.merge.index.KeyIndexFactory;
import java.util.function.Consumer;

/**
 * A key bucket in one {@link Generation}. In a new generation, one owner builds the index in bulk,
 * and the other waits for its checkpoint. After the switch, the previous generation's index is
 * opened again only for a subscriber that lacks its last changes. The coordinator thread owns it.
 */
final class KeyBucket extends Bucket {
  private static final long CHECKPOINT_POLL_MILLIS = 500;

  private enum BuildState {
    UNNEEDED,
    /** Neither this node's disk nor the lake had the generation's index. */
    NEEDED,
    RUNNING
  }

  private final MergeContext context;
  private final Generation generation;
  private BuildState buildState = BuildState.UNNEEDED;
  private long nextPollMillis;
  private boolean hasRegenerationRequest;

  KeyBucket(
      MergeContext context,
      KeyIndexFactory factory,
      Generation generation,
      int bucketId,
      Consumer<BucketReplica> openListener) {
    super(context, factory, generation, bucketId, openListener);
    this.context = context;
    this.generation = generation;
  }

  @Override
  boolean isAssigned() {
    if (buildState == BuildState.RUNNING || generation.isRetired() || !isOwned()) {
      return false;
    }
    if (buildState == BuildState.NEEDED && generation.isPending()) {
      return !BulkBuild.isBuilder(context, getId()) && context.getNowMillis() >= nextPollMillis;
    }
    return generation.findLastSnapshotId() == ChangeFeed.END_OF_LOG
        || findReplica() != null
        || hasRegenerationRequest;
  }

  @Override
  boolean isHandedOver() {
    return buildState != BuildState.RUNNING
        && (generation.isRetired() || (!isOwned() && super.isHandedOver()));
  }

  @Override
  boolean acceptIndex(KeyIndex index) {
    boolean isEmpty = generation.isPending() && index.getSnapshotId() < generation.id();
    buildState = isEmpty ? BuildState.NEEDED : BuildState.UNNEEDED;
    nextPollMillis = context.getNowMillis() + CHECKPOINT_POLL_MILLIS;
    return !isEmpty;
  }

  @Override
  void regenerate(ChangePosition position) {
    hasRegenerationRequest = true;
    super.regenerate(position);
  }

  boolean isOwned() {
    return super.isAssigned();
  }

  /** Returns whether this node has yet to learn if the index must be built. */
  boolean isFirstOpenPending() {
    return buildState == BuildState.UNNEEDED && findReplica() == null && isOwned();
  }

  boolean isBuildDue() {
    return buildState == BuildState.NEEDED && isClosed() && BulkBuild.isBuilder(context, getId());
  }

  boolean isBuilding() {
    return buildState == BuildState.RUNNING;
  }

  /** While a build runs, it alone calls the factory. */
  void setBuilding(boolean isBuilding) {
    buildState = isBuilding ? BuildState.RUNNING : BuildState.UNNEEDED;
    recordLocalIndex();
  }
}
