package io.snaproll.merge.index;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import java.util.Arrays;

/**
 * The keys of the entries that a bucket has only during a view's backfill: a prefix, the view's id
 * and further numbers.
 */
public final class BackfillKeys {
  /** No row's key starts with a zero byte, and no number is encoded as the two other bytes. */
  private static final byte[] PREFIX = {0, (byte) 0x80, 0};

  private BackfillKeys() {}

  public static KeyBatch createPositionKey(int viewId) {
    return createKey(viewId);
  }

  /** The bucket's id keeps a bucket that a split adds from reading the sums of its parent. */
  public static KeyBatch createNodeKey(int viewId, int bucketId, int nodeId, int entryIndex) {
    return createKey(viewId, bucketId, nodeId, entryIndex);
  }

  /** Returns -1 if the entry's key is not of this class. */
  static int findViewId(EntryView entry) {
    int prefixEnd = entry.keyOffset + PREFIX.length;
    if (entry.array[entry.keyOffset] != 0
        || prefixEnd >= entry.keyEnd
        || !Arrays.equals(entry.array, entry.keyOffset, prefixEnd, PREFIX, 0, PREFIX.length)) {
      return -1;
    }
    ByteReader reader = new ByteReader(entry.array);
    reader.seek(prefixEnd);
    return reader.readUnsignedInt();
  }

  private static KeyBatch createKey(int viewId, int... numbers) {
    ByteWriter writer = new ByteWriter();
    writer.writeRaw(PREFIX, 0, PREFIX.length);
    writer.writeUnsigned(viewId);
    for (int number : numbers) {
      writer.writeUnsigned(number);
    }
    return KeyBatch.of(writer.toByteArray());
  }
}
