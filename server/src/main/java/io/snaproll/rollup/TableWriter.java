package io.snaproll.rollup;

import static io.snaproll.rollup.Blocks.CELL_BITS;

import io.snaproll.change.ChangeReader;
import java.util.Arrays;

/** Collects the changes of one snapshot to a table, and applies them. Writer only. */
final class TableWriter {
  private static final int MIN_COMPACTED_GARBAGE_COUNT = 64;
  private static final long CELL_MASK = (1L << CELL_BITS) - 1;

  private final Deltas deltas;
  private final Deltas excessDeltas;
  private final long[] cell;
  private final long[] totals;
  private Table table;
  private long retainedGarbageCount;

  TableWriter(Table table) {
    this.table = table;
    cell = new long[table.layout().accumulatorCount()];
    totals = new long[Blocks.SLOT_COUNT * cell.length];
    deltas = new Deltas(cell.length);
    excessDeltas = new Deltas(cell.length);
  }

  Table table() {
    return table;
  }

  void addChange(ChangeReader change) {
    int keyLength = change.readSeriesKey();
    int seriesIndex =
        table.dictionary().intern(change.array(), change.seriesKeyOffset(), keyLength);
    long time = change.readTime();
    change.readAddends(cell);
    addDelta(seriesIndex, time, cell, 0, change.isRetraction() ? -1 : 1);
  }

  /** Adds the collected changes to those of {@code target}. */
  void copyChanges(SeriesMapping mapping, TableWriter target) {
    if (deltas.size() == 0) {
      return;
    }
    int[] targetIndexes = mapping.mapSeries(deltas, target);
    for (int number = 0; number < targetIndexes.length; number++) {
      target.addDelta(
          targetIndexes[number], deltas.getTime(number), deltas.addends(), number * cell.length, 1);
    }
    if (excessDeltas.size() > 0) {
      targetIndexes = mapping.mapSeries(excessDeltas, target);
      for (int number = 0; number < targetIndexes.length; number++) {
        target.excessDeltas.add(
            targetIndexes[number],
            excessDeltas.getTime(number),
            excessDeltas.addends(),
            number * cell.length);
      }
    }
  }

  /** Adds the newest cells of {@code source}, which has the same layout. */
  void addTable(TableReader source) {
    int[] series = source.listSeries();
    source.scan(
        series,
        true,
        (position, startTime, slotMask, cells, shift) -> {
          int seriesIndex = table.dictionary().intern(source.encodeKey(series[position]));
          for (int mask = slotMask, offset = 0;
              mask != 0;
              mask &= mask - 1, offset += cell.length) {
            long time = table.layout().computeTime(startTime, Integer.numberOfTrailingZeros(mask));
            if (shift == 0) {
              addDelta(seriesIndex, time, cells, offset, 1);
            } else {
              excessDeltas.add(seriesIndex, time, cells, offset);
            }
          }
        });
  }

  /**
   * Checks the collected changes without modifying the table.
   *
   * @throws IllegalStateException if a row count would become negative
   */
  void checkRowCounts() {
    for (int number = 0; number < deltas.size(); number++) {
      long addend = deltas.addends()[number * cell.length];
      if (addend < 0) {
        table.cells().readCell(deltas.getSeriesIndex(number), deltas.getTime(number), cell);
        if (cell[0] + addend < 0) {
          throw new IllegalStateException(
              "a group of view=%s at time=%d would have row_count=%d"
                  .formatted(
                      table.layout().view().name(), deltas.getTime(number), cell[0] + addend));
        }
      }
    }
  }

  void applyChanges(long snapshotId) {
    if (deltas.size() > 0) {
      applyDeltas(deltas, false, snapshotId);
    }
    if (excessDeltas.size() > 0) {
      applyDeltas(excessDeltas, true, snapshotId);
    }
  }

  void discardChanges() {
    deltas.clear();
    excessDeltas.clear();
  }

