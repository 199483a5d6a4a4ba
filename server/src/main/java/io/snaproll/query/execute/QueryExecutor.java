package io.snaproll.query.execute;

import static java.util.Objects.requireNonNull;

import io.snaproll.change.DimensionValue;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.RowOrder;
import io.snaproll.rollup.CellConsumer;
import io.snaproll.rollup.RankingContext;
import io.snaproll.rollup.ScanMemory;
import io.snaproll.rollup.SeriesFilter;
import io.snaproll.rollup.SeriesPruner;
import io.snaproll.rollup.SeriesRanking;
import io.snaproll.rollup.SeriesSelection;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.SnapshotUnavailableException;
import io.snaproll.rollup.TableReader;
import io.snaproll.rollup.segment.MissingExtentException;
import io.snaproll.rollup.segment.PageFaultException;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.Measure;
import io.snaproll.schema.RowKey;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs one query on local shards, in the calling thread and without blocking. */
final class QueryExecutor {
  private static final long MIN_STREAMED_CELL_COUNT = 250_000;

  private static final int SERIES_BATCH_SIZE = TableReader.SERIES_BATCH_SIZE;
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** Removed rows may leave this much memory reserved, beyond a multiple of what remains. */
  private static final long MAX_UNUSED_BYTES = 256 * 1024;

  private static final long MAX_BYTES_PER_KEPT_ROW = 1_024;

  private static final int MAX_CHEAP_RANKING_LIMIT = 100;
  private static final int MAX_CHEAP_RANKING_BUCKET_COUNT = 128;

  /** In the unit of {@link RankingContext}; about a millisecond. */
  static final int MAX_CHEAP_RANKING_COST = 32_768;

  /** Passes series of one reader, at most {@link #SERIES_BATCH_SIZE} at a time. */
  private interface SeriesSource {
    void forEachBatch(Consumer<int[]> action);
  }

  private final Query query;
  private final WorkLimits limits;
  private final ScanMemory memory;
  private final SeriesFilter filter;
  private final Rows rows;
  private final boolean seriesLocal;
  private final boolean combinesExtremes;

  /** The row that a later row must precede to be within the limit, or -1. */
  private int cutoffRow = -1;

  QueryExecutor(Query query, SeriesFilter filter, Rows rows, WorkLimits limits) {
    this(query, filter, rows, limits, new ScanMemory(limits));
  }

  private QueryExecutor(
      Query query, SeriesFilter filter, Rows rows, WorkLimits limits, ScanMemory memory) {
    this.memory = memory;
    this.limits = limits;
    this.query = query;
    this.filter = filter;
    this.rows = rows;
    seriesLocal = query.hasSeriesLocalRows();
    combinesExtremes = query.combinesExtremes();
  }

  /**
   * Returns the part of the result that {@code shards} hold.
   *
   * @throws SnapshotUnavailableException if one of them cannot read {@code snapshotId}
   */
  static PartialResult execute(
      Query query, List<Shard> shards, long snapshotId, WorkLimits limits) {
    return execute(query, shards, snapshotId, limits, MIN_STREAMED_CELL_COUNT);
  }

