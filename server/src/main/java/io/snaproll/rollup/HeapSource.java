package io.snaproll.rollup;

import io.snaproll.rollup.segment.Block;
import io.snaproll.rollup.segment.Scratch;
import io.snaproll.rollup.segment.Scratch.LongArray;
import io.snaproll.rollup.segment.TableSource;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.BitSet;

/** The heap part of a table, or its changes, in the order of a segment. One thread owns it. */
final class HeapSource implements TableSource {
  private final HeapReader reader;
  private final long firstReadableId;
  private final SortedBlocks cells;
  private final SortedBlocks excess;

  /** By series of this source, its index in the table. */
  private final LongArray seriesByRank;

  private HeapSource(
      HeapReader reader,
      long firstReadableId,
      SortedBlocks cells,
      SortedBlocks excess,
      Scratch scratch) {
    this.reader = reader;
    this.firstReadableId = firstReadableId;
    this.cells = cells;
    this.excess = excess;
    BitSet series = new BitSet();
    cells.forEachSeries(series::set);
    excess.forEachSeries(series::set);
    seriesByRank = sortSeries(reader, series, scratch);
    LongArray ranks = scratch.createArray(series.length());
    for (int rank = 0; rank < seriesByRank.length(); rank++) {
      ranks.set(seriesByRank.get(rank), rank);
    }
    for (SortedBlocks blocks : new SortedBlocks[] {cells, excess}) {
      blocks.sortBlocks(index -> (int) ranks.get(index), rank -> (int) seriesByRank.get(rank));
    }
  }

  /** Returns the cells at the reader's snapshot. */
  static HeapSource selectCells(HeapReader reader, Scratch scratch) {
    return new HeapSource(
        reader,
        reader.snapshotId(),
        SortedBlocks.selectAll(reader, false, scratch),
        SortedBlocks.selectAll(reader, true, scratch),
        scratch);
  }

  /** Returns the changes after {@code afterId}, with the history after {@code firstReadableId}. */
  static HeapSource selectChanges(
      HeapReader reader, long afterId, long firstReadableId, Scratch scratch) {
    return new HeapSource(
        reader,
        firstReadableId,
        SortedBlocks.selectChanged(reader, false, afterId, scratch),
        SortedBlocks.selectChanged(reader, true, afterId, scratch),
        scratch);
  }

  @Override
  public int width() {
    return reader.layout().accumulatorCount();
  }

  @Override
  public int seriesCount() {
    return (int) seriesByRank.length();
  }

  @Override
  public byte[] getKey(int seriesIndex) {
    return StoredKeys.encodeKey(reader, (int) seriesByRank.get(seriesIndex));
  }

  /** Each of the two cursors can be opened once. */
  @Override
  public Cursor openCursor(boolean isExcess) {
    SortedBlocks blocks = isExcess ? excess : cells;
    return new Cursor() {
      @Override
      public boolean nextBlock() {
        return blocks.nextBlock();
      }

      @Override
      public long startTime() {
        return blocks.startTime();
      }

      @Override
      public int seriesIndex() {
        return blocks.rank();
      }

      @Override
      public void addTo(Block target) {
        blocks.passChanges(
            (snapshotId, slot, addends) -> {
              target.addPackedCells(1 << slot, addends, 0);
              if (snapshotId > firstReadableId) {
                target.recordChange(reader.snapshotId() - snapshotId, slot, addends, 0);
              }
            });
      }
    };
  }

  /** Returns the indexes of {@code series} in the order of their stored keys. */
  private static LongArray sortSeries(HeapReader reader, BitSet series, Scratch scratch) {
    // For each series, its index and then its key as big-endian words.
    LongArray keys = scratch.createArray(0);
    LongArray order = scratch.createArray(0);
    for (int index = series.nextSetBit(0); index >= 0; index = series.nextSetBit(index + 1)) {
      order.add(keys.length());
      keys.add(index);
      byte[] key = StoredKeys.encodeKey(reader, index);
      LongBuffer words =
          ByteBuffer.wrap(Arrays.copyOf(key, Math.ceilDiv(key.length, Long.BYTES) * Long.BYTES))
              .asLongBuffer();
      while (words.hasRemaining()) {
        keys.add(words.get());
      }
    }
    it.unimi.dsi.fastutil.Arrays.quickSort(
        0,
        (int) order.length(),
        (left, right) -> compareKeys(keys, order.get(left), order.get(right)),
        order::swap);
    for (int rank = 0; rank < order.length(); rank++) {
      order.set(rank, keys.get(order.get(rank)));
    }
    return order;
  }

  /** No key is a prefix of another, so two keys differ before either ends. */
  private static int compareKeys(LongArray keys, long leftOffset, long rightOffset) {
    int order = 0;
    for (int i = 1; order == 0 && leftOffset != rightOffset; i++) {
      order = Long.compareUnsigned(keys.get(leftOffset + i), keys.get(rightOffset + i));
    }
    return order;
  }
}
