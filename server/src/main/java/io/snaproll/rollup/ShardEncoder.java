package io.snaproll.rollup;

import static java.util.stream.Collectors.toSet;

import io.snaproll.rollup.segment.MergedSource;
import io.snaproll.rollup.segment.Scratch;
import io.snaproll.rollup.segment.Segment;
import io.snaproll.rollup.segment.SegmentReference;
import io.snaproll.rollup.segment.SegmentTable;
import io.snaproll.rollup.segment.SegmentWriter;
import io.snaproll.rollup.segment.TableSource;
import io.snaproll.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Writes segments that end at {@link SegmentWriter#lastSnapshotId}. It reads a shard like any
 * query, so applies go on, and throws {@link SnapshotUnavailableException} like one. Its heap does
 * not grow with the tables.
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
    return snapshotId < shard.oldestSnapshotId();
  }

  /**
   * Writes the changes after {@code afterId}, with the history that readers of the snapshots from
   * {@code firstReadableId} on need.
   */
  public static void writeChanges(
      Shard shard, long afterId, long firstReadableId, SegmentWriter writer) throws IOException {
    long lastId = writer.lastSnapshotId();
    try (var tables = new TableQueue(shard, shard.listChangedTables(afterId, lastId), lastId)) {
      writeTables(
          tables,
          (reader, scratch) -> HeapSource.selectChanges(reader, afterId, firstReadableId, scratch),
          firstReadableId < lastId,
          writer);
    }
  }

  /** Writes all cells, as a segment that starts a chain. */
  public static void writeCells(Shard shard, SegmentWriter writer) throws IOException {
    writeCells(shard, writer.lastSnapshotId(), writer);
  }

  /** Writes the cells that {@code shard} has at {@code snapshotId}, whatever the writer's. */
  public static void writeCells(Shard shard, long snapshotId, SegmentWriter writer)
      throws IOException {
    try (var tables = new TableQueue(shard, shard.openTables(snapshotId), snapshotId)) {
      writeTables(tables, ShardEncoder::mergeLayersAndHeap, false, writer);
    }
  }

  private static void writeTables(
      TableQueue tables,
      BiFunction<HeapReader, Scratch, TableSource> sourceFactory,
      boolean hasHistory,
      SegmentWriter writer)
      throws IOException {
    while (true) {
      HeapReader reader = tables.openNextReader();
      if (reader == null) {
        return;
      }
      writeTable(
          reader.layout(), scratch -> sourceFactory.apply(reader, scratch), hasHistory, writer);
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
            layout,
            scratch -> new MergedSource(openSources(layers, writer.lastSnapshotId()), scratch),
            false,
            writer);
      }
    }
  }

  /**
   * Returns whether two lists of segments add up to the same cells in the views of {@code schema}.
   */
  public static boolean haveEqualSums(
      Schema schema, List<SegmentReference> left, List<SegmentReference> right) {
    return TableLayout.listLayouts(schema).stream()
        .map(TableLayout::tableId)
        .allMatch(
            id -> SegmentReference.sumDigests(left, id) == SegmentReference.sumDigests(right, id));
  }

  public static boolean hasDroppedView(Schema schema, SegmentReference segment) {
    return !TableLayout.listLayouts(schema).stream()
        .map(TableLayout::tableId)
        .collect(toSet())
        .containsAll(segment.tableIds());
  }

  public static boolean hasView(SegmentReference segment, int viewId) {
    return segment.tableIds().stream()
        .anyMatch(tableId -> tableId / TableLayout.TABLES_PER_VIEW == viewId);
  }

  static void writeTable(
      TableLayout layout,
      Function<Scratch, TableSource> sourceFactory,
      boolean hasHistory,
      SegmentWriter writer)
      throws IOException {
    writer.writeTable(
        layout.tableId(), sourceFactory, key -> StoredKeys.computeUnitTag(layout, key), hasHistory);
  }

  static List<TableSource> openSources(List<SegmentTable> layers, long snapshotId) {
    return layers.stream().map(layer -> layer.openSource(snapshotId)).toList();
  }

  private static TableSource mergeLayersAndHeap(HeapReader reader, Scratch scratch) {
    List<TableSource> sources =
        new ArrayList<>(openSources(reader.table().listLayers(), reader.snapshotId()));
    sources.add(HeapSource.selectCells(reader, scratch));
    return new MergedSource(sources, scratch);
  }
}
