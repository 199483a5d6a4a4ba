package io.snaproll.rollup.segment;

/**
 * The totals of one accumulator over some slots of the blocks of a {@link SegmentPage}. A page
 * without {@link PageSummary}s has no leaders. Series of other units may be passed too.
 *
 * @param unitTag the tag of the ranked series, or {@link #ALL_UNITS}
 */
public record PageTerms(SegmentPage page, int slotMask, int accumulatorIndex, int unitTag)
    implements RankedTerms {
  public static final int ALL_UNITS = -1;

  @Override
  public long findMaxBound() {
    return readBound(PageSummary.MAXIMA_FIELD);
  }

  @Override
  public long findFloor() {
    return readBound(PageSummary.FLOORS_FIELD);
  }

  @Override
  public int estimateScanCost() {
    return page.blockCount();
  }

  @Override
  public void passLeaders(long cutoff, SegmentPage.TotalConsumer consumer) {
    if (page.hasSummaries()) {
      for (int partition = findFirstPartition(); partition < findEndPartition(); partition++) {
        long offset = page.getSummaryOffset(partition, accumulatorIndex);
        long[] leaders = new long[PageSummary.LEADER_COUNT];
        page.file().copyWords(offset + PageSummary.LEADERS_FIELD, leaders, leaders.length);
        page.sumLeaders(leaders, slotMask, accumulatorIndex, cutoff, consumer);
      }
    }
  }

  @Override
  public void scanTerms(long cutoff, SegmentPage.TotalConsumer consumer) {
    page.sumBlocks(0, page.blockCount(), slotMask, accumulatorIndex, unitTag, cutoff, consumer);
  }

  private long readBound(int field) {
    if (!page.hasSummaries()) {
      return page.getBound(accumulatorIndex);
    }
    long bound = 0;
    for (int partition = findFirstPartition(); partition < findEndPartition(); partition++) {
      long offset = page.getSummaryOffset(partition, accumulatorIndex) + field;
      bound = Math.max(bound, PageSummary.readBound(page.file(), offset, slotMask));
    }
    return bound;
  }

  private int findFirstPartition() {
    return unitTag == ALL_UNITS ? 0 : SummaryWriter.findPartition(page.partitionTags(), unitTag);
  }

  private int findEndPartition() {
    return (unitTag == ALL_UNITS ? page.partitionTags().size() : findFirstPartition()) + 1;
  }
}
