package io.snaproll.rollup;

import static com.google.common.math.LongMath.saturatedAdd;
import static io.snaproll.rollup.Blocks.countRowsBefore;

import com.google.common.math.LongMath;
import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.segment.RangeTerms;
import io.snaproll.rollup.segment.RankedTerms;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A copy on the heap of some {@link Blocks} of one shard value in one page of a {@link TableBase},
 * each summed over all layers. Its <em>members</em> are the leaders of the layers in which the
 * value has many blocks, and all series of the other layers. A ranking that finds its rows among
 * them reads no segment, so its cost does not depend on the number of layers. Immutable.
 */
final class MergedLeaders {
  private static final int OBJECT_BYTES = 384;
  private static final int MEMBER_BYTES = 48;
  private static final int FLOOR_BYTES = 192;

  private final int width;

  // By member, in ascending order of unified index.
  private final int[] unifiedIndexes;
  private final byte[][] keys;
  private final long[] locations;

  /** For each layer with leaders, a bound of its other blocks by slot mask. */
  private final IntToLongFunction[] floors;

  /** The blocks of the layers with leaders. */
  private final int summarizedBlockCount;

  private int[] slab = IntArrays.EMPTY_ARRAY;
  private int slabLength;
  private boolean hasOversizedCell;

  private MergedLeaders(
      int width, int[] unifiedIndexes, byte[][] keys, List<RangeTerms> summarized) {
    this.width = width;
    this.unifiedIndexes = unifiedIndexes;
    this.keys = keys;
    locations = new long[keys.length];
    floors = summarized.stream().map(RangeTerms::getFloors).toArray(IntToLongFunction[]::new);
    summarizedBlockCount = summarized.stream().mapToInt(RangeTerms::estimateScanCost).sum();
  }

  /** Returns null if the budget does not suffice, or a sum is too large for a block. */
  static @Nullable MergedLeaders tryBuild(
      LayeredReader queryReader,
      RankingContext context,
      long startTime,
      DimensionValue shardValue) {
    long lastTime =
        LongMath.saturatedAdd(
            startTime, (Blocks.SLOT_COUNT - 1) * queryReader.layout().bucketWidth());
    LayeredReader reader =
        new LayeredReader(
            queryReader.base(),
            queryReader.overlay(),
            TimeRanges.createInterval(startTime, lastTime));
    List<LayeredSlice> slices = reader.getSlices(false);
    if (slices.size() != 1 || !reader.getSlices(true).isEmpty()) {
      return null;
    }
    KeyResolver resolver = new KeyResolver(reader, context);
    List<RangeTerms> summarized = new ArrayList<>();
    BitSet summarizedLayers = new BitSet();
    RangeTerms[] ranges = RankedSources.openRanges(reader, context, slices.getFirst(), shardValue);
    for (int i = 0; i < ranges.length; i++) {
      LayeredSlice.Part part = slices.getFirst().parts().get(i);
      RangeTerms terms = ranges[i];
      if (!context.tryChargeBlocks(terms.estimateSummaryCost())) {
        return null;
      }
      IntArrayList series = new IntArrayList();
      if (terms.hasLeaders()) {
        terms.passLeaders(RankedTerms.NO_CUTOFF, (seriesIndex, _) -> series.add(seriesIndex));
        summarized.add(terms);
        summarizedLayers.set(part.layer());
      } else {
        terms.scanTerms(RankedTerms.NO_CUTOFF, (seriesIndex, _) -> series.add(seriesIndex));
      }
      resolver.identifySeries(part.layer(), series.elements(), series.size());
    }
    if (!context.tryChargeSeries(resolver.countSeries() * slices.getFirst().parts().size())) {
      return null;
    }
    LayeredReader.ResolvedSeries[] members =
        new LayeredReader.ResolvedSeries[resolver.countSeries()];
    Arrays.setAll(members, id -> resolver.resolveInBase(id, layer -> !summarizedLayers.get(layer)));
    Arrays.sort(members, (left, right) -> left.unifiedIndex() - right.unifiedIndex());
    int[] series =
        Arrays.stream(members).mapToInt(LayeredReader.ResolvedSeries::unifiedIndex).toArray();
    byte[][] keys =
        Arrays.stream(members).map(LayeredReader.ResolvedSeries::key).toArray(byte[][]::new);
    MergedLeaders result =
        new MergedLeaders(reader.layout().accumulatorCount(), series, keys, summarized);
    // The members have no overlay index in this reader, so the scan passes the base alone.
    reader.scan(
        series, true, (member, _, slotMask, cells, _) -> result.setBlock(member, slotMask, cells));
    result.slab = IntArrays.trim(result.slab, result.slabLength);
    return result.hasOversizedCell ? null : result;
  }

  int countMembers() {
    return unifiedIndexes.length;
  }

  int getUnifiedIndex(int member) {
    return unifiedIndexes[member];
  }

  byte[] getKey(int member) {
    return keys[member];
  }

  /** Returns a negative number unless the series is a member. */
  int findMember(int unifiedIndex) {
    return Arrays.binarySearch(unifiedIndexes, unifiedIndex);
  }

  /** Returns 0 if every series with a block is a member. */
  int getSummarizedBlockCount() {
    return summarizedBlockCount;
  }

  /** Returns a total over the slots of {@code slotMask} that only members exceed. */
  long computeFloor(int slotMask) {
    long floor = 0;
    for (IntToLongFunction layerFloors : floors) {
      floor = saturatedAdd(floor, layerFloors.applyAsLong(slotMask));
    }
    return floor;
  }

  boolean hasCells(int member, int slotMask) {
    return (Blocks.getSlotMask(locations[member]) & slotMask) != 0;
  }

  /** Returns one accumulator of a member's total over the slots of {@code slotMask}. */
  long sumSlots(int member, int slotMask, int accumulatorIndex) {
    long location = locations[member];
    long total = 0;
    for (long slots = Integer.toUnsignedLong(slotMask); slots != 0; ) {
      int toSlot = Long.numberOfTrailingZeros(slots + Long.lowestOneBit(slots));
      int fromRow =
          countRowsBefore(Blocks.getSlotMask(location), Long.numberOfTrailingZeros(slots));
      int toRow = countRowsBefore(Blocks.getSlotMask(location), toSlot);
      total += Blocks.sumAccumulator(slab, location, width, fromRow, toRow, accumulatorIndex);
      slots &= -1L << toSlot;
    }
    return total;
  }

  int estimateSizeBytes() {
    long keyBytes = Arrays.stream(keys).mapToLong(key -> MEMBER_BYTES + key.length).sum();
    return Math.clamp(
        OBJECT_BYTES
            + keyBytes
            + (long) floors.length * FLOOR_BYTES
            + (long) slab.length * Integer.BYTES,
        0,
        Integer.MAX_VALUE);
  }

  private void setBlock(int member, int slotMask, long[] cells) {
    int count = Integer.bitCount(slotMask) * width;
    long[] totals = Arrays.copyOf(cells, count);
    for (long cell : totals) {
      hasOversizedCell |= Math.abs(cell) >>> Blocks.CELL_BITS != 0;
    }
    Blocks.accumulateCells(totals, count, width);
    locations[member] =
        Blocks.createLocation(slotMask, Blocks.needsWideBlock(totals, count), slabLength);
    slabLength = Blocks.getSlabIndex(locations[member], count);
    slab = IntArrays.grow(slab, slabLength);
    Blocks.setTotals(slab, locations[member], 0, totals, count);
  }
}
