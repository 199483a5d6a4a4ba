package io.snaproll.rollup.segment;

import static io.snaproll.rollup.segment.RoundedBounds.getLeaderBound;
import static io.snaproll.rollup.segment.RoundedBounds.getLeaderIndex;
import static io.snaproll.rollup.segment.SegmentPage.DIRECTORY_ENTRY_LENGTH;

/**
 * The totals of one accumulator over some slots of the blocks of a {@link SegmentPage}. A page
 * without {@link PageSummary}s has no leaders. Series of other units may be passed too.
 *
 * @param unitTag the tag of the ranked series, or {@link #ALL_UNITS}
 */
public record PageTerms(
    SegmentPage page, int slotMask, int accumulatorIndex, int unitTag, LinePrefetcher prefetcher)
    implements RankedTerms {
  public static final int ALL_UNITS = -1;

  private static final int BATCH_SIZE = 64;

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
        sumLeaders(leaders, cutoff, consumer);
      }
    }
  }

  @Override
  public void scanTerms(long cutoff, SegmentPage.TotalConsumer consumer) {
    sumBlocks(0, page.blockCount(), cutoff, consumer);
  }

  /** Like {@link #scanTerms}, for the blocks from {@code fromBlock} up to {@code toBlock}. */
  void sumBlocks(int fromBlock, int toBlock, long cutoff, SegmentPage.TotalConsumer consumer) {
    long[] entries = new long[DIRECTORY_ENTRY_LENGTH * Math.min(toBlock - fromBlock, BATCH_SIZE)];
    for (int first = fromBlock; first < toBlock; first += BATCH_SIZE) {
      int count = Math.min(toBlock - first, BATCH_SIZE);
      page.copyEntries(first, count, entries);
      sumEntries(entries, count, cutoff, consumer);
    }
  }

  /** Like {@link #passLeaders}, for the {@code leaders} of a {@link PageSummary}. */
  void sumLeaders(long[] leaders, long cutoff, SegmentPage.TotalConsumer consumer) {
    int count = 0;
    for (;
        count < leaders.length && getLeaderBound(leaders[count]) > Math.max(0, cutoff);
        count++) {
      int blockIndex = getLeaderIndex(leaders[count]);
      prefetcher.addRange(
          page.file(),
          page.getDirectoryOffset(blockIndex),
          page.getDirectoryOffset(blockIndex + 1));
    }
    prefetcher.loadLines();
    long[] entries = new long[DIRECTORY_ENTRY_LENGTH * count];
    long[] entry = new long[DIRECTORY_ENTRY_LENGTH];
    for (int i = 0; i < count; i++) {
      page.copyEntries(getLeaderIndex(leaders[i]), 1, entry);
      System.arraycopy(entry, 0, entries, i * DIRECTORY_ENTRY_LENGTH, DIRECTORY_ENTRY_LENGTH);
    }
    sumEntries(entries, count, cutoff, consumer);
  }

  boolean matchesUnit(long location) {
    return unitTag == ALL_UNITS || unitTag == SegmentPage.getUnitTag(location);
  }

  /** Overwrites {@code entries}. The cache misses of their rows overlap. */
  private void sumEntries(
      long[] entries, int count, long cutoff, SegmentPage.TotalConsumer consumer) {
    int end = 0;
    for (int i = 0; i < DIRECTORY_ENTRY_LENGTH * count; i += DIRECTORY_ENTRY_LENGTH) {
      int occupiedSlots = (int) (entries[i] >>> Integer.SIZE);
      long location = entries[i + 1];
      // A block's history may have cells that its rows lack.
      if (matchesUnit(location) && (page.age() > 0 || (occupiedSlots & slotMask) != 0)) {
        page.prefetchRows(
            /* slotMask= */ occupiedSlots,
            location,
            /* selectedSlots= */ slotMask,
            false,
            prefetcher);
        entries[end++] = entries[i];
        entries[end++] = location;
      }
    }
    prefetcher.loadLines();
    for (int i = 0; i < end; i += DIRECTORY_ENTRY_LENGTH) {
      long total =
          page.sumBlock(
              entries[i + 1], (int) (entries[i] >>> Integer.SIZE), slotMask, accumulatorIndex);
      if (total > cutoff) {
        consumer.accept((int) entries[i], total);
      }
    }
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
