package io.snaproll.cluster;

import static java.util.Objects.requireNonNull;

import io.snaproll.lake.CommitLog;
import io.snaproll.lake.CommitTimes;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Snapshot;
import io.snaproll.runtime.Environment;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.util.OptionalLong;

/**
 * The store's clock, as an offset from this node's monotonic clock. It has no time unless it agreed
 * with the log when the last entry before this process was written, so a store whose clock is wrong
 * all along, and a copy of a lake, have no effect. Thread-safe.
 */
final class StoreClock {
  /** After a suspend, a new reading arrives before the {@link StepFilter} follows the step. */
  private static final long READ_INTERVAL_MILLIS = 30_000;

  private final Environment environment;
  private final ObjectStore store;
  private volatile OptionalLong offsetMillis = OptionalLong.empty();

  /** Blocks for the first reading, which the node's first entry needs. */
  StoreClock(Environment environment, ObjectStore store, Snapshot latest) {
    this.environment = environment;
    this.store = store;
    long startMillis = environment.monotonicMillis();
    try {
      ObjectStore.Times times = store.readTimes(CommitLog.getDefiningKey(latest.id()));
      if (times != null
          && Math.abs(times.modifiedMillis() - latest.commitTimeMillis())
              <= CommitTimes.MAX_SLIP_MILLIS) {
        recordReading(times, startMillis);
      }
    } catch (IOException _) {
      // A restored lake lacks the entry, and the node's other requests report any other cause.
    }
  }

  void start() {
    if (offsetMillis.isPresent()) {
      environment.repeat(
          READ_INTERVAL_MILLIS, environment.createExecutor("store-clock", 1), this::refresh);
    }
  }

  /** Returns the store's time at a monotonic time of this node. */
  OptionalLong findTime(long monotonicMillis) {
    OptionalLong offset = offsetMillis;
    return offset.isEmpty() ? offset : OptionalLong.of(monotonicMillis + offset.getAsLong());
  }

  private void refresh() {
    long startMillis = environment.monotonicMillis();
    try {
      recordReading(requireNonNull(store.readTimes(Lake.CONFIG_KEY)), startMillis);
    } catch (IOException _) {
      // The previous reading continues by the monotonic clock.
    }
  }

  /** A slow reading could make a right clock look wrong. */
  private void recordReading(ObjectStore.Times times, long startMillis) {
    long endMillis = environment.monotonicMillis();
    if (endMillis - startMillis <= CommitTimes.MAX_SLIP_MILLIS) {
      offsetMillis = OptionalLong.of(times.currentMillis() - (startMillis + endMillis) / 2);
    }
  }
}
