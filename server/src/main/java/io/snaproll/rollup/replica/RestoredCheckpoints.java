package io.snaproll.rollup.replica;

import io.snaproll.lake.Lake;
import io.snaproll.store.ConcurrentRequests;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A checkpoint can be rewritten under its key, so a backup may have one that depends on a schema
 * change after the backup's snapshot. The restored lake gives that version number to another
 * change.
 */
public final class RestoredCheckpoints {
  private static final int MAX_CONCURRENT_READ_COUNT = 32;

  private RestoredCheckpoints() {}

  /** Deletes those of {@code lake}, on which no node has run yet. Blocks on the store. */
  public static void deleteLaterVersions(Lake lake) throws IOException {
    ShardCheckpoints checkpoints = new ShardCheckpoints(lake, _ -> false);
    checkpoints.listAllShards();
    try (var requests = new ConcurrentRequests<Boolean>(MAX_CONCURRENT_READ_COUNT)) {
      for (int shardId = 0; shardId < lake.config().shardCount(); shardId++) {
        for (long snapshotId : checkpoints.getIds(shardId)) {
          int id = shardId;
          requests.submit(() -> deleteIfLater(lake, checkpoints.findOrRead(id, snapshotId)));
        }
      }
      var _ = requests.awaitResults();
    }
  }

  private static boolean deleteIfLater(Lake lake, @Nullable Checkpoint checkpoint)
      throws IOException {
    if (checkpoint == null || checkpoint.getRequiredVersion() <= lake.schema().version()) {
      return false;
    }
    lake.store().delete(ShardCheckpoints.getKey(checkpoint.shardId(), checkpoint.snapshotId()));
    return true;
  }
}
