package io.snaproll.merge;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.snaproll.merge.index.KeyBatch;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.merge.index.Prefetch;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies of the short entries that a bucket has read from its runs, where a read costs a system
 * call and a block's checksum. The owner reports every write, so a copy is never stale. The copies
 * are in one circular array, in which new ones overwrite the oldest, so the collector has no object
 * to trace. It starts small and grows each time it is full. One thread at a time uses it.
 */
final class ValueCache {
  private static final VarHandle CHAR =
      MethodHandles.byteArrayViewVarHandle(char[].class, LITTLE_ENDIAN);
  private static final int MAX_KEY_BYTES = 255;
  private static final int MAX_VALUE_BYTES = 4096;
  private static final int INITIAL_BYTES = 16 << 10;
  private static final int GROWTH_FACTOR = 4;
  private static final int RING_BYTES_PER_SLOT = 32;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int WAY_COUNT = 4;
  private static final int POSITION_BITS = 40;
  private static final long POSITION_MASK = (1L << POSITION_BITS) - 1;

  // The fields of an entry. The value follows the key.
  private static final int VALUE_LENGTH = 0;
  private static final int VALUE_CAPACITY = 2;
  private static final int KEY_LENGTH = 4;
  private static final int KEY = 5;

  private final int maxRingBytes;
  private byte[] ring = {};

  /** A slot has 24 bits of the key's hash above its entry's position, or is 0. */
  private long[] slots = new long[WAY_COUNT];

  /** Positions count all bytes that were ever appended, from the ring's length on. */
  private long endPosition = 1;

  /** The position of offset 0 in the current pass through the ring. */
  private long passPosition = 1;

  ValueCache(long maxBytes) {
    long ringBytes = maxBytes * RING_BYTES_PER_SLOT / (RING_BYTES_PER_SLOT + Long.BYTES);
    maxRingBytes = (int) Math.min(1 << 30, ringBytes);
  }

  /** Like {@link KeyIndex#getAll}. {@code batch} has {@code keys}. */
  void getAll(List<byte[]> keys, KeyBatch batch, byte[] @Nullable [] values) {
    long bits = 0;
    for (int i = 0; i < values.length; i++) {
      int firstIndex = computeFirstIndex(batch.getHash(i));
      bits |= slots[firstIndex] | slots[firstIndex + WAY_COUNT - 1];
    }
    int[] slotIndexes = new int[values.length];
    for (int i = 0; i < values.length; i++) {
      slotIndexes[i] = values[i] == null ? findSlotIndex(batch.getHash(i)) : -1;
    }
    for (int slotIndex : slotIndexes) {
      if (slotIndex >= 0) {
        int offset = toOffset(slots[slotIndex]);
        bits |= ring[offset] | ring[Math.min(offset + CACHE_LINE_BYTES, ring.length - 1)];
      }
    }
    Prefetch.consume(bits);
    for (int i = 0; i < values.length; i++) {
      if (slotIndexes[i] >= 0) {
        values[i] = findValue(keys.get(i), batch.getHash(i));
      }
    }
  }

  /** Stores the current value of a key, unless it is long. */
  void addValue(byte[] key, long hash, byte[] value) {
    int oldIndex = findSlotIndex(hash);
    if (oldIndex >= 0) {
      slots[oldIndex] = 0;
    }
    int capacity = value.length + value.length / 4;
    int entryBytes = KEY + key.length + capacity;
    if (key.length > MAX_KEY_BYTES
        || value.length > MAX_VALUE_BYTES
        || entryBytes > Math.min(INITIAL_BYTES, maxRingBytes)) {
      return;
    }
    if (endPosition - passPosition + entryBytes > ring.length) {
      beginPass();
    }
    int offset = (int) (endPosition - passPosition);
    slots[findOldestIndex(hash)] = (hash << POSITION_BITS) | endPosition;
    endPosition += entryBytes;
    CHAR.set(ring, offset + VALUE_CAPACITY, (char) capacity);
    ring[offset + KEY_LENGTH] = (byte) key.length;
    System.arraycopy(key, 0, ring, offset + KEY, key.length);
    writeValue(offset, key, value);
  }

