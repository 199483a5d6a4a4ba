package io.snaproll.rollup.replica;

import io.snaproll.common.CorruptDataException;
import io.snaproll.lake.Lake;
import io.snaproll.store.ConcurrentRequests;
import java.io.IOException;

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
          requests.submit(() -> deleteIfLater(lake, checkpoints, id, snapshotId));
        }
      }
      var _ = requests.awaitResults();
    }
  }

  /** It leaves one that cannot be decoded to the nodes. */
  private static boolean deleteIfLater(
      Lake lake, ShardCheckpoints checkpoints, int shardId, long snapshotId) throws IOException {
    String key = ShardCheckpoints.getKey(shardId, snapshotId);
    byte[] object = lake.store().get(key);
    try {
      if (object == null
          || checkpoints.decode(shardId, snapshotId, object).checkpoint().getRequiredVersion()
              <= lake.schema().version()) {
        return false;
      }
    } catch (CorruptDataException _) {
      return false;
    }
    lake.store().delete(key);
    return true;
  }
}
