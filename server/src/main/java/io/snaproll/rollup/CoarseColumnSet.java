package io.snaproll.rollup;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Decides which pages and accumulators of a table have {@link CoarseColumns}: those for which a
 * ranking had to read every block, within a share of the table's memory, until they go unread. Any
 * thread may call {@link #requestColumns}; the rest is the writer's.
 */
final class CoarseColumnSet {
  private static final int MAX_PENDING_REQUEST_COUNT = 64;
  private static final int MAX_IDLE_UPDATE_COUNT = 600;
  private static final int MEMORY_SHARE_DIVISOR = 4;
  private static final long MIN_BUDGET_BYTES = 128 * 1024;

  /**
   * One call reads about this many cells, so that a long ranking of a large table delays no apply.
   */
  private static final int MAX_READ_CELL_COUNT = 200_000;

  private record Key(long startTime, int accumulatorIndex) {}

  private final Set<Key> requests = ConcurrentHashMap.newKeySet();
  private final Map<Key, Integer> idleUpdateCounts = new HashMap<>();

  void requestColumns(Page page, int accumulatorIndex) {
    if (requests.size() < MAX_PENDING_REQUEST_COUNT) {
      requests.add(new Key(page.startTime(), accumulatorIndex));
    }
  }

  /** Drops the columns that were idle for many calls, and creates the requested ones. */
  void updateColumns(Table table) {
    long usedBytes = 0;
    for (var iterator = idleUpdateCounts.entrySet().iterator(); iterator.hasNext(); ) {
      Map.Entry<Key, Integer> entry = iterator.next();
      Page page = getPage(table, entry.getKey());
      int accumulatorIndex = entry.getKey().accumulatorIndex;
      CoarseColumns columns = Objects.requireNonNull(page.findColumns(accumulatorIndex));
      entry.setValue(columns.takeRecentlyRead() ? 0 : entry.getValue() + 1);
      if (entry.getValue() > MAX_IDLE_UPDATE_COUNT) {
        page.setColumns(accumulatorIndex, null);
        iterator.remove();
      } else {
        usedBytes += columns.estimateSizeBytes();
      }
    }
    if (!requests.isEmpty()) {
      long budgetBytes =
          MIN_BUDGET_BYTES + (table.cells().estimatePageBytes() - usedBytes) / MEMORY_SHARE_DIVISOR;
      createColumns(table, budgetBytes - usedBytes);
    }
  }

  /** Stores a new cell in the columns of its page. */
  static void setCell(Table table, Page page, int seriesIndex, int slot, long[] cell) {
    for (CoarseColumns columns : page.listColumns()) {
      long location = page.findLocation(seriesIndex);
      long total =
          Blocks.sumAccumulator(
              page.slab(),
              location,
              cell.length,
              0,
              Blocks.countRows(location),
              columns.accumulatorIndex());
      if (!columns.trySetCell(seriesIndex, slot, cell[columns.accumulatorIndex()], total)) {
        buildColumns(table, page, columns.accumulatorIndex());
      }
    }
  }

  private void createColumns(Table table, long availableBytes) {
    long sizeBytes = CoarseColumns.estimateSizeBytes(table.dictionary().catalog().seriesCount());
    long readCellCount = 0;
    for (Key key : List.copyOf(requests)) {
      if (readCellCount >= MAX_READ_CELL_COUNT) {
        return;
      }
      if (sizeBytes <= availableBytes && idleUpdateCounts.putIfAbsent(key, 0) == null) {
        buildColumns(table, getPage(table, key), key.accumulatorIndex);
        availableBytes -= sizeBytes;
        readCellCount += getPage(table, key).cellCount();
      }
      requests.remove(key);
    }
  }

  private static void buildColumns(Table table, Page page, int accumulatorIndex) {
    int width = table.layout().accumulatorCount();
    int seriesCount = table.dictionary().catalog().seriesCount();
    page.setColumns(
        accumulatorIndex, new CoarseColumns(page, width, accumulatorIndex, seriesCount));
  }

  /** A page disappears only in a compaction, which creates a new table. */
  private static Page getPage(Table table, Key key) {
    return Objects.requireNonNull(table.cells().pages().find(key.startTime));
  }
}
