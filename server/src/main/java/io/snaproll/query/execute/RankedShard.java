package io.snaproll.query.execute;

import com.google.common.primitives.Ints;
import io.snaproll.rollup.LeaderSelector;
import io.snaproll.rollup.TableReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;

/** Finds the candidates that a shard has for a descending ranking; each leader is taken once. */
final class RankedShard {
  private final TableReader reader;
  private final LeaderSelector selector;
  private final long maxBound;
  private int[] takenSeries = IntArrays.EMPTY_ARRAY;

  /** The lowest threshold for which the leaders were taken. */
  private long leaderThreshold = Long.MAX_VALUE;

  /** Bounds the series that were not taken and reach {@code leaderThreshold}. */
  private long otherBound;

  RankedShard(TableReader reader, LeaderSelector selector) {
    this.reader = reader;
    this.selector = selector;
    maxBound = selector.findMaxBound(reader);
    otherBound = maxBound;
  }

  TableReader reader() {
    return reader;
  }

  long maxBound() {
    return maxBound;
  }

  int[] takeLeaders(long threshold) {
    if (threshold > maxBound || threshold >= leaderThreshold) {
      return IntArrays.EMPTY_ARRAY;
    }
    LeaderSelector.Leaders leaders = selector.findLeaders(reader, threshold);
    leaderThreshold = threshold;
    otherBound = leaders.otherBound();
    return takeSeries(leaders.series());
  }

  boolean mayHaveOtherCandidates(long threshold) {
    return threshold <= maxBound && (threshold <= otherBound || threshold < leaderThreshold);
  }

  /** The result may have leaders that were taken; null stands for all series. */
  int @Nullable [] findCandidates(long threshold) {
    return selector.findCandidates(reader, threshold);
  }

  IntSet getTakenSeries() {
    return new IntOpenHashSet(takenSeries);
  }

  private int[] takeSeries(int[] series) {
    if (takenSeries.length == 0) {
      takenSeries = series;
      return series;
    }
    IntArrayList others = new IntArrayList(series);
    others.removeAll(new IntOpenHashSet(takenSeries));
    takenSeries = Ints.concat(takenSeries, others.toIntArray());
    return others.toIntArray();
  }
}