  /** See {@link UndoLog#release}. The work that need not be part of an apply is done here too. */
  void release(long oldestSnapshotId, long[] heldSnapshotIds) {
    for (Cells cells : new Cells[] {table.cells(), table.excess()}) {
      cells.publishUndoLog(cells.undoLog().release(oldestSnapshotId, heldSnapshotIds));
    }
    compactIfSparse();
    table.columnSet().updateColumns(table);
  }

  /**
   * Replaces the table by its compaction once most of its series or blocks have vanished, which
   * costs no more than the changes that led to it.
   */
  private void compactIfSparse() {
    long threshold =
        MIN_COMPACTED_GARBAGE_COUNT + table.cells().blockCount() + 2 * retainedGarbageCount;
    if (table.estimateGarbageCount() >= threshold) {
      table = table.compact();
      retainedGarbageCount = table.estimateGarbageCount();
    }
  }

  private void addDelta(int seriesIndex, long time, long[] addends, int addendsOffset, int sign) {
    int offset = deltas.findOffset(seriesIndex, time);
    long[] sums = deltas.addends();
    for (int i = 0; i < cell.length; i++) {
      sums[offset + i] =
          addWithCarry(sums[offset + i], addends[addendsOffset + i], sign, seriesIndex, time, i);
    }
  }

  /** Logs each old cell and turns its delta into the new cell; then stores the new cells. */
  private void applyDeltas(Deltas source, boolean isExcess, long snapshotId) {
    Cells cells = isExcess ? table.excess() : table.cells();
    cells.prefetchCells(source);
    long[] values = source.addends();
    int firstRecord = cells.undoLog().end();
    UndoLog undoLog = cells.undoLog().extend(source.size());
    for (int number = 0; number < source.size(); number++) {
      int seriesIndex = source.getSeriesIndex(number);
      long time = source.getTime(number);
      cells.readCell(seriesIndex, time, cell);
      undoLog.setRecord(firstRecord + number, snapshotId, seriesIndex, time, cell);
      for (int i = 0, index = number * cell.length; i < cell.length; i++, index++) {
        // An excess is at most 2^7 for each row of the group, so it never carries.
        values[index] = addWithCarry(cell[i], values[index], 1, seriesIndex, time, i);
      }
    }
    cells.publishUndoLog(undoLog);
    boolean hasBounds = !isExcess && !table.layout().totals();
    int[] partitions = new int[hasBounds ? source.size() : 0];
    Arrays.setAll(
        partitions, number -> table.dictionary().getPartition(source.getSeriesIndex(number)));
    for (int number = 0; number < source.size(); number++) {
      int seriesIndex = source.getSeriesIndex(number);
      System.arraycopy(values, number * cell.length, cell, 0, cell.length);
      Page page = cells.setCell(seriesIndex, source.getTime(number), cell, snapshotId, totals);
      CoarseColumnSet.setCell(
          table, page, seriesIndex, table.layout().computeSlot(source.getTime(number)), cell);
      if (hasBounds) {
        page.bounds().recordCells(cell, cell.length);
        page.bounds().raiseBounds(partitions[number], seriesIndex, page);
      }
    }
  }

  /** Returns {@code value + sign * addend}, less a carry that goes to the excess of the cell. */
  private long addWithCarry(
      long value, long addend, int sign, int seriesIndex, long time, int accumulatorIndex) {
    long sum = value + sign * addend;
    // A sum that wrapped is near the ends of the range of a long, so it fails this test too.
    if (sum >= -CELL_MASK && sum <= CELL_MASK) {
      return sum;
    }
    long lowSum = value + sign * (addend & CELL_MASK);
    long carry = sign * (addend >> CELL_BITS) + (lowSum >> CELL_BITS);
    int offset = excessDeltas.findOffset(seriesIndex, time);
    excessDeltas.addends()[offset + accumulatorIndex] += carry;
    return lowSum & CELL_MASK;
  }
}
