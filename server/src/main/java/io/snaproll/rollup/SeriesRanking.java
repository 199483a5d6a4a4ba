package io.snaproll.rollup;

import static io.snaproll.rollup.segment.RankedTerms.MAX_BLOCK_COUNT_WITHOUT_LEADERS;
import static io.snaproll.rollup.segment.RankedTerms.NO_CUTOFF;
import static java.util.Objects.requireNonNull;

import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.segment.RankedTerms;
import io.snaproll.rollup.segment.SegmentPage;
import io.snaproll.rollup.segment.SegmentTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the series of one shard, or of one shard value, that can be among the first by a descending
 * sum, wherever the table is stored. A series' total is the sum of its terms in the {@link
 * RankedSources}, and the <em>threshold</em> is the total of the last row that the query keeps so
 * far, or Long.MIN_VALUE.
 *
 * <p>The caller first lists the sources' leaders and takes the best, whose rows raise the
 * threshold. It then lists the candidates: all terms above cutoffs that add up to less than the
 * threshold (see {@link CutoffPlanner}), which mostly are the leaders again. It takes those that
 * can still reach the threshold. No series is taken twice. Once the {@link
 * RankingContext#isExhausted}, the results are incomplete. One thread owns it.
 */
public final class SeriesRanking {
  /** With more candidates the series of a shard are too similar for bounds to tell them apart. */
  private static final int MAX_CANDIDATE_COUNT = 64;

  /** Shards are alike, so a query stops trying what has mostly failed. */
  private static final int MAX_EXCESS_FAILURE_COUNT = 4;

  /** Each listed shard value is looked up in each shard that the query reads. */
  private static final int MAX_SHARD_VALUE_LOOKUP_COUNT = 1 << 16;

  // In the unit of RankingContext.
  private static final int TERM_COST = 2;
  private static final int ROW_COST = 16;

  private static final int TERMS_PER_BATCH = 32;

  /** Lists terms of one part in batches, so that the cache misses of their keys overlap. */
  private final class TermBatch implements SegmentPage.TotalConsumer {
    private final int part;
    private final int[] series = new int[TERMS_PER_BATCH];
    private final long[] terms = new long[TERMS_PER_BATCH];
    private int count;

    TermBatch(int part) {
      this.part = part;
    }

    @Override
    public void accept(int seriesIndex, long term) {
      series[count] = seriesIndex;
      terms[count++] = term;
      if (count == TERMS_PER_BATCH) {
        flushTerms();
      }
    }

    void flushTerms() {
      if (count > 0 && context.tryChargeBlocks((long) count * TERM_COST)) {
        reader.getHeapReader().recordExaminedSeries(count);
        reader.getHeapReader().reserveBuffer((long) count * ListedTerms.BYTES_PER_TERM);
        requireNonNull(resolver).identifySeries(part, series, count);
        for (int i = 0; i < count; i++) {
          getListedTerms().addTerm(series[i], terms[i]);
        }
      }
      count = 0;
    }
  }

  private final TableReader reader;
  private final RankingContext context;
  private final boolean coversShard;

  /** Null if the table's bounds do not apply. */
  private final @Nullable RankedSources sources;

  private final IntArrayList takenSeries = new IntArrayList();

  /** The lowest threshold for which the leaders were listed. */
  private long leaderThreshold = Long.MAX_VALUE;

  // Null until the first listing, which most shards never need.
  private @Nullable ListedTerms listedTerms;
  private @Nullable SeriesResolver resolver;

  private SeriesRanking(
      TableReader reader, RankingContext context, @Nullable DimensionValue shardValue) {
    this.reader = reader;
    this.context = context;
    coversShard = shardValue == null;
    sources =
        !coversShard || context.filter.allowsRankingIndexes(reader)
            ? new RankedSources(reader, context, shardValue)
            : null;
  }

  /** Returns rankings that have each matching series once, in descending order of their bounds. */
  public static SeriesRanking[] createAll(TableReader[] readers, RankingContext context) {
    List<SeriesRanking> rankings = new ArrayList<>(readers.length);
    boolean ranksShardValues = supportsShardValues(readers, context.filter);
    for (TableReader reader : readers) {
      if (!ranksShardValues) {
        rankings.add(createForShard(reader, context));
        continue;
      }
      for (DimensionValue value : context.filter.values()) {
        SeriesRanking ranking = new SeriesRanking(reader, context, value);
        if (requireNonNull(ranking.sources).size() > 0) {
          rankings.add(ranking);
        }
      }
    }
    rankings.sort(Comparator.comparingLong(SeriesRanking::findMaxBound).reversed());
    return rankings.toArray(new SeriesRanking[0]);
  }

  /** Returns whether {@link #createAll} creates a ranking for each shard value of the filter. */
  public static boolean supportsShardValues(TableReader[] readers, SeriesFilter filter) {
    for (TableReader reader : readers) {
      if (!reader.layout().ranksWithinShardValues()
          || filter.fixesOtherDimensions(reader.layout())
          || !reader.hasOneTermPerCell()) {
        return false;
      }
    }
    return filter.listsShardValues()
        && (long) readers.length * filter.values().length <= MAX_SHARD_VALUE_LOOKUP_COUNT;
  }

  static SeriesRanking createForShard(TableReader reader, RankingContext context) {
    return new SeriesRanking(reader, context, null);
  }

  public TableReader reader() {
    return reader;
  }

  /** Returns a total that no matching series exceeds. */
  public long findMaxBound() {
    return sources == null ? Long.MAX_VALUE : sources.findMaxBound();
  }

  /**
   * Prepares {@link #takeLeaders}, or returns false if it has nothing new for {@code threshold}.
   */
  public boolean tryListLeaders(long threshold) {
    if (sources == null || threshold >= leaderThreshold || isBelow(threshold)) {
      return false;
    }
    leaderThreshold = threshold;
    if (!tryListPlannedTerms(sources, threshold, CutoffPlanner.MAX_CHEAP_SCAN_COST)) {
      // Leaders that are hardly above their floors would not raise the threshold.
      if (threshold > 0 && findMaxBound() - sources.sumFloors() < threshold / 4) {
        return false;
      }
      for (int i = 0; i < sources.size(); i++) {
        RankedTerms source = sources.getSource(i);
        if (threshold <= 0 && source.estimateScanCost() <= MAX_BLOCK_COUNT_WITHOUT_LEADERS) {
          listTerms(i, NO_CUTOFF, NO_CUTOFF);
        } else {
          // Without a threshold, even leaders below the floor are the cheapest way to one.
          listTerms(i, source.findFloor(), threshold <= 0 ? 0 : source.findFloor());
        }
      }
      getListedTerms().sumTerms();
    }
    return true;
  }

  /**
   * Returns the next of the series whose listed terms alone reach {@code threshold}, the highest
   * first, or null at their end. The batch may be empty.
   */
  public int @Nullable [] takeLeaders(long threshold, long minBatchSize) {
    return takeSeries(threshold, false, minBatchSize);
  }

  /**
   * Prepares {@link #takeCandidates} for {@code threshold} and higher ones. Returns false if a
   * {@link SeriesPruner} has to find the candidates, or is faster; that happens only for a whole
   * shard.
   */
  public boolean tryListCandidates(long threshold) {
    if (sources == null) {
      return false;
    }
    if (isBelow(threshold)) {
      return true;
    }
    if (!coversShard) {
      if (!tryListPlannedTerms(sources, threshold, Long.MAX_VALUE)) {
        for (int i = 0; i < sources.size(); i++) {
          listTerms(i, NO_CUTOFF, NO_CUTOFF);
        }
        getListedTerms().sumTerms();
      }
      return true;
    }
    long maxScanCost =
        context.excessFailureCount < MAX_EXCESS_FAILURE_COUNT ? sources.computeMaxScanCost() : 0;
    boolean isListed =
        tryListPlannedTerms(sources, threshold, maxScanCost)
            && getListedTerms().countCandidates(threshold) <= MAX_CANDIDATE_COUNT;
    context.excessFailureCount += isListed ? -1 : 1;
    return isListed;
  }

  /** Like {@link #takeLeaders}, for all series that can reach {@code threshold}. */
  public int @Nullable [] takeCandidates(long threshold, long minBatchSize) {
    return takeSeries(threshold, true, minBatchSize);
  }

  public IntSet getTakenSeries() {
    return new IntOpenHashSet(takenSeries);
  }

  /** Frees the memory of a ranking that is no longer used. */
  public void clearTerms() {
    listedTerms = null;
    resolver = null;
  }

  private boolean isBelow(long threshold) {
    return threshold > 0 && threshold > findMaxBound();
  }

  /** Returns whether no unlisted series can reach {@code threshold} now. */
  private boolean tryListPlannedTerms(RankedSources allSources, long threshold, long maxScanCost) {
    if (threshold <= 0) {
      return false;
    }
    ListedTerms listed = getListedTerms();
    if (listed.sumCutoffs() < threshold
        && listed.countCandidates(threshold) <= SeriesBounds.MAX_LEADER_COUNT) {
      return true;
    }
    long[] cutoffs = new long[allSources.size()];
    Arrays.setAll(
        cutoffs,
        i ->
            listed.isComplete(i)
                ? 0
                : Math.min(listed.getCutoff(i), allSources.getSource(i).findFloor()));
    if (!CutoffPlanner.tryPlanCutoffs(allSources, cutoffs, threshold, maxScanCost)) {
      return false;
    }
    for (int i = 0; i < cutoffs.length; i++) {
      listTerms(i, cutoffs[i], cutoffs[i]);
    }
    listed.sumTerms();
    return true;
  }

  /**
   * Lists the terms of a source above {@code cutoff}, unless it has them, and its leaders' above
   * {@code leaderCutoff}.
   */
  private void listTerms(int index, long cutoff, long leaderCutoff) {
    ListedTerms listed = getListedTerms();
    if (cutoff >= listed.getCutoff(index) || context.isExhausted()) {
      return;
    }
    RankedTerms source = requireNonNull(sources).getSource(index);
    TermBatch consumer = new TermBatch(sources.getPart(index));
    listed.startSource(index, cutoff);
    if (cutoff >= 0 && cutoff >= source.findFloor()) {
      source.passLeaders(leaderCutoff, consumer);
    } else if (context.tryChargeBlocks(source.estimateScanCost())) {
      source.scanTerms(cutoff, consumer);
    }
    consumer.flushTerms();
  }

  private int @Nullable [] takeSeries(long threshold, boolean byUpperBound, long minBatchSize) {
    if (listedTerms == null || resolver == null || isBelow(threshold)) {
      return null;
    }
    IntArrayList seriesIds = listedTerms.takeSeries(threshold, byUpperBound, minBatchSize);
    long cost = (long) seriesIds.size() * (ROW_COST + requireNonNull(sources).size());
    if (seriesIds.isEmpty() || !context.tryChargeBlocks(cost)) {
      return null;
    }
    int start = takenSeries.size();
    for (int i = 0; i < seriesIds.size(); i++) {
      int seriesIndex = resolver.resolveSeries(seriesIds.getInt(i), this::isComplete);
      if (seriesIndex != SegmentTable.ABSENT
          && context.tryChargeKeyBytes(reader.countKeyBytes(seriesIndex))) {
        takenSeries.add(seriesIndex);
      }
    }
    return Arrays.copyOfRange(takenSeries.elements(), start, takenSeries.size());
  }

  private boolean isComplete(int part) {
    for (int i = 0; i < requireNonNull(sources).size(); i++) {
      if (sources.getPart(i) == part && !getListedTerms().isComplete(i)) {
        return false;
      }
    }
    return true;
  }

  private ListedTerms getListedTerms() {
    if (listedTerms == null) {
      listedTerms = new ListedTerms(requireNonNull(sources).size());
      resolver = sources.createResolver();
    }
    return listedTerms;
  }
}
