package io.snaproll.rollup;

import static io.snaproll.rollup.Blocks.SLOT_COUNT;

import io.snaproll.rollup.segment.Scratch;
import io.snaproll.rollup.segment.Scratch.LongArray;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over heap blocks of a table's cells or excess, at the snapshot of a {@link HeapReader}.
 * It sorts references to the blocks in a {@link Scratch} and reads them in batches, so its heap
 * does not grow with the table. Any thread may create one, and then owns it.
 *
 * <p>A change is the difference between a cell's consecutive images in the {@link UndoLog}, so the
 * apply keeps no second record of it.
 */
final class SortedBlocks {
  /** Bounds the accumulators that one batch reads. */
  private static final int MAX_BATCH_LENGTH = 1 << 16;

  @FunctionalInterface
  interface ChangeConsumer {
    /** {@code addends} is valid during the call. */
    void accept(long snapshotId, int slot, long[] addends);
  }

  private final HeapReader reader;
  private final boolean excess;
  private final int width;
  private final Scratch scratch;

  /** The oldest snapshot that the cursor reads. */
  private final long afterId;

  /** Null if the cursor visits all blocks, instead of those that changed. */
  private final @Nullable UndoLog undoLog;

  /** Pairs of a start time, and of a series or its rank above a record's index. */
  private final LongArray terms;

  private IntUnaryOperator seriesByRank = IntUnaryOperator.identity();
  private int fromTerm;
  private int toTerm;

  // The blocks of the batch: by position, the slot mask and the offset in batchCells.
  private final LongArrayList batchCells = new LongArrayList();
  private int[] slotMasks = {};
  private int[] cellOffsets = {};
  private int position = -1;

  // Empty until the first batch, because the excess rarely has a block.
  private long[] cells = {};
  private long[] scanBuffer = {};

  private final long[] image;
  private final long[] addends;

  private SortedBlocks(
      HeapReader reader, boolean excess, long afterId, @Nullable UndoLog undoLog, Scratch scratch) {
    this.afterId = afterId;
    this.reader = reader;
    this.excess = excess;
    this.undoLog = undoLog;
    width = reader.layout().accumulatorCount();
    this.scratch = scratch;
    terms = scratch.createArray(0);
    image = new long[width];
    addends = new long[width];
  }

  /** Selects every block that the reader's snapshot has, and possibly some empty ones. */
  static SortedBlocks selectAll(HeapReader reader, boolean excess, Scratch scratch) {
    SortedBlocks blocks = new SortedBlocks(reader, excess, reader.snapshotId(), null, scratch);
    int seriesCount = reader.catalog().seriesCount();
    for (Page page : reader.table().getCells(excess).pages().listPages()) {
      for (int entry = 0; entry < page.entryCapacity(); entry++) {
        int seriesIndex = page.getSeriesIndex(entry);
        if (seriesIndex != Page.ABSENT && seriesIndex < seriesCount) {
          blocks.addTerm(page.startTime(), seriesIndex, 0);
        }
      }
    }
    return blocks;
  }

  /**
   * Selects the blocks that changed after {@code afterId}, up to the reader's snapshot.
   *
   * @throws SnapshotUnavailableException if the table has released some of these snapshots
   */
  static SortedBlocks selectChanged(
      HeapReader reader, boolean excess, long afterId, Scratch scratch) {
    UndoLog log = reader.getCompleteUndoLog(excess, afterId);
    SortedBlocks blocks = new SortedBlocks(reader, excess, afterId, log, scratch);
    int endIndex = log.findFirstAfter(reader.snapshotId());
    for (int index = log.findFirstAfter(afterId); index < endIndex; index++) {
      blocks.addTerm(
          reader.layout().computeStartTime(log.getTime(index)), log.getSeriesIndex(index), index);
    }
    return blocks;
  }

  /** Passes the series of each block, at least once. Precedes {@link #sortBlocks}. */
  void forEachSeries(IntConsumer consumer) {
    for (int term = 0; term < countTerms(); term++) {
      consumer.accept(getRank(term));
    }
  }

  /** Orders the blocks by start time, then by rank. The arguments are inverse permutations. */
  void sortBlocks(IntUnaryOperator ranksBySeries, IntUnaryOperator newSeriesByRank) {
    seriesByRank = newSeriesByRank;
    // Two stable counting sorts. The first reverses the records, so that the newest comes first.
    int rankCount = 0;
    Long2LongOpenHashMap pageOffsets = new Long2LongOpenHashMap();
    for (int term = 0; term < countTerms(); term++) {
      int rank = ranksBySeries.applyAsInt(getRank(term));
      terms.set(2L * term + 1, encodeTerm(rank, getRecordIndex(term)));
      rankCount = Math.max(rankCount, rank + 1);
      pageOffsets.addTo(getStartTime(term), 2);
    }
    LongArray termsByRank = sortByRank(rankCount);
    long offset = 0;
    for (long startTime : pageOffsets.keySet().longStream().sorted().toArray()) {
      offset += pageOffsets.put(startTime, offset);
    }
    for (long index = 0; index < termsByRank.length(); index += 2) {
      long startTime = termsByRank.get(index);
      long targetIndex = pageOffsets.addTo(startTime, 2);
      terms.set(targetIndex, startTime);
      terms.set(targetIndex + 1, termsByRank.get(index + 1));
    }
  }

