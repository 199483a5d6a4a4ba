package io.snaproll.rollup;

import static io.snaproll.rollup.segment.SegmentTable.ABSENT;

import io.snaproll.rollup.LayeredSlice.Part;
import io.snaproll.rollup.segment.Block;
import io.snaproll.rollup.segment.BlockSearch;
import io.snaproll.rollup.segment.LinePrefetcher;
import io.snaproll.rollup.segment.SegmentPage;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Does the work of a {@link CellScanner} for a {@link LayeredReader}. It searches the directories
 * of many pages in turn and then reads their blocks in batches, so that cache misses overlap. A
 * scan by time adds up each block's terms before it passes them, so it first copies those of the
 * overlay. One thread owns it.
 */
final class LayeredScanner {
  /** Slices are searched together up to this product of their pages and the series. */
  private static final int MAX_SEARCHED_BLOCK_COUNT = 512;

  private static final int BLOCK_BATCH_SIZE = 32;

  /** Packed cells of the overlay; a block has several terms if several time ranges meet it. */
  private record Term(int slotMask, long[] cells, @Nullable Term next) {}

  private record FoundBlock(
      int sliceIndex, int position, SegmentPage page, int slotMask, long location) {}

  private final class PageSearch implements BlockSearch.BlockConsumer {
    final BlockSearch search;
    private final int sliceIndex;
    private final SegmentPage page;

    PageSearch(int sliceIndex, Part part) {
      this.sliceIndex = sliceIndex;
      page = part.page();
      search = new BlockSearch(page, targetsByLayer[part.layer()]);
    }

    @Override
    public void accept(int position, int slotMask, long location) {
      foundBlocks.add(new FoundBlock(sliceIndex, position, page, slotMask, location));
    }
  }

  private final LayeredReader reader;
  private final int[] series;
  private final int firstPosition;
  private final boolean byTime;
  private final long[] buffer;
  private final CellConsumer consumer;
  private final int width;
  private final Block block;
  private final LinePrefetcher prefetcher;

  /** For each layer, its series among {@code series}, as a {@link BlockSearch} takes them. */
  private final long[][] targetsByLayer;

  private final List<FoundBlock> foundBlocks = new ArrayList<>();

  /** Numbers the overlay's blocks, by position and start time, for {@code overlayTerms}. */
  private final CellIndex overlayBlocks = new CellIndex();

  private final List<@Nullable Term> overlayTerms = new ArrayList<>();

  private LayeredScanner(
      LayeredReader reader,
      int[] series,
      int firstPosition,
      boolean byTime,
      long[] buffer,
      CellConsumer consumer) {
    this.reader = reader;
    this.series = series;
    this.firstPosition = firstPosition;
    this.byTime = byTime;
    this.buffer = buffer;
    this.consumer = consumer;
    width = reader.layout().accumulatorCount();
    block = new Block(byTime ? width : 0);
    prefetcher = reader.getPrefetcher();
    targetsByLayer = new long[reader.base().layers().size()][];
  }

  /** The positions of {@code series} start at {@code firstPosition}. */
  static void scanSeries(
      LayeredReader reader,
      int[] series,
      int firstPosition,
      boolean byTime,
      long[] buffer,
      CellConsumer consumer) {
    for (int from = 0; from < series.length; from += TableReader.SERIES_BATCH_SIZE) {
      int to = Math.min(series.length, from + TableReader.SERIES_BATCH_SIZE);
      int[] batch = Arrays.copyOfRange(series, from, to);
      new LayeredScanner(reader, batch, firstPosition + from, byTime, buffer, consumer).scanBatch();
    }
  }

  private void scanBatch() {
    listTargets();
    scanOverlay();
    scanSlices(reader.getSlices(false), 0);
    for (int number = 0; number < overlayTerms.size(); number++) {
      if (overlayTerms.get(number) != null) {
        passBlock(overlayBlocks.getSeriesIndex(number), overlayBlocks.getTime(number), 0);
      }
    }
    scanSlices(reader.getSlices(true), Blocks.CELL_BITS);
  }

