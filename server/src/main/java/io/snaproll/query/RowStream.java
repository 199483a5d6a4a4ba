package io.snaproll.query;

import io.snaproll.change.DimensionValue;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.rollup.SeriesFilter;
import io.snaproll.rollup.SnapshotUnavailableException;
import io.snaproll.rollup.TableReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The rows of an export that would not fit in memory, computed for one value of the shard dimension
 * at a time. Its readers stay open, so the snapshot must be retained until the last row. One thread
 * at a time uses it.
 */
final class RowStream {
  private record Part(DimensionValue value, TableReader reader) {}

  private final Query query;
  private final SeriesFilter filter;
  private final Part[] parts;

  /** The query {@link #canStream}, and {@code readers} are open for {@code filter}. */
  RowStream(Query query, SeriesFilter filter, TableReader[] readers) {
    this.query = query;
    this.filter = filter;
    List<Part> found = new ArrayList<>();
    for (TableReader reader : readers) {
      int[] series = reader.selectSeries(filter);
      DimensionValue[] values = new DimensionValue[series.length];
      reader.copyValues(query.view().shardDimensionIndex(), series, values, 0, 1);
      Arrays.stream(values).distinct().forEach(value -> found.add(new Part(value, reader)));
    }
    parts = found.toArray(Part[]::new);
    Arrays.sort(parts, Comparator.comparing(Part::value));
  }

  /** Returns whether a query is an export by time whose order starts with the shard dimension. */
  static boolean canStream(Query query) {
    return query.options().csv()
        && query.isByTime()
        && query.order().startsWithKey(query.view().shardDimensionIndex());
  }

  int partCount() {
    return parts.length;
  }

  /**
   * Returns the unordered rows of a part; they follow those of the parts before it.
   *
   * @throws RequestException if the snapshot has expired meanwhile
   */
  Rows readPart(int index) {
    Rows rows = new Rows(query);
    addParts(index, index + 1, rows);
    return rows;
  }

  Rows readAllParts() {
    Rows rows = new Rows(query);
    addParts(0, parts.length, rows);
    return rows;
  }

  private void addParts(int fromIndex, int toIndex, Rows rows) {
    QueryExecutor executor = new QueryExecutor(query, filter, rows);
    try {
      for (int i = fromIndex; i < toIndex; i++) {
        TableReader reader = parts[i].reader;
        executor.addRows(reader, reader.selectSeries(filter, parts[i].value));
      }
    } catch (SnapshotUnavailableException e) {
      throw new RequestException(
          ErrorCode.SNAPSHOT_EXPIRED, e.getMessage() + ". Pin the snapshot of a long export.");
    }
  }
}
