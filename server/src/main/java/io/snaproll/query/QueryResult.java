package io.snaproll.query;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.snaproll.change.DimensionValue;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.runtime.WorkLimits;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The ordered and limited rows of a query, or only their JSON or their source. Immutable, except
 * that the result of a {@link PointQuery} is <em>transient</em> until {@link #retainJson}: only its
 * thread may use it, and only until that formats another.
 */
public final class QueryResult {
  /** A larger result keeps its rows, which share their keys, instead of its JSON. */
  static final int MAX_RETAINED_JSON_BYTES = 256 * 1024;

  private static final int MAX_JSON_ROW_COUNT = 1_000_000;

  private final Query query;
  private final int rowCount;
  private final @Nullable Rows rows;
  private final int[] order;
  private final @Nullable RowSource stream;
  private JsonWriter.@Nullable BufferedJson bufferedJson;
  private volatile byte @Nullable [] retainedJson;

  private QueryResult(
      Query query, int rowCount, @Nullable Rows rows, int[] order, @Nullable RowSource stream) {
    this.query = query;
    this.rowCount = rowCount;
    this.rows = rows;
    this.order = order;
    this.stream = stream;
  }

  static QueryResult ofJson(Query query, JsonWriter.BufferedJson json, int rowCount) {
    QueryResult result = new QueryResult(query, rowCount, null, IntArrays.EMPTY_ARRAY, null);
    result.bufferedJson = json;
    return result;
  }

  static QueryResult ofSource(Query query, RowSource source) {
    return new QueryResult(query, 0, null, IntArrays.EMPTY_ARRAY, source);
  }

  static QueryResult ofOrderedRows(Query query, Rows rows) {
    int[] order = new int[rows.size()];
    for (int i = 0; i < order.length; i++) {
      order[i] = i;
    }
    return new QueryResult(query, order.length, rows, order, null);
  }

  /**
   * Combines partial results that cover each of the query's shards once, at one snapshot.
   *
   * @throws RequestException if the format is JSON and the result has too many rows for it
   */
  public static QueryResult merge(Query query, List<PartialResult> partials, WorkLimits limits) {
    RowStream stream = partials.size() == 1 ? partials.getFirst().stream() : null;
    if (stream != null) {
      return ofSource(query, stream);
    }
    Rows rows =
        partials.size() == 1
            ? partials.getFirst().readRows(limits)
            : combine(query, partials, limits);
    if (exceedsJsonLimit(query, rows.size())) {
      throw new RequestException(
          ErrorCode.UNPROCESSABLE,
          "the result has more than %d rows; use format=csv, a limit or a narrower filter"
              .formatted(MAX_JSON_ROW_COUNT));
    }
    int[] order = query.order().sort(rows, query.limit(), limits);
    return new QueryResult(query, order.length, rows, order, null);
  }

  /** Returns the number of rows that are in memory. */
  public int rowCount() {
    return rowCount;
  }

  /** Returns the values of a query that came from {@link Query#keepRows}. */
  public ResultRows getRows() {
    return new ResultRows(query, Objects.requireNonNull(rows), order);
  }

  RowSource.Batch toBatch() {
    return new RowSource.Batch(Objects.requireNonNull(rows), order);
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
      return JsonWriter.write(
          query.shape(), Objects.requireNonNull(rows), order, startIndex, target, byteCount);
    }
    return rowCount;
  }

  public long estimateJsonBytes() {
    byte[] json = retainedJson;
    if (json != null) {
      return json.length;
    }
    if (bufferedJson != null) {
      return bufferedJson.writer().bufferedByteCount();
    }
    Rows source = Objects.requireNonNull(rows);
    return query.shape().jsonHeader().length
        + rowCount
            * query.shape().layout().estimateMaxRowBytes(source.keyValues(), source.keyCount());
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
    ByteBuf json = ByteBufAllocator.DEFAULT.ioBuffer(JsonWriter.FLUSH_BYTE_COUNT);
    try {
      writeJson(json);
      retainedJson = ByteBufUtil.getBytes(json);
    } finally {
      json.release();
    }
  }

  /** Returns a writer that is positioned before the header row, for a query with format=csv. */
  public CsvWriter createCsvWriter() {
    return new CsvWriter(
        query,
        stream == null ? Objects.requireNonNull(rows) : new Rows(query, WorkLimits.NONE),
        order,
        stream);
  }

  static boolean exceedsJsonLimit(Query query, int rowCount) {
    return !query.options().csv() && Math.min(rowCount, query.limit()) > MAX_JSON_ROW_COUNT;
  }

  private static Rows combine(Query query, List<PartialResult> partials, WorkLimits limits) {
    Rows target = new Rows(query, limits);
    boolean disjoint = query.hasShardLocalRows();
    Aggregator aggregator = new Aggregator(target, disjoint);
    for (PartialResult partial : partials) {
      Rows source = partial.readRows(limits);
      int[] keyIndexes = findKeys(source, aggregator);
      for (int row = 0; row < source.size(); row++) {
        limits.checkActivePeriodically();
        int keyIndex = keyIndexes[source.getKeyIndex(row)];
        long time = source.getTime(row);
        int targetRow =
            disjoint ? target.addRow(keyIndex, time) : aggregator.findRow(keyIndex, time);
        for (int i = 0; i < source.accumulatorCount(); i++) {
          int sourceIndex = source.getSumIndex(row, i);
          int targetIndex = target.getSumIndex(targetRow, i);
          target.sums().add(targetIndex, source.sums().getValue(sourceIndex));
          target.sums().addCarry(targetIndex, source.sums().getCarry(sourceIndex));
        }
      }
    }
    return target;
  }

  /** Maps the key indexes that the rows of {@code source} use to those of {@code aggregator}. */
  private static int[] findKeys(Rows source, Aggregator aggregator) {
    int[] keyIndexes = new int[source.keyCount()];
    Arrays.fill(keyIndexes, -1);
    DimensionValue[] key = new DimensionValue[source.keyWidth()];
    for (int row = 0; row < source.size(); row++) {
      int keyIndex = source.getKeyIndex(row);
      if (keyIndexes[keyIndex] < 0) {
        for (int i = 0; i < key.length; i++) {
          key[i] = source.getKeyValue(keyIndex, i);
        }
        keyIndexes[keyIndex] = aggregator.findKey(key);
      }
    }
    return keyIndexes;
  }
}
