package io.snaproll.query.execute;

import com.google.common.math.LongMath;
import io.snaproll.query.plan.Query;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a view with duplicates, each as often as its accumulator 0 counts. Shards, sorts and
 * limits handle a row once, and this is the last step, so only the answer grows with the counts.
 * One thread at a time uses it.
 */
public final class RepeatedRows implements RowSource {
  private static final int MAX_BATCH_ROW_COUNT = 4_096;

  private final RowSource source;
  private @Nullable OrderedRows batch;
  private int orderIndex;

  /** The copies of the row at {@link #orderIndex} that earlier batches had. */
  private long copyCount;

  public RepeatedRows(RowSource source) {
    this.source = source;
  }

  /** Returns the rows of a JSON answer, up to the query's limit. */
  static OrderedRows repeatAll(Query query, OrderedRows rows) {
    long totalCount = 0;
    for (int row : rows.order()) {
      totalCount = LongMath.saturatedAdd(totalCount, rows.rows().countLiveRows(row));
    }
    OrderedRows.checkJsonLimit(query, totalCount);
    int rowCount = (int) Math.min(totalCount, query.limit());
    rows.rows().addSizeBytes((long) rowCount * Integer.BYTES);
    return new RepeatedRows(() -> null).takeRows(rows, rowCount);
  }

  @Override
  public @Nullable OrderedRows readBatch() {
    if (batch == null || orderIndex == batch.order().length) {
      batch = source.readBatch();
      orderIndex = 0;
    }
    return batch == null ? null : takeRows(batch, MAX_BATCH_ROW_COUNT);
  }

  private OrderedRows takeRows(OrderedRows rows, int maxRowCount) {
    int[] order = new int[maxRowCount];
    int rowCount = 0;
    while (rowCount < maxRowCount && orderIndex < rows.order().length) {
      int row = rows.order()[orderIndex];
      order[rowCount++] = row;
      if (++copyCount == rows.rows().countLiveRows(row)) {
        orderIndex++;
        copyCount = 0;
      }
    }
    return new OrderedRows(rows.rows(), Arrays.copyOf(order, rowCount));
  }
}
