package io.snaproll.serve;

import io.snaproll.cluster.Cluster;
import io.snaproll.query.Query;
import io.snaproll.query.QueryExecutor;
import io.snaproll.query.QueryResult;
import io.snaproll.query.ReadOptions;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.SnapshotUnavailableException;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Answers cheap queries from this node's shards in the calling thread, which is an event loop. It
 * never waits or refuses: whatever it cannot answer at once is left to a {@link CoordinatedRead}.
 * Thread-safe.
 */
final class InlineReader {
  private final Cluster cluster;
  private final ShardReplicator replicator;
  private final ResultCache resultCache = new ResultCache();

  InlineReader(Cluster cluster, ShardReplicator replicator) {
    this.cluster = cluster;
    this.replicator = replicator;
  }

  @Nullable Answer tryRead(List<Query> queries, ReadOptions options) {
    ServedShards served = replicator.getServed();
    long snapshotId = options.snapshot().orElse(served.snapshotId());
    if (served.snapshotId() < options.minSnapshot()
        || !served.isRecent(snapshotId)
        || options.tag().isPresent()
        || queries.size() > ScanPool.MAX_INLINE_QUERY_COUNT) {
      return null;
    }
    long stalenessMillis = cluster.log().getStalenessMillis(snapshotId);
    OptionalLong commitTimeMillis =
        options.snapshot().isPresent()
            ? cluster.state().findQueryableCommitTime(snapshotId)
            : OptionalLong.of(served.commitTimeMillis());
    if (commitTimeMillis.isEmpty()
        || stalenessMillis > options.maxStalenessMillis().orElse(Long.MAX_VALUE)
        || !ShardRouter.prefersLocal(cluster, snapshotId, stalenessMillis)) {
      return null;
    }
    QueryResult[] results = new QueryResult[queries.size()];
    for (int i = 0; i < results.length; i++) {
      QueryResult result = tryGetResult(queries.get(i), served, snapshotId);
      if (result == null) {
        return null;
      }
      results[i] = result;
    }
    return new Answer(
        snapshotId, commitTimeMillis.getAsLong(), stalenessMillis, Arrays.asList(results));
  }

  private @Nullable QueryResult tryGetResult(Query query, ServedShards served, long snapshotId) {
    Shard combinedTotals = served.findCombinedTotals(query, snapshotId);
    if (combinedTotals == null ? query.isScan() : query.isScan(combinedTotals)) {
      return null;
    }
    QueryResult result = resultCache.find(query, snapshotId);
    if (result != null) {
      return result;
    }
    List<Shard> shards =
        combinedTotals == null
            ? served.findShards(query.shardIds(cluster.lake().config().shardCount()))
            : List.of(combinedTotals);
    if (shards == null) {
      return null;
    }
    try {
      result = QueryResult.merge(query, List.of(QueryExecutor.execute(query, shards, snapshotId)));
    } catch (SnapshotUnavailableException e) {
      return null;
    }
    resultCache.offer(query, snapshotId, result);
    return result;
  }
}
