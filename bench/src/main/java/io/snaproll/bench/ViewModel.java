package io.snaproll.bench;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The expected groups of one view. Every row adds a positive number to the first stored value, so a
 * group exists exactly while that is positive. Groups are indexed by day, since every tile has a
 * range of days. With a {@link DenseHistory}, the stored measures are differences from it.
 * Concurrent reads are safe while nothing is added.
 */
final class ViewModel {
  private static final GroupTable NO_GROUPS = new GroupTable();

  private final View view;
  private final Int2ObjectOpenHashMap<GroupTable> groupsByDay = new Int2ObjectOpenHashMap<>();
  private final List<DenseHistory> denseHistories = new ArrayList<>();

  ViewModel(View view) {
    this.view = view;
  }

  String getName() {
    return view.toString();
  }

  boolean hasSellers() {
    return view.hasSellers();
  }

  List<Dimension> getDimensions() {
    return view.dimensions;
  }

  List<String> getColumnNames(List<Dimension> groupBy) {
    return listColumnNames(groupBy, view.measureNames);
  }

  static List<String> listColumnNames(List<Dimension> groupBy, List<String> measureNames) {
    return Stream.concat(groupBy.stream().map(Dimension::getColumnName), measureNames.stream())
        .toList();
  }

  void addDenseHistory(DenseHistory history) {
    denseHistories.add(history);
  }

  boolean hasDenseHistory() {
    return !denseHistories.isEmpty();
  }

  /** The keys for {@link Aggregation#includeStoredGroup}, in ascending order. */
  long[] listStoredKeys() {
    long[] keys = groupsByDay.values().stream().flatMapToLong(GroupTable::streamKeys).toArray();
    Arrays.parallelSort(keys);
    return keys;
  }

  void addToGroup(long key, long... measures) {
    groupsByDay
        .computeIfAbsent(Dimension.DAY.unpack(key), _ -> new GroupTable())
        .addToGroup(key, measures);
  }

  /** Returns 0 for an absent group. */
  long getStoredValue(long key, int valueIndex) {
    return getGroups(Dimension.DAY.unpack(key)).getSum(key, valueIndex);
  }

  void readStoredGroups(int firstDay, int lastDay, DenseHistory.GroupConsumer consumer) {
    for (int day = firstDay; day <= lastDay; day++) {
      getGroups(day).readGroups(consumer);
    }
  }

  /** Sums the groups of {@code tile}. A tile of a measure that is no sum keeps each group apart. */
  List<List<@Nullable Object>> computeRows(Tile tile) {
    Aggregation aggregation = startAggregation(tile.type().getGroupBy());
    if (tile.type().getTopRowCount() > 0) {
      aggregation.includeRankedGroups(tile);
      return aggregation.toTopRows(tile.type().getTopRowCount());
    }
    if (tile.sellerIds().length == 0) {
      aggregation.includeDayTotals(tile.firstDay(), tile.lastDay());
    }
    for (int sellerId : tile.sellerIds()) {
      aggregation.includeSeller(sellerId, tile.firstDay(), tile.lastDay());
    }
    return aggregation.toRows();
  }

  private GroupTable getGroups(int day) {
    return groupsByDay.getOrDefault(day, NO_GROUPS);
  }

  /** Starts a query that sums over the dimensions that are not in {@code groupBy}. */
  Aggregation startAggregation(List<Dimension> groupBy) {
    return new Aggregation(groupBy);
  }

  /** The running sums of one query. */
  final class Aggregation {
    private final List<Dimension> groupBy;
    private final long keyMask;
    private final GroupTable sums = new GroupTable();

    private Aggregation(List<Dimension> groupBy) {
      this.groupBy = groupBy;
      keyMask = Dimension.combineMasks(groupBy);
    }

    /** Includes the groups of one seller, in a view without products. */
    void includeSeller(int sellerId, int firstDay, int lastDay) {
      includeDenseGroups(sellerId, firstDay, lastDay);
      int maxReason = view.dimensions.contains(Dimension.REASON) ? Orders.REFUND_REASONS.size() : 0;
      for (int day = firstDay; day <= lastDay; day++) {
        for (int currency = 0; currency < Marketplace.CURRENCIES.size(); currency++) {
          for (int reason = 0; reason <= maxReason; reason++) {
            includeStoredGroup(
                Dimension.packKey(sellerId, day, currency) | Dimension.REASON.pack(reason));
          }
        }
      }
    }

    /** Includes all sellers, in a query that does not group by seller. */
    void includeDayTotals(int firstDay, int lastDay) {
      readStoredGroups(firstDay, lastDay, this::addGroup);
      for (int day = firstDay; day <= lastDay; day++) {
        for (DenseHistory history : denseHistories) {
          history.readDayTotals(day, this::addGroup);
        }
      }
    }

    /** Includes one currency of one seller or of all, in a query that does not group by day. */
    private void includeRankedGroups(Tile tile) {
      int[] sellerIds = tile.sellerIds();
      DenseHistory.GroupConsumer filter =
          (key, measures) -> {
            if (Dimension.CURRENCY.unpack(key) == tile.currency()
                && (sellerIds.length == 0 || Dimension.SELLER.unpack(key) == sellerIds[0])) {
              addGroup(key, measures);
            }
          };
      denseHistories.forEach(
          history -> history.readSellerTotals(tile.firstDay(), tile.lastDay(), filter));
      readStoredGroups(tile.firstDay(), tile.lastDay(), filter);
    }

    void includeDenseGroups(int sellerId, int firstDay, int lastDay) {
      denseHistories.forEach(
          history -> history.readGroups(sellerId, firstDay, lastDay, this::addGroup));
    }

    void includeStoredGroup(long key) {
      getGroups(Dimension.DAY.unpack(key)).readGroup(key, this::addGroup);
    }

    /** Returns the rows in the API's default order. */
    List<List<@Nullable Object>> toRows() {
      return streamRows().toList();
    }

    Stream<List<@Nullable Object>> streamRows() {
      return streamKeys().mapToObj(this::toRow);
    }

    /** Returns the rows with the highest last measure. Ties are in the default order. */
    List<List<@Nullable Object>> toTopRows(int rowCount) {
      int measureIndex = view.measureNames.size() - 1;
      long[] keys = streamKeys().toArray();
      long[] negatedSums =
          Arrays.stream(keys).map(key -> -sums.getSum(key, measureIndex)).toArray();
      LongArrays.radixSort(negatedSums, keys);
      return Arrays.stream(keys).limit(rowCount).mapToObj(this::toRow).toList();
    }

    private LongStream streamKeys() {
      return sums.streamKeys().filter(key -> sums.getSum(key, 0) != 0).sorted();
    }

    private List<@Nullable Object> toRow(long key) {
      List<@Nullable Object> row = new ArrayList<>();
      groupBy.forEach(dimension -> row.add(dimension.getValue(key)));
      row.addAll(view.computeMeasures(sums.getSums(key)));
      return row;
    }

    private void addGroup(long key, long[] measures) {
      sums.addToGroup(key & keyMask, measures);
    }
  }
}
