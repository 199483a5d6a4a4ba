package io.snaproll.query.execute;

import io.snaproll.change.DimensionValue;
import io.snaproll.query.plan.Query;
import io.snaproll.rollup.SeriesFilter;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.SliceIndex;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The shards that a node reads for a request. The array does not change.
 *
 * @param shardsById has one element for each shard of the lake, null for a shard that is left out
 * @param combinedTotals the totals over all shards; null unless none is left out
 * @param slices what the set has of the shards that are left out
 */
public record ShardSet(
    @Nullable Shard[] shardsById, @Nullable Shard combinedTotals, SliceIndex slices) {
  public ShardSet(@Nullable Shard[] shardsById, @Nullable Shard combinedTotals) {
    this(shardsById, combinedTotals, SliceIndex.EMPTY);
  }

  /**
   * Returns a top N over all shards of the lake, or null unless these can rank it in about a
   * millisecond.
   */
  public @Nullable OrderedRows tryRankCheaply(Query query, long snapshotId) {
    PartialResult ranked =
        Arrays.asList(shardsById).contains(null) ? null : tryRankPart(query, snapshotId);
    return ranked == null ? null : OrderedRows.merge(query, List.of(ranked), WorkLimits.NONE);
  }

  /** Like {@link #tryRankCheaply}, for the part of a top N that these shards hold. */
  public @Nullable PartialResult tryRankPart(Query query, long snapshotId) {
    if (!QueryExecutor.mayRankCheaply(query)) {
      return null;
    }
    List<Shard> shards = Arrays.stream(shardsById).filter(Objects::nonNull).toList();
    return shards.isEmpty() ? null : QueryExecutor.tryRankCheaply(query, shards, snapshotId);
  }

  /**
   * Returns the part of the result that these shards hold.
   *
   * @throws SnapshotUnavailableException if one of them cannot read {@code snapshotId}
   */
  public PartialResult execute(Query query, long snapshotId, WorkLimits limits) {
    Shard totals = findCombinedTotals(query, snapshotId);
    if (totals != null) {
      return QueryExecutor.execute(query, List.of(totals), snapshotId, limits);
    }
    List<Shard> shards = new ArrayList<>();
    BitSet ids = query.shardIds(shardsById.length);
    for (int id = ids.nextSetBit(0); id >= 0; id = ids.nextSetBit(id + 1)) {
      Shard shard = shardsById[id];
      if (shard != null) {
        shards.add(shard);
      }
    }
    if (!slices.isEmpty()) {
      addSlices(query, shards);
    }
    return QueryExecutor.execute(query, shards, snapshotId, limits);
  }

  /** Returns the shard or the slice that has the groups of {@code shardValue}. */
  @Nullable Shard findShard(View view, DimensionValue shardValue) {
    Shard shard = shardsById[shardValue.computeShardId(shardsById.length)];
    return shard != null ? shard : slices.findShard(view, shardValue);
  }

  /**
   * Returns the shards in which the table of {@code filter} has a series. Returns null if a shard
   * is left out, or if they may have more than {@code maxSeriesCount} together.
   */
  @Nullable List<Shard> findOccupiedShards(
      SeriesFilter filter, long snapshotId, int maxSeriesCount) {
    List<Shard> occupied = new ArrayList<>();
    long totalCount = 0;
    for (Shard shard : shardsById) {
      if (shard == null) {
        return null;
      }
      int seriesCount = shard.findMaxSeriesCount(filter, snapshotId);
      totalCount += seriesCount;
      if (totalCount > maxSeriesCount) {
        return null;
      }
      if (seriesCount > 0) {
        occupied.add(shard);
      }
    }
    return occupied;
  }

  private void addSlices(Query query, List<Shard> target) {
    SeriesFilter filter = query.createSeriesFilter();
    if (filter.listsShardValues()) {
      for (DimensionValue value : filter.values()) {
        Shard source = findShard(query.view(), value);
        if (source != null && !target.contains(source)) {
          target.add(source);
        }
      }
    }
  }

  /** Returns the combined totals if they alone answer {@code query} at a snapshot, or null. */
  @Nullable Shard findCombinedTotals(Query query, long snapshotId) {
    if (query.isRestrictedToShard()) {
      return null;
    }
    if (combinedTotals == null) {
      return query.readsTotals() ? slices.findShard(query.view(), null) : null;
    }
    return query.readsTotals()
            && combinedTotals.canRead(snapshotId)
            && combinedTotals.hasView(query.view())
        ? combinedTotals
        : null;
  }
}
