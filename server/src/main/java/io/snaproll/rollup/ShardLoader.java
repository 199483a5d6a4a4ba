package io.snaproll.rollup;

import io.snaproll.rollup.segment.Block;
import io.snaproll.rollup.segment.MergedSource;
import io.snaproll.rollup.segment.Segment;
import io.snaproll.rollup.segment.SegmentTable;
import io.snaproll.rollup.segment.TableSource;
import io.snaproll.schema.Schema;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Creates shards from chains of segments. A view that they lack was created after their snapshot,
 * so it is empty.
 */
public final class ShardLoader {
  private static final int PAGE_HEAP_BYTES = 500;
  private static final int BLOCK_HEAP_BYTES = 24;
  private static final int DIMENSION_HEAP_BYTES = 80;

  private final Table table;
  private final long snapshotId;
  private final int width;
  private final Block block;
  private final long[] cells;

  // The blocks of one page, which is allocated once its size is known.
  private final IntArrayList pageSeries = new IntArrayList();
  private final IntArrayList pageSlotMasks = new IntArrayList();
  private final LongArrayList pageCells = new LongArrayList();

  private ShardLoader(TableLayout layout, long snapshotId) {
    this.snapshotId = snapshotId;
    table = Table.createEmpty(layout, snapshotId);
    width = layout.accumulatorCount();
    block = new Block(width);
    cells = new long[Blocks.SLOT_COUNT * width];
  }

  /**
   * Returns an empty shard at snapshot 0 for a sum of changes, whose row counts may be negative.
   */
  public static Shard createOverlayShard(Schema schema, int shardId) {
    return new Shard(
        schema, shardId, 0, 0, layout -> Table.create(layout, 0, new TableBase(List.of())));
  }

  /**
   * Returns a shard that reads {@code segments} in place, at the snapshots from {@code
   * firstSnapshotId} to {@code snapshotId}. The call reads nothing.
   */
  public static Shard mapShard(
      Schema schema, int shardId, long firstSnapshotId, long snapshotId, List<Segment> segments) {
    return new Shard(
        schema,
        shardId,
        firstSnapshotId,
        snapshotId,
        layout ->
            Table.createOverlay(
                layout, firstSnapshotId, Segment.findTables(segments, layout.tableId())));
  }

  /**
   * Returns a shard whose smallest tables are copied to the heap, where they are read fastest, up
   * to {@code maxHeapBytes}. The others are read in place.
   */
  public static Shard loadShard(
      Schema schema, int shardId, long snapshotId, List<Segment> segments, long maxHeapBytes)
      throws IOException {
    BitSet copiedTableIds = selectCopiedTables(schema, segments, maxHeapBytes);
    fetchTables(segments, copiedTableIds);
    return new Shard(
        schema,
        shardId,
        snapshotId,
        snapshotId,
        layout -> {
          List<SegmentTable> layers = Segment.findTables(segments, layout.tableId());
          return layers.isEmpty() || !copiedTableIds.get(layout.tableId())
              ? Table.createOverlay(layout, snapshotId, layers)
              : new ShardLoader(layout, snapshotId).copyLayers(layers);
        });
  }

  /** Returns the ids of the tables that {@link #loadShard} copies. */
  public static BitSet selectCopiedTables(
      Schema schema, List<Segment> segments, long maxHeapBytes) {
    ToLongFunction<TableLayout> sizes =
        layout -> estimateHeapBytes(layout, Segment.findTables(segments, layout.tableId()));
    BitSet tableIds = new BitSet();
    long heapBytes = 0;
    for (TableLayout layout :
        TableLayout.listLayouts(schema).stream().sorted(Comparator.comparingLong(sizes)).toList()) {
      heapBytes += sizes.applyAsLong(layout);
      tableIds.set(layout.tableId(), heapBytes <= maxHeapBytes);
    }
    return tableIds;
  }

  /** Blocks until the local disk has an intact copy of the tables. */
  public static void fetchTables(List<Segment> segments, BitSet tableIds) throws IOException {
    for (int tableId : tableIds.stream().toArray()) {
      for (SegmentTable layer : Segment.findTables(segments, tableId)) {
        layer.getPagesRange().extendThrough(layer.getIndexRange()).loadBytes();
      }
    }
  }

  /** A series or cell counts once in each layer, so the estimate errs on the high side. */
  static long estimateHeapBytes(TableLayout layout, List<SegmentTable> layers) {
    long sizeBytes = 0;
    for (SegmentTable layer : layers) {
      sizeBytes +=
          (long) layer.countPages(false) * PAGE_HEAP_BYTES
              + layer.blockCount() * BLOCK_HEAP_BYTES
              + layer.getPagesRange().sizeBytes()
              + (long) layer.seriesCount() * layout.seriesDimensions().length * DIMENSION_HEAP_BYTES
              + 2 * layer.keysBytes();
    }
    return sizeBytes;
  }

  private Table copyLayers(List<SegmentTable> layers) {
    TableSource source = new MergedSource(ShardEncoder.openSources(layers, snapshotId));
    for (int i = 0; i < source.seriesCount(); i++) {
      table.dictionary().intern(StoredKeys.toDictionaryKey(table.layout(), source.getKey(i)));
    }
    for (boolean excess : new boolean[] {false, true}) {
      TableSource.Cursor cursor = source.openCursor(excess);
      for (boolean hasBlock = cursor.nextBlock(); hasBlock; ) {
        long startTime = cursor.startTime();
        for (; hasBlock && cursor.startTime() == startTime; hasBlock = cursor.nextBlock()) {
          collectBlock(cursor);
        }
        if (!pageSeries.isEmpty()) {
          (excess ? table.excess() : table.cells()).addPage(buildPage(startTime, excess));
        }
      }
    }
    return table;
  }

  private void collectBlock(TableSource.Cursor cursor) {
    block.clear();
    cursor.addTo(block);
    block.checkRowCounts();
    int slotMask = block.packCells(cells);
    if (slotMask != 0) {
      pageSeries.add(cursor.seriesIndex());
      pageSlotMasks.add(slotMask);
      pageCells.addElements(pageCells.size(), cells, 0, Integer.bitCount(slotMask) * width);
    }
  }

  private Page buildPage(long startTime, boolean excess) {
    int rowCapacity =
        pageSlotMasks.intStream().map(mask -> Blocks.computeSizeClass(mask, false)).sum();
    // The spare rows are for a few wide blocks, and spare the page a copy at its first changes.
    int slabLength = Math.multiplyExact(rowCapacity + rowCapacity / 16, width);
    SeriesBounds bounds = new SeriesBounds(width);
    Page page = new Page(startTime, width, pageSeries.size(), slabLength, bounds);
    for (int i = 0, offset = 0; i < pageSeries.size(); i++) {
      int seriesIndex = pageSeries.getInt(i);
      int length = Integer.bitCount(pageSlotMasks.getInt(i)) * width;
      pageCells.getElements(offset, cells, 0, length);
      offset += length;
      bounds.recordCells(cells, length);
      page = page.setBlock(seriesIndex, pageSlotMasks.getInt(i), cells, snapshotId);
      if (!excess && !table.layout().totals()) {
        bounds.raiseBounds(table.dictionary().getPartition(seriesIndex), seriesIndex, page);
      }
    }
    pageSeries.clear();
    pageSlotMasks.clear();
    pageCells.clear();
    return page;
  }
}
