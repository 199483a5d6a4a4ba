package io.snaproll.change;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.snaproll.common.ByteWriter;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.View;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Sums the contributions of rows by group, and encodes the sums in the format that {@link Changes}
 * describes, in the order of their first contribution. The output and the sizes depend on the
 * sequence of calls alone. One thread owns it.
 */
public final class ChangeWriter {
  private static final Hasher64 KEY_HASHER = Hashing.komihash5_0();
  private static final int TYPICAL_KEY_BYTES = 12;
  private static final int TYPICAL_ENTRY_LENGTH = 8;
  private static final int TYPICAL_RECORD_BYTES = 28;

  // The fields of an entry. Entries start at 1, so that 0 marks a free slot.
  private static final int HEADER_AND_SHARD_ID = 0;
  private static final int KEY_OFFSET_AND_LENGTH = 1;
  private static final int HASH_AND_SUM_COUNT = 2;
  private static final int TIME = 3;
  private static final int SUMS = 4;

  private final int shardCount;
  private final ByteWriter seriesKey = new ByteWriter();
  private final int expectedGroupCount;
  private ByteWriter seriesKeys = new ByteWriter(0);
  private long[] entries = {};
  private int entriesEnd = 1;
  private int entryCount;

  /** The hash and the newest entry of each group, with linear probing. */
  private long[] slots = {};

  public ChangeWriter(int shardCount) {
    this(shardCount, 1);
  }

  public ChangeWriter(int shardCount, int expectedGroupCount) {
    this.shardCount = shardCount;
    this.expectedGroupCount = expectedGroupCount;
  }

  /**
   * Adds a row's contribution to its group, or subtracts it for a retraction. Returns the size of
   * the contribution in bytes.
   */
  public int append(View view, Contribution contribution, boolean retraction) {
    int timeIndex = view.timeDimensionIndex();
    seriesKey.clear();
    for (int i = 0; i < contribution.dimensionCount(); i++) {
      if (i != timeIndex) {
        DimensionValue.write(contribution, i, seriesKey);
      }
    }
    boolean hasTime = timeIndex >= 0 && !contribution.isNull(timeIndex);
    long time = hasTime ? contribution.getLong(timeIndex) : Changes.NULL_TIME;
    int header =
        (view.id() << Changes.FLAG_BITS)
            | (hasTime ? Changes.HAS_TIME_FLAG : 0)
            | (retraction ? Changes.RETRACTION_FLAG : 0);
    int hash = hashGroup(view.id(), time);
    int slotIndex = findSlotIndex(hash, view.id(), time);
    long[] addends = contribution.accumulators();
    if (slots[slotIndex] == 0 || !tryAdd((int) slots[slotIndex], header, addends)) {
      int shardId =
          DimensionValue.computeShardId(contribution, view.shardDimensionIndex(), shardCount);
      putEntry(slotIndex, addEntry(pack(header, shardId), hash, time, addends));
    }
    return seriesKey.size() + addends.length * Long.BYTES;
  }

  /**
   * Adds the record of a group that {@code change} has just moved to. {@code addends} is a buffer
   * whose length is the view's accumulator count.
   */
  public void appendRecord(ChangeReader change, long[] addends) {
    int keyLength = change.readSeriesKey();
    seriesKey.clear();
    seriesKey.writeRaw(change.array(), change.seriesKeyOffset(), keyLength);
    long time = change.readTime();
    change.readAddends(addends);
    int hash = hashGroup(change.viewId(), time);
    int slotIndex = findSlotIndex(hash, change.viewId(), time);
    if (slots[slotIndex] == 0 || !tryAdd((int) slots[slotIndex], change.header(), addends)) {
      putEntry(slotIndex, addEntry(pack(change.header(), change.shardId()), hash, time, addends));
    }
  }

  /**
   * Adds {@code weight}, which is negative for a retraction, to an error's count in every shard.
   */
  public void appendViewError(View view, ViewError error, long weight) {
    seriesKey.clear();
    appendCount(view, 0, error.id(), weight);
  }

