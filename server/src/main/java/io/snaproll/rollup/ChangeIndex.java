package io.snaproll.rollup;

import io.snaproll.change.ChangeReader;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The change records of one snapshot, in a linked list for each shard and view. Any thread may read
 * it.
 */
final class ChangeIndex {
  private static final int BATCH_SIZE = 64;
  private static final int ESTIMATED_RECORD_BYTES = 20;

  // The fields of an entry. Entries start at ENTRY_LENGTH, so that 0 ends a list.
  private static final int NEXT = 0;
  private static final int KEY_HASH = 1;
  private static final int ARRAY_INDEX = 2;
  private static final int RECORD_OFFSET = 3;
  private static final int ENTRY_LENGTH = 4;

  private final int viewCount;
  private final List<byte[]> changes;
  private final int recordCount;
  private final int[] firstEntries;
  private int[] entries;

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
  private long prefetchedBits;

  /** Skips the records of the shards that are null in {@code shardsById}. */
  ChangeIndex(List<byte[]> changes, @Nullable Shard[] shardsById, int viewCount) {
    this.viewCount = viewCount;
    this.changes = changes;
    firstEntries = new int[shardsById.length * viewCount];
    long byteCount = 0;
    for (byte[] array : changes) {
      byteCount += array.length;
    }
    entries =
        new int[(int) Math.min(byteCount / ESTIMATED_RECORD_BYTES + 1, 1 << 14) * ENTRY_LENGTH];
    int entry = ENTRY_LENGTH;
    for (int i = 0; i < changes.size(); i++) {
      ChangeReader reader = new ChangeReader(changes.get(i));
      while (reader.nextRecord()) {
        if (shardsById[reader.shardId()] != null) {
          addEntry(entry, i, reader);
          entry += ENTRY_LENGTH;
        }
      }
    }
    recordCount = entry / ENTRY_LENGTH - 1;
  }

  int recordCount() {
    return recordCount;
  }

  /** Returns the cursors that one thread needs for {@link #passChanges}. */
  ChangeReader[] openReaders() {
    return changes.stream().map(ChangeReader::new).toArray(ChangeReader[]::new);
  }

  boolean hasChanges(int shardId, int viewId) {
    return firstEntries[shardId * viewCount + viewId] != 0;
  }

  /**
   * Passes the records in batches, so that the cache misses of their dictionary lookups overlap.
   */
  void passChanges(int shardId, int viewId, ChangeReader[] readers, TableWriter writer) {
    SeriesDictionary dictionary = writer.table().dictionary();
    for (int entry = firstEntries[shardId * viewCount + viewId]; entry != 0; ) {
      long bits = 0;
      int end = entry;
      for (int count = 0; count < BATCH_SIZE && end != 0; count++, end = entries[end + NEXT]) {
        bits |= dictionary.prefetchKey(entries[end + KEY_HASH]);
      }
      prefetchedBits = bits;
      for (; entry != end; entry = entries[entry + NEXT]) {
        ChangeReader reader = readers[entries[entry + ARRAY_INDEX]];
        reader.seekRecord(entries[entry + RECORD_OFFSET]);
        writer.addChange(reader, entries[entry + KEY_HASH]);
      }
    }
  }

  private void addEntry(int entry, int arrayIndex, ChangeReader reader) {
    entries = IntArrays.grow(entries, Math.addExact(entry, ENTRY_LENGTH));
    int list = reader.shardId() * viewCount + reader.viewId();
    int keyLength = reader.readSeriesKey();
    entries[entry + NEXT] = firstEntries[list];
    entries[entry + KEY_HASH] =
        SeriesDictionary.hashKey(reader.array(), reader.seriesKeyOffset(), keyLength);
    entries[entry + ARRAY_INDEX] = arrayIndex;
    entries[entry + RECORD_OFFSET] = reader.recordOffset();
    firstEntries[list] = entry;
  }
}
