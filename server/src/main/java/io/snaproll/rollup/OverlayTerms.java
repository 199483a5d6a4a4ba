package io.snaproll.rollup;

import static com.google.common.math.LongMath.saturatedAdd;

import io.snaproll.rollup.LeaderSelector.Leaders;
import io.snaproll.rollup.segment.RankedTerms;
import io.snaproll.rollup.segment.SegmentPage;
import java.util.Objects;

/** The terms of an overlay, which is ranked like any table on the heap. They may be too high. */
record OverlayTerms(
    HeapReader overlay, int accumulatorIndex, LeaderSelector selector, SeriesPruner pruner)
    implements RankedTerms {
  @Override
  public long findMaxBound() {
    return selector.findMaxBound(overlay);
  }

  @Override
  public long findFloor() {
    return selector.findLeaders(overlay, Long.MAX_VALUE).otherBound();
  }

  @Override
  public int estimateScanCost() {
    return overlay.estimateSeriesCount();
  }

  /** The writer may have raised the floor above {@code cutoff} since it was read. */
  @Override
  public void passTermsAbove(long cutoff, SegmentPage.TotalConsumer consumer) {
    long threshold = saturatedAdd(cutoff, 1);
    Leaders leaders = selector.findLeaders(overlay, threshold);
    int[] series =
        leaders.otherBound() <= cutoff
            ? leaders.series()
            : Objects.requireNonNull(pruner.findCandidates(overlay, threshold));
    long[] terms = new long[series.length];
    overlay.scan(
        series,
        false,
        (position, _, _, addends, _) ->
            terms[position] =
                saturatedAdd(terms[position], Math.max(0, addends[accumulatorIndex])));
    for (int position = 0; position < series.length; position++) {
      if (terms[position] > cutoff) {
        consumer.accept(series[position], terms[position]);
      }
    }
  }
}
