package io.snaproll.rollup;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.snaproll.rollup.segment.CellVisitor;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link CoarseColumns} of pages that cannot change: those of a held snapshot, and those
 * of a {@link TableBase}. The rankings that need them build them, a few pages at a time, while the
 * process's share of the heap for them lasts; they are dropped once they go unread. One thread owns
 * an instance, for one table and query.
 */
final class SnapshotColumns {
  private static final long MAX_CACHE_BYTES = Runtime.getRuntime().maxMemory() / 32;
  private static final int MAX_SERIES_COUNT = 1 << 16;
  private static final int MAX_BUILT_PAGE_COUNT = 2;
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private static final Cache<Key, CoarseColumns> CACHE =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterAccess(Duration.ofMinutes(5))
          .maximumWeight(MAX_CACHE_BYTES)
          .weigher(
              (Key _, CoarseColumns columns) ->
                  ENTRY_OVERHEAD_BYTES + (int) columns.estimateSizeBytes())
          .build();

  /** {@code owner} stands for a table, without keeping it reachable. */
  private record Key(
      CoarseColumnSet owner, long snapshotId, int accumulatorIndex, long startTime) {}

  private final Table table;
  private final long snapshotId;
  private final int accumulatorIndex;
  private final int seriesCount;
  private int builtPageCount;

  SnapshotColumns(Table table, long snapshotId, int accumulatorIndex, int seriesCount) {
    this.table = table;
    this.snapshotId = snapshotId;
    this.accumulatorIndex = accumulatorIndex;
    this.seriesCount = seriesCount;
  }

  /** Returns the columns of a page, or null. {@code terms} passes the terms of all its cells. */
  @Nullable CoarseColumns findColumns(long startTime, Consumer<CellVisitor> terms) {
    Key key = new Key(table.columnSet(), snapshotId, accumulatorIndex, startTime);
    CoarseColumns columns = CACHE.getIfPresent(key);
    if (columns == null && builtPageCount++ < MAX_BUILT_PAGE_COUNT && hasRoom()) {
      long[] cells = new long[seriesCount * Blocks.SLOT_COUNT];
      terms.accept(
          (seriesIndex, slot, term) -> cells[seriesIndex * Blocks.SLOT_COUNT + slot] += term);
      columns =
          new CoarseColumns(visitor -> visitCells(cells, visitor), accumulatorIndex, seriesCount);
      CACHE.put(key, columns);
    }
    return columns;
  }

  /** Evicting columns that are in use would make every ranking pay for building them. */
  private boolean hasRoom() {
    CACHE.cleanUp();
    long usedBytes = CACHE.policy().eviction().orElseThrow().weightedSize().orElseThrow();
    return seriesCount <= MAX_SERIES_COUNT
        && usedBytes + ENTRY_OVERHEAD_BYTES + CoarseColumns.estimateSizeBytes(seriesCount)
            <= MAX_CACHE_BYTES;
  }

  private static void visitCells(long[] cells, CellVisitor visitor) {
    for (int i = 0; i < cells.length; i++) {
      if (cells[i] != 0) {
        visitor.visitCell(i / Blocks.SLOT_COUNT, i % Blocks.SLOT_COUNT, cells[i]);
      }
    }
  }
}
