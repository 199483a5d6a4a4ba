package io.snaproll.rollup;

import static io.snaproll.rollup.Blocks.CELL_BITS;

import io.snaproll.change.ChangeReader;

/**
 * Collects the changes of one snapshot to a table and applies them, table after table. Writer only.
 */
final class TableWriter {

  private static final long CELL_MASK = (1L << CELL_BITS) - 1;

  private final Deltas deltas;
  private final Deltas excessDeltas;
  private final long[] cell;
  private final long[] oldCell;
  private final int errorCountIndex;
  private Table table;

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
  private long prefetchedBits;

  TableWriter(Table table) {
    this.table = table;
    cell = new long[table.layout().accumulatorCount()];
    errorCountIndex = table.layout().view().errorCountIndex();
    oldCell = new long[cell.length];
    deltas = new Deltas(cell.length);
    excessDeltas = new Deltas(cell.length);
  }

  Table table() {
    return table;
  }

  Deltas deltas() {
    return deltas;
  }

  /** Moves to another table of the same layout, once the collected changes are applied. */
  void setTable(Table newTable) {
    table = newTable;
  }

  /** Takes the result of loads for {@link #addChange}, in a field that no other thread writes. */
  void keepPrefetchedBits(long bits) {
    prefetchedBits = bits;
  }

  void addChange(ChangeReader change, int keyHash) {
    int keyLength = change.readSeriesKey();
    long time = change.readTime();
    change.readAddends(cell);
    int sign = change.isRetraction() ? -1 : 1;
    if (keyLength == 0) {
      addErrorCount(ErrorCounts.computeReservedTime(time), cell[0], sign);
      return;
    }
    int seriesIndex =
        table.dictionary().intern(change.array(), change.seriesKeyOffset(), keyLength, keyHash);
    addDelta(seriesIndex, time, cell, 0, sign);
    if (errorCountIndex >= 0 && cell[errorCountIndex] != 0) {
      addErrorCount(ErrorCounts.FAILED_ROWS_TIME, cell[errorCountIndex], sign);
    }
  }

  private void addErrorCount(long reservedTime, long count, int sign) {
    long[] addends = new long[cell.length];
    addends[0] = count;
    int seriesIndex = table.dictionary().intern(ErrorCounts.encodeSeriesKey(table.layout()));
    addDelta(seriesIndex, reservedTime, addends, 0, sign);
  }

  /** Adds the collected changes to those of {@code target}. */
  void copyChanges(TableWriter target) {
    int[] targetIndexes = table.totalsMapping().mapSeries(deltas, target.table);
    for (int number = 0; number < targetIndexes.length; number++) {
      target.addDelta(
          targetIndexes[number], deltas.getTime(number), deltas.addends(), number * cell.length, 1);
    }
    if (excessDeltas.size() > 0) {
      targetIndexes = table.totalsMapping().mapSeries(excessDeltas, target.table);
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
            addTerm(seriesIndex, time, cells, offset, shift != 0);
          }
        });
  }

  void addTerm(int seriesIndex, long time, long[] addends, int offset, boolean excess) {
    if (excess) {
      excessDeltas.add(seriesIndex, time, addends, offset);
    } else {
      addDelta(seriesIndex, time, addends, offset, 1);
    }
  }

  /** Estimates the heap that the table will occupy with the collected changes. */
  long estimateSizeBytes() {
    return table.estimateSizeBytes() + deltas.size() * 2L * (cell.length + 2) * Long.BYTES;
  }

  /**
   * Applies and forgets the collected changes.
   *
   * @throws IllegalStateException if a row count would become negative
   */
  void applyChanges(long snapshotId) {
    if (deltas.size() > 0) {
      applyDeltas(deltas, false, snapshotId);
      deltas.clear();
    }
    if (excessDeltas.size() > 0) {
      applyDeltas(excessDeltas, true, snapshotId);
      excessDeltas.clear();
    }
  }

  void addDelta(int seriesIndex, long time, long[] addends, int addendsOffset, int sign) {
    int offset = deltas.findOffset(seriesIndex, time);
    long[] sums = deltas.addends();
    for (int i = 0; i < cell.length; i++) {
      sums[offset + i] =
          addWithCarry(sums[offset + i], addends[addendsOffset + i], sign, seriesIndex, time, i);
    }
  }

  private void applyDeltas(Deltas source, boolean isExcess, long snapshotId) {
    Cells cells = isExcess ? table.excess() : table.cells();
    cells.prefetchCells(source);
    int firstRecord = cells.undoLog().end();
    logOldCells(source, cells, snapshotId);
    long[] totals = new long[Blocks.SLOT_COUNT * cell.length];
    boolean hasBounds = !isExcess && !table.layout().totals();
    for (int number = 0; number < source.size(); number++) {
      int seriesIndex = source.getSeriesIndex(number);
      long time = source.getTime(number);
      System.arraycopy(source.addends(), number * cell.length, cell, 0, cell.length);
      long oldEntryCount = cells.entryCount();
      Page page = cells.setCell(seriesIndex, time, cell, snapshotId, totals);
      if (hasBounds) {
        CoarseColumnSet.setCell(table, page, seriesIndex, table.layout().computeSlot(time), cell);
        cells.undoLog().copyImage(firstRecord + number, oldCell);
        boolean hasRisen =
            page.bounds().recordChange(table.dictionary(), seriesIndex, page, oldCell, cell);
        if (cells.entryCount() > oldEntryCount) {
          page.valueIndex().addEntry(table, page, seriesIndex, snapshotId);
        } else if (hasRisen) {
          page.valueIndex().raiseBounds(table, page, seriesIndex);
        }
      }
    }
  }

  /** Publishes an undo record of each cell, and turns its delta into the new cell. */
  private void logOldCells(Deltas source, Cells cells, long snapshotId) {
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
      if (values[number * cell.length] < 0
          && table.base() == null
          && !table.layout().view().allowsNegativeRowCounts()) {
        throw new IllegalStateException(
            "a group of view=%s at time=%d would have row_count=%d"
                .formatted(table.layout().view().name(), time, values[number * cell.length]));
      }
    }
    cells.publishUndoLog(undoLog);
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
