package io.snaproll.rollup;

import static com.google.common.math.LongMath.saturatedAdd;
import static io.snaproll.rollup.SeriesBounds.MAX_LEADER_COUNT;

import io.snaproll.rollup.LeaderSelector.Leaders;
import io.snaproll.rollup.segment.PageTerms;
import io.snaproll.rollup.segment.RankedTerms;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the candidates of a descending ranking in a {@link LayeredReader}. A series' total is the
 * sum of its {@link RankedTerms} in the overlay and in each page of each layer. Each of these
 * <em>sources</em> gets a cutoff, and the cutoffs add up to less than the threshold, so a series
 * that reaches it exceeds some cutoff. A cutoff below a source's floor costs a scan, so the sources
 * with the highest floors for their size get those. One thread owns it.
 */
final class LayeredRanking {
  /** Scanning this many blocks costs less than reading one more candidate in all layers. */
  private static final int MAX_CHEAP_SCAN_COST = 512;

  /** With more candidates the series are too similar for bounds to tell them apart. */
  private static final int MAX_CANDIDATE_COUNT = 64;

  private static final int SHARE_COUNT = 256;

  /** An entry of the map of margins while it is rehashed. */
  private static final long BYTES_PER_MARGIN = 48;

  private static final int MARGINS_PER_RESERVATION = 1_024;

  private final LayeredReader reader;
  private final SeriesFilter filter;
  private final List<RankedTerms> sources = new ArrayList<>();

  /** By source; the overlay follows the last layer. */
  private final IntArrayList layers = new IntArrayList();

  LayeredRanking(
      LayeredReader reader, SeriesFilter filter, int accumulatorIndex, RankedTerms overlay) {
    this.reader = reader;
    this.filter = filter;
    int unitTag =
        filter.hasOneUnit(reader.layout())
            ? StoredKeys.computeUnitTag(filter.values()[0])
            : PageTerms.ALL_UNITS;
    for (LayeredSlice slice : reader.getSlices(false)) {
      for (LayeredSlice.Part part : slice.parts()) {
        sources.add(new PageTerms(part.page(), slice.slotMask(), accumulatorIndex, unitTag));
        layers.add(part.layer());
      }
    }
    sources.add(overlay);
    layers.add(reader.base().layers().size());
  }

  /** Returns a total that no matching series exceeds. */
  long findMaxBound() {
    long bound = 0;
    for (RankedTerms source : sources) {
      bound = saturatedAdd(bound, source.findMaxBound());
    }
    return bound;
  }

  /**
   * Returns all candidates if that needs only cheap scans. Otherwise it returns the best leaders,
   * which raise the threshold for {@link #findCandidates}.
   */
  Leaders findLeaders(long threshold) {
    long[] floors = findFloors();
    int[] candidates = findCandidates(floors.clone(), threshold, MAX_CHEAP_SCAN_COST);
    if (candidates != null) {
      return new Leaders(candidates, Long.MIN_VALUE);
    }
    // Leaders that are hardly above their floors would not raise the threshold.
    if (findMaxBound() - sumBounds(floors) < threshold / 4) {
      return LeaderSelector.UNBOUNDED;
    }
    IntArrayList leaders = sortSeries(sumMargins(floors, new long[floors.length]), threshold);
    return new Leaders(selectMatches(leaders, MAX_LEADER_COUNT), Long.MAX_VALUE);
  }

  /**
   * Returns the matching series that can reach {@code threshold}, or null if {@link LayeredTotals}
   * has to find them, or is faster because its columns replace a scan of most blocks.
   */
  int @Nullable [] findCandidates(long threshold) {
    long blockCount = 0;
    for (RankedTerms source : sources.subList(0, sources.size() - 1)) {
      blockCount += source.estimateScanCost();
    }
    return findCandidates(
        findFloors(),
        threshold,
        LayeredTotals.mayHaveColumns(reader.base())
            ? blockCount / 4 + sources.getLast().estimateScanCost()
            : Long.MAX_VALUE);
  }

  private int @Nullable [] findCandidates(long[] cutoffs, long threshold, long maxScanCost) {
    if (threshold <= 0 || !tryLowerCutoffs(cutoffs, threshold, maxScanCost)) {
      return null;
    }
    raiseCutoffs(cutoffs, (threshold - sumBounds(cutoffs)) / 2);
    IntArrayList series = sortSeries(sumMargins(cutoffs, cutoffs), threshold - sumBounds(cutoffs));
    return series.size() > MAX_CANDIDATE_COUNT ? null : selectMatches(series, series.size());
  }

