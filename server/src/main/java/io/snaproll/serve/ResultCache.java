package io.snaproll.serve;

import io.snaproll.query.Query;
import io.snaproll.query.QueryResult;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * The formatted results of popular cheap queries. A result is found only at its own snapshot, so no
 * answer is staler for it. The cache is direct-mapped, and admits a query the second time in a row
 * that it misses its slot, so that rare queries are not copied. Threads share it without
 * synchronization: entries are immutable, and a lost update costs one execution.
 */
final class ResultCache {
  private static final int SLOT_COUNT = 2_048;
  private static final int MAX_ROW_COUNT = 512;
  private static final int MAX_KEY_LENGTH = 1_024;

  private record Entry(int keyHash, long snapshotId, String key, QueryResult result) {}

  private final @Nullable Entry[] entries = new Entry[SLOT_COUNT];
  private final int[] missedKeyHashes = new int[SLOT_COUNT];

  @Nullable QueryResult find(Query query, long snapshotId) {
    String key = query.cacheKey();
    Entry entry = entries[getSlot(key)];
    return entry != null
            && entry.snapshotId() == snapshotId
            && entry.keyHash() == key.hashCode()
            && entry.key().equals(key)
        ? entry.result()
        : null;
  }

  /** Offers the result of a query that {@link #find} missed. */
  void offer(Query query, long snapshotId, QueryResult result) {
    String key = query.cacheKey();
    int slot = getSlot(key);
    if (missedKeyHashes[slot] != key.hashCode()) {
      missedKeyHashes[slot] = key.hashCode();
    } else if (result.rowCount() <= MAX_ROW_COUNT && key.length() <= MAX_KEY_LENGTH) {
      result.retainJson();
      entries[slot] = new Entry(key.hashCode(), snapshotId, key, result);
    }
  }

  private static int getSlot(String key) {
    return HashCommon.mix(key.hashCode()) & (SLOT_COUNT - 1);
  }
}
