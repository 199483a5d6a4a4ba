package io.snaproll.query.execute;

import io.snaproll.change.DimensionValue;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.query.plan.Query;
import io.snaproll.runtime.WorkLimits;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Some rows, and the indexes of those that are in a result, in its order. */
public record OrderedRows(Rows rows, int[] order) {
  private static final int MAX_JSON_ROW_COUNT = 1_000_000;

  /** Takes all of {@code rows} as they are. */
  public static OrderedRows of(Rows rows) {
    return new OrderedRows(rows, IntStream.range(0, rows.size()).toArray());
  }

  /**
   * Combines partial results that cover each of the query's shards once, at one snapshot.
   *
   * @throws RequestException if the format is JSON and the result has too many rows for it
   */
  public static OrderedRows merge(Query query, List<PartialResult> partials, WorkLimits limits) {
    Rows rows =
        partials.size() == 1
            ? partials.getFirst().readRows(limits)
            : combine(query, partials, limits);
    if (rows.size() == 0 && query.view().dimensions().isEmpty() && query.partition().index() == 0) {
      // A view without GROUP BY has one row even without a cell. The hash of its empty key is 0.
      rows = new Rows(query, limits);
      rows.addRow(rows.addKey(new DimensionValue[0]), 0);
    }
    checkJsonLimit(query, rows.size());
    int[] order = new RowSorter(query.order()).sort(rows, query.limit(), limits);
    if (query.offset() > 0) {
      order = Arrays.copyOfRange(order, (int) Math.min(query.offset(), order.length), order.length);
    }
    OrderedRows result = new OrderedRows(rows, order);
    // An export has no bound, so its reader repeats the rows.
    return query.shape().repeatsRows() && !query.options().csv()
        ? RepeatedRows.repeatAll(query, result)
        : result;
  }

  static boolean exceedsJsonLimit(Query query, long rowCount) {
    return !query.options().csv() && Math.min(rowCount, query.limit()) > MAX_JSON_ROW_COUNT;
  }

  static void checkJsonLimit(Query query, long rowCount) {
    if (exceedsJsonLimit(query, rowCount)) {
      throw new RequestException(
          ErrorCode.UNPROCESSABLE,
          "the result has more than %d rows; use format=csv, a limit or a narrower filter"
              .formatted(MAX_JSON_ROW_COUNT));
    }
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
        target.combineRow(targetRow, source.sums(), source.getSumIndex(row, 0));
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
