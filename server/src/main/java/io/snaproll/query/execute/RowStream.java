package io.snaproll.query.execute;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.snaproll.change.DimensionValue;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.query.plan.Query;
import io.snaproll.rollup.ScanMemory;
import io.snaproll.rollup.SeriesFilter;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.SnapshotUnavailableException;
import io.snaproll.rollup.TableReader;
import io.snaproll.rollup.segment.MissingExtentException;
import io.snaproll.runtime.WorkLimits;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of an export that would not fit in memory, computed for one value of the shard dimension
 * at a time. Between two parts it keeps no table or shard reachable, because one that the node
 * replaces would stay on the heap outside every memory pool. One thread at a time uses it.
 */
final class RowStream implements RowSource {
  private static final long MAX_PART_ROW_COUNT = 50_000;
  private static final long MAX_PART_SERIES_COUNT = 64;
  private static final int PART_BYTES = 80;

  private record Part(DimensionValue value, WeakReference<Shard> shard) {}

  private final Query query;
  private final SeriesFilter filter;
  private final long snapshotId;
  private final Part[] parts;
  private int nextPartIndex;

  private RowStream(Query query, SeriesFilter filter, long snapshotId, Part[] parts) {
    this.snapshotId = snapshotId;
    this.query = query;
    this.filter = filter;
    this.parts = parts;
  }

  /**
   * Returns null if a part may be large. The query {@link #canStream}, and {@code readers} are open
   * for {@code filter}, one for each of {@code shards}.
   */
  static @Nullable RowStream tryOpen(
      Query query,
      SeriesFilter filter,
      List<Shard> shards,
      long snapshotId,
      TableReader[] readers,
      ScanMemory memory,
      WorkLimits limits) {
    List<Part> parts = new ArrayList<>();
    for (int i = 0; i < readers.length; i++) {
      TableReader reader = readers[i];
      WeakReference<Shard> shard = new WeakReference<>(shards.get(i));
      limits.checkActive();
      long maxSeriesCount =
          Math.min(
              MAX_PART_SERIES_COUNT, MAX_PART_ROW_COUNT / Math.max(1, reader.countTimeBuckets()));
      Multiset<DimensionValue> counts = HashMultiset.create();
      reader.forEachSeriesBatch(
          filter,
          batch ->
              reader.splitByKeyBytes(
                  batch,
                  series -> {
                    limits.checkActive();
                    DimensionValue[] values = new DimensionValue[series.length];
                    reader.copyValues(query.view().shardDimensionIndex(), series, values, 0, 1);
                    long addedBytes = 0;
                    for (DimensionValue value : values) {
                      addedBytes += counts.add(value, 1) == 0 ? estimatePartBytes(value) : 0;
                    }
                    memory.reserveBuffer(addedBytes);
                  }));
      for (DimensionValue value : counts.elementSet()) {
        if (counts.count(value) > maxSeriesCount) {
          memory.releaseBuffers();
          return null;
        }
        parts.add(new Part(value, shard));
      }
    }
    memory.releaseBuffers();
    limits.reserve(parts.stream().mapToLong(part -> estimatePartBytes(part.value)).sum());
    parts.sort(Comparator.comparing(Part::value));
    return new RowStream(query, filter, snapshotId, parts.toArray(Part[]::new));
  }

  private static long estimatePartBytes(DimensionValue value) {
    return (long) PART_BYTES + value.countTextBytes();
  }

  /** Returns whether a query is an export by time whose order starts with the shard dimension. */
  static boolean canStream(Query query) {
    return query.options().csv()
        && query.partition().isWhole()
        && query.isByTime()
        && query.order().startsWithKey(query.view().shardDimensionIndex());
  }

  int partCount() {
    return parts.length;
  }

  /**
   * Returns the rows of the next part.
   *
   * @throws RequestException UNAVAILABLE if a shard has been replaced or has released the snapshot
   */
  @Override
  public @Nullable OrderedRows readBatch() {
    if (nextPartIndex == parts.length) {
      return null;
    }
    Rows rows = readParts(nextPartIndex, nextPartIndex + 1, WorkLimits.NONE, ErrorCode.UNAVAILABLE);
    nextPartIndex++;
    return new OrderedRows(
        rows, new RowSorter(query.order()).sort(rows, query.limit(), WorkLimits.NONE));
  }

  /**
   * Returns the rows of all parts.
   *
   * @throws RequestException UNPROCESSABLE if a shard is lost, so that the export is divided into
   *     partitions, which find their shards anew
   */
  Rows readAllParts(WorkLimits limits) {
    return readParts(0, parts.length, limits, ErrorCode.UNPROCESSABLE);
  }

  private Rows readParts(int fromIndex, int toIndex, WorkLimits limits, ErrorCode lostShardCode) {
    Rows rows = new Rows(query, limits);
    QueryExecutor executor = new QueryExecutor(query, filter, rows, limits);
    try {
      for (int i = fromIndex; i < toIndex; i++) {
        Shard shard = parts[i].shard.get();
        if (shard == null) {
          throw new RequestException(
              lostShardCode, "a shard was replaced during the export; retry");
        }
        TableReader reader = TableReader.openAll(List.of(shard), filter, snapshotId)[0];
        executor.addRows(reader, reader.selectSeries(filter, parts[i].value));
      }
      return rows;
    } catch (SnapshotUnavailableException | MissingExtentException e) {
      throw new RequestException(lostShardCode, e.getMessage() + "; retry the export");
    }
  }
}
