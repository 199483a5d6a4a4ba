package io.snaproll.lake.iceberg;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Iterables;
import io.snaproll.lake.iceberg.DayFile.Day;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The days of a table at one snapshot. Instances share their equal ranges of days, so the tags of a
 * table take heap for the days in which they differ, and a reference for each other range.
 * Immutable.
 */
public record Days(List<List<Day>> ranges) implements Iterable<Day> {
  private static final int RANGE_DAY_COUNT = 128;
  private static final Interner<Day> DAYS = Interners.newWeakInterner();
  private static final Interner<List<Day>> RANGES = Interners.newWeakInterner();

  /** {@code days} are in ascending order, with the rows without a time last. */
  public static Days copyOf(List<Day> days) {
    return new Days(
        days.stream()
            .map(DAYS::intern)
            .collect(
                Collectors.groupingBy(Days::getRangeIndex, LinkedHashMap::new, Collectors.toList()))
            .values()
            .stream()
            .map(range -> RANGES.intern(List.copyOf(range)))
            .toList());
  }

  private static int getRangeIndex(Day day) {
    Integer epochDay = day.epochDay();
    return epochDay == null ? Integer.MAX_VALUE : Math.floorDiv(epochDay, RANGE_DAY_COUNT);
  }

  @Override
  public Iterator<Day> iterator() {
    return Iterables.concat(ranges).iterator();
  }
}
