package io.snaproll.query;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.snaproll.change.DimensionValue;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The ordered and limited rows of a query, or only their JSON. Immutable. */
public final class QueryResult {
  private static final int MAX_JSON_ROW_COUNT = 1_000_000;

  private record OrderedRows(ResultShape shape, Rows rows, int[] order) {}

  private final int rowCount;
  private final @Nullable OrderedRows orderedRows;
  private volatile byte @Nullable [] retainedJson;

  private QueryResult(Query query, Rows rows) {
    orderedRows = new OrderedRows(query.shape(), rows, query.order().sort(rows, query.limit()));
    rowCount = orderedRows.order.length;
  }

  /** Creates the result of a query whose format is JSON. */
  QueryResult(byte[] json, int rowCount) {
    this.rowCount = rowCount;
    orderedRows = null;
    retainedJson = json;
  }

  /**
   * Combines partial results that cover each of the query's shards once, at one snapshot.
   *
   * @throws RequestException if the format is JSON and the result has too many rows for it
   */
  public static QueryResult merge(Query query, List<PartialResult> partials) {
    Rows rows = partials.size() == 1 ? partials.getFirst().rows() : combine(query, partials);
    if (exceedsJsonLimit(query, rows.size())) {
      throw new RequestException(
          ErrorCode.UNPROCESSABLE,
          "the result has more than %d rows; use format=csv, a limit or a narrower filter"
              .formatted(MAX_JSON_ROW_COUNT));
    }
    return new QueryResult(query, rows);
  }

  public int rowCount() {
    return rowCount;
  }

  /** Writes {@code "columns":[...],"rows":[...]}, without enclosing braces. */
  public void writeJson(ByteBuf target) {
    byte[] json = retainedJson;
    if (json != null) {
      target.writeBytes(json);
    } else {
      OrderedRows source = Objects.requireNonNull(orderedRows);
      JsonWriter.write(source.shape, source.rows, source.order, target);
    }
  }

  /** Formats the JSON once, for a result that will be written many times. */
  public void retainJson() {
    if (retainedJson != null) {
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
    OrderedRows source = Objects.requireNonNull(orderedRows);
    return new CsvWriter(source.shape.layout(), source.rows, source.order);
  }

  static boolean exceedsJsonLimit(Query query, int rowCount) {
    return !query.options().csv() && Math.min(rowCount, query.limit()) > MAX_JSON_ROW_COUNT;
  }

  private static Rows combine(Query query, List<PartialResult> partials) {
    Rows target = new Rows(query);
    boolean disjoint = query.hasShardLocalRows();
    Aggregator aggregator = new Aggregator(target, disjoint);
    for (PartialResult partial : partials) {
      Rows source = partial.rows();
      int[] keyIndexes = findKeys(source, aggregator);
      for (int row = 0; row < source.size(); row++) {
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
