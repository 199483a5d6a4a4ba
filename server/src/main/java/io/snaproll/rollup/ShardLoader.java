package io.snaproll.rollup;

import io.snaproll.rollup.segment.Block;
import io.snaproll.rollup.segment.MergedSource;
import io.snaproll.rollup.segment.Scratch;
import io.snaproll.rollup.segment.Scratch.LongArray;
import io.snaproll.rollup.segment.Segment;
import io.snaproll.rollup.segment.SegmentTable;
import io.snaproll.rollup.segment.TableSource;
import io.snaproll.runtime.Interrupts;
import io.snaproll.schema.Schema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Creates shards from chains of segments. A view that they lack was created after their snapshot,
 * so it is empty.
 */
public final class ShardLoader {
  private static final int PAGE_HEAP_BYTES = 500;
  private static final int BLOCK_HEAP_BYTES = 24;
  private static final int TEXT_DIMENSION_HEAP_BYTES = 48;
  private static final int NUMBER_DIMENSION_HEAP_BYTES = 24;
  private static final int MEASURED_SERIES_INTERVAL = 256;

  private final Table table;
  private final long snapshotId;
  private final int width;
  private final Block block;
  private final long[] cells;

  private final Scratch scratch;

  /**
   * The blocks of one page, which is allocated once its size is known. Each is its series above its
   * slot mask, and then its cells.
   */
  private final LongArray pageBlocks;

  private int blockCount;
  private int rowCapacity;

  private ShardLoader(TableLayout layout, long snapshotId, Scratch scratch) {
    this.scratch = scratch;
    pageBlocks = scratch.createArray(0);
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
    MappedTables mapped = new MappedTables(segments, firstSnapshotId);
    return new Shard(
        schema, shardId, firstSnapshotId, snapshotId, layout -> mapTable(layout, mapped));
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
    MappedTables mapped = new MappedTables(segments, snapshotId);
    Map<Integer, TableSlot> tablesById = new HashMap<>();
    long remainingBytes = maxHeapBytes;
    for (TableLayout layout : sortBySize(schema, segments)) {
      List<SegmentTable> layers = Segment.findTables(segments, layout.tableId());
      Table copy =
          layers.isEmpty() || !copiedTableIds.get(layout.tableId())
              ? null
              : tryCopyTable(layout, snapshotId, layers, remainingBytes);
      remainingBytes -= copy == null ? 0 : copy.estimateRetainedBytes();
      tablesById.put(layout.tableId(), copy == null ? mapTable(layout, mapped) : copy);
    }
    return new Shard(
        schema, shardId, snapshotId, snapshotId, layout -> tablesById.get(layout.tableId()));
  }

