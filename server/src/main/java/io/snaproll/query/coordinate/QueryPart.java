package io.snaproll.query.coordinate;

import io.snaproll.query.execute.PartialResult;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.rollup.SliceIndex;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The shards and slices that one node reads for a query. No group is in two of them, or in two
 * parts of one attempt. The bit set does not change.
 *
 * @param queryIndex the index of the query in its request
 * @param whole whether no other part exists, so that the node may return the final result
 */
record QueryPart(int queryIndex, Query query, BitSet shardIds, SliceIndex slices, boolean whole) {
  sealed interface Result {
    int countRows();
  }

  record Partial(PartialResult result) implements Result {
    @Override
    public int countRows() {
      return result.rowCount();
    }
  }

  record Final(QueryResult result) implements Result {
    @Override
    public int countRows() {
      return result.rowCount();
    }
  }

  static BitSet collectShardIds(List<QueryPart> parts) {
    BitSet shardIds = new BitSet();
    for (QueryPart part : parts) {
      shardIds.or(part.shardIds());
    }
    return shardIds;
  }

  static boolean hasSlices(List<QueryPart> parts) {
    for (QueryPart part : parts) {
      if (!part.slices().isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Returns what a node that reads {@code routedIds} has of this part, or null if nothing. */
  @Nullable QueryPart restrictTo(BitSet routedIds, boolean isLocal) {
    BitSet ids = (BitSet) shardIds.clone();
    ids.and(routedIds);
    SliceIndex kept = isLocal ? slices : SliceIndex.EMPTY;
    // Another node returns a final result as JSON.
    boolean isWhole = ids.equals(shardIds) && (isLocal || (slices.isEmpty() && !query.keepsRows()));
    return ids.isEmpty() && kept.isEmpty()
        ? null
        : new QueryPart(queryIndex, query, ids, kept, whole && isWhole);
  }
}
