package io.snaproll.rollup;

import static com.google.common.math.LongMath.saturatedAdd;

import io.snaproll.rollup.segment.RankedTerms;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The terms that a {@link SeriesRanking} has read from its sources, by series. Each source has a
 * <em>cutoff</em>, which bounds the terms that it has not listed. Negative terms count as 0. One
 * thread owns it.
 */
final class ListedTerms {
  /** A term's elements in the lists and in the map, while they grow. */
  static final int BYTES_PER_TERM = 96;

  /** By source; Long.MAX_VALUE until it is listed. */
  private final long[] cutoffs;

  /** By source, the range of its last listing in {@code numbers} and {@code terms}. */
  private final int[] starts;

  private final int[] ends;
  private final IntArrayList numbers = new IntArrayList();
  private final LongArrayList terms = new LongArrayList();

  // Series are numbered from 0 as they appear.
  private final Int2IntOpenHashMap numbersById = new Int2IntOpenHashMap();
  private final IntArrayList seriesIds = new IntArrayList();
  private final BitSet takenNumbers = new BitSet();

  /** By number, the sum of the listed terms, and that sum plus the other sources' cutoffs. */
  private long[] sums = {};

  private long[] upperBounds = {};
  private int currentSource;

  ListedTerms(int sourceCount) {
    cutoffs = new long[sourceCount];
    Arrays.fill(cutoffs, Long.MAX_VALUE);
    starts = new int[sourceCount];
    ends = new int[sourceCount];
  }

  long getCutoff(int source) {
    return cutoffs[source];
  }

  /** Returns a total that no unlisted series exceeds. */
  long sumCutoffs() {
    return CutoffPlanner.sumBounds(cutoffs);
  }

  boolean isComplete(int source) {
    return cutoffs[source] == RankedTerms.NO_CUTOFF;
  }

  /** Replaces the terms of {@code source} by those that are added next. */
  void startSource(int source, long cutoff) {
    currentSource = source;
    cutoffs[source] = cutoff;
    starts[source] = terms.size();
    ends[source] = terms.size();
  }

  void addTerm(int seriesId, long term) {
    int number = numbersById.getOrDefault(seriesId, seriesIds.size());
    if (number == seriesIds.size()) {
      numbersById.put(seriesId, number);
      seriesIds.add(seriesId);
    }
    numbers.add(number);
    terms.add(Math.max(0, term));
    ends[currentSource]++;
  }

  /** Must be called after a change of the terms. */
  void sumTerms() {
    long cutoffSum = sumCutoffs();
    sums = new long[seriesIds.size()];
    upperBounds = new long[sums.length];
    Arrays.fill(upperBounds, cutoffSum);
    for (int source = 0; source < cutoffs.length; source++) {
      long cutoff = cutoffSum == Long.MAX_VALUE ? 0 : Math.max(0, cutoffs[source]);
      for (int i = starts[source]; i < ends[source]; i++) {
        int number = numbers.getInt(i);
        sums[number] = saturatedAdd(sums[number], terms.getLong(i));
        upperBounds[number] -= cutoff;
      }
    }
    Arrays.setAll(upperBounds, number -> saturatedAdd(upperBounds[number], sums[number]));
  }

  /** Counts the series that were not taken and can reach {@code threshold}. */
  int countCandidates(long threshold) {
    return selectNumbers(upperBounds, threshold).size();
  }

  /**
   * Returns the ids of the series with the highest sums among those that were not taken and whose
   * sum, or upper bound, reaches {@code threshold}. The batches double, from {@code minBatchSize}.
   */
  IntArrayList takeSeries(long threshold, boolean byUpperBound, long minBatchSize) {
    IntArrayList selected = selectNumbers(byUpperBound ? upperBounds : sums, threshold);
    IntHeapPriorityQueue highestFirst =
        new IntHeapPriorityQueue(
            selected.elements(),
            selected.size(),
            (left, right) -> Long.compare(sums[right], sums[left]));
    long batchSize = Math.max(Math.max(1, minBatchSize), takenNumbers.cardinality());
    IntArrayList taken = new IntArrayList();
    while (!highestFirst.isEmpty() && taken.size() < batchSize) {
      int number = highestFirst.dequeueInt();
      takenNumbers.set(number);
      taken.add(seriesIds.getInt(number));
    }
    return taken;
  }

  private IntArrayList selectNumbers(long[] totals, long threshold) {
    IntArrayList selected = new IntArrayList();
    for (int number = 0; number < totals.length; number++) {
      if (totals[number] >= threshold && !takenNumbers.get(number)) {
        selected.add(number);
      }
    }
    return selected;
  }
}
