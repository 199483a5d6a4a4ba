package io.snaproll.rollup.replica;

import io.snaproll.query.execute.ShardSet;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.SliceIndex;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The shards that this node answers for, each of which has reached {@code snapshotId}. Neither the
 * record nor its array and bit set change after publication.
 *
 * @param combinedTotals the totals over all shards of the lake, or null unless this node has them
 * @param slices copies of what is read most in the other shards
 */
public record ServedShards(
    @Nullable Shard[] shardsById,
    BitSet shardIds,
    @Nullable Shard combinedTotals,
    SliceIndex slices,
    long snapshotId,
    long commitTimeMillis) {
  static final ServedShards NONE =
      new ServedShards(new Shard[0], new BitSet(), null, SliceIndex.EMPTY, -1, 0);

  private static final int RECENT_SNAPSHOT_COUNT = 16;

  /** Returns whether {@code readId} is applied, and costs little more to read than the newest. */
  public boolean isRecent(long readId) {
    return readId <= snapshotId && snapshotId - readId < RECENT_SNAPSHOT_COUNT;
  }

  Shard getShard(int shardId) {
    return Objects.requireNonNull(shardsById[shardId]);
  }

  @Nullable Shard findShard(int shardId) {
    return shardIds.get(shardId) ? getShard(shardId) : null;
  }

  public Collection<Shard> listShards() {
    return shardIds.stream().mapToObj(this::getShard).toList();
  }

  public ShardSet toShardSet() {
    return new ShardSet(shardsById, combinedTotals, slices);
  }

  ServedShards withSlices(SliceIndex newSlices) {
    return new ServedShards(
        shardsById, shardIds, combinedTotals, newSlices, snapshotId, commitTimeMillis);
  }

  /**
   * Returns a set of {@code selectedSlices} and of those {@code shards} that have one of {@code
   * ids}. The shards are among these or their archived versions.
   */
  public ShardSet toShardSet(List<Shard> shards, BitSet ids, SliceIndex selectedSlices) {
    @Nullable Shard[] selected = new Shard[shardsById.length];
    shards.forEach(shard -> selected[shard.shardId()] = ids.get(shard.shardId()) ? shard : null);
    return new ShardSet(
        selected, ids.cardinality() == selected.length ? combinedTotals : null, selectedSlices);
  }

  /** Like {@link #findShards}, but null too unless {@code readId} has been applied. */
  public @Nullable List<Shard> findAppliedShards(BitSet ids, long readId) {
    return readId <= snapshotId ? findShards(ids) : null;
  }

  /** Returns the shards with {@code ids}, or null unless this node serves them all. */
  public @Nullable List<Shard> findShards(BitSet ids) {
    Shard[] shards = new Shard[ids.cardinality()];
    int count = 0;
    for (int id = ids.nextSetBit(0); id >= 0; id = ids.nextSetBit(id + 1)) {
      if (!shardIds.get(id)) {
        return null;
      }
      shards[count++] = getShard(id);
    }
    return Arrays.asList(shards);
  }
}
