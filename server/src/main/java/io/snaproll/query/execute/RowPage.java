package io.snaproll.query.execute;

import io.snaproll.change.DimensionValue;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.RowOrder;
import io.snaproll.rollup.DimensionFilter;
import io.snaproll.rollup.TableReader;
import io.snaproll.schema.RowKey;
import org.jspecify.annotations.Nullable;

/**
 * Ends a read of current rows in the order of their time, once no later row can be within the
 * limit. Rows of one time come in any order, so it reads past the time of the last that counts. One
 * thread uses it.
 */
final class RowPage {
  private final TableReader reader;
  private final RowKey rowKey;
  private final long limit;

  /** The last time of the batch that reached the limit. */
  private @Nullable DimensionValue cutoffTime;

  RowPage(TableReader reader, RowKey rowKey, long limit) {
    this.reader = reader;
    this.rowKey = rowKey;
    this.limit = limit;
  }

  /** Returns the time's key if it leads the order of a limited query of one shard value. */
  static RowOrder.@Nullable Key findTimeOrder(Query query, RowKey rowKey) {
    int shardIndex = query.view().shardDimensionIndex();
    if (query.limit() == Long.MAX_VALUE
        || !(query.filters()[shardIndex] instanceof DimensionFilter.ValueList list)
        || list.values().length != 1) {
      return null;
    }
    // A result has NULL last in either direction.
    boolean mayHaveNull =
        query.view().dimensions().get(rowKey.timeIndex()).nullable()
            && !(query.filters()[rowKey.timeIndex()] instanceof DimensionFilter.Range);
    for (RowOrder.Key key : query.order().keys()) {
      if (key.column().index() != shardIndex) {
        return key.column().index() == rowKey.timeIndex() && !(key.descending() && mayHaveNull)
            ? key
            : null;
      }
    }
    return null;
  }

  /** {@code rowCount} counts the rows that were kept of all batches, including this one. */
  boolean isCompleteAfter(int[] batch, int rowCount) {
    DimensionValue[] lastTime = new DimensionValue[1];
    reader.copyValues(rowKey.timeIndex(), new int[] {batch[batch.length - 1]}, lastTime, 0, 1);
    if (cutoffTime == null && rowCount >= limit) {
      cutoffTime = lastTime[0];
    }
    return cutoffTime != null && !cutoffTime.equals(lastTime[0]);
  }
}
