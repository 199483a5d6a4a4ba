package io.snaproll.rollup.segment;

/**
 * One term of each series' total in a ranking: that of one page, in a segment or on the heap. The
 * few <em>leaders</em> are cheap to read, and the other series take a scan. A passed term may be
 * too high, and its series may fail the ranking's filter. One thread owns it.
 */
public interface RankedTerms {
  /** The cutoff at which a scan passes every series that has a cell, whatever its term. */
  long NO_CUTOFF = Long.MIN_VALUE;

  /** The blocks of one shard value in a page have leaders only if there are more than this. */
  int MAX_BLOCK_COUNT_WITHOUT_LEADERS = 48;

  /** Returns a value, at least 0, that no term exceeds. */
  long findMaxBound();

  /** Returns a constant value, at least 0, that only the terms of leaders exceed. */
  long findFloor();

  /** Estimates the blocks that a scan examines. */
  int estimateScanCost();

  /** Estimates, in scanned blocks, what the first read of a bound or of the leaders costs. */
  default long estimateSummaryCost() {
    return 0;
  }

  /** Passes each leader whose term is above {@code cutoff}, once. */
  void passLeaders(long cutoff, SegmentPage.TotalConsumer consumer);

  /** Passes each series whose term is above {@code cutoff}, once. */
  void scanTerms(long cutoff, SegmentPage.TotalConsumer consumer);
}
