package io.snaproll.serve;

import com.github.luben.zstd.Zstd;
import io.snaproll.common.CorruptDataException;
import io.snaproll.common.StoredFormat;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Retention;
import io.snaproll.lake.SnapshotKeys;
import io.snaproll.rollup.Shard;
import io.snaproll.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Images of rollup shards in the lake. A shard restarts from one and replays the change log; a pin
 * or tag before that point is read from an image of its own. Every shard has an implicit, empty
 * checkpoint at snapshot 0. Stateless; the methods block on the store.
 */
public final class ShardCheckpoints {
  private static final Logger LOG = LoggerFactory.getLogger(ShardCheckpoints.class);
  private static final String PREFIX = "checkpoints/";
  private static final StoredFormat FORMAT = new StoredFormat("shard-checkpoint", 2);
  private static final int COMPRESSION_LEVEL = 1;

  private final Lake lake;

  public ShardCheckpoints(Lake lake) {
    this.lake = lake;
  }

  public void write(Shard shard, long snapshotId) throws IOException {
    byte[] payload = Zstd.compress(shard.writeCheckpoint(snapshotId), COMPRESSION_LEVEL);
    lake.store().put(getKey(shard.shardId(), snapshotId), FORMAT.wrap(payload));
  }

  /** Returns null if the checkpoint is missing or corrupt, and deletes a corrupt one. */
  public @Nullable Shard load(int shardId, long snapshotId) throws IOException {
    if (snapshotId == 0) {
      return new Shard(lake.schema(), shardId);
    }
    String key = getKey(shardId, snapshotId);
    byte[] object = lake.store().get(key);
    if (object == null) {
      return null;
    }
    try {
      byte[] payload = Zstd.decompress(FORMAT.unwrap(key, object));
      Schema schema = lake.schema();
      if (Shard.readSchemaVersion(payload) > schema.version()) {
        // It lacks any view that was dropped since, and this node would take that for an empty one.
        throw new IOException(key + " is of a schema version that this node has not read yet");
      }
      return Shard.restore(schema, shardId, snapshotId, payload);
    } catch (CorruptDataException | IllegalArgumentException e) {
      LOG.atWarn()
          .addKeyValue("key", key)
          .addKeyValue("error", e.getMessage())
          .log("Deleting a corrupt shard checkpoint");
      lake.store().delete(key);
      return null;
    }
  }

  public Listing list() throws IOException {
    List<NavigableSet<Long>> snapshotIdsByShard = new ArrayList<>();
    Map<String, NavigableSet<Long>> snapshotIdsByPrefix = new HashMap<>();
    for (int shardId = 0; shardId < lake.config().shardCount(); shardId++) {
      snapshotIdsByShard.add(new TreeSet<>(List.of(0L)));
      snapshotIdsByPrefix.put(getPrefix(shardId), snapshotIdsByShard.getLast());
    }
    for (String key : SnapshotKeys.list(lake.store(), PREFIX)) {
      var snapshotIds = snapshotIdsByPrefix.get(key.substring(0, key.lastIndexOf('/') + 1));
      if (snapshotIds != null) {
        snapshotIds.add(SnapshotKeys.parse(key));
      }
    }
    return new Listing(snapshotIdsByShard);
  }

  private static String getPrefix(int shardId) {
    return PREFIX + shardId + "/";
  }

  private static String getKey(int shardId, long snapshotId) {
    return getPrefix(shardId) + SnapshotKeys.format(snapshotId);
  }

  /** The checkpoints that existed at one time. */
  public record Listing(List<NavigableSet<Long>> snapshotIdsByShard) {
    public boolean contains(int shardId, long snapshotId) {
      return snapshotIdsByShard.get(shardId).contains(snapshotId);
    }

    /** Returns the newest checkpoint after which a replay restores all of {@code retention}. */
    public long chooseRestorePoint(int shardId, Retention retention) {
      long limit = retention.oldestSnapshotId();
      for (long heldId : retention.listHeldSnapshotIds()) {
        if (!contains(shardId, heldId)) {
          limit = Math.min(limit, heldId);
        }
      }
      return snapshotIdsByShard.get(shardId).headSet(limit, true).last();
    }

    /** Returns the last snapshot whose changes no restore needs. */
    public long getReplayFloor(Retention retention) {
      long floor = Long.MAX_VALUE;
      for (int shardId = 0; shardId < snapshotIdsByShard.size(); shardId++) {
        floor = Math.min(floor, chooseSpareRestorePoint(shardId, retention));
      }
      return floor;
    }

    /** Returns the keys of the checkpoints that no restore, pin or tag needs, now or later. */
    public List<String> listExpiredKeys(Retention retention) {
      long[] heldIds = retention.listHeldSnapshotIds();
      List<String> keys = new ArrayList<>();
      for (int shardId = 0; shardId < snapshotIdsByShard.size(); shardId++) {
        long spareId = chooseSpareRestorePoint(shardId, retention);
        for (long id : snapshotIdsByShard.get(shardId).subSet(0L, false, spareId, false)) {
          if (Arrays.binarySearch(heldIds, id) < 0) {
            keys.add(getKey(shardId, id));
          }
        }
      }
      return keys;
    }

    /** The spare serves a restore that is under way, and one that finds the newest corrupt. */
    private long chooseSpareRestorePoint(int shardId, Retention retention) {
      Long spareId = snapshotIdsByShard.get(shardId).lower(chooseRestorePoint(shardId, retention));
      return spareId == null ? 0 : spareId;
    }
  }
}
