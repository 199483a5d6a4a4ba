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

  /** For each series, its key's length above its index in the table, and then the key's words. */
  private final LongArray keys;

  /** By series of this source, its offset in {@link #keys}. */
  private final LongArray keyOffsets;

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
    keys = scratch.createArray(0);
    keyOffsets = scratch.createArray(0);
    series.stream().forEach(this::addKey);
    it.unimi.dsi.fastutil.Arrays.quickSort(0, seriesCount(), this::compareKeys, keyOffsets::swap);
    LongArray ranks = scratch.createArray(series.length());
    for (int rank = 0; rank < seriesCount(); rank++) {
      ranks.set(getTableIndex(rank), rank);
    }
    for (SortedBlocks blocks : new SortedBlocks[] {cells, excess}) {
      blocks.sortBlocks(index -> (int) ranks.get(index), this::getTableIndex);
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
    return (int) keyOffsets.length();
  }

  @Override
  public byte[] getKey(int seriesIndex) {
    long offset = keyOffsets.get(seriesIndex);
    byte[] key = new byte[(int) (keys.get(offset) >>> Integer.SIZE)];
    for (int i = 0; i < key.length; i++) {
      key[i] =
          (byte)
              (keys.get(offset + 1 + i / Long.BYTES)
                  >>> ((Long.BYTES - 1 - i % Long.BYTES) * Byte.SIZE));
    }
    return key;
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

  private int getTableIndex(int rank) {
    return (int) keys.get(keyOffsets.get(rank));
  }

  /** The words are big-endian, so they compare as the bytes do. */
  private void addKey(int tableIndex) {
    byte[] key = StoredKeys.encodeKey(reader, tableIndex);
    keyOffsets.add(keys.length());
    keys.add(((long) key.length << Integer.SIZE) | tableIndex);
    LongBuffer words =
        ByteBuffer.wrap(Arrays.copyOf(key, Math.ceilDiv(key.length, Long.BYTES) * Long.BYTES))
            .asLongBuffer();
    while (words.hasRemaining()) {
      keys.add(words.get());
    }
  }

  /** No key is a prefix of another, so two keys differ before either ends. */
  private int compareKeys(int leftRank, int rightRank) {
    long leftOffset = keyOffsets.get(leftRank);
    long rightOffset = keyOffsets.get(rightRank);
    int order = 0;
    for (int i = 1; order == 0 && leftOffset != rightOffset; i++) {
      order = Long.compareUnsigned(keys.get(leftOffset + i), keys.get(rightOffset + i));
    }
    return order;
  }
}
