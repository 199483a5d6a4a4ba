package io.snaproll.query.format;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;
import io.snaproll.query.execute.OrderedRows;
import io.snaproll.query.execute.PointQuery;
import io.snaproll.query.execute.Rows;
import io.snaproll.query.plan.Query;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Holds the JSON of the results of one answer, until they are copied to its response. Each thread
 * reuses one instance, whose arrays therefore stay in the CPU caches; see {@link QueryResult}.
 */
public final class AnswerBuffer {
  private static final FastThreadLocal<AnswerBuffer> BUFFERS =
      new FastThreadLocal<>() {
        @Override
        protected AnswerBuffer initialValue() {
          return new AnswerBuffer();
        }
      };

  /** The JSON of one result, which detects that a later answer has overwritten it. */
  record Range(AnswerBuffer owner, long answerCount, int start, int end) {
    void writeTo(ByteBuf target) {
      target.writeBytes(getUnchangedBytes(), start, end - start);
    }

    byte[] copyBytes() {
      return Arrays.copyOfRange(getUnchangedBytes(), start, end);
    }

    private byte[] getUnchangedBytes() {
      if (!owner.thread.equals(Thread.currentThread()) || owner.answerCount != answerCount) {
        throw new IllegalStateException("a transient result was kept without retainJson");
      }
      return owner.writer.buffer();
    }
  }

  private final Thread thread = Thread.currentThread();
  private final JsonWriter writer = new JsonWriter();
  private long answerCount;
  private @Nullable Rows spareRows;

  private AnswerBuffer() {}

  /** Returns this thread's buffer, whose earlier results become invalid. */
  public static AnswerBuffer startAnswer() {
    AnswerBuffer buffer = BUFFERS.get();
    buffer.answerCount++;
    buffer.writer.reset();
    return buffer;
  }

  /** Runs {@link PointQuery#execute} with the arrays of the last formatted rows. */
  public OrderedRows readRows(PointQuery plan) {
    if (!plan.mayReadInOrder()) {
      return plan.execute(null);
    }
    Rows recycled = spareRows;
    spareRows = null;
    return plan.execute(recycled);
  }

  /** Takes over {@code rows}, and formats them unless the query keeps them or they are large. */
  public QueryResult addResult(Query query, OrderedRows rows) {
    if (query.keepsRows()
        || QueryResult.estimateJsonBytes(query, rows) > QueryResult.MAX_RETAINED_JSON_BYTES) {
      return QueryResult.ofRows(query, rows);
    }
    int start = startResult(query);
    writer.appendRows(query.shape().layout(), rows, 0, Integer.MAX_VALUE, null);
    offerSpareRows(rows);
    return finishResult(query, start, rows.order().length);
  }

  /**
   * Copies the rows in the query's one time range from {@code parts}, which ascend and cover it.
   */
  public QueryResult addResult(Query query, RowTexts[] parts) {
    int start = startResult(query);
    int rowCount = 0;
    for (RowTexts part : parts) {
      int fromRow = part.countRowsBefore(query.timeRanges().getFirstTime(0));
      int toRow = part.countRowsBefore(query.timeRanges().getLastTime(0) + 1);
      writer.appendBytes(part.text(), part.getStartOffset(fromRow), part.getStartOffset(toRow));
      rowCount += toRow - fromRow;
    }
    return finishResult(query, start, rowCount);
  }

  /** Takes over {@code rows}, which are those of a query that {@link Query#isDivisibleByTime}. */
  public RowTexts formatRows(Query query, OrderedRows rows) {
    int start = writer.bufferedByteCount();
    int[] endOffsets = new int[rows.order().length];
    long[] times = new long[endOffsets.length];
    writer.appendRows(query.shape().layout(), rows, 0, Integer.MAX_VALUE, endOffsets);
    for (int i = 0; i < times.length; i++) {
      endOffsets[i] -= start;
      times[i] = rows.rows().getTime(rows.order()[i]);
    }
    offerSpareRows(rows);
    return new RowTexts(
        Arrays.copyOfRange(writer.buffer(), start, writer.bufferedByteCount()), endOffsets, times);
  }

  /** The few rows of a ranking must not replace arrays that have grown. */
  private void offerSpareRows(OrderedRows rows) {
    spareRows = spareRows == null ? rows.rows() : spareRows;
  }

  private int startResult(Query query) {
    int start = writer.bufferedByteCount();
    writer.appendBytes(query.shape().jsonHeader());
    return start;
  }

  private QueryResult finishResult(Query query, int start, int rowCount) {
    writer.endRows();
    return QueryResult.ofJson(
        query, new Range(this, answerCount, start, writer.bufferedByteCount()), rowCount);
  }
}
