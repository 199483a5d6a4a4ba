package io.snaproll.rollup;

import io.snaproll.change.Changes;
import io.snaproll.change.DimensionValue;
import io.snaproll.change.ViewError;
import io.snaproll.common.ByteWriter;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.schema.Column;
import io.snaproll.schema.ValueText;
import io.snaproll.schema.View;
import io.snaproll.schema.ViewPlan;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * The errors of one table at one snapshot. Immutable.
 *
 * <p>Each count is the row count of a cell at a <em>reserved time</em>, which precedes every real
 * one, in the series whose dimensions are all NULL. Checkpoints, totals and old snapshots therefore
 * have them as they have any cell, and a table that never had an error shows it by the start time
 * of its first page. Only a read of a table with failed rows looks for them in its cells.
 *
 * @param failedRowCount the sum of the cells' {@link View#errorCountIndex} accumulators
 * @param failedShardValueCount of {@link ViewError#RANK_LIMIT_OF_SHARD_VALUE}, in all shards
 */
record ErrorCounts(
    long failedRowCount,
    long overflowCount,
    long joinBudgetCount,
    long restatingCount,
    long rankLimitCount,
    long failedShardValueCount) {
  static final ErrorCounts NONE = new ErrorCounts(0, 0, 0, 0, 0, 0);

  /** The reserved time of {@link #failedRowCount}; those of the {@link ViewError}s follow it. */
  static final long FAILED_ROWS_TIME = 2 * TimeRanges.MIN_TIME;

  private static final DimensionFilter IS_NULL =
      new DimensionFilter.ValueList(new DimensionValue[] {DimensionValue.NULL});

  static long computeReservedTime(long viewErrorId) {
    return FAILED_ROWS_TIME + 1 + viewErrorId;
  }

  static byte[] encodeSeriesKey(TableLayout layout) {
    ByteWriter key = new ByteWriter();
    for (int i = 0; i < layout.seriesDimensions().length; i++) {
      DimensionValue.NULL.write(key);
    }
    return key.toByteArray();
  }

  /** Selects the cells of the counts. */
  static SeriesFilter createFilter(TableLayout layout) {
    @Nullable DimensionFilter[] filters =
        new DimensionFilter[layout.view().storedDimensions().size()];
    for (int dimension : layout.seriesDimensions()) {
      filters[dimension] = IS_NULL;
    }
    return new SeriesFilter(layout.view(), layout.totals(), filters, TimeRanges.RESERVED);
  }

  /** Reads the counts of the table that {@code reader} has opened in {@code shard}. */
  static ErrorCounts read(Shard shard, TableReader reader) {
    TableLayout layout = reader.layout();
    if (layout.view().errorCountIndex() < 0 || !reader.hasReservedPages()) {
      return NONE;
    }
    SeriesFilter filter = createFilter(layout);
    TableReader reserved =
        shard.openReader(
            layout.view(),
            layout.totals(),
            filter.timeRanges(),
            reader.getHeapReader().snapshotId());
    DimensionValue value = filter.indexedDimension() < 0 ? null : DimensionValue.NULL;
    int[] series =
        Objects.requireNonNull(reserved.trySelectSeries(filter, value, Integer.MAX_VALUE));
    Long2LongAVLTreeMap counts = sumByTime(reserved, reserved.retainMatches(series, filter), 0);
    return new ErrorCounts(
        counts.get(FAILED_ROWS_TIME),
        counts.get(computeReservedTime(ViewError.OVERFLOW.id())),
        counts.get(computeReservedTime(ViewError.JOIN_BUDGET.id())),
        counts.get(computeReservedTime(ViewError.RESTATING.id())),
        counts.get(computeReservedTime(ViewError.RANK_LIMIT.id())),
        counts.get(computeReservedTime(ViewError.RANK_LIMIT_OF_SHARD_VALUE.id())));
  }

  /**
   * Returns if the view has no view-wide error, and {@code filter} admits no failed shard value.
   *
   * @throws RequestException VIEW_FAILED, VIEW_RESTATING or VIEW_OVERFLOW
   */
  void checkView(Shard shard, SeriesFilter filter, long snapshotId) {
    View view = filter.view();
    if (joinBudgetCount != 0) {
      throw new RequestException(
          ErrorCode.VIEW_FAILED,
          ("view=%s has failed by snapshot=%d: a join of many rows to many rows exceeded its budget"
               + " of pairs; replace the view with REFRESH MATERIALIZED VIEW, and send fewer rows"
               + " of one key in a request")
              .formatted(view.name(), snapshotId));
    }
    if (restatingCount != 0) {
      throw new RequestException(
          ErrorCode.VIEW_RESTATING,
          ("view=%s has no exact value at snapshot=%d: a change exceeded its restatement_budget,"
                  + " and the rows that join it are being recomputed; read a later snapshot")
              .formatted(view.name(), snapshotId));
    }
    if (rankLimitCount != 0
        || (failedShardValueCount != 0 && admitsFailedShardValue(shard, filter, snapshotId))) {
      throw new RequestException(
          ErrorCode.VIEW_OVERFLOW,
          ("view=%s has no exact value at snapshot=%d: a partition of a window function has over %d"
               + " ranked rows; replace the view, and bound the rank in an enclosing query, as in"
               + " WHERE rank <= 10; if that many rows tie, order by more values, or use"
               + " ROW_NUMBER")
              .formatted(view.name(), snapshotId, ViewPlan.Rank.DEFAULT_MAX_ROW_COUNT));
    }
    if (overflowCount != 0) {
      throw new RequestException(
          ErrorCode.VIEW_OVERFLOW,
          ("view=%s has no exact value at snapshot=%d: a condition, a join key or a dimension"
                  + " overflowed in a row, whose group is therefore unknown; amend or delete that"
                  + " row")
              .formatted(view.name(), snapshotId));
    }
  }

  /** Selects the counts of the shard values that {@code filter} admits; null if it admits all. */
  static @Nullable SeriesFilter findShardValueFilter(SeriesFilter filter) {
    int dimension = filter.view().shardDimensionIndex();
    if (filter.filters()[dimension] == null || filter.totals()) {
      return null;
    }
    @Nullable DimensionFilter[] filters = new DimensionFilter[filter.filters().length];
    filters[dimension] = filter.filters()[dimension];
    return new SeriesFilter(filter.view(), false, filters, TimeRanges.RESERVED);
  }

  private static boolean admitsFailedShardValue(Shard shard, SeriesFilter filter, long snapshotId) {
    SeriesFilter counts = findShardValueFilter(filter);
    if (counts == null) {
      return true;
    }
    TableReader reader = shard.openReader(filter.view(), false, counts.timeRanges(), snapshotId);
    return sumByTime(reader, reader.selectSeries(counts), 0).get(Changes.FAILED_SHARD_VALUE_TIME)
        != 0;
  }

  /**
   * Returns if no cell of {@code series}, within the reader's time ranges, has a failed row.
   *
   * @throws RequestException VIEW_OVERFLOW, which names only dimensions of a cell that was selected
   */
  static void checkCells(TableReader reader, int[] series) {
    View view = reader.layout().view();
    long[] counts = new long[series.length];
    reader.scan(
        series,
        false,
        (position, _, _, addends, shift) ->
            counts[position] += addends[view.errorCountIndex()] << shift);
    for (int position = 0; position < series.length; position++) {
      if (counts[position] != 0) {
        throw new RequestException(
            ErrorCode.VIEW_OVERFLOW,
            ("view=%s has no exact value at snapshot=%d: a measure overflowed in a row of the group"
                    + " (%s); amend or delete that row, or exclude the group with a filter")
                .formatted(
                    view.name(),
                    reader.getHeapReader().snapshotId(),
                    describeFailedCell(reader, new int[] {series[position]})));
      }
    }
  }

  private static String describeFailedCell(TableReader reader, int[] oneSeries) {
    View view = reader.layout().view();
    StringJoiner description = new StringJoiner(", ");
    DimensionValue[] value = new DimensionValue[1];
    for (int i = 0; i < view.dimensions().size(); i++) {
      if (i == view.timeDimensionIndex()) {
        Long2LongAVLTreeMap counts = sumByTime(reader, oneSeries, view.errorCountIndex());
        counts.values().removeIf(count -> count == 0);
        long time = counts.firstLongKey();
        value[0] = time == Changes.NULL_TIME ? DimensionValue.NULL : DimensionValue.ofNumber(time);
      } else if (reader.layout().totals() && !TotalsDimensions.contains(view, i)) {
        continue;
      } else {
        reader.copyValues(i, oneSeries, value, 0, 1);
      }
      Column dimension = view.dimensions().get(i);
      description.add(dimension.name() + "=" + formatValue(dimension, value[0]));
    }
    return description.toString();
  }

  private static String formatValue(Column dimension, DimensionValue value) {
    if (value.isNull()) {
      return "NULL";
    }
    return dimension.type().isVarchar()
        ? ValueText.quote(new String(value.text(), StandardCharsets.UTF_8))
        : ValueText.format(dimension.type(), value.number());
  }

  private static Long2LongAVLTreeMap sumByTime(
      TableReader reader, int[] series, int accumulatorIndex) {
    TableLayout layout = reader.layout();
    Long2LongAVLTreeMap sums = new Long2LongAVLTreeMap();
    reader.scan(
        series,
        true,
        (_, startTime, slotMask, addends, shift) -> {
          int index = accumulatorIndex;
          for (int slots = slotMask; slots != 0; slots &= slots - 1) {
            long time = layout.computeTime(startTime, Integer.numberOfTrailingZeros(slots));
            sums.addTo(time, addends[index] << shift);
            index += layout.accumulatorCount();
          }
        });
    return sums;
  }
}
