package io.snaproll.rollup;

import io.snaproll.change.DimensionValue;
import io.snaproll.schema.View;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Readable {@link Slice}s by key. It is immutable, so two lookups of one read always agree; a slice
 * that lacks the read's snapshot refuses it like any shard.
 */
public final class SliceIndex {
  public static final SliceIndex EMPTY = new SliceIndex(List.of());

  /** An execution looks up each value in each slice. */
  private static final int MAX_LISTED_VALUE_COUNT = 100;

  private final Map<Slice.Key, Slice> slicesByKey;

  SliceIndex(List<Slice> slices) {
    slicesByKey = HashMap.newHashMap(slices.size());
    slices.forEach(slice -> slicesByKey.put(slice.getKey(), slice));
  }

  public boolean isEmpty() {
    return slicesByKey.isEmpty();
  }

  public int countSlices() {
    return slicesByKey.size();
  }

  /** Returns the slice of {@code shardValue}, or of the totals for null, and counts a read. */
  public @Nullable Shard findShard(View view, @Nullable DimensionValue shardValue) {
    Slice slice = isEmpty() ? null : slicesByKey.get(new Slice.Key(view.id(), shardValue));
    if (slice == null) {
      return null;
    }
    // A lost increment only shifts an eviction.
    slice.getReadCount().setPlain(slice.getReadCount().getPlain() + 1);
    return slice.getShard();
  }

  /** Returns whether slices at {@code appliedId} are meant to read {@code snapshotId}. */
  public static boolean retainsSnapshot(long appliedId, long snapshotId) {
    return snapshotId >= appliedId - Slice.RETAINED_SNAPSHOT_COUNT;
  }

  /** Returns whether no slice starts after {@code snapshotId}. */
  public boolean startsBy(long snapshotId) {
    for (Slice slice : slicesByKey.values()) {
      if (slice.getShard().oldestSnapshotId() > snapshotId) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the slices that hold all that {@code filter} selects from some of {@code shardIds}, and
   * removes those shards from it.
   *
   * @param localShardIds the shards that need no slice
   * @param missListener gets each key that would have helped, but has no slice
   */
  public SliceIndex replaceShards(
      SeriesFilter filter,
      BitSet shardIds,
      BitSet localShardIds,
      int shardCount,
      Consumer<Slice.Key> missListener) {
    List<Slice> found = new ArrayList<>();
    BitSet uncoveredIds = new BitSet(shardCount);
    for (Slice.Key key : listKeys(filter, localShardIds, shardCount)) {
      Slice slice = slicesByKey.get(key);
      if (slice == null) {
        missListener.accept(key);
        uncoveredIds.or(key.computeShardIds(shardCount));
      } else {
        found.add(slice);
      }
    }
    found.removeIf(slice -> slice.getKey().computeShardIds(shardCount).intersects(uncoveredIds));
    found.forEach(slice -> shardIds.andNot(slice.getKey().computeShardIds(shardCount)));
    return found.isEmpty() ? EMPTY : new SliceIndex(found);
  }

  private static List<Slice.Key> listKeys(SeriesFilter filter, BitSet localIds, int shardCount) {
    View view = filter.view();
    List<Slice.Key> keys = new ArrayList<>();
    if (filter.totals() && localIds.cardinality() < shardCount) {
      keys.add(new Slice.Key(view.id(), null));
    } else if (filter.listsShardValues() && filter.values().length <= MAX_LISTED_VALUE_COUNT) {
      for (DimensionValue value : filter.values()) {
        if (!localIds.get(value.computeShardId(shardCount))) {
          keys.add(new Slice.Key(view.id(), value));
        }
      }
    }
    return keys;
  }
}
