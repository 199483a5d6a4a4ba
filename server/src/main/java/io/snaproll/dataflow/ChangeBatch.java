package io.snaproll.dataflow;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.snaproll.change.Accumulators;
import io.snaproll.change.EncodedRow;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the changes of one arrangement, and returns them by key, in the order of their first
 * occurrence. It sums those of equal rows, so an amendment that leaves the arranged columns alone
 * costs nothing further. One thread at a time uses it.
 */
final class ChangeBatch {
  /** Bounds the pages that are in memory at once. */
  private static final int MAX_SLICE_ROW_COUNT = 128;

  private static final int MAX_SLICE_BYTES = 64 << 10;
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final int NONE = -1;

  // The fields of an entry, which stands for one change.
  private static final int ARRAY_INDEX = 0;
  private static final int KEY_OFFSET = 1;
  private static final int ROW_OFFSET = 2;
  private static final int NEXT_ROW = 3;
  private static final int NEXT_DUPLICATE = 4;

  /** {@link #NONE} unless the entry is the first of its key. */
  private static final int LAST_ROW = 5;

  private static final int ENTRY_LENGTH = 6;

  private final List<byte[]> arrays;
  private int[] entries;
  private int entriesEnd;
  private boolean isLinked;
  private int currentKey = -ENTRY_LENGTH;
  private int nextRow = NONE;

  /** {@code arrays} has the bytes of the changes. */
  ChangeBatch(List<byte[]> arrays, int expectedCount) {
    this.arrays = arrays;
    entries = new int[expectedCount * ENTRY_LENGTH];
  }

  /** The root key starts at {@code keyOffset}, and the row follows it. */
  void addChange(int arrayIndex, int keyOffset, int rowOffset) {
    entries = IntArrays.grow(entries, entriesEnd + ENTRY_LENGTH);
    entries[entriesEnd + ARRAY_INDEX] = arrayIndex;
    entries[entriesEnd + KEY_OFFSET] = keyOffset;
    entries[entriesEnd + ROW_OFFSET] = rowOffset;
    entries[entriesEnd + NEXT_ROW] = NONE;
    entries[entriesEnd + NEXT_DUPLICATE] = NONE;
    entries[entriesEnd + LAST_ROW] = NONE;
    entriesEnd += ENTRY_LENGTH;
  }

  int countChanges() {
    return entriesEnd / ENTRY_LENGTH;
  }

  boolean isExhausted() {
    return currentKey >= entriesEnd;
  }

  /** Removes a bounded number of rows, possibly none. No change may be added afterwards. */
  List<KeyChanges> takeSlice(RowTree.Layout layout, Accumulators sums) {
    if (!isLinked) {
      linkEntries();
      isLinked = true;
    }
    List<KeyChanges> slice = new ArrayList<>(Math.min(MAX_SLICE_ROW_COUNT, countChanges()));
    KeyChanges key = null;
    for (int count = 0, bytes = 0; count < MAX_SLICE_ROW_COUNT && bytes < MAX_SLICE_BYTES; ) {
      if (nextRow == NONE) {
        key = null;
        if (!advanceKey()) {
          break;
        }
      }
      EncodedRow change = sumDuplicates(nextRow, sums);
      if (change != null) {
        if (key == null) {
          key = new KeyChanges(new RowTree(layout, copyKey(currentKey)));
          slice.add(key);
        }
        key.changes.add(change);
        bytes += key.tree.rootKey.length + change.countBytes();
        count++;
      }
      nextRow = entries[nextRow + NEXT_ROW];
    }
    return slice;
  }

  private boolean advanceKey() {
    do {
      currentKey += ENTRY_LENGTH;
    } while (currentKey < entriesEnd && entries[currentKey + LAST_ROW] == NONE);
    nextRow = currentKey;
    return currentKey < entriesEnd;
  }

  private @Nullable EncodedRow sumDuplicates(int entry, Accumulators sums) {
    EncodedRow first = getRow(entry);
    if (entries[entry + NEXT_DUPLICATE] == NONE) {
      return first;
    }
    sums.setSums(first);
    for (int i = entries[entry + NEXT_DUPLICATE]; i != NONE; i = entries[i + NEXT_DUPLICATE]) {
      sums.addSums(getRow(i));
    }
    return sums.createRow(first);
  }

  /** A slot has a hash in its high half, and an entry plus 1 or else 0. */
  private void linkEntries() {
    int slotCount = 4 * Integer.highestOneBit(entriesEnd / ENTRY_LENGTH);
    long[] keySlots = new long[slotCount];
    long[] rowSlots = new long[slotCount];
    for (int entry = 0; entry < entriesEnd; entry += ENTRY_LENGTH) {
      int first = findOrInsert(keySlots, entry, false);
      if (first == entry) {
        entries[entry + LAST_ROW] = entry;
        continue;
      }
      // A key's first row enters the table with its second, which most keys lack.
      if (entries[first + LAST_ROW] == first) {
        var _ = findOrInsert(rowSlots, first, true);
      }
      int equal = findOrInsert(rowSlots, entry, true);
      if (equal == entry) {
        entries[entries[first + LAST_ROW] + NEXT_ROW] = entry;
        entries[first + LAST_ROW] = entry;
      } else {
        entries[entry + NEXT_DUPLICATE] = entries[equal + NEXT_DUPLICATE];
        entries[equal + NEXT_DUPLICATE] = entry;
      }
    }
  }

  /** Returns the first entry with an equal key, and if {@code includesValues}, equal values. */
  private int findOrInsert(long[] slots, int entry, boolean includesValues) {
    byte[] array = getArray(entry);
    int offset = entries[entry + KEY_OFFSET];
    long hash = HASHER.hashBytesToLong(array, offset, entries[entry + ROW_OFFSET] - offset);
    if (includesValues) {
      EncodedRow row = new EncodedRow(array, entries[entry + ROW_OFFSET]);
      hash = 31 * hash + HASHER.hashBytesToLong(array, row.valuesOffset, row.countValueBytes());
    }
    long tag = hash << Integer.SIZE;
    for (int i = (int) (hash >>> Integer.SIZE); ; i++) {
      long slot = slots[i & (slots.length - 1)];
      int other = (int) slot - 1;
      if (slot == 0) {
        slots[i & (slots.length - 1)] = tag | (entry + 1);
        return entry;
      }
      if ((slot ^ tag) >>> Integer.SIZE == 0
          && hasEqualKey(entry, other)
          && (!includesValues || getRow(entry).compareValues(getRow(other)) == 0)) {
        return other;
      }
    }
  }

  private boolean hasEqualKey(int entry, int other) {
    return Arrays.equals(
        getArray(entry),
        entries[entry + KEY_OFFSET],
        entries[entry + ROW_OFFSET],
        getArray(other),
        entries[other + KEY_OFFSET],
        entries[other + ROW_OFFSET]);
  }

  private byte[] copyKey(int entry) {
    return Arrays.copyOfRange(
        getArray(entry), entries[entry + KEY_OFFSET], entries[entry + ROW_OFFSET]);
  }

  private EncodedRow getRow(int entry) {
    return new EncodedRow(getArray(entry), entries[entry + ROW_OFFSET]);
  }

  private byte[] getArray(int entry) {
    return arrays.get(entries[entry + ARRAY_INDEX]);
  }
}
