package io.snaproll.rollup;

import static io.snaproll.rollup.Blocks.countRowsBefore;
import static io.snaproll.rollup.SeriesBounds.MAX_LEADER_COUNT;
import static io.snaproll.rollup.segment.RoundedBounds.getLeaderBound;
import static io.snaproll.rollup.segment.RoundedBounds.getLeaderIndex;

import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.PageSlices.Slice;
import io.snaproll.rollup.segment.RankedTerms;
import io.snaproll.rollup.segment.SegmentPage.TotalConsumer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The terms of a slice of a {@link Page}: of all its series, or of those of one shard value. */
final class HeapTerms implements RankedTerms {
  private final HeapReader reader;
  private final RankingContext context;
  private final Slice slice;

  /** Null if the series are too few to have bounds of their own. */
  private final @Nullable SeriesBounds bounds;

  private final int seriesCount;
  private final Supplier<int[]> seriesSupplier;

  /** Read together with {@code floor}, because the writer may replace them; empty until then. */
  private long[] leaders = LongArrays.EMPTY_ARRAY;

  private long floor = -1;

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
  private long prefetchedBits;

  private HeapTerms(
      HeapReader reader,
      RankingContext context,
      Slice slice,
      @Nullable SeriesBounds bounds,
      int seriesCount,
      Supplier<int[]> seriesSupplier) {
    this.reader = reader;
    this.context = context;
    this.slice = slice;
    this.bounds = bounds;
    this.seriesCount = seriesCount;
    this.seriesSupplier = seriesSupplier;
  }

  static HeapTerms createForShard(HeapReader reader, RankingContext context, Slice slice) {
    Page page = slice.page();
    return new HeapTerms(
        reader, context, slice, page.bounds(), page.entryCapacity(), () -> listSeries(page));
  }

  /** {@code unindexedSeries} is the result of {@link ShardValueIndex#listUnindexedSeries}. */
  static HeapTerms createForShardValue(
      HeapReader reader,
      RankingContext context,
      Slice slice,
      DimensionValue shardValue,
      int[] unindexedSeries) {
    ShardValueIndex.ValueSeries value = slice.page().valueIndex().findSeries(shardValue);
    long snapshotId = reader.snapshotId();
    return value == null
        ? new HeapTerms(reader, context, slice, null, unindexedSeries.length, () -> unindexedSeries)
        : new HeapTerms(
            reader,
            context,
            slice,
            value.findBounds(snapshotId),
            value.countSeries(snapshotId),
            () -> value.listSeries(snapshotId));
  }

  @Override
  public long findMaxBound() {
    SeriesBounds source = bounds != null ? bounds : slice.page().bounds();
    long bound = 0;
    for (int partition = context.fromPartition; partition < context.toPartition; partition++) {
      bound = Math.max(bound, source.findMaxBound(partition, context.accumulatorIndex));
    }
    return bound;
  }

  @Override
  public long findFloor() {
    if (floor < 0 && bounds == null) {
      floor = findMaxBound();
    } else if (floor < 0 && bounds != null) {
      leaders = new long[(context.toPartition - context.fromPartition) * MAX_LEADER_COUNT];
      for (int partition = context.fromPartition; partition < context.toPartition; partition++) {
        int offset = (partition - context.fromPartition) * MAX_LEADER_COUNT;
        floor =
            Math.max(
                floor, bounds.readLeaders(partition, context.accumulatorIndex, leaders, offset));
      }
    }
    return floor;
  }

  @Override
  public int estimateScanCost() {
    return seriesCount;
  }

  /**
   * The term of a block that has changed since the snapshot is its bound. Each level of indirection
   * has a short loop, so that its cache misses overlap.
   */
  @Override
  public void passLeaders(long cutoff, TotalConsumer consumer) {
    var _ = findFloor();
    Page page = slice.page();
    // A leader that the writer has just added may be missing from the reader's catalog and page.
    int knownCount = reader.catalog().seriesCount();
    long[] selected = new long[leaders.length];
    int count = 0;
    for (int i = 0; i < leaders.length; i++) {
      if (getLeaderBound(leaders[i]) > Math.max(0, cutoff)
          && getLeaderIndex(leaders[i]) < knownCount
          && !isRepeated(i)) {
        selected[count++] = leaders[i];
      }
    }
    for (int i = 0; i < count; i++) {
      prefetchedBits |= page.prefetchEntry(getLeaderIndex(selected[i]));
    }
    int[] entries = new int[count];
    for (int i = 0; i < count; i++) {
      entries[i] = page.findEntry(getLeaderIndex(selected[i]));
      long location = entries[i] == Page.ABSENT ? 0 : page.getLocation(entries[i]);
      prefetchedBits |= page.prefetchCell(location, slice.toSlot() - 1);
      prefetchedBits |= page.prefetchCell(location, slice.fromSlot());
    }
    for (int i = 0; i < count; i++) {
      if (entries[i] != Page.ABSENT) {
        long total = sumBlock(page.getLocation(entries[i]));
        long term = reader.isModified(page, entries[i]) ? getLeaderBound(selected[i]) : total;
        if (term > cutoff) {
          consumer.accept(getLeaderIndex(selected[i]), term);
        }
      }
    }
  }

  @Override
  public void scanTerms(long cutoff, TotalConsumer consumer) {
    reader.reserveBuffer(seriesCount * SeriesPruner.BYTES_PER_CANDIDATE);
    IntArrayList known = IntArrayList.wrap(seriesSupplier.get());
    int knownCount = reader.catalog().seriesCount();
    known.removeIf(seriesIndex -> seriesIndex >= knownCount);
    int[] series = known.toIntArray();
    SeriesTotals totals = context.getTotals();
    totals.sumSeries(reader, List.of(slice), series);
    for (int position = 0; position < series.length; position++) {
      if (totals.mayBeWithin(position, cutoff + 1, Long.MAX_VALUE)) {
        long term = totals.getUpperBound(position);
        consumer.accept(series[position], term == Long.MAX_VALUE ? findMaxBound() : term);
      }
    }
    totals.clearTotals();
  }

  /** The writer may replace a leader and add it again while the leaders of a partition are read. */
  private boolean isRepeated(int index) {
    for (int i = index + 1; i % MAX_LEADER_COUNT != 0; i++) {
      if (leaders[i] != 0 && getLeaderIndex(leaders[i]) == getLeaderIndex(leaders[index])) {
        return true;
      }
    }
    return false;
  }

  private long sumBlock(long location) {
    int slotMask = Blocks.getSlotMask(location);
    return Blocks.sumAccumulator(
        slice.page().slab(),
        location,
        reader.layout().accumulatorCount(),
        countRowsBefore(slotMask, slice.fromSlot()),
        countRowsBefore(slotMask, slice.toSlot()),
        context.accumulatorIndex);
  }

  private static int[] listSeries(Page page) {
    IntArrayList series = new IntArrayList(page.entryCapacity());
    for (int entry = 0; entry < page.entryCapacity(); entry++) {
      int seriesIndex = page.getSeriesIndex(entry);
      if (seriesIndex != Page.ABSENT) {
        series.add(seriesIndex);
      }
    }
    return series.toIntArray();
  }
}
