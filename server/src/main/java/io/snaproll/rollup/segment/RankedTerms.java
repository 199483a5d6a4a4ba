package io.snaproll.rollup.segment;

/**
 * One term of each series' total in a ranking: that of a page of a segment, or of an overlay. The
 * few <em>leaders</em> are cheap to read, and the other series take a scan. One thread owns it.
 */
public interface RankedTerms {
  /** Returns a value, at least 0, that no term exceeds. */
  long findMaxBound();

  /** Returns a value, at least 0, that only the terms of leaders exceed. */
  long findFloor();

  /** Estimates the blocks or series that a scan examines. */
  int estimateScanCost();

  /** Passes each term above {@code cutoff}, which is at least 0. Below the floor it scans. */
  void passTermsAbove(long cutoff, SegmentPage.TotalConsumer consumer);
}
