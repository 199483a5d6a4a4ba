package io.snaproll.merge.index;

import java.util.Arrays;

/**
 * Points at one encoded entry in an array: the key and the value, each after its LEB128 length.
 * Overlays and run files share the encoding, so a flush or a compaction copies entries unchanged.
 * One thread owns a view and moves it from entry to entry.
 */
class EntryView {
  byte[] array = {};
  int offset;
  int keyOffset;
  int keyEnd;
  int valueOffset;
  int end;

  final void moveTo(byte[] newArray, int newOffset) {
    array = newArray;
    offset = newOffset;
    end = newOffset;
    keyOffset = skipField();
    keyEnd = end;
    valueOffset = skipField();
  }

  final long getKeyTag() {
    return IndexScan.computeKeyTag(array[keyOffset]);
  }

  final byte[] copyKey() {
    return Arrays.copyOfRange(array, keyOffset, keyEnd);
  }

  final byte[] copyValue() {
    return Arrays.copyOfRange(array, valueOffset, end);
  }

  /** Returns what {@link KeyIndex#getAll} sets in a batch of {@code batchSize} keys. */
  final byte[] copyBatchedValue(int batchSize) {
    int length = end - valueOffset;
    return batchSize > 1
            && length > KeyIndex.MAX_BATCHED_VALUE_BYTES
            && (long) length * batchSize > KeyIndex.MAX_SMALL_BATCH_BYTES
        ? KeyIndex.OMITTED_VALUE
        : copyValue();
  }

  final int compareKey(EntryView other) {
    return Arrays.compareUnsigned(
        array, keyOffset, keyEnd, other.array, other.keyOffset, other.keyEnd);
  }

  /** Advances {@link #end} past a length and its bytes, and returns the offset of the bytes. */
  private int skipField() {
    int position = end;
    int length = array[position++];
    if (length < 0) {
      length &= 0x7F;
      for (int shift = 7; array[position - 1] < 0; shift += 7) {
        length |= (array[position++] & 0x7F) << shift;
      }
    }
    end = position + length;
    return position;
  }
}
