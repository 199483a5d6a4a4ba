package io.snaproll.merge.index;

import static java.util.Objects.requireNonNull;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.common.ScratchFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that are not yet in the key index. They live for seconds, so an object for each would be
 * copied by every young collection; instead they are entries in one append-only array, behind a
 * hash table with linear probing. One thread at a time calls its methods; once the writes have
 * stopped, another may run a cursor.
 *
 * <p>The entries of a large snapshot move to a file; see {@link #spill} and {@link #moveToRun}. If
 * it cannot be read, a method throws {@link UncheckedIOException}.
 */
public final class Overlay {
  private static final int MIN_SLOT_COUNT = 16;
  private static final int PREFETCH_ENTRY_COUNT = 128;
  private static final int SLOT_BYTES_PER_ENTRY = 3 * Long.BYTES;

  /** Most entries take one read of this size. */
  private static final int SPILL_READ_BYTES = 512;

  /** The entries from {@link #spilledBytes} on. Offset 0 is reserved. */
  private ByteWriter entries = new ByteWriter();

  private @Nullable ScratchFile spillFile;
  private int spilledBytes;
  private final SpilledRuns spilledRuns = new SpilledRuns();
  private long spilledRunBytes;

  private @Nullable Overlay companion;

  private final EntryView entry = new EntryView();

  /**
   * A slot is the key's rank in the high half and its entry's offset, or 0 if free. Probing starts
   * in proportion to the rank, so the table is almost in index order.
   */
  private long[] slots = new long[MIN_SLOT_COUNT];

  private int entryCount;

  public Overlay() {
    entries.writeByte(0);
  }

  /** Returns an empty overlay: this one, unless its arrays are far larger than its last content. */
  public Overlay recycle() {
    if (spillFile != null || spilledRunBytes > 0 || entries.size() < entries.array().length / 8) {
      return new Overlay();
    }
    entries.clear();
    entries.writeByte(0);
    Arrays.fill(slots, 0);
    entryCount = 0;
    companion = null;
    return this;
  }

  /**
   * Returns an overlay for keys that this one never has, which is found, counted and written as a
   * part of this one. It can {@link #moveToRun} while offsets of this one are in use.
   */
  public Overlay getCompanion() {
    if (companion == null) {
      companion = new Overlay();
    }
    return companion;
  }

  /** Moves the entries from the heap to a file in {@code directory}. Their offsets stay valid. */
  public void spill(Path directory) throws IOException {
    if (spillFile == null) {
      spillFile = new ScratchFile(directory);
    }
    var _ = spillFile.append(entries);
    spilledBytes = getEndOffset();
    entries = new ByteWriter();
  }

  /**
   * Moves the entries and their slots to a run in {@code directory}, so that their number has no
   * limit. Only {@link #getAll} and the index's write find them afterwards.
   */
  public void moveToRun(Path directory) throws IOException {
    spilledRuns.addEntries(openCursor(RankRange.ALL), entryCount, getEndOffset() - 1L, directory);
    spilledRunBytes = spilledRuns.getEntryBytes();
    entries = new ByteWriter();
    entries.writeByte(0);
    slots = new long[MIN_SLOT_COUNT];
    entryCount = 0;
  }

  /** Deletes the overlay's files, if it has any. No entry may be read afterwards. */
  public void deleteSpillFile() {
    spilledRuns.close();
    if (companion != null) {
      companion.deleteSpillFile();
    }
    if (spillFile != null) {
      spillFile.close();
    }
  }

  /** Counts overwritten entries too. Returns 0 only if the overlay is empty. */
  public long estimateSizeBytes() {
    return getEntryBytes() + (long) entryCount * SLOT_BYTES_PER_ENTRY;
  }

  /** Omits the companion. */
  public long estimateHeapBytes() {
    return entries.size() + (long) entryCount * SLOT_BYTES_PER_ENTRY;
  }

  /** Returns the offset of a key's entry, or 0 if it has none. A later entry has a higher one. */
  public int findOffset(KeyBatch keys, int keyIndex) {
    return (int) slots[findSlotIndex(keys, keyIndex)];
  }

  /** Returns the offset that the next entry gets. */
  public int getEndOffset() {
    return Math.addExact(spilledBytes, entries.size());
  }

  public byte[] getValue(int offset) {
    moveView(entry, offset);
    return entry.copyValue();
  }

  /** Like {@link KeyIndex#getAll}. */
  public void getAll(KeyBatch keys, int firstKeyIndex, byte[] @Nullable [] values) {
    long bits = 0;
    for (int i = 0; i < values.length; i++) {
      bits |= slots[computeStartIndex(EntryCursor.getRank(keys.getHash(firstKeyIndex + i)))];
    }
    for (int i = 0; i < values.length && spilledBytes == 0; i++) {
      long rank = EntryCursor.getRank(keys.getHash(firstKeyIndex + i));
      long slot = slots[computeStartIndex(rank)];
      bits |= entries.array()[getRank(slot) == rank ? (int) slot : 0];
    }
    Prefetch.consume(bits);
    for (int i = 0; i < values.length; i++) {
      if (values[i] == null && findOffset(keys, firstKeyIndex + i) != 0) {
        values[i] = entry.copyBatchedValue(values.length);
      }
    }
    try {
      spilledRuns.getAll(keys, firstKeyIndex, values);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (companion != null) {
      companion.getAll(keys, firstKeyIndex, values);
    }
  }

  public void put(KeyBatch keys, int keyIndex, ByteWriter value) {
    appendEntry(findSlotIndex(keys, keyIndex), keys, keyIndex, value.array(), value.size());
  }

  /** Like {@link #put}, but overwrites a value of equal length, whose offset then stays. */
  public void replace(KeyBatch keys, int keyIndex, byte[] value) {
    int slotIndex = findSlotIndex(keys, keyIndex);
    if (slots[slotIndex] != 0
        && spillFile == null
        && entry.end - entry.valueOffset == value.length) {
      System.arraycopy(value, 0, entry.array, entry.valueOffset, value.length);
    } else {
      appendEntry(slotIndex, keys, keyIndex, value, value.length);
    }
  }

  private void appendEntry(int slotIndex, KeyBatch keys, int keyIndex, byte[] value, int length) {
    boolean isNew = slots[slotIndex] == 0;
    slots[slotIndex] = (keys.getHash(keyIndex) << Integer.SIZE) | getEndOffset();
    keys.writeKey(keyIndex, entries);
    entries.writeUnsigned(length);
    entries.writeRaw(value, 0, length);
    if (isNew && ++entryCount > slots.length / 2) {
      growSlots();
    }
  }

  public int getEntryCount() {
    return entryCount;
  }

  long getEntryBytes() {
    return getEndOffset()
        - 1L
        + spilledRunBytes
        + (companion == null ? 0 : companion.getEntryBytes());
  }

  /** Returns an upper bound that includes the entries of {@link #moveToRun}. */
  long estimateTotalEntryCount() {
    return entryCount
        + spilledRuns.countEntries()
        + (companion == null ? 0 : companion.estimateTotalEntryCount());
  }

  /** Appends each key with its newest value. */
  void writeEntries(RunWriter writer) throws IOException {
    Compaction.mergeCursors(openCursors(), _ -> true, writer);
  }

  /** Returns cursors of all entries, newest first. */
  List<EntryCursor> openCursors() {
    List<EntryCursor> cursors = new ArrayList<>(List.of(openCursor(RankRange.ALL)));
    cursors.addAll(spilledRuns.openCursors());
    if (companion != null) {
      cursors.addAll(companion.openCursors());
    }
    return cursors;
  }

  /** Omits the companion, the entries of {@link #moveToRun}, and those that are put later. */
  EntryCursor openCursor(RankRange range) {
    long[] sorted = sortSlots(range);
    return new EntryCursor() {
      private int nextIndex;

      @Override
      boolean advance() {
        if (nextIndex == sorted.length) {
          return false;
        }
        if (nextIndex % PREFETCH_ENTRY_COUNT == 0 && spilledBytes == 0) {
          prefetchEntries(sorted, nextIndex);
        }
        moveView(this, (int) sorted[nextIndex++]);
        hashKey();
        return true;
      }
    };
  }

  private void moveView(EntryView view, int offset) {
    if (offset >= spilledBytes) {
      view.moveTo(entries.array(), offset - spilledBytes);
    } else {
      view.moveTo(readSpilledEntry(offset), 0);
    }
  }

  /** Returns an array that starts with the entry. */
  private byte[] readSpilledEntry(int offset) {
    ByteReader reader = new ByteReader(readSpilledBytes(offset, SPILL_READ_BYTES));
    int keyEnd = reader.readUnsignedInt() + reader.position();
    if (keyEnd + Long.BYTES > SPILL_READ_BYTES) {
      reader = new ByteReader(readSpilledBytes(offset, keyEnd + Long.BYTES));
    }
    reader.seek(keyEnd);
    int end = reader.readUnsignedInt() + reader.position();
    return end <= reader.array().length ? reader.array() : readSpilledBytes(offset, end);
  }

  private byte[] readSpilledBytes(int offset, int maxLength) {
    try {
      return requireNonNull(spillFile).read(offset, Math.min(maxLength, spilledBytes - offset));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Loads both ends of a typical entry, which may be in two cache lines. */
  private void prefetchEntries(long[] sorted, int firstIndex) {
    byte[] array = entries.array();
    int meanLength = entries.size() / entryCount;
    long bits = 0;
    for (int i = firstIndex; i < Math.min(sorted.length, firstIndex + PREFETCH_ENTRY_COUNT); i++) {
      int offset = (int) sorted[i];
      bits |= array[offset] | array[offset + Math.min(meanLength, array.length - 1 - offset)];
    }
    Prefetch.consume(bits);
  }

  /** An insertion sort, which moves a slot no further than its probe did. */
  private long[] sortSlots(RankRange range) {
    long[] sorted = new long[entryCount + 1];
    int count = 0;
    for (long slot : slots) {
      sorted[count] = slot;
      count += slot != 0 && range.containsRank(getRank(slot)) ? 1 : 0;
    }
    for (int i = 1; i < count; i++) {
      long slot = sorted[i];
      int index = i;
      for (; index > 0 && precedes(slot, sorted[index - 1]); index--) {
        sorted[index] = sorted[index - 1];
      }
      sorted[index] = slot;
    }
    return Arrays.copyOf(sorted, count);
  }

  private boolean precedes(long slot, long otherSlot) {
    if (getRank(slot) != getRank(otherSlot)) {
      return getRank(slot) < getRank(otherSlot);
    }
    EntryView first = new EntryView();
    EntryView second = new EntryView();
    moveView(first, (int) slot);
    moveView(second, (int) otherSlot);
    return first.compareKey(second) < 0;
  }

  /** Returns the key's slot, leaving {@link #entry} on it, or the free slot that it would take. */
  private int findSlotIndex(KeyBatch keys, int keyIndex) {
    long rank = EntryCursor.getRank(keys.getHash(keyIndex));
    for (int index = computeStartIndex(rank); ; index = (index + 1) & (slots.length - 1)) {
      long slot = slots[index];
      if (slot == 0) {
        return index;
      }
      if (getRank(slot) == rank) {
        moveView(entry, (int) slot);
        if (keys.matches(keyIndex, entry)) {
          return index;
        }
      }
    }
  }

  private void growSlots() {
    long[] oldSlots = slots;
    slots = new long[oldSlots.length * 2];
    for (long slot : oldSlots) {
      if (slot != 0) {
        int index = computeStartIndex(getRank(slot));
        while (slots[index] != 0) {
          index = (index + 1) & (slots.length - 1);
        }
        slots[index] = slot;
      }
    }
  }

  private int computeStartIndex(long rank) {
    return (int) ((rank * slots.length) >>> Integer.SIZE);
  }

  private static long getRank(long slot) {
    return slot >>> Integer.SIZE;
  }
}
