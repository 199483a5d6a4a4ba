package io.snaproll.query;

import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.SeriesFilter;
import io.snaproll.rollup.SeriesPruner;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.SnapshotUnavailableException;
import io.snaproll.rollup.TableReader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Runs one query on local shards, in the calling thread and without blocking. */
public final class QueryExecutor {
  private final Query query;
  private final SeriesFilter filter;
  private final Rows rows;
  private final boolean seriesLocal;

  /** The row that a later row must precede to be within the limit, or -1. */
  private int cutoffRow = -1;

  private QueryExecutor(Query query) {
    this.query = query;
    filter = new SeriesFilter(query.view(), query.filters());
    rows = new Rows(query);
    seriesLocal = query.hasSeriesLocalRows();
  }

  /**
   * Returns the part of the result that {@code shards} hold.
   *
   * @throws SnapshotUnavailableException if one of them cannot read {@code snapshotId}
   */
  public static PartialResult execute(Query query, List<Shard> shards, long snapshotId) {
    QueryExecutor executor = new QueryExecutor(query);
    RowOrder.Key measure = query.order().findLeadingMeasure();
    if (!query.hasShardLocalRows()) {
      executor.sumShards(shards, snapshotId);
    } else if (measure != null
        && executor.seriesLocal
        && !query.isByTime()
        && query.limit() < Long.MAX_VALUE) {
      executor.rankSeries(shards, snapshotId, measure);
    } else {
      executor.readEachShard(shards, snapshotId);
    }
    return new PartialResult(executor.rows);
  }

  private void sumShards(List<Shard> shards, long snapshotId) {
    boolean distinct = shards.size() == 1 && seriesLocal;
    Aggregator aggregator = new Aggregator(rows, distinct);
    for (Shard shard : shards) {
      TableReader reader = openReader(shard, snapshotId);
      scanSeries(reader, reader.selectSeries(filter), aggregator, distinct);
    }
    rows.retainRows(0, rows::hasLiveRows);
  }

  /** A row is complete once its shard is read, so the limit can be applied on the way. */
  private void readEachShard(List<Shard> shards, long snapshotId) {
    for (Shard shard : shards) {
      TableReader reader = openReader(shard, snapshotId);
      addCompleteRows(reader, reader.selectSeries(filter));
      if (QueryResult.exceedsJsonLimit(query, rows.size())) {
        return; // These rows are enough for the merge to refuse the query.
      }
    }
    if (rows.size() > query.limit()) {
      applyLimit();
    }
  }

  /**
   * Reads the first rows by a measure, where each row is a series. The leaders of all shards set
   * the cutoff; a shard's other series are read only if their bound reaches it.
   */
  private void rankSeries(List<Shard> shards, long snapshotId, RowOrder.Key measure) {
    SeriesPruner pruner = new SeriesPruner(filter, measure.column().index(), measure.descending());
    TableReader[] readers = new TableReader[shards.size()];
    Arrays.setAll(readers, i -> openReader(shards.get(i), snapshotId));
    SeriesPruner.Leaders[] leaders = new SeriesPruner.Leaders[readers.length];
    for (int i = 0; i < readers.length; i++) {
      long threshold = getThreshold(measure);
      leaders[i] = pruner.findLeaders(readers[i], threshold);
      addCompleteRows(readers[i], pruner.pruneSeries(readers[i], leaders[i].series(), threshold));
    }
    for (int i = 0; i < readers.length; i++) {
      long threshold = getThreshold(measure);
      if (leaders[i].otherBound() >= threshold) {
        int[] series = pruner.findCandidates(readers[i], threshold);
        addCompleteRows(readers[i], leaders[i].removeFrom(series));
      }
    }
    if (rows.size() > query.limit()) {
      applyLimit();
    }
  }

  /** Returns the cutoff row's measure, or else a value that every sum reaches. */
  private long getThreshold(RowOrder.Key measure) {
    if (cutoffRow >= 0 && !rows.isNull(cutoffRow, measure.column())) {
      int sumIndex = rows.getSumIndex(cutoffRow, measure.column().index());
      if (rows.sums().getCarry(sumIndex) == 0) {
        return rows.sums().getValue(sumIndex);
      }
    }
    return measure.descending() ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  /** Adds the rows that {@code series} alone make up, and drops rows that are beyond the limit. */
  private void addCompleteRows(TableReader reader, int[] series) {
    if (series.length == 0) {
      return;
    }
    int firstRow = rows.size();
    scanSeries(reader, series, new Aggregator(rows, seriesLocal), seriesLocal);
    if (cutoffRow >= 0 || !reader.hasOneTermPerCell()) {
      rows.retainRows(firstRow, this::isCandidate);
    }
    if (rows.size() - rows.size() / 4 > query.limit()) {
      applyLimit();
    }
  }

  private boolean isCandidate(int row) {
    return rows.hasLiveRows(row)
        && (cutoffRow < 0 || query.order().compare(rows, row, cutoffRow) < 0);
  }

  private void applyLimit() {
    int[] order = query.order().sort(rows, query.limit());
    BitSet keptRows = new BitSet(rows.size());
    for (int row : order) {
      keptRows.set(row);
    }
    rows.retainRows(0, keptRows::get);
    cutoffRow = order.length == 0 ? -1 : keptRows.get(0, order[order.length - 1]).cardinality();
  }

  private TableReader openReader(Shard shard, long snapshotId) {
    return shard.openReader(query.view(), query.readsTotals(), query.timeRanges(), snapshotId);
  }

  /** With {@code distinct}, no two series share a row. */
  private void scanSeries(
      TableReader reader, int[] series, Aggregator aggregator, boolean distinct) {
    int cellCount = reader.prepareScan(series);
    int[] keyIndexes = findKeys(reader, series, aggregator);
    boolean byTime = query.isByTime();
    if (distinct) {
      rows.reserve(byTime ? cellCount : series.length);
    }
    if (!byTime) {
      reader.scan(
          series,
          false,
          (position, _, _, addends, shift) ->
              aggregator.addTotal(keyIndexes[position], addends, shift));
    } else if (distinct && reader.hasOneTermPerCell()) {
      reader.scan(
          series,
          true,
          (position, startTime, slotMask, addends, _) ->
              rows.addRows(keyIndexes[position], startTime, slotMask, addends));
    } else {
      reader.scan(
          series,
          true,
          (position, startTime, slotMask, addends, shift) ->
              aggregator.addTerms(keyIndexes[position], startTime, slotMask, addends, shift));
    }
  }

  private int[] findKeys(TableReader reader, int[] series, Aggregator aggregator) {
    int[] keyDimensions = query.keyDimensions();
    DimensionValue[] key = new DimensionValue[keyDimensions.length];
    int[] keyIndexes = new int[series.length];
    for (int position = 0; position < series.length; position++) {
      for (int i = 0; i < key.length; i++) {
        key[i] = reader.getValue(keyDimensions[i], series[position]);
      }
      keyIndexes[position] = aggregator.findKey(key);
    }
    return keyIndexes;
  }
}
