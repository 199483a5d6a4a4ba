package io.snaproll.bench;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The expected groups of one view. The first measure counts rows, and a group exists exactly while
 * it is positive. Groups are indexed by day, since every tile has a range of days. Not thread-safe.
 */
final class ViewModel {
  private final String name;
  private final List<Dimension> dimensions;
  private final List<String> measureNames;
  private final Int2ObjectOpenHashMap<Long2ObjectMap<long[]>> groupsByDay =
      new Int2ObjectOpenHashMap<>();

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

  void addToGroup(long key, long... measures) {
    Long2ObjectMap<long[]> groups =
        groupsByDay.computeIfAbsent(Dimension.DAY.unpack(key), _ -> new Long2ObjectOpenHashMap<>());
    if (addMeasures(groups, key, measures)[0] == 0) {
      groups.remove(key);
    }
  }

  /** Starts a query that sums over the dimensions that are not in {@code groupBy}. */
  Aggregation startAggregation(List<Dimension> groupBy) {
    return new Aggregation(groupBy);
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

    void includeGroup(long key) {
      long[] measures = getGroups(Dimension.DAY.unpack(key)).get(key);
      if (measures != null) {
        addMeasures(sums, key & keyMask, measures);
      }
    }

    void includeDay(int day, LongPredicate keyFilter) {
      for (Long2ObjectMap.Entry<long[]> group : Long2ObjectMaps.fastIterable(getGroups(day))) {
        if (keyFilter.test(group.getLongKey())) {
          addMeasures(sums, group.getLongKey() & keyMask, group.getValue());
        }
      }
    }

    void includeAllDays(LongPredicate keyFilter) {
      for (int day : groupsByDay.keySet().toIntArray()) {
        includeDay(day, keyFilter);
      }
    }

    /** Returns the rows in the API's default order. */
    List<List<@Nullable Object>> toRows() {
      long[] keys = sums.keySet().toLongArray();
      Arrays.sort(keys);
      List<List<@Nullable Object>> rows = new ArrayList<>(keys.length);
      for (long key : keys) {
        List<@Nullable Object> row = new ArrayList<>();
        groupBy.forEach(dimension -> row.add(dimension.getValue(key)));
        for (long sum : sums.get(key)) {
          row.add(sum);
        }
        rows.add(row);
      }
      return rows;
    }

    private Long2ObjectMap<long[]> getGroups(int day) {
      return groupsByDay.getOrDefault(day, Long2ObjectMaps.emptyMap());
    }
  }
}