  /** Returns the ids of the tables that {@link #loadShard} tries to copy. */
  public static BitSet selectCopiedTables(
      Schema schema, List<Segment> segments, long maxHeapBytes) {
    BitSet tableIds = new BitSet();
    long heapBytes = 0;
    for (TableLayout layout : sortBySize(schema, segments)) {
      heapBytes += estimateTableBytes(layout, segments);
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

  /**
   * Later layers mostly repeat the series of the largest, and its recent blocks, so they count for
   * a quarter. A copy that turns out too large is abandoned.
   */
  static long estimateHeapBytes(TableLayout layout, List<SegmentTable> layers) {
    long seriesBytes = 0;
    for (int dimension : layout.seriesDimensions()) {
      seriesBytes +=
          layout.view().storedDimensions().get(dimension).type().isVarchar()
              ? TEXT_DIMENSION_HEAP_BYTES
              : NUMBER_DIMENSION_HEAP_BYTES;
    }
    long totalBytes = 0;
    long largestBytes = 0;
    for (SegmentTable layer : layers) {
      long sizeBytes =
          (long) layer.countPages(false) * PAGE_HEAP_BYTES
              + layer.blockCount() * BLOCK_HEAP_BYTES
              + layer.cellCount() * layout.accumulatorCount() * Integer.BYTES * 9 / 8
              + layer.seriesCount() * seriesBytes
              + 2 * layer.keysBytes();
      totalBytes += sizeBytes;
      largestBytes = Math.max(largestBytes, sizeBytes);
    }
    return largestBytes + (totalBytes - largestBytes) / 4;
  }

  private static TableSlot mapTable(TableLayout layout, MappedTables mapped) {
    return mapped.listLayers(layout.tableId()).isEmpty()
        ? layout.emptyTable().get()
        : mapped.createSlot(layout);
  }

  private static long estimateTableBytes(TableLayout layout, List<Segment> segments) {
    List<SegmentTable> layers = Segment.findTables(segments, layout.tableId());
    return layers.isEmpty() ? 0 : Table.OBJECT_BYTES + estimateHeapBytes(layout, layers);
  }

  private static List<TableLayout> sortBySize(Schema schema, List<Segment> segments) {
    return TableLayout.listLayouts(schema).stream()
        .map(layout -> Map.entry(layout, estimateTableBytes(layout, segments)))
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns null if the copy would exceed {@code maxHeapBytes}. */
  static @Nullable Table tryCopyTable(
      TableLayout layout, long snapshotId, List<SegmentTable> layers, long maxHeapBytes)
      throws IOException {
    try (Scratch scratch = layers.getFirst().segment().createScratch()) {
      return new ShardLoader(layout, snapshotId, scratch).tryCopyLayers(layers, maxHeapBytes);
    } catch (UncheckedIOException e) {
      // The disk has no room for the scratch, and a mapped table needs none.
      return null;
    }
  }

  /** Returns null as soon as the copy exceeds {@code maxHeapBytes}. */
  private @Nullable Table tryCopyLayers(List<SegmentTable> layers, long maxHeapBytes)
      throws IOException {
    TableSource source = new MergedSource(ShardEncoder.openSources(layers, snapshotId), scratch);
    for (int i = 0; i < source.seriesCount(); i++) {
      table.dictionary().intern(StoredKeys.toDictionaryKey(table.layout(), source.getKey(i)));
      if ((i % MEASURED_SERIES_INTERVAL == 0 || table.dictionary().hasLongKeys())
          && table.estimateSizeBytes() > maxHeapBytes) {
        return null;
      }
    }
    long sizeBytes = table.estimateSizeBytes();
    for (boolean excess : new boolean[] {false, true}) {
      TableSource.Cursor cursor = source.openCursor(excess);
      for (boolean hasBlock = cursor.nextBlock(); hasBlock; ) {
        Interrupts.checkNotInterrupted();
        long startTime = cursor.startTime();
        for (; hasBlock && cursor.startTime() == startTime; hasBlock = cursor.nextBlock()) {
          collectBlock(cursor);
        }
        if (blockCount > 0) {
          Page page = buildPage(startTime, excess);
          (excess ? table.excess() : table.cells()).addPage(page);
          sizeBytes += page.estimateSizeBytes();
        }
        if (sizeBytes > maxHeapBytes) {
          return null;
        }
      }
    }
    return table;
  }

  private void collectBlock(TableSource.Cursor cursor) {
    block.clear();
    cursor.addTo(block);
    block.checkRowCounts(table.layout().view());
    int slotMask = block.packCells(cells);
    if (slotMask != 0) {
      blockCount++;
      rowCapacity += Blocks.computeSizeClass(slotMask, false);
      pageBlocks.add(
          ((long) cursor.seriesIndex() << Integer.SIZE) | Integer.toUnsignedLong(slotMask));
      for (int i = 0, length = Integer.bitCount(slotMask) * width; i < length; i++) {
        pageBlocks.add(cells[i]);
      }
    }
  }

  private Page buildPage(long startTime, boolean excess) {
    // The spare rows are for a few wide blocks, and spare the page a copy at its first changes.
    int slabLength = Math.multiplyExact(rowCapacity + rowCapacity / 16, width);
    SeriesBounds bounds = new SeriesBounds(width);
    Page page = new Page(startTime, width, blockCount, slabLength, bounds);
    for (long offset = 0; offset < pageBlocks.length(); ) {
      int seriesIndex = (int) (pageBlocks.get(offset) >>> Integer.SIZE);
      int slotMask = (int) pageBlocks.get(offset++);
      int length = Integer.bitCount(slotMask) * width;
      for (int i = 0; i < length; i++) {
        cells[i] = pageBlocks.get(offset++);
      }
      bounds.recordCells(cells, length);
      page = page.setBlock(seriesIndex, slotMask, cells, snapshotId);
      if (!excess && !table.layout().totals()) {
        bounds.raiseBounds(table.dictionary().getPartition(seriesIndex), seriesIndex, page);
        page.valueIndex().addEntry(table, page, seriesIndex, snapshotId);
      }
    }
    pageBlocks.clear();
    blockCount = 0;
    rowCapacity = 0;
    return page;
  }
}
