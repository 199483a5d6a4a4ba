package io.snaproll.rollup;

import io.snaproll.change.ChangeReader;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The change records of one snapshot, ordered by shard and view. Any thread may read it. */
final class ChangeIndex {
  private static final int BATCH_SIZE = 64;
  private static final int ESTIMATED_RECORD_BYTES = 20;

  // The fields of an entry. A list is the entries of one shard and view.
  private static final int LIST = 0;
  private static final int KEY_HASH = 1;
  private static final int ARRAY_INDEX = 2;
  private static final int RECORD_OFFSET = 3;
  private static final int ENTRY_LENGTH = 4;

  private final int viewCount;
  private final List<byte[]> changes;

  /** By list, its start in {@code orderedEntries}; the last element is the end of all. */
  private final int[] listStarts;

  private final int[] orderedEntries;
  private int[] entries;

  /** Skips the records of the shards that are null in {@code shardsById}. */
  ChangeIndex(List<byte[]> changes, @Nullable Shard[] shardsById, int viewCount) {
    this.viewCount = viewCount;
    this.changes = changes;
    listStarts = new int[shardsById.length * viewCount + 1];
    long byteCount = 0;
    for (byte[] array : changes) {
      byteCount += array.length;
    }
    entries =
        new int[(int) Math.min(byteCount / ESTIMATED_RECORD_BYTES + 1, 1 << 14) * ENTRY_LENGTH];
    int entry = 0;
    for (int i = 0; i < changes.size(); i++) {
      ChangeReader reader = new ChangeReader(changes.get(i));
      while (reader.nextRecord()) {
        if (shardsById[reader.shardId()] != null) {
          addEntry(entry, i, reader);
          entry += ENTRY_LENGTH;
        }
      }
    }
    orderedEntries = new int[entry / ENTRY_LENGTH];
    for (int list = 1; list < listStarts.length; list++) {
      listStarts[list] += listStarts[list - 1];
    }
    for (int i = 0; i < entry; i += ENTRY_LENGTH) {
      orderedEntries[--listStarts[entries[i + LIST]]] = i;
    }
  }

  int recordCount() {
    return orderedEntries.length;
  }

  /** Returns the cursors that one thread needs for {@link #passChanges}. */
  ChangeReader[] openReaders() {
    return changes.stream().map(ChangeReader::new).toArray(ChangeReader[]::new);
  }

  boolean hasChanges(int shardId, int viewId) {
    int list = shardId * viewCount + viewId;
    return listStarts[list] < listStarts[list + 1];
  }

  /**
   * Passes the records in batches, so that the cache misses of their bytes and of their dictionary
   * lookups overlap.
   */
  void passChanges(int shardId, int viewId, ChangeReader[] readers, TableWriter writer) {
    SeriesDictionary dictionary = writer.table().dictionary();
    int list = shardId * viewCount + viewId;
    for (int start = listStarts[list]; start < listStarts[list + 1]; start += BATCH_SIZE) {
      int end = Math.min(listStarts[list + 1], start + BATCH_SIZE);
      long bits = 0;
      for (int i = start; i < end; i++) {
        int entry = orderedEntries[i];
        bits |= readers[entries[entry + ARRAY_INDEX]].array()[entries[entry + RECORD_OFFSET]];
      }
      for (int i = start; i < end; i++) {
        bits |= dictionary.prefetchKey(entries[orderedEntries[i] + KEY_HASH]);
      }
      writer.keepPrefetchedBits(bits);
      for (int i = start; i < end; i++) {
        int entry = orderedEntries[i];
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
    entries[entry + LIST] = list;
    entries[entry + KEY_HASH] =
        SeriesDictionary.hashKey(reader.array(), reader.seriesKeyOffset(), keyLength);
    entries[entry + ARRAY_INDEX] = arrayIndex;
    entries[entry + RECORD_OFFSET] = reader.recordOffset();
    listStarts[list]++;
  }
}