  private void listTargets() {
    int layerCount = targetsByLayer.length;
    int[] layerIndexes = new int[series.length * layerCount];
    for (int position = 0; position < series.length; position++) {
      reader.copyLayerIndexes(series[position], layerIndexes, position * layerCount);
    }
    for (int layer = 0; layer < layerCount; layer++) {
      long[] targets = new long[series.length];
      int count = 0;
      for (int position = 0; position < series.length; position++) {
        int index = layerIndexes[position * layerCount + layer];
        targets[count] = BlockSearch.encodeTarget(index, position);
        count += index == ABSENT ? 0 : 1;
      }
      Arrays.sort(targets, 0, count);
      targetsByLayer[layer] = LongArrays.trim(targets, count);
    }
  }

  private void scanOverlay() {
    int[] overlaySeries = new int[series.length];
    int[] positions = new int[series.length];
    int count = 0;
    for (int position = 0; position < series.length; position++) {
      overlaySeries[count] = reader.findOverlayIndex(series[position]);
      positions[count] = position;
      count += overlaySeries[count] == ABSENT ? 0 : 1;
    }
    CellScanner.scan(
        new SeriesSelection[] {
          new SeriesSelection(reader.overlay(), Arrays.copyOf(overlaySeries, count))
        },
        byTime,
        buffer,
        (index, startTime, slotMask, addends, shift) -> {
          int position = positions[index];
          if (byTime && shift == 0) {
            copyOverlayTerm(position, startTime, slotMask, addends);
          } else {
            consumer.accept(firstPosition + position, startTime, slotMask, addends, shift);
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

  private void scanSlices(List<LayeredSlice> slices, int shift) {
    for (int sliceIndex = 0; sliceIndex < slices.size(); ) {
      List<PageSearch> searches = new ArrayList<>();
      do {
        for (Part part : slices.get(sliceIndex).parts()) {
          if (targetsByLayer[part.layer()].length > 0) {
            searches.add(new PageSearch(sliceIndex, part));
          }
        }
      } while (++sliceIndex < slices.size()
          && searches.size() * series.length < MAX_SEARCHED_BLOCK_COUNT);
      findBlocks(searches);
      readBlocks(slices, shift);
    }
  }

  private void findBlocks(List<PageSearch> searches) {
    foundBlocks.clear();
    for (int count = searches.size(); count > 0; ) {
      int unfinishedCount = 0;
      for (int i = 0; i < count; i++) {
        PageSearch page = searches.get(i);
        if (!page.search.isFinished()) {
          page.search.prefetchWindow(prefetcher);
          searches.set(unfinishedCount++, page);
        }
      }
      count = unfinishedCount;
      prefetcher.loadLines();
      for (int i = 0; i < count; i++) {
        searches.get(i).search.readWindow(searches.get(i));
      }
    }
    if (byTime) {
      foundBlocks.sort(LayeredScanner::compareBlocks);
    }
  }

  private static int compareBlocks(FoundBlock left, FoundBlock right) {
    return left.sliceIndex != right.sliceIndex
        ? left.sliceIndex - right.sliceIndex
        : left.position - right.position;
  }

  private void readBlocks(List<LayeredSlice> slices, int shift) {
    for (int i = 0; i < foundBlocks.size(); i++) {
      if (i % BLOCK_BATCH_SIZE == 0) {
        prefetchBlocks(slices, i, Math.min(foundBlocks.size(), i + BLOCK_BATCH_SIZE));
      }
      FoundBlock found = foundBlocks.get(i);
      LayeredSlice slice = slices.get(found.sliceIndex);
      if (!byTime) {
        // The totals of several layers could overflow, so each is a term of its own.
        Arrays.fill(buffer, 0, width, 0);
        found.page.addTotals(found.slotMask, found.location, slice.slotMask(), buffer);
        consumer.accept(firstPosition + found.position, slice.startTime(), 1, buffer, shift);
        continue;
      }
      found.page.addCells(found.slotMask, found.location, slice.slotMask(), block);
      if (i + 1 == foundBlocks.size() || compareBlocks(found, foundBlocks.get(i + 1)) != 0) {
        passBlock(found.position, slice.startTime(), shift);
      }
    }
  }

  private void prefetchBlocks(List<LayeredSlice> slices, int from, int to) {
    for (int i = from; i < to; i++) {
      FoundBlock found = foundBlocks.get(i);
      int selectedSlots = slices.get(found.sliceIndex).slotMask();
      found.page.prefetchRows(found.slotMask, found.location, selectedSlots, byTime, prefetcher);
    }
    prefetcher.loadLines();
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
      consumer.accept(firstPosition + position, startTime, slotMask, buffer, shift);
    }
  }
}
