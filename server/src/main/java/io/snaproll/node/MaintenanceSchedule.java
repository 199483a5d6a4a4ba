package io.snaproll.node;

import io.snaproll.lake.maintenance.Maintenance;
import java.time.Duration;
import java.time.format.DateTimeParseException;

/** When a node does its background work. A key bucket splits above {@code maxBucketBytes}. */
public record MaintenanceSchedule(
    long maintenanceIntervalMillis, long checkpointIntervalMillis, long maxBucketBytes) {
  private static final String INTERVAL_PROPERTY = "snaproll.maintenance.interval";
  private static final long DEFAULT_CHECKPOINT_INTERVAL_MILLIS = 30_000;
  private static final String MAX_BUCKET_BYTES_PROPERTY = "snaproll.bucket.max.bytes";

  /** Each half fits the largest run, so one compaction removes the other half. */
  private static final long DEFAULT_MAX_BUCKET_BYTES = 320L << 30;

  public MaintenanceSchedule(long maintenanceIntervalMillis, long checkpointIntervalMillis) {
    this(maintenanceIntervalMillis, checkpointIntervalMillis, DEFAULT_MAX_BUCKET_BYTES);
  }

  /** Returns the defaults, which tests reduce through system properties. */
  public static MaintenanceSchedule load() {
    return new MaintenanceSchedule(
        readIntervalMillis(Maintenance.DEFAULT_INTERVAL_MILLIS),
        readIntervalMillis(DEFAULT_CHECKPOINT_INTERVAL_MILLIS),
        Long.getLong(MAX_BUCKET_BYTES_PROPERTY, DEFAULT_MAX_BUCKET_BYTES));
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
