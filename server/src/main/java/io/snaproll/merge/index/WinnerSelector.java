package io.snaproll.merge.index;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.merge.index.PartitionedEntries.Partition;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Finds the winning record of each key among those of a partition, in index order. The ranks are
 * uniform, so one counting pass nearly sorts them. One thread uses it, and it reuses its arrays.
 */
final class WinnerSelector {
  /** A sort key is a rank above the offset of its record. */
  private static final int OFFSET_BITS = 31;

  private final SortedEntries.ValueOrder valueOrder;
  private final LongArrayList sortKeys = new LongArrayList();
  private final IntArrayList winnerOffsets = new IntArrayList();
  private final EntryView first = new EntryView();
  private final EntryView second = new EntryView();
  private long[] sortedKeys = {};
  private int[] binEnds = {};
  private byte[] array = {};

  WinnerSelector(SortedEntries.ValueOrder valueOrder) {
    this.valueOrder = valueOrder;
  }

  /** Points {@code view} at the entry of the record at {@code offset}. */
  static void moveToRecord(EntryView view, byte[] records, int offset) {
    int position = offset;
    while (records[position] < 0) {
      position++;
    }
    view.moveTo(records, position + 1);
  }

  /** Returns the offsets of the winners, which the next call overwrites. */
  IntArrayList selectWinners(ByteWriter records, Partition partition) {
    array = records.array();
    sortKeys.clear();
    for (int offset = 0; offset < records.size(); offset = first.end) {
      moveToRecord(first, array, offset);
      long hash = KeyBatch.computeHash(array, first.keyOffset, first.keyEnd - first.keyOffset);
      sortKeys.add((EntryCursor.getRank(hash) - partition.startRank()) << OFFSET_BITS | offset);
    }
    sortByRank(partition.rankBits());
    winnerOffsets.clear();
    int rankStart = 0;
    for (int i = 0; i < sortKeys.size(); i++) {
      int offset = (int) sortedKeys[i] & Integer.MAX_VALUE;
      if (i == 0 || (sortedKeys[i] ^ sortedKeys[i - 1]) >>> OFFSET_BITS != 0) {
        rankStart = winnerOffsets.size();
        winnerOffsets.add(offset);
      } else {
        addRecordOfEqualRank(offset, rankStart);
      }
    }
    return winnerOffsets;
  }

  private void sortByRank(int rankBits) {
    int count = sortKeys.size();
    int binBits = Math.min(rankBits, Integer.SIZE - Integer.numberOfLeadingZeros(count / 2));
    int shift = OFFSET_BITS + rankBits - binBits;
    int binCount = 1 << binBits;
    sortedKeys = sortedKeys.length < count ? new long[count + count / 8] : sortedKeys;
    binEnds = binEnds.length <= binCount ? new int[binCount + 1] : binEnds;
    Arrays.fill(binEnds, 0, binCount + 1, 0);
    long[] keys = sortKeys.elements();
    for (int i = 0; i < count; i++) {
      binEnds[(int) (keys[i] >>> shift) + 1]++;
    }
    for (int bin = 0; bin < binCount; bin++) {
      binEnds[bin + 1] += binEnds[bin];
    }
    for (int i = 0; i < count; i++) {
      sortedKeys[binEnds[(int) (keys[i] >>> shift)]++] = keys[i];
    }
    for (int bin = 0, start = 0; bin < binCount; start = binEnds[bin++]) {
      if (binEnds[bin] - start > 1) {
        Arrays.sort(sortedKeys, start, binEnds[bin]);
      }
    }
  }

  /** The winners from {@code rankStart} on are ordered by key, and precede it in their file. */
  private void addRecordOfEqualRank(int offset, int rankStart) {
    moveToRecord(first, array, offset);
    for (int i = rankStart; i < winnerOffsets.size(); i++) {
      int winnerOffset = winnerOffsets.getInt(i);
      moveToRecord(second, array, winnerOffset);
      int keyOrder = first.compareKey(second);
      if (keyOrder < 0) {
        winnerOffsets.add(i, offset);
        return;
      }
      if (keyOrder == 0) {
        int order =
            valueOrder.compare(array, first.valueOffset, first.end, second.valueOffset, second.end);
        if (order > 0
            || (order == 0 && readSequenceNumber(offset) >= readSequenceNumber(winnerOffset))) {
          winnerOffsets.set(i, offset);
        }
        return;
      }
    }
    winnerOffsets.add(offset);
  }

  private long readSequenceNumber(int offset) {
    return new ByteReader(array, offset).readUnsigned();
  }
}
