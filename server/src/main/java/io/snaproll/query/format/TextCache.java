package io.snaproll.query.format;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A direct-mapped cache of short texts. An entry is a tag and three words, which are quicker to
 * copy than an array; the last byte is the text's length. One thread owns it.
 */
public final class TextCache {
  /** The number of bytes that are accessed from the start of a text. */
  static final int ACCESSED_LENGTH = 3 * Long.BYTES;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int ENTRY_LENGTH = 4;
  private static final int LENGTH_SHIFT = Long.SIZE - Byte.SIZE;

  private final long[] entries;

  /** {@code capacity} is a power of two. */
  public TextCache(int capacity) {
    entries = new long[capacity * ENTRY_LENGTH];
  }

  /**
   * Writes the text of {@code tag} and returns its end, which is {@code offset} if it is absent.
   */
  public int tryWrite(int slot, long tag, byte[] target, int offset) {
    int index = (slot * ENTRY_LENGTH) & (entries.length - 1);
    long lastWord = entries[index + 3];
    if (entries[index] != tag) {
      return offset;
    }
    WORDS.set(target, offset + 2 * Long.BYTES, lastWord);
    WORDS.set(target, offset + Long.BYTES, entries[index + 2]);
    WORDS.set(target, offset, entries[index + 1]);
    return offset + (int) (lastWord >>> LENGTH_SHIFT);
  }

  void clear() {
    Arrays.fill(entries, 0);
  }

  /** Stores the text from {@code start} up to {@code end}, unless it is too long. */
  public void store(int slot, long tag, byte[] source, int start, int end) {
    if (end - start < ACCESSED_LENGTH) {
      int index = (slot * ENTRY_LENGTH) & (entries.length - 1);
      long lastWord = (long) WORDS.get(source, start + 2 * Long.BYTES);
      entries[index] = tag;
      entries[index + 1] = (long) WORDS.get(source, start);
      entries[index + 2] = (long) WORDS.get(source, start + Long.BYTES);
      entries[index + 3] =
          (lastWord & ((1L << LENGTH_SHIFT) - 1)) | ((long) (end - start) << LENGTH_SHIFT);
    }
  }
}
