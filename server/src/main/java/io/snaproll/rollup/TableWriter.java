package io.snaproll.rollup;

import static io.snaproll.rollup.Blocks.CELL_BITS;

/** Collects the changes of one snapshot to a table, and applies them. Writer only. */
final class TableWriter {
  private static final int MIN_COMPACTED_GARBAGE_COUNT = 64;
  private static final long CELL_MASK = (1L << CELL_BITS) - 1;

  private final Deltas deltas;
  private final Deltas excessDeltas;
  private final long[] cell;
  private Table table;
  private long retainedGarbageCount;

  TableWriter(Table table) {
    this.table = table;
    cell = new long[table.layout().accumulatorCount()];
    deltas = new Deltas(cell.length);
    excessDeltas = new Deltas(cell.length);
  }

  Table table() {
    return table;
  }

  void addChange(int seriesIndex, long time, long[] addends, boolean negate) {
    int offset = deltas.findOffset(seriesIndex, time);
    long[] sums = deltas.addends();
    for (int i = 0; i < addends.length; i++) {
      sums[offset + i] =
          addWithCarry(sums[offset + i], addends[i], negate ? -1 : 1, seriesIndex, time, i);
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
          for (int mask = slotMask, offset = 0; mask != 0; mask &= mask - 1) {
            long time = table.layout().computeTime(startTime, Integer.numberOfTrailingZeros(mask));
            System.arraycopy(cells, offset, cell, 0, cell.length);
            offset += cell.length;
            if (shift == 0) {
              addChange(seriesIndex, time, cell, false);
            } else {
              for (int i = 0; i < cell.length; i++) {
                excessDeltas.add(seriesIndex, time, i, cell[i]);
              }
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

  /** Logs each old cell and turns its delta into the new cell; then stores the new cells. */
  private void applyDeltas(Deltas source, boolean isExcess, long snapshotId) {
    Cells cells = isExcess ? table.excess() : table.cells();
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
    SeriesCatalog catalog = table.dictionary().catalog();
    for (int number = 0; number < source.size(); number++) {
      int seriesIndex = source.getSeriesIndex(number);
      System.arraycopy(values, number * cell.length, cell, 0, cell.length);
      Page page = cells.setCell(seriesIndex, source.getTime(number), cell, snapshotId);
      CoarseColumnSet.setCell(
          table, page, seriesIndex, table.layout().computeSlot(source.getTime(number)), cell);
      if (hasBounds) {
        page.bounds().recordCells(cell, cell.length);
        page.bounds().raiseBounds(catalog.getPartition(seriesIndex), seriesIndex, page);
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
    excessDeltas.add(seriesIndex, time, accumulatorIndex, carry);
    return lowSum & CELL_MASK;
  }
}