  private LongArray sortByRank(int rankCount) {
    LongArray offsets = scratch.createArray(rankCount + 1L);
    for (int term = 0; term < countTerms(); term++) {
      offsets.set(getRank(term) + 1, offsets.get(getRank(term) + 1) + 2);
    }
    for (int rank = 1; rank < rankCount; rank++) {
      offsets.set(rank, offsets.get(rank) + offsets.get(rank - 1));
    }
    LongArray sorted = scratch.createArray(terms.length());
    for (int term = countTerms() - 1; term >= 0; term--) {
      long offset = offsets.get(getRank(term));
      offsets.set(getRank(term), offset + 2);
      sorted.set(offset, getStartTime(term));
      sorted.set(offset + 1, terms.get(2L * term + 1));
    }
    return sorted;
  }

  /** Moves to the next block, or returns false at the end. */
  boolean nextBlock() {
    fromTerm = toTerm;
    if (fromTerm == countTerms()) {
      return false;
    }
    toTerm = findNextBlock(fromTerm);
    if (++position == slotMasks.length) {
      readBatch();
    }
    return true;
  }

  long startTime() {
    return getStartTime(fromTerm);
  }

  int rank() {
    return getRank(fromTerm);
  }

  /** Passes the block's changes, newest first; after {@link #selectAll}, its cells. */
  void passChanges(ChangeConsumer consumer) {
    if (undoLog == null) {
      for (int slots = slotMasks[position]; slots != 0; slots &= slots - 1) {
        int slot = Integer.numberOfTrailingZeros(slots);
        readCell(slot, addends, 0);
        consumer.accept(reader.snapshotId(), slot, addends);
      }
      return;
    }
    for (int term = fromTerm, readSlots = 0; term < toTerm; term++) {
      int recordIndex = getRecordIndex(term);
      int slot = reader.layout().computeSlot(undoLog.getTime(recordIndex));
      if ((readSlots & (1 << slot)) == 0) {
        readSlots |= 1 << slot;
        readCell(slot, cells, slot * width);
      }
      undoLog.copyImage(recordIndex, image);
      for (int i = 0; i < width; i++) {
        addends[i] = cells[slot * width + i] - image[i];
        cells[slot * width + i] = image[i];
      }
      consumer.accept(undoLog.getSnapshotId(recordIndex), slot, addends);
    }
  }

  private void readCell(int slot, long[] target, int offset) {
    int slotMask = slotMasks[position];
    if ((slotMask & (1 << slot)) == 0) {
      Arrays.fill(target, offset, offset + width, 0);
    } else {
      batchCells.getElements(
          cellOffsets[position] + Blocks.countRowsBefore(slotMask, slot) * width,
          target,
          offset,
          width);
    }
  }

  /** Reads the current block and some of its successors in the same page. */
  private void readBatch() {
    reader.checkNotFreed(afterId);
    if (cells.length == 0) {
      cells = new long[SLOT_COUNT * width];
      scanBuffer = new long[CellScanner.computeBufferLength(width, true)];
    }
    IntArrayList series = new IntArrayList();
    for (int term = fromTerm;
        term < countTerms()
            && getStartTime(term) == startTime()
            && (long) series.size() * cells.length < MAX_BATCH_LENGTH;
        term = findNextBlock(term)) {
      series.add(seriesByRank.applyAsInt(getRank(term)));
    }
    position = 0;
    slotMasks = new int[series.size()];
    cellOffsets = new int[series.size()];
    batchCells.clear();
    reader.scanPage(
        startTime(),
        excess,
        series.toIntArray(),
        scanBuffer,
        (index, _, slotMask, packed, _) -> {
          slotMasks[index] = slotMask;
          cellOffsets[index] = batchCells.size();
          batchCells.addElements(batchCells.size(), packed, 0, Integer.bitCount(slotMask) * width);
        });
  }

  private int findNextBlock(int term) {
    int next = term + 1;
    while (next < countTerms()
        && getRank(next) == getRank(term)
        && getStartTime(next) == getStartTime(term)) {
      next++;
    }
    return next;
  }

  private void addTerm(long startTime, int seriesIndex, int recordIndex) {
    terms.add(startTime);
    terms.add(encodeTerm(seriesIndex, recordIndex));
  }

  private static long encodeTerm(int rank, int recordIndex) {
    return ((long) rank << Integer.SIZE) | Integer.toUnsignedLong(recordIndex);
  }

  private int countTerms() {
    return (int) (terms.length() / 2);
  }

  private long getStartTime(int term) {
    return terms.get(2L * term);
  }

  private int getRank(int term) {
    return (int) (terms.get(2L * term + 1) >>> Integer.SIZE);
  }

  private int getRecordIndex(int term) {
    return (int) terms.get(2L * term + 1);
  }
}
