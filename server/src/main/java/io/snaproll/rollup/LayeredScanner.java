package io.snaproll.rollup;

import static io.snaproll.rollup.segment.SegmentTable.ABSENT;

import io.snaproll.rollup.LayeredSlice.Part;
import io.snaproll.rollup.segment.Block;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Does the work of a {@link CellScanner} for a {@link LayeredReader}. A scan by time adds up each
 * block's terms before it passes them, so it first copies those of the overlay. One thread owns it.
 */
final class LayeredScanner {
  /** A slice that has fewer blocks than 1/16 of a scan's series is traversed, not probed. */
  private static final int TRAVERSAL_RATIO = 16;

  /** Packed cells of the overlay; a block has several terms if several time ranges meet it. */
  private record Term(int slotMask, long[] cells, @Nullable Term next) {}

  private final LayeredReader reader;
  private final TableBase base;
  private final int[] series;
  private final boolean byTime;
  private final long[] buffer;
  private final CellConsumer consumer;
  private final int width;
  private final int layerCount;
  private final Block block;

  /** For each position and layer, the layer's index of the series, or ABSENT. */
  private final int[] layerIndexes;

  /** Numbers the overlay's blocks, by position and start time, for {@code overlayTerms}. */
  private final CellIndex overlayBlocks = new CellIndex();

  private final List<@Nullable Term> overlayTerms = new ArrayList<>();
  private @Nullable Int2IntMap positionsBySeries;

  LayeredScanner(
      LayeredReader reader, int[] series, boolean byTime, long[] buffer, CellConsumer consumer) {
    this.reader = reader;
    this.series = series;
    this.byTime = byTime;
    this.buffer = buffer;
    this.consumer = consumer;
    base = reader.base();
    width = reader.layout().accumulatorCount();
    layerCount = base.layers().size();
    block = new Block(byTime ? width : 0);
    layerIndexes = new int[Math.multiplyExact(series.length, layerCount)];
  }

  void scanSeries() {
    for (int position = 0; position < series.length; position++) {
      reader.copyLayerIndexes(series[position], layerIndexes, position * layerCount);
    }
    scanOverlay();
    for (LayeredSlice slice : reader.getSlices(false)) {
      scanSlice(slice, 0);
    }
    for (int number = 0; number < overlayTerms.size(); number++) {
      if (overlayTerms.get(number) != null) {
        passBlock(overlayBlocks.getSeriesIndex(number), overlayBlocks.getTime(number), 0);
      }
    }
    for (LayeredSlice slice : reader.getSlices(true)) {
      scanSlice(slice, Blocks.CELL_BITS);
    }
  }

  private void scanOverlay() {
    IntArrayList overlaySeries = new IntArrayList();
    IntArrayList positions = new IntArrayList();
    for (int position = 0; position < series.length; position++) {
      int index = reader.findOverlayIndex(series[position]);
      if (index != ABSENT) {
        overlaySeries.add(index);
        positions.add(position);
      }
    }
    CellScanner.scan(
        new SeriesSelection[] {new SeriesSelection(reader.overlay(), overlaySeries.toIntArray())},
        byTime,
        buffer,
        (index, startTime, slotMask, addends, shift) -> {
          if (byTime && shift == 0) {
            copyOverlayTerm(positions.getInt(index), startTime, slotMask, addends);
          } else {
            consumer.accept(positions.getInt(index), startTime, slotMask, addends, shift);
          }
        });
  }

  private void copyOverlayTerm(int position, long startTime, int slotMask, long[] addends) {
    int number = overlayBlocks.intern(position, startTime);
    if (number == overlayTerms.size()) {
      overlayTerms.add(null);
    }
    long[] cells = Arrays.copyOf(addends, Integer.bitCount(slotMask) * width);
    overlayTerms.set(number, new Term(slotMask, cells, overlayTerms.get(number)));
  }

  private void scanSlice(LayeredSlice slice, int shift) {
    long blockCount = 0;
    for (Part part : slice.parts()) {
      blockCount += part.page().blockCount();
    }
    if (blockCount < series.length / TRAVERSAL_RATIO) {
      findPositions(slice).forEach(position -> scanBlocks(slice, position, shift));
    } else {
      for (int position = 0; position < series.length; position++) {
        scanBlocks(slice, position, shift);
      }
    }
  }

  /** Returns the positions of the series that have a block in {@code slice}. */
  private IntSet findPositions(LayeredSlice slice) {
    if (positionsBySeries == null) {
      positionsBySeries = CellScanner.indexPositions(series);
    }
    IntSet positions = new IntOpenHashSet();
    for (Part part : slice.parts()) {
      for (int i = 0; i < part.page().blockCount(); i++) {
        int index = base.unifyIndex(part.layer(), part.page().getSeriesIndex(i));
        positions.add(positionsBySeries.getOrDefault(index, ABSENT));
      }
    }
    positions.remove(ABSENT);
    return positions;
  }

  private void scanBlocks(LayeredSlice slice, int position, int shift) {
    for (Part part : slice.parts()) {
      int index = layerIndexes[position * layerCount + part.layer()];
      int blockIndex = index == ABSENT ? ABSENT : part.page().findBlock(index);
      if (blockIndex != ABSENT && byTime) {
        part.page().addCells(blockIndex, slice.slotMask(), block);
      } else if (blockIndex != ABSENT) {
        // The totals of several layers could overflow, so each is a term of its own.
        Arrays.fill(buffer, 0, width, 0);
        part.page().addTotals(blockIndex, slice.slotMask(), buffer);
        consumer.accept(position, slice.startTime(), 1, buffer, shift);
      }
    }
    if (byTime) {
      passBlock(position, slice.startTime(), shift);
    }
  }

  /** Adds the overlay's terms to the block, which it passes and clears. */
  private void passBlock(int position, long startTime, int shift) {
    int number = shift == 0 ? overlayBlocks.find(position, startTime) : -1;
    for (Term term = number < 0 ? null : overlayTerms.set(number, null);
        term != null;
        term = term.next) {
      block.addPackedCells(term.slotMask, term.cells, 0);
    }
    block.checkRowCounts(reader.layout().view());
    int slotMask = block.packCells(buffer);
    block.clear();
    if (slotMask != 0) {
      consumer.accept(position, startTime, slotMask, buffer, shift);
    }
  }
}
