package io.snaproll.rollup;

import io.snaproll.common.ByteWriter;
import io.snaproll.rollup.segment.MergedSource;
import io.snaproll.rollup.segment.Segment;
import io.snaproll.rollup.segment.SegmentReference;
import io.snaproll.rollup.segment.SegmentTable;
import io.snaproll.rollup.segment.SegmentWriter;
import io.snaproll.rollup.segment.TableSource;
import io.snaproll.rollup.segment.UnsortedSource;
import io.snaproll.rollup.segment.UnsortedSource.Terms;
import io.snaproll.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes segments that end at {@link SegmentWriter#lastSnapshotId}. It reads a shard like any
 * query, so applies go on, and throws {@link SnapshotUnavailableException} like one.
 */
public final class ShardEncoder {
  private ShardEncoder() {}

  /** Returns false only if no cell of {@code shard} has changed after {@code snapshotId}. */
  public static boolean hasChanges(Shard shard, long snapshotId) {
    for (Table table : shard.listTables()) {
      for (UndoLog log : List.of(table.cells().undoLog(), table.excess().undoLog())) {
        if (snapshotId < log.baseSnapshotId() || log.findFirstAfter(snapshotId) < log.end()) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Writes the changes after {@code afterId}, with the history that readers of the snapshots from
   * {@code firstReadableId} on need.
   */
  public static void writeChanges(
      Shard shard, long afterId, long firstReadableId, SegmentWriter writer) throws IOException {
    long lastId = writer.lastSnapshotId();
    for (Table table : shard.listTables()) {
      List<Terms> terms = new ArrayList<>();
      for (boolean excess : new boolean[] {false, true}) {
        CellChanges changes = new CellChanges(shard, table, excess, afterId, lastId);
        terms.add(listTerms(changes, table.layout(), firstReadableId, lastId));
      }
      HeapReader reader = shard.openHeapReader(table, TimeRanges.NONE, lastId);
      TableSource source = sortTerms(reader, terms.getFirst(), terms.getLast());
      writeTable(table.layout(), source, firstReadableId < lastId, writer);
    }
  }

  /** Writes all cells, as a segment that starts a chain. */
  public static void writeCells(Shard shard, SegmentWriter writer) throws IOException {
    writeCells(shard, writer.lastSnapshotId(), writer);
  }

  /** Writes the cells that {@code shard} has at {@code snapshotId}, whatever the writer's. */
  public static void writeCells(Shard shard, long snapshotId, SegmentWriter writer)
      throws IOException {
    for (Table table : shard.listTables()) {
      List<TableSource> sources = new ArrayList<>(openSources(table.listLayers(), snapshotId));
      sources.add(copyCells(shard.openHeapReader(table, TimeRanges.of(null), snapshotId)));
      writeTable(table.layout(), new MergedSource(sources), false, writer);
    }
  }

  /**
   * Writes the sum of consecutive {@code segments}, without the views that {@code schema} lacks.
   */
  public static void mergeSegments(Schema schema, List<Segment> segments, SegmentWriter writer)
      throws IOException {
    for (TableLayout layout : TableLayout.listLayouts(schema)) {
      List<SegmentTable> layers = Segment.findTables(segments, layout.tableId());
      if (!layers.isEmpty()) {
        writeTable(
            layout, new MergedSource(openSources(layers, writer.lastSnapshotId())), false, writer);
      }
    }
  }

  public static boolean hasDroppedView(Schema schema, SegmentReference segment) {
    return !TableLayout.listLayouts(schema).stream()
        .map(TableLayout::tableId)
        .toList()
        .containsAll(segment.tableIds());
  }

  static void writeTable(
      TableLayout layout, TableSource source, boolean hasHistory, SegmentWriter writer)
      throws IOException {
    writer.writeTable(
        layout.tableId(), source, key -> StoredKeys.computeUnitTag(layout, key), hasHistory);
  }

  static List<TableSource> openSources(List<SegmentTable> layers, long snapshotId) {
    return layers.stream().map(layer -> layer.openSource(snapshotId)).toList();
  }

  private static Terms listTerms(
      CellChanges changes, TableLayout layout, long firstReadableId, long lastId) {
    Terms terms =
        new Terms(
            (index, target) -> {
              int slot = layout.computeSlot(changes.getTime(index));
              long snapshotId = changes.getSnapshotId(index);
              target.addPackedCells(1 << slot, changes.addends(), changes.getOffset(index));
              if (snapshotId > firstReadableId) {
                target.recordChange(
                    lastId - snapshotId, slot, changes.addends(), changes.getOffset(index));
              }
            });
    for (int i = 0; i < changes.size(); i++) {
      terms.add(layout.computeStartTime(changes.getTime(i)), changes.getSeriesIndex(i), i);
    }
    return terms;
  }

  private static TableSource copyCells(HeapReader reader) {
    int width = reader.layout().accumulatorCount();
    ByteWriter blocks = new ByteWriter();
    UnsortedSource.TermReader decoder =
        (offset, target) -> PackedBlocks.addBlock(blocks.array(), offset, width, target);
    Terms cells = new Terms(decoder);
    Terms excess = new Terms(decoder);
    reader.scan(
        reader.listSeries(),
        true,
        (seriesIndex, startTime, slotMask, addends, shift) -> {
          (shift == 0 ? cells : excess).add(startTime, seriesIndex, blocks.size());
          PackedBlocks.writeBlock(slotMask, addends, width, blocks);
        });
    return sortTerms(reader, cells, excess);
  }

  private static TableSource sortTerms(HeapReader reader, Terms cells, Terms excess) {
    return new UnsortedSource(
        reader.layout().accumulatorCount(),
        index -> StoredKeys.encodeKey(reader, index),
        cells,
        excess);
  }
}
