package io.snaproll.rollup;

import static com.google.common.math.LongMath.saturatedAdd;

import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.segment.RangeTerms;
import io.snaproll.rollup.segment.RankedTerms;
import io.snaproll.rollup.segment.SegmentPage.TotalConsumer;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * The terms of one shard value in one page of all layers, by unified index. The members of its
 * {@link MergedLeaders} are the leaders, and only a scan reads segments. One thread owns it.
 */
final class MergedTerms implements RankedTerms {
  private final LayeredReader reader;
  private final RankingContext context;
  private final LayeredSlice slice;
  private final DimensionValue shardValue;
  private final MergedLeaders leaders;

  /** By member. One short loop sums them all, so that their cache misses overlap. */
  private final long[] terms;

  private final long floor;

  MergedTerms(
      LayeredReader reader,
      RankingContext context,
      LayeredSlice slice,
      DimensionValue shardValue,
      MergedLeaders leaders) {
    this.reader = reader;
    this.context = context;
    this.slice = slice;
    this.shardValue = shardValue;
    this.leaders = leaders;
    terms = new long[leaders.countMembers()];
    for (int member = 0; member < terms.length; member++) {
      terms[member] = leaders.sumSlots(member, slice.slotMask(), context.accumulatorIndex);
    }
    floor = leaders.computeFloor(slice.slotMask());
  }

  MergedLeaders leaders() {
    return leaders;
  }

  int slotMask() {
    return slice.slotMask();
  }

  @Override
  public long findMaxBound() {
    long bound = floor;
    for (long term : terms) {
      bound = Math.max(bound, term);
    }
    return bound;
  }

  @Override
  public long findFloor() {
    return floor;
  }

  @Override
  public int estimateScanCost() {
    return terms.length + leaders.getSummarizedBlockCount();
  }

  @Override
  public void passLeaders(long cutoff, TotalConsumer consumer) {
    for (int member = 0; member < terms.length; member++) {
      if (terms[member] > cutoff && leaders.hasCells(member, slice.slotMask())) {
        consumer.accept(leaders.getUnifiedIndex(member), terms[member]);
      }
    }
  }

  /** A term above {@code cutoff} exceeds an equal share of it in some layer. */
  @Override
  public void scanTerms(long cutoff, TotalConsumer consumer) {
    passLeaders(cutoff, consumer);
    if (leaders.getSummarizedBlockCount() == 0) {
      return;
    }
    long share = cutoff < 0 ? cutoff : cutoff / slice.parts().size();
    long unlistedBound = 0;
    Int2LongMap margins = new Int2LongOpenHashMap();
    RangeTerms[] ranges = RankedSources.openRanges(reader, context, slice, shardValue);
    for (int i = 0; i < ranges.length; i++) {
      LayeredSlice.Part part = slice.parts().get(i);
      RangeTerms layerTerms = ranges[i];
      if (layerTerms.hasLeaders()) {
        unlistedBound += Math.max(0, share);
        layerTerms.scanTerms(
            share,
            (seriesIndex, term) -> {
              if (context.tryChargeSeries(part.layer() + 1)) {
                reader.overlay().reserveBuffer(ListedTerms.BYTES_PER_TERM);
                int index = reader.base().unifyIndex(part.layer(), seriesIndex);
                long margin = Math.max(0, term - Math.max(0, share));
                margins.put(index, saturatedAdd(margins.get(index), margin));
              }
            });
      }
    }
    for (Int2LongMap.Entry entry : margins.int2LongEntrySet()) {
      long term = saturatedAdd(unlistedBound, entry.getLongValue());
      if (term > cutoff && leaders.findMember(entry.getIntKey()) < 0) {
        consumer.accept(entry.getIntKey(), term);
      }
    }
  }
}
