package io.snaproll.rollup;

import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The sum, by group, of the chunks of a snapshot that precede its last ones. No cell changes until
 * {@link Shard#apply}, so readers do not notice them and they can be discarded. Their size is
 * bounded by the groups that exist before or after the snapshot. They refer to series by index, so
 * {@link Shard#release} invalidates them. Writer only.
 */
public final class StagedChanges {
  private final Long2ObjectMap<TableWriter> writers = new Long2ObjectOpenHashMap<>(0);

  /** Adds {@code changes} for the shards that are not null. */
  void add(@Nullable Shard[] shardsById, List<byte[]> changes) {
    List<Shard> shards = Arrays.stream(shardsById).filter(Objects::nonNull).toList();
    if (shards.isEmpty()) {
      return;
    }
    Schema schema = shards.getFirst().schema();
    ChangeIndex index = new ChangeIndex(changes, shardsById, schema.nextViewId());
    for (Shard shard : shards) {
      for (View view : schema.views()) {
        if (index.hasChanges(shard.shardId(), view.id())) {
          TableWriter writer =
              writers.computeIfAbsent(
                  computeKey(shard.shardId(), view.id()),
                  _ -> new TableWriter(shard.getTable(view, false)));
          index.passChanges(shard.shardId(), view.id(), writer);
        }
      }
    }
  }

  @Nullable TableWriter findWriter(int shardId, int viewId) {
    return writers.isEmpty() ? null : writers.get(computeKey(shardId, viewId));
  }

  private static long computeKey(int shardId, int viewId) {
    return ((long) shardId << Integer.SIZE) | viewId;
  }
}
