package io.snaproll.rollup;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.snaproll.change.DimensionValue;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * The process's {@link MergedLeaders}. One is built once it has been requested often enough to have
 * paid for that, and the least recently used are dropped. Thread-safe.
 */
final class MergedLeadersCache {
  /** Building one costs about as much as this many rankings without it. */
  private static final int MIN_REQUEST_COUNT = 3;

  private static final int COUNT_MASK = 3;

  private static final Cache<Key, MergedLeaders> CACHE =
      CacheBuilder.newBuilder()
          .maximumWeight(Runtime.getRuntime().maxMemory() / 64)
          .weigher((Key _, MergedLeaders leaders) -> leaders.estimateSizeBytes())
          .build();

  /**
   * By hash, the high bits of the hash of the key that was missed last, and how often. A hint,
   * without synchronization.
   */
  private static final int[] MISSES = new int[1 << 15];

  /** {@code owner} stands for a table and its base, without keeping them reachable. */
  private record Key(
      CoarseColumnSet owner,
      long snapshotId,
      long startTime,
      DimensionValue shardValue,
      int accumulatorIndex,
      int unitTag) {}

  private MergedLeadersCache() {}

  static @Nullable MergedLeaders findLeaders(
      LayeredReader reader, RankingContext context, long startTime, DimensionValue shardValue) {
    Key key =
        new Key(
            reader.overlay().table().columnSet(),
            Math.min(reader.overlay().snapshotId(), reader.base().lastSnapshotId()),
            startTime,
            shardValue,
            context.accumulatorIndex,
            context.unitTag);
    MergedLeaders leaders = CACHE.getIfPresent(key);
    if (leaders == null && recordMiss(key)) {
      leaders = MergedLeaders.tryBuild(reader, context, startTime, shardValue);
      if (leaders != null) {
        CACHE.put(key, leaders);
      }
    }
    return leaders;
  }

  /** Returns whether to build the leaders now. */
  private static boolean recordMiss(Key key) {
    int hash = HashCommon.murmurHash3(key.hashCode());
    int index = hash & (MISSES.length - 1);
    int element = MISSES[index];
    int count = 1 + ((element & ~COUNT_MASK) == (hash & ~COUNT_MASK) ? element & COUNT_MASK : 0);
    MISSES[index] = (hash & ~COUNT_MASK) | (count % MIN_REQUEST_COUNT);
    return count == MIN_REQUEST_COUNT;
  }
}