  /** Like {@link #appendViewError}, for {@link ViewError#RANK_LIMIT_OF_SHARD_VALUE}. */
  public void appendShardValueError(View view, DimensionValue shardValue, long weight) {
    appendViewError(view, ViewError.RANK_LIMIT_OF_SHARD_VALUE, weight);
    for (int i = 0; i < view.storedDimensions().size(); i++) {
      if (i != view.timeDimensionIndex()) {
        (i == view.shardDimensionIndex() ? shardValue : DimensionValue.NULL).write(seriesKey);
      }
    }
    appendCount(
        view, shardValue.computeShardId(shardCount), Changes.FAILED_SHARD_VALUE_TIME, weight);
  }

  private void appendCount(View view, int shardId, long time, long weight) {
    int header = (view.id() << Changes.FLAG_BITS) | Changes.HAS_TIME_FLAG;
    long[] addends = new long[view.accumulatorCount()];
    addends[0] = weight;
    int hash = hashGroup(view.id(), time);
    int slotIndex = findSlotIndex(hash, view.id(), time);
    if (slots[slotIndex] == 0 || !tryAdd((int) slots[slotIndex], header, addends)) {
      putEntry(slotIndex, addEntry(pack(header, shardId), hash, time, addends));
    }
  }

  /** Returns the heap that the groups occupy without their series keys. */
  public long getSumBytes() {
    return (long) entriesEnd * Long.BYTES;
  }

  public long getKeyBytes() {
    return seriesKeys.size();
  }

  /** Returns and forgets the sums. A group whose sums are all zero gets no record. */
  public byte[] finish() {
    ByteWriter changes =
        new ByteWriter(seriesKeys.size() + entryCount * (TYPICAL_RECORD_BYTES - TYPICAL_KEY_BYTES));
    ByteWriter record = new ByteWriter();
    for (int entry = 1, end; entry < entriesEnd; entry = end) {
      end = entry + SUMS + getLow(entry + HASH_AND_SUM_COUNT);
      if (isZero(entry + SUMS, end)) {
        continue;
      }
      int firstShardId = getLow(entry + HEADER_AND_SHARD_ID);
      int endShardId = getLow(entry + KEY_OFFSET_AND_LENGTH) == 0 ? shardCount : firstShardId + 1;
      for (int shardId = firstShardId; shardId < endShardId; shardId++) {
        record.clear();
        record.writeUnsigned(shardId);
        writeRecord(entry, end, record);
        changes.writeUnsigned(record.size());
        changes.writeRaw(record.array(), 0, record.size());
      }
    }
    seriesKeys.clear();
    if (entryCount > 0) {
      Arrays.fill(slots, 0);
    }
    entriesEnd = 1;
    entryCount = 0;
    return changes.toByteArray();
  }

  private int hashGroup(int viewId, long time) {
    long keyHash = KEY_HASHER.hashBytesToLong(seriesKey.array(), 0, seriesKey.size());
    return (int) HashCommon.mix(HashCommon.mix(keyHash + time) + viewId);
  }

  /** Returns the slot of the group of {@link #seriesKey}, or the free slot that it would take. */
  private int findSlotIndex(int hash, int viewId, long time) {
    if (slots.length == 0) {
      allocateTables();
    }
    for (int index = hash & (slots.length - 1); ; index = (index + 1) & (slots.length - 1)) {
      int entry = (int) slots[index];
      if (entry == 0
          || ((int) (slots[index] >>> Integer.SIZE) == hash
              && getHigh(entry + HEADER_AND_SHARD_ID) >>> Changes.FLAG_BITS == viewId
              && entries[entry + TIME] == time
              && hasSeriesKey(entry))) {
        return index;
      }
    }
  }

