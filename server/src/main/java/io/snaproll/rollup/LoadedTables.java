package io.snaproll.rollup;

import io.snaproll.rollup.segment.Segment;
import io.snaproll.rollup.segment.SegmentTable;
import io.snaproll.schema.Schema;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Heap copies of some tables of a chain of segments. Any thread creates them, and one {@link
 * ShardEviction} to that chain consumes them.
 */
public final class LoadedTables {
  public static final LoadedTables NONE = new LoadedTables(Map.of());

  private final Map<Integer, Table> tablesById;

  private LoadedTables(Map<Integer, Table> tablesById) {
    this.tablesById = tablesById;
  }

  /** {@code segments} are local. It omits the tables that would exceed the sum of the estimates. */
  public static LoadedTables copyTables(
      Schema schema, long snapshotId, List<Segment> segments, List<TableResidency.Load> loads)
      throws IOException {
    Map<Integer, Table> tablesById = new HashMap<>();
    long remainingBytes = computeMaxBytes(loads);
    for (TableLayout layout : TableLayout.listLayouts(schema)) {
      if (loads.stream().anyMatch(load -> load.tableId() == layout.tableId())) {
        List<SegmentTable> layers = Segment.findTables(segments, layout.tableId());
        Table copy =
            layers.isEmpty()
                ? null
                : ShardLoader.tryCopyTable(layout, snapshotId, layers, remainingBytes);
        if (copy != null) {
          remainingBytes -= copy.estimateRetainedBytes();
          tablesById.put(layout.tableId(), copy);
        }
      }
    }
    return new LoadedTables(tablesById);
  }

  /** Returns the most heap that the copies take. The chain is newer than the estimates. */
  public static long computeMaxBytes(List<TableResidency.Load> loads) {
    return loads.stream().mapToLong(TableResidency.Load::sizeBytes).sum() * 5 / 4;
  }

  @Nullable Table findCopy(TableLayout layout) {
    return tablesById.get(layout.tableId());
  }
}
