package io.snaproll.rollup.segment;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Like {@link PageTerms}, for a range of series, such as those of one shard value. Their blocks are
 * adjacent. A segment stores no {@link PageSummary} of a range, so the first ranking builds it, and
 * the process's cache drops the least recently used. One thread owns it.
 */
public final class RangeTerms implements RankedTerms {
  /** Summarizing a block costs as much as scanning this many. */
  private static final int SUMMARY_COST_RATIO = 6;

  private static final int CACHE_ENTRY_BYTES = PageSummary.SIZE_BYTES + 256;
  private static final Cache<Key, PageSummary> CACHE =
      CacheBuilder.newBuilder()
          .maximumSize(Runtime.getRuntime().maxMemory() / 128 / CACHE_ENTRY_BYTES)
          .build();

  /** The offset of a directory entry identifies the table, the page and the block. */
  private record Key(
      Object segment,
      long firstOffset,
      int blockCount,
      long age,
      int accumulatorIndex,
      int unitTag) {}

  private final SegmentTable table;
  private final SegmentPage page;
  private final PageTerms pageTerms;
  private final int fromBlock;
  private final int toBlock;
  private @Nullable PageSummary summary;

  /** Restricts {@code pageTerms} to the series from {@code fromSeries} up to {@code toSeries}. */
  public RangeTerms(SegmentTable table, PageTerms pageTerms, int fromSeries, int toSeries) {
    this.table = table;
    this.pageTerms = pageTerms;
    page = pageTerms.page();
    fromBlock = fromSeries < toSeries ? page.findFirstBlock(fromSeries) : 0;
    toBlock = fromSeries < toSeries ? page.findFirstBlock(toSeries) : 0;
  }

  @Override
  public long findMaxBound() {
    return hasLeaders()
        ? PageSummary.computeBound(getSummary().maxima(), pageTerms.slotMask())
        : page.getBound(pageTerms.accumulatorIndex());
  }

  @Override
  public long findFloor() {
    return hasLeaders()
        ? PageSummary.computeBound(getSummary().floors(), pageTerms.slotMask())
        : findMaxBound();
  }

  @Override
  public int estimateScanCost() {
    return toBlock - fromBlock;
  }

  @Override
  public long estimateSummaryCost() {
    return !hasLeaders() || findSummary() != null
        ? 0
        : (long) estimateScanCost() * SUMMARY_COST_RATIO;
  }

  @Override
  public void passLeaders(long cutoff, SegmentPage.TotalConsumer consumer) {
    if (hasLeaders()) {
      pageTerms.sumLeaders(getSummary().leaders(), cutoff, consumer);
    }
  }

  @Override
  public void scanTerms(long cutoff, SegmentPage.TotalConsumer consumer) {
    pageTerms.sumBlocks(fromBlock, toBlock, cutoff, consumer);
  }

  /**
   * Returns {@link #findFloor} by slot mask, without a reference to the segment. It has leaders.
   */
  public IntToLongFunction getFloors() {
    long[] floors = getSummary().floors();
    return slotMask -> PageSummary.computeBound(floors, slotMask);
  }

  public boolean hasLeaders() {
    return toBlock - fromBlock > MAX_BLOCK_COUNT_WITHOUT_LEADERS;
  }

  private @Nullable PageSummary findSummary() {
    if (summary == null) {
      summary = CACHE.getIfPresent(createKey());
    }
    return summary;
  }

  private PageSummary getSummary() {
    PageSummary found = findSummary();
    if (found != null) {
      return found;
    }
    PageSummary.Builder builder = new PageSummary.Builder(pageTerms.accumulatorIndex(), true);
    Block block = new Block(page.width());
    for (int blockIndex = fromBlock; blockIndex < toBlock; blockIndex++) {
      if (pageTerms.matchesUnit(page.getLocation(blockIndex))) {
        block.clear();
        page.addCells(blockIndex, SegmentPage.ALL_SLOTS, block);
        builder.addBlock(blockIndex, block);
      }
    }
    summary = builder.buildSummary();
    CACHE.put(createKey(), summary);
    return summary;
  }

  private Key createKey() {
    return new Key(
        table.segment().cacheKey,
        page.getDirectoryOffset(fromBlock),
        toBlock - fromBlock,
        page.age(),
        pageTerms.accumulatorIndex(),
        pageTerms.unitTag());
  }
}