  /** A bucket that sends only row changes never needs them. */
  private void allocateTables() {
    seriesKeys = new ByteWriter(expectedGroupCount * TYPICAL_KEY_BYTES);
    entries = new long[1 + expectedGroupCount * TYPICAL_ENTRY_LENGTH];
    slots = new long[4 * Integer.highestOneBit(expectedGroupCount + 1)];
  }

  private boolean hasSeriesKey(int entry) {
    int offset = getHigh(entry + KEY_OFFSET_AND_LENGTH);
    int end = offset + getLow(entry + KEY_OFFSET_AND_LENGTH);
    return Arrays.equals(seriesKeys.array(), offset, end, seriesKey.array(), 0, seriesKey.size());
  }

  /** Returns false, and changes nothing, if a sum would overflow. */
  private boolean tryAdd(int entry, int header, long[] addends) {
    long sign = header == getHigh(entry + HEADER_AND_SHARD_ID) ? 1 : -1;
    long overflowBits = 0;
    for (int i = 0; i < addends.length; i++) {
      long sum = entries[entry + SUMS + i];
      long result = sum + sign * addends[i];
      overflowBits |= (sum ^ result) & ((sign > 0 ? result : sum) ^ addends[i]);
    }
    for (int i = 0; i < addends.length && overflowBits >= 0; i++) {
      entries[entry + SUMS + i] += sign * addends[i];
    }
    return overflowBits >= 0;
  }

  private int addEntry(long headerAndShardId, int hash, long time, long[] addends) {
    int entry = entriesEnd;
    entriesEnd += SUMS + addends.length;
    entries = LongArrays.grow(entries, entriesEnd);
    entries[entry + HEADER_AND_SHARD_ID] = headerAndShardId;
    entries[entry + KEY_OFFSET_AND_LENGTH] = pack(seriesKeys.size(), seriesKey.size());
    entries[entry + HASH_AND_SUM_COUNT] = pack(hash, addends.length);
    entries[entry + TIME] = time;
    System.arraycopy(addends, 0, entries, entry + SUMS, addends.length);
    seriesKeys.writeRaw(seriesKey.array(), 0, seriesKey.size());
    return entry;
  }

  private void putEntry(int slotIndex, int entry) {
    slots[slotIndex] = pack(getHigh(entry + HASH_AND_SUM_COUNT), entry);
    if (++entryCount > slots.length / 2) {
      growSlots();
    }
  }

  private void growSlots() {
    long[] oldSlots = slots;
    slots = new long[oldSlots.length * 2];
    for (long slot : oldSlots) {
      if (slot != 0) {
        int index = (int) (slot >>> Integer.SIZE) & (slots.length - 1);
        while (slots[index] != 0) {
          index = (index + 1) & (slots.length - 1);
        }
        slots[index] = slot;
      }
    }
  }

  private void writeRecord(int entry, int end, ByteWriter record) {
    int header = getHigh(entry + HEADER_AND_SHARD_ID);
    int keyLength = getLow(entry + KEY_OFFSET_AND_LENGTH);
    record.writeUnsigned(header);
    record.writeUnsigned(keyLength);
    record.writeRaw(seriesKeys.array(), getHigh(entry + KEY_OFFSET_AND_LENGTH), keyLength);
    if ((header & Changes.HAS_TIME_FLAG) != 0) {
      record.writeSigned(entries[entry + TIME]);
    }
    for (int index = entry + SUMS + 1; index < end; index++) {
      record.writeSigned(entries[index]);
    }
    if (entries[entry + SUMS] != 1) {
      record.writeSigned(entries[entry + SUMS]);
    }
  }

  private boolean isZero(int fromIndex, int toIndex) {
    for (int index = fromIndex; index < toIndex; index++) {
      if (entries[index] != 0) {
        return false;
      }
    }
    return true;
  }

  private int getHigh(int index) {
    return (int) (entries[index] >>> Integer.SIZE);
  }

  private int getLow(int index) {
    return (int) entries[index];
  }

  /** {@code low} is not negative. */
  private static long pack(int high, int low) {
    return ((long) high << Integer.SIZE) | low;
  }
}