  private long[] findFloors() {
    long[] floors = new long[sources.size()];
    Arrays.setAll(floors, i -> sources.get(i).findFloor());
    return floors;
  }

  /**
   * Sets cutoffs to 0 until their sum is below {@code threshold}, with room to spare, because a sum
   * just below it leaves many candidates.
   */
  private boolean tryLowerCutoffs(long[] cutoffs, long threshold, long maxScanCost) {
    long sum = sumBounds(cutoffs);
    if (sum <= threshold / 2 || sum == Long.MAX_VALUE) {
      return sum < threshold;
    }
    int[] gains = new int[cutoffs.length];
    Arrays.setAll(gains, i -> computeLogRatio(cutoffs[i], sources.get(i).estimateScanCost()));
    int[] order = new int[cutoffs.length];
    Arrays.setAll(order, i -> i);
    IntArrays.quickSort(order, (left, right) -> Integer.compare(gains[right], gains[left]));
    long remainingCost = maxScanCost;
    for (int index : order) {
      int cost = sources.get(index).estimateScanCost();
      long maxSum = cost <= MAX_CHEAP_SCAN_COST ? threshold / 2 : threshold - threshold / 8 - 1;
      if (sum > maxSum && cutoffs[index] > 0 && cost <= remainingCost) {
        remainingCost -= cost;
        sum -= cutoffs[index];
        cutoffs[index] = 0;
      }
    }
    return sum < threshold - threshold / 8;
  }

  /** Divides up to {@code increase} among the cutoffs, so that fewer leaders are read. */
  private void raiseCutoffs(long[] cutoffs, long increase) {
    long[] ranges = new long[cutoffs.length];
    long unit = 1;
    for (int i = 0; i < ranges.length; i++) {
      ranges[i] = Math.max(0, sources.get(i).findMaxBound() - cutoffs[i]);
      unit = saturatedAdd(unit, Math.ceilDiv(ranges[i], SHARE_COUNT));
    }
    for (int i = 0; i < ranges.length; i++) {
      cutoffs[i] += increase / SHARE_COUNT * (unit == Long.MAX_VALUE ? 0 : ranges[i] / unit);
    }
  }

  /** By unified index, sums by how much the terms above {@code cutoffs} exceed {@code origins}. */
  private Int2LongMap sumMargins(long[] cutoffs, long[] origins) {
    TableBase base = reader.base();
    Int2LongMap margins = new Int2LongOpenHashMap();
    for (int i = 0; i < cutoffs.length; i++) {
      int layer = layers.getInt(i);
      long origin = origins[i];
      sources
          .get(i)
          .passTermsAbove(
              cutoffs[i],
              (seriesIndex, term) -> {
                int index =
                    layer < base.layers().size()
                        ? base.unifyIndex(layer, seriesIndex)
                        : base.unifyOverlayIndex(reader.overlay(), seriesIndex);
                if ((margins.size() + 1) % MARGINS_PER_RESERVATION == 0
                    && !margins.containsKey(index)) {
                  reader.overlay().reserveBuffer(MARGINS_PER_RESERVATION * BYTES_PER_MARGIN);
                }
                reader.overlay().recordExaminedSeries(1);
                margins.put(index, saturatedAdd(margins.get(index), term - origin));
              });
    }
    return margins;
  }

  /** Returns the series with at least {@code minMargin}, in descending order of margin. */
  private static IntArrayList sortSeries(Int2LongMap margins, long minMargin) {
    IntArrayList series = new IntArrayList(margins.keySet());
    series.removeIf(index -> margins.get(index) < minMargin);
    series.unstableSort(
        (int left, int right) -> Long.compare(margins.get(right), margins.get(left)));
    return series;
  }

  private int[] selectMatches(IntArrayList series, int maxCount) {
    IntArrayList selected = new IntArrayList();
    for (int i = 0; i < series.size() && selected.size() < maxCount; i++) {
      if (reader.registerIfMatching(series.getInt(i), filter)) {
        selected.add(series.getInt(i));
      }
    }
    return selected.toIntArray();
  }

  private static int computeLogRatio(long numerator, long denominator) {
    return Long.numberOfLeadingZeros(denominator) - Long.numberOfLeadingZeros(numerator);
  }

  private static long sumBounds(long[] bounds) {
    long sum = 0;
    for (long bound : bounds) {
      sum = saturatedAdd(sum, bound);
    }
    return sum;
  }
}
