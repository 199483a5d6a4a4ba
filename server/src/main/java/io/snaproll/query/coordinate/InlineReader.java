package io.snaproll.query.coordinate;

import io.snaproll.common.RequestException;
import io.snaproll.query.coordinate.SnapshotSelector.Selection;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.rollup.SnapshotUnavailableException;
import io.snaproll.rollup.replica.ServedShards;
import io.snaproll.rollup.replica.ShardReplicator;
import io.snaproll.rollup.segment.MissingExtentException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers cheap queries from this node's shards in the calling thread, which is an event loop. It
 * never waits or refuses: whatever it cannot answer at once is left to a {@link CoordinatedRead}.
 * Thread-safe.
 */
final class InlineReader {
  private final SnapshotSelector selector;
  private final ShardLocator locator;
  private final ShardReplicator replicator;
  private final TileReader tileReader;

  InlineReader(
      SnapshotSelector selector,
      ShardLocator locator,
      ShardReplicator replicator,
      long maxCacheBytes) {
    tileReader = new TileReader(maxCacheBytes);
    this.selector = selector;
    this.locator = locator;
    this.replicator = replicator;
  }

  /** The answer may be transient; see {@link QueryResult}. */
  @Nullable Answer tryRead(List<Query> queries, ReadOptions options, int maxRankingCount) {
    ServedShards served = replicator.getServed();
    // The cache key omits the format, and a cached result has only its JSON.
    if (options.csv()
        || served.snapshotId() < options.minSnapshot()
        || queries.size() > ScanPool.MAX_INLINE_QUERY_COUNT) {
      return null;
    }
    try {
      // A selection takes the lock of the lake's state, which the newest snapshot does not need.
      Selection selection =
          options.fixesSnapshot()
              ? selector.select(options, served.snapshotId())
              : selector.selectServed(options, served);
      long snapshotId = selection.snapshotId();
      long stalenessMillis = selector.checkStaleness(options, selection.snapshotId());
      List<QueryResult> results =
          served.isRecent(snapshotId) && locator.prefersLocal(snapshotId, stalenessMillis)
              ? tileReader.tryRead(queries, served.toShardSet(), snapshotId, maxRankingCount)
              : null;
      return results == null
          ? null
          : new Answer(snapshotId, selection.commitTimeMillis(), stalenessMillis, results);
    } catch (RequestException | SnapshotUnavailableException | MissingExtentException e) {
      return null;
    }
  }
}
