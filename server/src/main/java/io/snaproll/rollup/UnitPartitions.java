package io.snaproll.rollup;

import io.snaproll.change.DimensionValue;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Numbers the units of a view for all its shards. A <em>partition</em> is the series of one unit;
 * {@link SeriesBounds} keeps partitions apart, because a ranking compares the sums of one unit. The
 * units beyond the first {@link #SHARED_PARTITION} share one partition. Thread-safe.
 */
final class UnitPartitions {
  private static final int SHARED_PARTITION = 255;

  /** All shards use this instance of the value, which therefore stays in the CPU caches. */
  record Unit(DimensionValue value, int partition) {}

  private final Map<DimensionValue, Unit> units = new ConcurrentHashMap<>();

  Unit internUnit(DimensionValue value) {
    Unit unit = units.get(value);
    return unit != null ? unit : addUnit(value);
  }

  /** Returns the partition of a unit; an unknown unit has no series in it. */
  int getPartition(DimensionValue value) {
    Unit unit = units.get(value);
    return unit == null ? SHARED_PARTITION : unit.partition;
  }

  /** Returns a number that is above every partition in use. */
  int countPartitions() {
    return units.size() + 1;
  }

  private synchronized Unit addUnit(DimensionValue value) {
    if (units.size() < SHARED_PARTITION) {
      units.putIfAbsent(value, new Unit(value, units.size()));
    }
    return units.getOrDefault(value, new Unit(value, SHARED_PARTITION));
  }
}
