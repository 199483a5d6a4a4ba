package io.snaproll.query.coordinate;

import io.snaproll.query.Query;
import io.snaproll.query.QueryResult;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * The formatted results of popular cheap queries. A result is found only at its own snapshot, so no
 * answer is staler for it. The cache is direct-mapped, and admits a query the second time in a row
 * that it misses its slot at one snapshot, because a copy costs nearly as much as an execution.
 * Threads share it without synchronization: entries are immutable, and a lost update costs one
 * execution.
 */
final class ResultCache {
  private static final int SLOT_COUNT = 2_048;
  private static final int MAX_ROW_COUNT = 512;
  private static final int MAX_JSON_BYTES = 48 * 1024;
  private static final int MAX_KEY_LENGTH = 1_024;

  private record Entry(long snapshotId, String key, QueryResult result) {}

  private final @Nullable Entry[] entries = new Entry[SLOT_COUNT];

  /**
   * For each slot, the tag of the query that missed it last, and then that of its entry, so that a
   * miss loads no other cache line.
   */
  private final int[] tags = new int[2 * SLOT_COUNT];

  @Nullable QueryResult find(Query query, long snapshotId) {
    String key = query.cacheKey();
    int slot = getSlot(key);
    Entry entry = tags[2 * slot + 1] == computeTag(key, snapshotId) ? entries[slot] : null;
    return entry != null && entry.snapshotId() == snapshotId && entry.key().equals(key)
        ? entry.result()
        : null;
  }

  /** Offers the result of a query that {@link #find} missed. */
  void offer(Query query, long snapshotId, QueryResult result) {
    String key = query.cacheKey();
    int slot = getSlot(key);
    int tag = computeTag(key, snapshotId);
    if (tags[2 * slot] != tag) {
      tags[2 * slot] = tag;
    } else if (result.rowCount() <= MAX_ROW_COUNT
        && result.estimateJsonBytes() <= MAX_JSON_BYTES
        && key.length() <= MAX_KEY_LENGTH) {
      result.retainJson();
      entries[slot] = new Entry(snapshotId, key, result);
      tags[2 * slot + 1] = tag;
    }
  }

  private static int computeTag(String key, long snapshotId) {
    return key.hashCode() + (int) snapshotId;
  }

  private static int getSlot(String key) {
    return HashCommon.mix(key.hashCode()) & (SLOT_COUNT - 1);
  }
}
