package io.snaproll.bench;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The expected groups of one view. The first measure counts rows, and a group exists exactly while
 * it is positive. Groups are indexed by day, since every tile has a range of days. With a {@link
 * DenseHistory}, the stored measures are differences from it. Concurrent reads are safe while
 * nothing is added.
 */
final class ViewModel {
  private final String name;
  private final List<Dimension> dimensions;
  private final List<String> measureNames;
  private final Int2ObjectOpenHashMap<Long2ObjectMap<long[]>> groupsByDay =
      new Int2ObjectOpenHashMap<>();
  private final List<DenseHistory> denseHistories = new ArrayList<>();

  ViewModel(String name, List<Dimension> dimensions, List<String> measureNames) {
    this.name = name;
    this.dimensions = dimensions;
    this.measureNames = measureNames;
  }

  String getName() {
    return name;
  }

  List<Dimension> getDimensions() {
    return dimensions;
  }

  List<String> getColumnNames(List<Dimension> groupBy) {
    return listColumnNames(groupBy, measureNames);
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
    long[] keys =
        groupsByDay.values().stream()
            .flatMapToLong(groups -> groups.keySet().longStream())
            .toArray();
    Arrays.parallelSort(keys);
    return keys;
  }

  void addToGroup(long key, long... measures) {
    Long2ObjectMap<long[]> groups =
        groupsByDay.computeIfAbsent(Dimension.DAY.unpack(key), _ -> new Long2ObjectOpenHashMap<>());
    if (isZero(addMeasures(groups, key, measures))) {
      groups.remove(key);
    }
  }

  /** Starts a query that sums over the dimensions that are not in {@code groupBy}. */
  Aggregation startAggregation(List<Dimension> groupBy) {
    return new Aggregation(groupBy);
  }

  private static boolean isZero(long[] measures) {
    for (long measure : measures) {
      if (measure != 0) {
        return false;
      }
    }
    return true;
  }

  private static long[] addMeasures(Long2ObjectMap<long[]> groups, long key, long[] measures) {
    long[] sums = groups.get(key);
    if (sums == null) {
      sums = new long[measures.length];
      groups.put(key, sums);
    }
    for (int index = 0; index < sums.length; index++) {
      sums[index] = Math.addExact(sums[index], measures[index]);
    }
    return sums;
  }

  /** The running sums of one query. */
  final class Aggregation {
    private final List<Dimension> groupBy;
    private final long keyMask;
    private final Long2ObjectMap<long[]> sums = new Long2ObjectOpenHashMap<>();

    private Aggregation(List<Dimension> groupBy) {
      this.groupBy = groupBy;
      keyMask = Dimension.combineMasks(groupBy);
    }

    /** Includes the groups of one seller, in a view whose last dimension is the currency. */
    void includeSeller(int sellerId, int firstDay, int lastDay) {
      includeDenseGroups(sellerId, firstDay, lastDay);
      for (int day = firstDay; day <= lastDay; day++) {
        for (int currency = 0; currency < Marketplace.CURRENCIES.size(); currency++) {
          includeStoredGroup(Dimension.packKey(sellerId, day, currency));
        }
      }
    }

    /** Includes all sellers, in a query that does not group by seller. */
    void includeDayTotals(int firstDay, int lastDay) {
      for (int day = firstDay; day <= lastDay; day++) {
        includeStoredDay(day, this::addGroup);
        for (DenseHistory history : denseHistories) {
          history.readDayTotals(day, this::addGroup);
        }
      }
    }

    /** Includes all sellers in one currency, in a query that does not group by day. */
    void includeSellerTotals(int firstDay, int lastDay, int currency) {
      DenseHistory.GroupConsumer filter =
          (key, measures) -> {
            if (Dimension.CURRENCY.unpack(key) == currency) {
              addGroup(key, measures);
            }
          };
      denseHistories.forEach(history -> history.readSellerTotals(firstDay, lastDay, filter));
      for (int day = firstDay; day <= lastDay; day++) {
        includeStoredDay(day, filter);
      }
    }

    void includeDenseGroups(int sellerId, int firstDay, int lastDay) {
      denseHistories.forEach(
          history -> history.readGroups(sellerId, firstDay, lastDay, this::addGroup));
    }

    void includeStoredGroup(long key) {
      long[] measures = getGroups(Dimension.DAY.unpack(key)).get(key);
      if (measures != null) {
        addGroup(key, measures);
      }
    }

    /** Returns the rows in the API's default order. */
    List<List<@Nullable Object>> toRows() {
      return streamKeys().mapToObj(this::toRow).toList();
    }

    /** Returns the rows with the highest last measure. Ties are in the default order. */
    List<List<@Nullable Object>> toTopRows(int rowCount) {
      int measureIndex = measureNames.size() - 1;
      long[] keys = streamKeys().toArray();
      long[] negatedSums = Arrays.stream(keys).map(key -> -sums.get(key)[measureIndex]).toArray();
      LongArrays.radixSort(negatedSums, keys);
      return Arrays.stream(keys).limit(rowCount).mapToObj(this::toRow).toList();
    }

    private LongStream streamKeys() {
      return sums.keySet().longStream().filter(key -> sums.get(key)[0] != 0).sorted();
    }

    private List<@Nullable Object> toRow(long key) {
      List<@Nullable Object> row = new ArrayList<>();
      groupBy.forEach(dimension -> row.add(dimension.getValue(key)));
      for (long sum : sums.get(key)) {
        row.add(sum);
      }
      return row;
    }

    private void includeStoredDay(int day, DenseHistory.GroupConsumer consumer) {
      for (Long2ObjectMap.Entry<long[]> group : Long2ObjectMaps.fastIterable(getGroups(day))) {
        consumer.acceptGroup(group.getLongKey(), group.getValue());
      }
    }

    private void addGroup(long key, long[] measures) {
      addMeasures(sums, key & keyMask, measures);
    }

    private Long2ObjectMap<long[]> getGroups(int day) {
      return groupsByDay.getOrDefault(day, Long2ObjectMaps.emptyMap());
    }
  }
}
