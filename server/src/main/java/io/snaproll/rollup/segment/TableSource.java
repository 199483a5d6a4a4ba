package io.snaproll.rollup.segment;

/**
 * The terms of a table in the order of a segment. Series are numbered from 0 in the unsigned order
 * of their keys, whose first 4 bytes are a hash. A term's magnitude is below 2^({@link
 * Block#CELL_BITS} + 1). One thread uses it.
 */
public interface TableSource {
  /** Visits blocks in ascending order of start time, then of series. */
  interface Cursor {
    /** Moves to the next block, or returns false at the end. */
    boolean nextBlock();

    long startTime();

    int seriesIndex();

    /** Adds the current block to {@code target}. */
    void addTo(Block target);
  }

  /** Returns the number of accumulators in a cell. */
  int width();

  int seriesCount();

  byte[] getKey(int seriesIndex);

  /** Returns false only if no cursor visits the series. */
  default boolean mayHaveBlocks(int seriesIndex) {
    return true;
  }

  /** The cursor of the excess is opened only after that of the cells has ended. */
  Cursor openCursor(boolean excess);
}
