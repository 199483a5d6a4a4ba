package io.snaproll.node;

import io.snaproll.lake.maintenance.Maintenance;
import java.time.Duration;
import java.time.format.DateTimeParseException;

/** How often a node does its background work. */
public record MaintenanceSchedule(long maintenanceIntervalMillis, long checkpointIntervalMillis) {
  private static final String INTERVAL_PROPERTY = "snaproll.maintenance.interval";
  private static final long DEFAULT_CHECKPOINT_INTERVAL_MILLIS = 30_000;

  /** Returns the defaults, whose intervals tests shorten through a system property. */
  public static MaintenanceSchedule load() {
    return new MaintenanceSchedule(
        readIntervalMillis(Maintenance.DEFAULT_INTERVAL_MILLIS),
        readIntervalMillis(DEFAULT_CHECKPOINT_INTERVAL_MILLIS));
  }

  private static long readIntervalMillis(long defaultMillis) {
    String value = System.getProperty(INTERVAL_PROPERTY);
    try {
      return value == null ? defaultMillis : Math.max(1, Duration.parse("PT" + value).toMillis());
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          INTERVAL_PROPERTY + "=" + value + " is not a duration like 2s", e);
    }
  }
}