  /** An export of at least {@code minStreamedCount} cells becomes a {@link RowStream} if it can. */
  static PartialResult execute(
      Query query, List<Shard> shards, long snapshotId, WorkLimits limits, long minStreamedCount) {
    for (int attemptCount = 1; ; attemptCount++) {
      Rows rows = new Rows(query, limits);
      ScanMemory memory = new ScanMemory(limits);
      try (memory) {
        return executeAttempt(query, shards, snapshotId, limits, minStreamedCount, rows, memory);
      } catch (RequestException e) {
        if (!isMemoryRefusal(e) || memory.getRetainedBytes() <= rows.sizeBytes()) {
          throw e;
        }
        // Most of the memory was for replaced tables, which new readers do not retain.
        rows.releaseMemory();
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw RequestException.unavailable(
              "the scan has no memory for %d bytes of rollups that were replaced while it ran; retry"
                  .formatted(memory.getRetainedBytes()));
        }
      }
    }
  }

  private static boolean isMemoryRefusal(RequestException refusal) {
    return refusal.code() == ErrorCode.OVERLOADED || refusal.code() == ErrorCode.UNPROCESSABLE;
  }

  private static PartialResult executeAttempt(
      Query query,
      List<Shard> shards,
      long snapshotId,
      WorkLimits limits,
      long minStreamedCount,
      Rows rows,
      ScanMemory memory) {
    limits.checkActive();
    SeriesFilter filter = query.createSeriesFilter();
    TableReader[] readers = TableReader.openAll(shards, filter, snapshotId);
    memory.addReaders(readers);
    for (TableReader reader : readers) {
      checkCells(reader, filter, limits);
    }
    if (RowStream.canStream(query)
        && !filter.listsShardValues()
        && Math.min(
                query.limit(),
                Arrays.stream(readers).mapToLong(TableReader::estimateCellCount).sum())
            >= minStreamedCount) {
      RowStream stream =
          RowStream.tryOpen(query, filter, shards, snapshotId, readers, memory, limits);
      if (stream != null) {
        return new PartialResult(stream);
      }
    }
    QueryExecutor executor = new QueryExecutor(query, filter, rows, limits, memory);
    executor.readShards(readers);
    return new PartialResult(executor.rows);
  }

  /** Returns the rows of a point query's series, in any order and without a limit. */
  static PartialResult readSelections(
      Query query, SeriesFilter filter, SeriesSelection[] selections) {
    Rows rows = new Rows(query, WorkLimits.NONE);
    QueryExecutor executor = new QueryExecutor(query, filter, rows, WorkLimits.NONE);
    if (selections.length == 1) {
      executor.addRows(selections[0].reader(), selections[0].series());
    } else {
      Aggregator aggregator = new Aggregator(rows, false);
      for (SeriesSelection selection : selections) {
        executor.aggregateSeries(selection.reader(), splitSeries(selection.series()), aggregator);
      }
      rows.retainRows(0, rows::hasLiveRows);
    }
    return new PartialResult(rows);
  }

  /** A failed row could belong to the result even where a limit or a bound would skip its cell. */
  private static void checkCells(TableReader reader, SeriesFilter filter, WorkLimits limits) {
    if (reader.hasFailedRows()) {
      reader.forEachSeriesBatch(
          filter,
          series -> {
            limits.checkActive();
            reader.checkCells(series);
          });
      reader.clearSelection();
    }
  }

  /** Returns the first column of the order if it is a sum of cells, which their bounds limit. */
  private static RowOrder.@Nullable Key findBoundedMeasure(Query query) {
    RowOrder.Key key = query.order().findLeadingMeasure();
    Measure.Rule rule = key == null ? null : key.column().measure().rule();
    return rule == Measure.Rule.SUM || rule == Measure.Rule.DISTINCT_COUNT ? key : null;
  }

  /** Returns whether {@link #tryRankCheaply} can succeed for {@code query}, given suitable data. */
  static boolean mayRankCheaply(Query query) {
    return isShortRanking(query)
        && query.timeRanges().size() <= 1
        && query.filters()[query.view().shardDimensionIndex()] == null;
  }

  /** Returns whether each row is a series, and the query selects a few by a descending sum. */
  private static boolean isShortRanking(Query query) {
    RowOrder.Key measure = findBoundedMeasure(query);
    return measure != null
        && measure.descending()
        && query.limit() <= MAX_CHEAP_RANKING_LIMIT
        && !query.isByTime()
        && query.hasShardLocalRows()
        && query.hasSeriesLocalRows();
  }

  /**
   * Returns null instead of taking much more than a millisecond. The query {@link #mayRankCheaply}.
   */
  static @Nullable PartialResult tryRankCheaply(Query query, List<Shard> shards, long snapshotId) {
    SeriesFilter filter = query.createSeriesFilter();
    TableReader[] readers = TableReader.openAll(shards, filter, snapshotId);
    for (TableReader reader : readers) {
      if (!reader.isOnHeap()
          || reader.hasFailedRows()
          || reader.countTimeBuckets() > MAX_CHEAP_RANKING_BUCKET_COUNT) {
        return null;
      }
    }
    return tryRankCheaply(query, filter, readers, MAX_CHEAP_RANKING_COST);
  }

  /**
   * Returns the rows of a query whose {@code filter} lists one shard value, or null unless it is a
   * ranking within {@code maxCost}.
   */
  static @Nullable PartialResult tryRankShardValue(
      Query query, SeriesFilter filter, Shard shard, long snapshotId, long maxCost) {
    if (!isShortRanking(query)) {
      return null;
    }
    TableReader[] readers = TableReader.openAll(List.of(shard), filter, snapshotId);
    return SeriesRanking.supportsShardValues(readers, filter) && !readers[0].hasFailedRows()
        ? tryRankCheaply(query, filter, readers, maxCost)
        : null;
  }

  private static @Nullable PartialResult tryRankCheaply(
      Query query, SeriesFilter filter, TableReader[] readers, long maxCost) {
    RowOrder.Key measure = requireNonNull(findBoundedMeasure(query));
    QueryExecutor executor =
        new QueryExecutor(query, filter, new Rows(query, WorkLimits.NONE), WorkLimits.NONE);
    return executor.tryRankByBounds(readers, measure, maxCost)
        ? new PartialResult(executor.rows)
        : null;
  }

  private void readShards(TableReader[] readers) {
    RowOrder.Key measure = findBoundedMeasure(query);
    if (!query.hasShardLocalRows() && readers.length == 1) {
      addRows(readers[0], streamSeries(readers[0]));
    } else if (!query.hasShardLocalRows()) {
      sumShards(readers);
    } else if (measure != null
        && seriesLocal
        && !query.isByTime()
        && query.limit() < Long.MAX_VALUE) {
      rankSeries(readers, measure);
    } else if (query.view().findRowKey() != null && seriesLocal) {
      readCurrentRows(readers, query.view().findRowKey());
    } else {
      readEachShard(readers);
    }
    if (query.hasShardLocalRows() && rows.size() > query.limit()) {
      applyLimit();
    }
  }

  private void sumShards(TableReader[] readers) {
    Aggregator aggregator = new Aggregator(rows, false);
    for (int i = 0; i < readers.length; i++) {
      aggregateSeries(readers[i], streamSeries(readers[i]), aggregator);
      dropReader(readers, i);
    }
    rows.retainRows(0, rows::hasLiveRows);
  }

  /** A row is complete once its shard is read, so the limit can be applied on the way. */
  private void readEachShard(TableReader[] readers) {
    for (int i = 0; i < readers.length; i++) {
      addCompleteRows(readers[i], streamSeries(readers[i]));
      dropReader(readers, i);
      if (OrderedRows.exceedsJsonLimit(query, rows.size())) {
        return; // These rows are enough for the merge to refuse the query.
      }
    }
  }

  /** Each series is a row, so the limit is applied after each batch. */
  private void readCurrentRows(TableReader[] readers, RowKey rowKey) {
    RowOrder.Key timeKey = RowPage.findTimeOrder(query, rowKey);
    for (int i = 0; i < readers.length; i++) {
      TableReader reader = readers[i];
      if (timeKey == null) {
        reader.forEachSeriesBatch(filter, batch -> addCompleteRows(reader, batch));
      } else {
        RowPage page = new RowPage(reader, rowKey, query.limit());
        reader.forEachRowBatch(
            filter,
            timeKey.descending(),
            batch -> {
              addCompleteRows(reader, batch);
              return !page.isCompleteAfter(batch, rows.size());
            });
      }
      dropReader(readers, i);
      if (OrderedRows.exceedsJsonLimit(query, rows.size())) {
        return;
      }
    }
  }

  /** Makes a finished reader unreachable, so that it does not retain its table. */
  private void dropReader(TableReader[] readers, int index) {
    memory.removeReader(readers[index]);
    memory.releaseBuffers();
    readers[index] = null;
  }

  /** Reads the first rows by a measure, where each row is a series. */
  private void rankSeries(TableReader[] readers, RowOrder.Key measure) {
    if ((measure.descending() || SeriesRanking.supportsShardValues(readers, filter))
        && tryRankByBounds(readers, measure, Long.MAX_VALUE)) {
      return;
    }
    rows.retainRows(0, _ -> false);
    cutoffRow = -1;
    memory.releaseBuffers();
    SeriesPruner pruner = createPruner(measure);
    for (int i = 0; i < readers.length; i++) {
      TableReader reader = readers[i];
      addCandidateRows(
          reader, () -> pruner.findCandidates(reader, getThreshold(measure)), IntSet.of());
      dropReader(readers, i);
    }
  }

  private SeriesPruner createPruner(RowOrder.Key measure) {
    // A partition drops series only after they are selected.
    long limit = query.partition().isWhole() ? query.limit() : Long.MAX_VALUE;
    return new SeriesPruner(filter, measure.column().index(), measure.descending(), limit);
  }

  /**
   * Adds the first rows by a measure. Returns false if that exceeds {@code maxCost}, or needs more
   * memory or other extents than a scan, for which {@link Shard#loadPages} has fetched them.
   */
  private boolean tryRankByBounds(TableReader[] readers, RowOrder.Key measure, long maxCost) {
    try {
      return readers.length == 0 || tryAddRankedRows(readers, measure, maxCost);
    } catch (PageFaultException e) {
      throw e;
    } catch (MissingExtentException e) {
      return false;
    } catch (RequestException e) {
      if (!isMemoryRefusal(e)) {
        throw e;
      }
      return false;
    }
  }

  /**
   * The leaders of the rankings with the highest bounds set the cutoff; the other series of a
   * ranking are read only if their bound reaches it. The first pass over the leaders guesses a
   * threshold from the rankings' bounds, and the second is needed only if that was too high.
   */
  private boolean tryAddRankedRows(TableReader[] readers, RowOrder.Key measure, long maxCost) {
    RankingContext context =
        new RankingContext(readers[0], filter, measure.column().index(), maxCost);
    SeriesRanking[] rankings = SeriesRanking.createAll(readers, context);
    // An ascending order has no bounds, but still reads only the series with cells in its range.
    LongSupplier thresholds = () -> measure.descending() ? getThreshold(measure) : Long.MIN_VALUE;
    long guess =
        measure.descending() && query.limit() < rankings.length
            ? rankings[(int) query.limit()].findMaxBound() / 2
            : Long.MIN_VALUE;
    for (long minThreshold : new long[] {guess, Long.MIN_VALUE}) {
      for (SeriesRanking ranking : rankings) {
        if (ranking.tryListLeaders(Math.max(minThreshold, thresholds.getAsLong()))) {
          addRankedRows(
              ranking,
              () ->
                  ranking.takeLeaders(
                      Math.max(minThreshold, thresholds.getAsLong()), query.limit()));
        }
      }
    }
    SeriesPruner pruner = null;
    for (SeriesRanking ranking : rankings) {
      long threshold = thresholds.getAsLong();
      TableReader reader = ranking.reader();
      if (ranking.tryListCandidates(threshold)) {
        addRankedRows(ranking, () -> ranking.takeCandidates(thresholds.getAsLong(), query.limit()));
      } else if (context.tryChargeSeries(reader.estimateSeriesCount())) {
        SeriesPruner search = pruner == null ? createPruner(measure) : pruner;
        pruner = search;
        addCandidateRows(
            reader, () -> search.findCandidates(reader, threshold), ranking.getTakenSeries());
      }
      ranking.clearTerms();
    }
    return !context.isExhausted();
  }

  /** Adds the rows of {@code batches} up to the first null, and raises the cutoff after each. */
  private void addRankedRows(SeriesRanking ranking, Supplier<int @Nullable []> batches) {
    for (int[] series = batches.get(); series != null; series = batches.get()) {
      int oldRowCount = rows.size();
      addCompleteRows(ranking.reader(), series);
      if (rows.size() > oldRowCount
          && rows.size() >= query.limit()
          && query.limit() <= MAX_CHEAP_RANKING_LIMIT) {
        applyLimit();
      }
    }
    memory.releaseBuffers();
  }

  /**
   * Adds the rows of a ranking's candidates, except {@code excludedSeries}. If {@code search}
   * returns null or gets no memory for its buffers, all series are streamed instead.
   */
  private void addCandidateRows(
      TableReader reader, Supplier<int @Nullable []> search, IntSet excludedSeries) {
    int[] candidates = null;
    try {
      int[] found = search.get();
      memory.releaseBuffers();
      memory.reserveBuffer(found == null ? 0 : found.length * SeriesPruner.BYTES_PER_CANDIDATE);
      candidates = found;
    } catch (RequestException e) {
      if (!isMemoryRefusal(e)) {
        throw e;
      }
    }
    if (candidates == null) {
      reader.clearSelection();
      memory.releaseBuffers();
    }
    SeriesSource source = candidates == null ? streamSeries(reader) : splitSeries(candidates);
    source.forEachBatch(
        batch ->
            addCompleteRows(
                reader,
                Arrays.stream(batch).filter(index -> !excludedSeries.contains(index)).toArray()));
    reader.clearSelection();
    memory.releaseBuffers();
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
    limits.checkActive();
    if (series.length > 0) {
      reader.splitByKeyBytes(series, part -> addCompleteRows(reader, splitSeries(part)));
    }
  }

  private void addCompleteRows(TableReader reader, SeriesSource series) {
    int firstRow = rows.size();
    addRows(reader, series);
    if (cutoffRow >= 0) {
      rows.retainRows(
          firstRow, row -> new RowSorter(query.order()).compare(rows, row, rows, cutoffRow) < 0);
    }
    if (rows.size() - rows.size() / 4 > query.limit()) {
      applyLimit();
    } else if (cutoffRow >= 0) {
      compactSparseRows();
    }
  }

  private void applyLimit() {
    int[] order = new RowSorter(query.order()).sort(rows, query.limit(), limits);
    BitSet keptRows = new BitSet(rows.size());
    for (int row : order) {
      keptRows.set(row);
    }
    rows.retainRows(0, keptRows::get);
    cutoffRow = order.length == 0 ? -1 : keptRows.get(0, order[order.length - 1]).cardinality();
    compactSparseRows();
  }

  private void compactSparseRows() {
    if (rows.sizeBytes() > MAX_UNUSED_BYTES + rows.size() * MAX_BYTES_PER_KEPT_ROW) {
      rows.compact();
    }
  }

  /** Adds the rows of {@code series} that exist, apart from the rows that are already there. */
  void addRows(TableReader reader, int[] series) {
    addRows(reader, splitSeries(series));
  }

  private void addRows(TableReader reader, SeriesSource series) {
    int firstRow = rows.size();
    if (seriesLocal && !query.isByTime() && !combinesExtremes) {
      forEachBatch(reader, series, batch -> addTotalRows(reader, batch));
    } else if (seriesLocal && query.isByTime() && reader.hasOneTermPerCell()) {
      forEachBatch(reader, series, batch -> addCellRows(reader, batch));
      return;
    } else {
      aggregateSeries(reader, series, new Aggregator(rows, seriesLocal));
    }
    rows.retainRows(firstRow, rows::hasLiveRows);
  }

  /** Passes those of {@code series} that are in the query's partition. */
  private void forEachBatch(TableReader reader, SeriesSource series, Consumer<int[]> action) {
    series.forEachBatch(
        batch ->
            reader.splitByKeyBytes(
                batch,
                part -> {
                  limits.checkActive();
                  action.accept(
                      query.partition().isWhole()
                          ? part
                          : query.partition().filterSeries(reader, part, query));
                }));
  }

  private SeriesSource streamSeries(TableReader reader) {
    return action -> reader.forEachSeriesBatch(filter, action);
  }

  private static SeriesSource splitSeries(int[] series) {
    return action -> {
      for (int start = 0; start < series.length; start += SERIES_BATCH_SIZE) {
        action.accept(
            Arrays.copyOfRange(series, start, Math.min(series.length, start + SERIES_BATCH_SIZE)));
      }
    };
  }

  /** Adds one row for each series. */
  private void addTotalRows(TableReader reader, int[] series) {
    int firstKeyIndex = rows.addKeys(reader, series);

    int firstRow = rows.size();
    rows.reserve(series.length);
    for (int position = 0; position < series.length; position++) {
      rows.addRow(firstKeyIndex + position, 0);
    }
    int width = rows.accumulatorCount();
    reader.scan(
        series,
        false,
        (position, _, _, addends, shift) ->
            rows.sums().addAll((firstRow + position) * width, addends, 0, width, shift));
  }

  /** Adds one row for each cell. */
  private void addCellRows(TableReader reader, int[] series) {
    int firstKeyIndex = rows.addKeys(reader, series);

    reader.scan(
        series,
        true,
        query
            .partition()
            .filterTimes(
                query.view(),
                (position, startTime, slotMask, addends, _) ->
                    rows.addRows(firstKeyIndex + position, startTime, slotMask, addends)));
  }

  private void aggregateSeries(TableReader reader, SeriesSource series, Aggregator aggregator) {
    forEachBatch(reader, series, batch -> aggregateBatch(reader, batch, aggregator));
  }

  private void aggregateBatch(TableReader reader, int[] series, Aggregator aggregator) {
    int[] keyIndexes = findKeys(reader, series, aggregator);
    boolean byTime = query.isByTime();
    if (combinesExtremes) {
      CellReader.Target target =
          (position, time, sums, index) -> {
            if (query.partition().containsTime(time)) {
              rows.combineRow(
                  aggregator.findRow(keyIndexes[position], byTime ? time : 0), sums, index);
            }
          };
      new CellReader(query.view(), target).readCells(reader, series);
      return;
    }
    CellConsumer consumer =
        (position, startTime, slotMask, addends, shift) ->
            aggregator.addTerms(
                keyIndexes[position],
                byTime ? startTime : 0,
                byTime ? slotMask : 1,
                addends,
                shift);
    reader.scan(series, byTime, query.partition().filterTimes(query.view(), consumer));
  }

  private int[] findKeys(TableReader reader, int[] series, Aggregator aggregator) {
    int[] keyDimensions = query.keyDimensions();
    DimensionValue[] key = new DimensionValue[keyDimensions.length];
    DimensionValue[] values = new DimensionValue[Math.multiplyExact(series.length, key.length)];
    for (int i = 0; i < key.length; i++) {
      reader.copyValues(keyDimensions[i], series, values, i, key.length);
    }
    int[] keyIndexes = new int[series.length];
    for (int position = 0; position < series.length; position++) {
      System.arraycopy(values, position * key.length, key, 0, key.length);
      keyIndexes[position] = aggregator.findKey(key);
    }
    return keyIndexes;
  }
}
