package io.snaproll.rollup;

import static com.google.common.math.LongMath.saturatedAdd;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Chooses a cutoff for each of the {@link RankedSources}, so that they add up to less than a
 * threshold. A series that reaches the threshold then exceeds some cutoff. A cutoff below a
 * source's floor costs a scan, so the sources with the highest floors for their size get those.
 */
final class CutoffPlanner {
  /** Scanning this many blocks costs less than reading a few more candidates in all layers. */
  static final int MAX_CHEAP_SCAN_COST = 512;

  private static final int SHARE_COUNT = 256;

  private CutoffPlanner() {}

  /**
   * Changes {@code cutoffs}, which need no scan, to cutoffs for {@code threshold}, which is
   * positive. Returns false instead of scanning more than {@code maxScanCost} blocks.
   */
  static boolean tryPlanCutoffs(
      RankedSources sources, long[] cutoffs, long threshold, long maxScanCost) {
    long[] minTerms = cutoffs.clone();
    if (raiseToMinTerms(sources, minTerms, threshold) && sumBounds(minTerms) < threshold) {
      System.arraycopy(minTerms, 0, cutoffs, 0, cutoffs.length);
      return true;
    }
    if (!tryLowerCutoffs(sources, cutoffs, threshold, maxScanCost)) {
      return false;
    }
    raiseCutoffs(sources, cutoffs, (threshold - sumBounds(cutoffs)) / 2);
    return true;
  }

  /**
   * Raises each cutoff to the term with which a series misses {@code threshold} even if it has the
   * highest term of all other sources. Returns whether one has risen.
   */
  private static boolean raiseToMinTerms(RankedSources sources, long[] cutoffs, long threshold) {
    long maxBound = sources.findMaxBound();
    boolean hasRisen = false;
    for (int i = 0; i < cutoffs.length && maxBound < Long.MAX_VALUE; i++) {
      long cutoff = sources.getMaxBound(i) - (maxBound - threshold) - 1;
      hasRisen |= cutoff > cutoffs[i];
      cutoffs[i] = Math.max(cutoffs[i], cutoff);
    }
    return hasRisen;
  }

  /** Returns the sum of the positive {@code bounds}, or Long.MAX_VALUE. */
  static long sumBounds(long[] bounds) {
    long sum = 0;
    for (long bound : bounds) {
      sum = saturatedAdd(sum, Math.max(0, bound));
    }
    return sum;
  }

  /**
   * Sets cutoffs to 0 until their sum is below {@code threshold}, with room to spare, because a sum
   * just below it leaves many candidates.
   */
  private static boolean tryLowerCutoffs(
      RankedSources sources, long[] cutoffs, long threshold, long maxScanCost) {
    if (sumBounds(cutoffs) <= threshold / 2) {
      return true;
    }
    int[] gains = new int[cutoffs.length];
    Arrays.setAll(gains, i -> computeLogRatio(cutoffs[i], sources.getSource(i).estimateScanCost()));
    int[] order = new int[cutoffs.length];
    Arrays.setAll(order, i -> i);
    IntArrays.quickSort(order, (left, right) -> Integer.compare(gains[right], gains[left]));
    // By position in the order, the sum of the later cutoffs. A saturated sum cannot be reduced.
    long[] laterSums = new long[order.length + 1];
    for (int i = order.length - 1; i >= 0; i--) {
      laterSums[i] = saturatedAdd(laterSums[i + 1], cutoffs[order[i]]);
    }
    long keptSum = 0;
    long remainingCost = maxScanCost;
    for (int i = 0; i < order.length; i++) {
      int cost = sources.getSource(order[i]).estimateScanCost();
      long maxSum = cost <= MAX_CHEAP_SCAN_COST ? threshold / 2 : threshold - threshold / 8 - 1;
      if (saturatedAdd(keptSum, laterSums[i]) > maxSum
          && cutoffs[order[i]] > 0
          && cost <= remainingCost) {
        remainingCost -= cost;
        cutoffs[order[i]] = 0;
      }
      keptSum = saturatedAdd(keptSum, cutoffs[order[i]]);
    }
    return keptSum < threshold - threshold / 8;
  }

  /** Divides up to {@code increase} among the cutoffs, so that fewer terms are listed. */
  private static void raiseCutoffs(RankedSources sources, long[] cutoffs, long increase) {
    long[] ranges = new long[cutoffs.length];
    long unit = 1;
    for (int i = 0; i < ranges.length; i++) {
      ranges[i] = Math.max(0, sources.getMaxBound(i) - cutoffs[i]);
      unit = saturatedAdd(unit, Math.ceilDiv(ranges[i], SHARE_COUNT));
    }
    for (int i = 0; i < ranges.length; i++) {
      cutoffs[i] += increase / SHARE_COUNT * (unit == Long.MAX_VALUE ? 0 : ranges[i] / unit);
    }
  }

  private static int computeLogRatio(long numerator, long denominator) {
    return Long.numberOfLeadingZeros(denominator) - Long.numberOfLeadingZeros(numerator);
  }
}
