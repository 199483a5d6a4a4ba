package io.snaproll.rollup;

import static io.snaproll.change.Changes.NULL_TIME;

import com.google.common.base.Suppliers;
import com.google.common.collect.MapMaker;
import io.snaproll.schema.RowKey;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The shape of a table. A view has two: one with every dimension, and one of totals, with the
 * {@link TotalsDimensions}.
 *
 * @param seriesDimensions the indexes of the dimensions that identify a series: all but the time
 * @param emptyTable stands for this table in every shard until its first change, and never changes
 */
record TableLayout(
    View view,
    boolean totals,
    int[] seriesDimensions,
    int accumulatorCount,
    long bucketWidth,
    UnitPartitions units,
    Supplier<Table> emptyTable) {
  static final int TABLES_PER_VIEW = 2;

  private static final Map<Key, TableLayout> LAYOUTS = new MapMaker().weakValues().makeMap();

  private record Key(View view, boolean totals) {}

  /** Returns the one instance that the tables of all shards share. */
  static TableLayout of(View view, boolean totals) {
    return LAYOUTS.computeIfAbsent(new Key(view, totals), _ -> create(view, totals));
  }

  static List<TableLayout> listLayouts(Schema schema) {
    return schema.views().stream()
        .flatMap(view -> Stream.of(of(view, false), of(view, true)))
        .toList();
  }

  private static TableLayout create(View view, boolean totals) {
    int[] seriesDimensions =
        IntStream.range(0, view.storedDimensions().size())
            .filter(i -> i != view.timeDimensionIndex())
            .filter(i -> !totals || TotalsDimensions.contains(view, i))
            .toArray();
    return new TableLayout(
        view,
        totals,
        seriesDimensions,
        view.accumulatorCount(),
        view.timeBucketWidth(),
        new UnitPartitions(),
        Suppliers.memoize(() -> Table.createEmpty(of(view, totals), 0)));
  }

  /** Numbers the tables of a shard, in memory and in segments. */
  static int computeTableId(View view, boolean totals) {
    return TABLES_PER_VIEW * view.id() + (totals ? 1 : 0);
  }

  int tableId() {
    return computeTableId(view, totals);
  }

  /** Returns the index of the unit dimension, or -1 unless it identifies a series. */
  int findUnitDimension() {
    int index = view.unitDimensionIndex();
    return index == view.timeDimensionIndex() || (totals && index == view.shardDimensionIndex())
        ? -1
        : index;
  }

  /** Returns the dimension by which the current rows of one shard value are stored, or -1. */
  int findRowTimeDimension() {
    RowKey rowKey = view.findRowKey();
    return rowKey == null || totals ? -1 : rowKey.timeIndex();
  }

  /** Returns whether a query can rank the series of one shard value by more than their unit. */
  boolean ranksWithinShardValues() {
    for (int dimension : seriesDimensions) {
      if (dimension < view.dimensions().size()
          && dimension != view.shardDimensionIndex()
          && dimension != view.unitDimensionIndex()) {
        return !totals && view.findRowKey() == null;
      }
    }
    return false;
  }

  /** Returns the start of the page of {@code time}. */
  long computeStartTime(long time) {
    return time - computeSlot(time) * bucketWidth;
  }

  long computeTime(long startTime, int slot) {
    return startTime + slot * bucketWidth;
  }

  /**
   * Returns the slot of {@code time} in the page that starts {@code slot * bucketWidth} earlier.
   * Times that are not a whole number of buckets apart are therefore in different pages.
   */
  int computeSlot(long time) {
    long bucket = bucketWidth == 1 ? time : Math.floorDiv(time, bucketWidth);
    return time == NULL_TIME ? 0 : (int) bucket & (Blocks.SLOT_COUNT - 1);
  }
}
