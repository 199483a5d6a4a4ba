package io.snaproll.ingest;

/**
 * Limits ingest while the merge or a restore replays a backlog, so that the backlog ends: one row
 * is admitted for every two that were replayed. Holding all writes, as the {@link AdmissionWindow}
 * does, would refuse them for as long as an outage's backlog takes. The ingest executor owns it.
 */
final class CatchUpBudget {
  private static final long INITIAL_ROW_COUNT = 50_000;
  private static final long REPLAYED_ROWS_PER_ADMITTED_ROW = 2;
  private static final long INACTIVE = -1;

  private long startRowCount = INACTIVE;
  private long lastPositionRowCount;
  private long replayedRowCount;

  /** Returns how many more rows fit; negative if the budget is exceeded. */
  long computeFreeRowCount(long committedRowCount, long backlogRowCount) {
    long positionRowCount = committedRowCount - backlogRowCount;
    if (startRowCount == INACTIVE) {
      startRowCount = committedRowCount;
      replayedRowCount = 0;
    } else {
      // The position moves back when a restore begins at its checkpoint.
      replayedRowCount += Math.max(0, positionRowCount - lastPositionRowCount);
    }
    lastPositionRowCount = positionRowCount;
    return INITIAL_ROW_COUNT
        + replayedRowCount / REPLAYED_ROWS_PER_ADMITTED_ROW
        - (committedRowCount - startRowCount);
  }

  /** Ends the catch-up; the next one has a new budget. */
  void reset() {
    startRowCount = INACTIVE;
  }
}
