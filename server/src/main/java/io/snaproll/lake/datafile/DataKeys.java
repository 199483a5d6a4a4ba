package io.snaproll.lake.datafile;

import io.snaproll.lake.SnapshotKeys;
import io.snaproll.schema.Table;
import io.snaproll.store.ObjectStore;
import java.util.HexFormat;

/**
 * The keys of the objects that log entries reference. Each name starts with the base snapshot id of
 * the proposal that may commit it, which is what lets cleanup tell an orphan from a file in flight.
 */
public final class DataKeys {
  public static final String PREFIX = ObjectStore.WRITE_ONCE_PREFIX;

  private DataKeys() {}

  static String formatSmall(Table table, long baseSnapshotId, long randomId) {
    return PREFIX + table.name() + "/small/" + formatName(baseSnapshotId, randomId) + ".parquet";
  }

  static String formatPacked(Table table, int level, long baseSnapshotId, long randomId) {
    String name = formatName(baseSnapshotId, randomId);
    return PREFIX + table.name() + "/packed/" + level + "/" + name + ".parquet";
  }

  /** No table name starts with an underscore. */
  static String formatPackIndex(int level, long baseSnapshotId, long randomId) {
    return PREFIX + "_index/" + level + "/" + formatName(baseSnapshotId, randomId);
  }

  private static String formatName(long baseSnapshotId, long randomId) {
    return SnapshotKeys.format(baseSnapshotId) + "-" + HexFormat.of().toHexDigits(randomId);
  }
}