  /** Replaces the copy of a key that has one. */
  void updateValue(byte[] key, long hash, byte[] value) {
    int slotIndex = findSlotIndex(hash);
    if (slotIndex < 0) {
      return;
    }
    int offset = toOffset(slots[slotIndex]);
    if (hasKey(offset, key) && value.length <= (char) CHAR.get(ring, offset + VALUE_CAPACITY)) {
      writeValue(offset, key, value);
    } else {
      addValue(key, hash, value);
    }
  }

  /** Appends an old entry again, so that those in use stay. */
  private byte @Nullable [] findValue(byte[] key, long hash) {
    int slotIndex = findSlotIndex(hash);
    if (slotIndex < 0 || !hasKey(toOffset(slots[slotIndex]), key)) {
      return null;
    }
    int offset = toOffset(slots[slotIndex]);
    int valueOffset = offset + KEY + key.length;
    int valueEnd = valueOffset + (char) CHAR.get(ring, offset + VALUE_LENGTH);
    byte[] value = Arrays.copyOfRange(ring, valueOffset, valueEnd);
    if (endPosition - (slots[slotIndex] & POSITION_MASK) > ring.length - ring.length / 4) {
      addValue(key, hash, value);
    }
    return value;
  }

  /** Returns the only slot with these bits of the hash whose entry is intact, or -1. */
  private int findSlotIndex(long hash) {
    int firstIndex = computeFirstIndex(hash);
    long minSlot = (hash << POSITION_BITS) | (endPosition - ring.length);
    long matchBits = 0;
    for (int way = 0; way < WAY_COUNT; way++) {
      // Without a branch, which would be mispredicted: the distance is from 0 to the ring's length.
      long distance = slots[firstIndex + way] - minSlot;
      matchBits |= ((distance - ring.length) & ~distance) >>> (Long.SIZE - 1) << way;
    }
    return matchBits == 0 ? -1 : firstIndex + Long.numberOfTrailingZeros(matchBits);
  }

  private int findOldestIndex(long hash) {
    int firstIndex = computeFirstIndex(hash);
    int oldest = firstIndex;
    for (int i = firstIndex + 1; i < firstIndex + WAY_COUNT; i++) {
      oldest = (slots[i] & POSITION_MASK) < (slots[oldest] & POSITION_MASK) ? i : oldest;
    }
    return oldest;
  }

  private int computeFirstIndex(long hash) {
    return WAY_COUNT * (int) Math.unsignedMultiplyHigh(hash, slots.length / WAY_COUNT);
  }

  private int toOffset(long slot) {
    int offset = (int) ((slot & POSITION_MASK) - passPosition);
    return offset < 0 ? offset + ring.length : offset;
  }

  private boolean hasKey(int offset, byte[] key) {
    int keyEnd = offset + KEY + (ring[offset + KEY_LENGTH] & 0xFF);
    return Arrays.equals(ring, offset + KEY, keyEnd, key, 0, key.length);
  }

  private void writeValue(int offset, byte[] key, byte[] value) {
    CHAR.set(ring, offset + VALUE_LENGTH, (char) value.length);
    System.arraycopy(value, 0, ring, offset + KEY + key.length, value.length);
  }

  /** Starts empty if the ring grows, or if the positions would exceed their bits. */
  private void beginPass() {
    passPosition += ring.length;
    if (ring.length < maxRingBytes || passPosition + ring.length > POSITION_MASK) {
      ring =
          new byte
              [Math.clamp(
                  (long) GROWTH_FACTOR * ring.length,
                  Math.min(INITIAL_BYTES, maxRingBytes),
                  maxRingBytes)];
      slots = new long[WAY_COUNT * Math.ceilDiv(ring.length, WAY_COUNT * RING_BYTES_PER_SLOT)];
      passPosition = ring.length + 1L;
    }
    endPosition = passPosition;
  }
}
