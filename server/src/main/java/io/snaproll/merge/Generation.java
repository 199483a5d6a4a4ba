package io.snaproll.merge;

import io.snaproll.lake.FullRebuild;
import io.snaproll.lake.Lake;
import io.snaproll.merge.index.IndexCheckpoints;

/**
 * The part that a replica has in the {@link FullRebuild} of this moment. The log has a switch
 * before its snapshot, so a replica that has read a snapshot knows whether to publish it.
 *
 * @param id {@link #ANY} for an operator bucket or a replay of the past, which publish everything
 */
record Generation(Lake lake, long id) {
  static final long ANY = -1;

  /** Returns whether it is being built, and publishes nothing yet. */
  boolean isPending() {
    FullRebuild rebuild = lake.catalog().getRebuild();
    return rebuild.phase() == FullRebuild.Phase.KEY_INDEXES && id == rebuild.generationId();
  }

  boolean isRetired() {
    return id != ANY && lake.catalog().getRebuild().hasRetired(id);
  }

  boolean publishes(long snapshotId) {
    return id == ANY || lake.catalog().getRebuild().findPublisherId(snapshotId) == id;
  }

  /** Returns the snapshot after which it publishes, or {@code Long.MAX_VALUE}. */
  long findStartSnapshotId() {
    FullRebuild rebuild = lake.catalog().getRebuild();
    if (id != ANY && rebuild.hasRetired(id)) {
      return Long.MAX_VALUE;
    }
    return rebuild.hasTwoGenerations() && id == rebuild.generationId()
        ? rebuild.switchSnapshotId()
        : 0;
  }

  /** Returns the last snapshot that it may merge, or {@link ChangeFeed#END_OF_LOG}. */
  long findLastSnapshotId() {
    FullRebuild rebuild = lake.catalog().getRebuild();
    if (id != ANY && rebuild.hasRetired(id)) {
      return 0;
    }
    return rebuild.phase() == FullRebuild.Phase.VIEWS && id == rebuild.previousGenerationId()
        ? rebuild.switchSnapshotId()
        : ChangeFeed.END_OF_LOG;
  }

  IndexCheckpoints openCheckpoints(int bucketId) {
    return id == ANY
        ? new IndexCheckpoints(lake, bucketId)
        : new IndexCheckpoints(lake, bucketId, id);
  }
}
