package io.snaproll.query.format;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.snaproll.query.execute.OrderedRows;
import io.snaproll.query.execute.PartialResult;
import io.snaproll.query.execute.RepeatedRows;
import io.snaproll.query.execute.ResultRows;
import io.snaproll.query.execute.RowSource;
import io.snaproll.query.execute.Rows;
import io.snaproll.query.plan.Query;
import io.snaproll.runtime.WorkLimits;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The ordered and limited rows of a query, or only their JSON or their source. Immutable, except
 * that a result of an {@link AnswerBuffer} is <em>transient</em> until {@link #retainJson}: only
 * its thread may use it, and only until that starts another answer.
 */
public final class QueryResult {
  /** A larger result keeps its rows, which share their keys, instead of its JSON. */
  static final int MAX_RETAINED_JSON_BYTES = 256 * 1024;

  private static final int OBJECT_BYTES = 512;

  private final Query query;
  private final int rowCount;
  private final @Nullable OrderedRows rows;
  private final @Nullable RowSource stream;
  private AnswerBuffer.@Nullable Range bufferedJson;
  private volatile byte @Nullable [] retainedJson;

  private QueryResult(
      Query query, int rowCount, @Nullable OrderedRows rows, @Nullable RowSource stream) {
    this.query = query;
    this.rowCount = rowCount;
    this.rows = rows;
    this.stream = stream;
  }

  static QueryResult ofJson(Query query, AnswerBuffer.Range json, int rowCount) {
    QueryResult result = new QueryResult(query, rowCount, null, null);
    result.bufferedJson = json;
    return result;
  }

  /** Wraps what {@link #writeJson} wrote. */
  public static QueryResult ofEncodedJson(Query query, byte[] json, int rowCount) {
    QueryResult result = new QueryResult(query, rowCount, null, null);
    result.retainedJson = json;
    return result;
  }

  public static QueryResult ofSource(Query query, RowSource source) {
    return new QueryResult(query, 0, null, source);
  }

  public static QueryResult ofRows(Query query, OrderedRows rows) {
    return new QueryResult(query, rows.order().length, rows, null);
  }

  /** Like {@link OrderedRows#merge}, but a streamed export stays a stream. */
  public static QueryResult merge(Query query, List<PartialResult> partials, WorkLimits limits) {
    RowSource stream = partials.size() == 1 ? partials.getFirst().stream() : null;
    return stream != null
        ? ofSource(query, stream)
        : ofRows(query, OrderedRows.merge(query, partials, limits));
  }

  /** Returns null if the rows are in memory. */
  public @Nullable RowSource getSource() {
    return stream;
  }

  public boolean isTransient() {
    return bufferedJson != null && retainedJson == null;
  }

  /** Returns the number of rows that are in memory. */
  public int rowCount() {
    return rowCount;
  }

  /** Returns the values of a query that came from {@link Query#keepRows}. */
  public ResultRows getRows() {
    return new ResultRows(query, getOrderedRows().rows(), getOrderedRows().order());
  }

  /** Returns the batches of an export, each valid until the next, and then null. */
  public Supplier<@Nullable ResultRows> openBatches() {
    RowSource source = openSource();
    return () -> {
      OrderedRows batch = source.readBatch();
      return batch == null ? null : new ResultRows(query, batch.rows(), batch.order());
    };
  }

  /** The result must have its rows in memory, as a partition of an export does. */
  public OrderedRows getOrderedRows() {
    return Objects.requireNonNull(rows);
  }

  /** Writes {@code "columns":[...],"rows":[...]}, without enclosing braces. */
  public void writeJson(ByteBuf target) {
    writeJson(target, 0, Integer.MAX_VALUE);
  }

  /**
   * Writes the JSON from row {@code startIndex} on, until {@code target} has about {@code
   * byteCount}. Returns the index to go on from, which is {@link #rowCount} at the end.
   */
  public int writeJson(ByteBuf target, int startIndex, int byteCount) {
    byte[] json = retainedJson;
    if (json != null && startIndex == 0) {
      target.writeBytes(json);
    } else if (bufferedJson != null) {
      bufferedJson.writeTo(target);
    } else {
      return JsonWriter.write(query.shape(), getOrderedRows(), startIndex, target, byteCount);
    }
    return rowCount;
  }

  /** Is exact unless the result has only its rows. */
  public long estimateJsonBytes() {
    byte[] json = retainedJson;
    if (json != null) {
      return json.length;
    }
    return bufferedJson != null
        ? bufferedJson.end() - bufferedJson.start()
        : estimateJsonBytes(query, getOrderedRows());
  }

  public static long estimateJsonBytes(Query query, OrderedRows ordered) {
    Rows source = ordered.rows();
    return query.shape().jsonHeader().length
        + ordered.order().length
            * query.shape().layout().estimateMaxRowBytes(source.keyValues(), source.keyCount());
  }

  /** Estimates the heap that a cache holds with this result, after {@link #retainJson}. */
  public long estimateSizeBytes() {
    return OBJECT_BYTES
        + query.cacheKey().estimateSizeBytes()
        + estimateJsonBytes()
        + (rows == null ? 0 : rows.rows().sizeBytes());
  }

  /**
   * Formats the JSON once unless it is large, for a result that will be written later or many
   * times.
   */
  public void retainJson() {
    if (retainedJson != null || query.keepsRows()) {
      return;
    }
    if (bufferedJson != null) {
      retainedJson = bufferedJson.copyBytes();
      return;
    }
    if (estimateJsonBytes() > MAX_RETAINED_JSON_BYTES) {
      return;
    }
    ByteBuf json = ByteBufAllocator.DEFAULT.ioBuffer((int) estimateJsonBytes());
    try {
      writeJson(json);
      retainedJson = ByteBufUtil.getBytes(json);
    } finally {
      json.release();
    }
  }

  /** Returns a writer that is positioned before the header row, for a query with format=csv. */
  public CsvWriter createCsvWriter() {
    return stream == null && !query.shape().repeatsRows()
        ? new CsvWriter(query, getOrderedRows(), null)
        : new CsvWriter(query, OrderedRows.of(new Rows(query, WorkLimits.NONE)), openSource());
  }

  private RowSource openSource() {
    RowSource source = stream != null ? stream : new ArrayDeque<>(List.of(getOrderedRows()))::poll;
    return query.shape().repeatsRows() ? new RepeatedRows(source) : source;
  }
}
