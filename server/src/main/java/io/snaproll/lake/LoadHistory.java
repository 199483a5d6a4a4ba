package io.snaproll.lake;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the log records about file loads besides their cursors, from feature level 3. The field
 * names are part of the lake format.
 *
 * @param onlyWriters by table id, the cursor of the load that has written all of the table's events
 *     since that load's last start
 * @param expiredNames a Bloom filter of the load cursors that were removed, in Guava's serial form;
 *     null if none was
 * @param upgradeTimeMillis when the lake reached feature level 3; null if it had no load by then
 * @param unrecordedExpiryMillis the same time if cursors may have been removed before, which left
 *     no name in the filter; otherwise null
 */
@SuppressWarnings("ArrayRecordComponent")
public record LoadHistory(
    Map<Integer, String> onlyWriters,
    byte @Nullable [] expiredNames,
    @Nullable Long upgradeTimeMillis,
    @Nullable Long unrecordedExpiryMillis) {
  /** Begins a position at which a load has no rows yet. */
  public static final String START_PREFIX = "0-";

  static final int MIN_FEATURE_LEVEL = 3;
  static final LoadHistory EMPTY = new LoadHistory(Map.of(), null, null, null);
}
