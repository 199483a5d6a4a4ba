package io.snaproll.rollup;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.snaproll.rollup.segment.CellVisitor;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link CoarseColumns} of pages that cannot change: those of a held snapshot, and those
 * of a {@link TableBase}. A ranking builds them once the page has been requested often enough to
 * have paid for that, so a full cache at most doubles the cost. The process's cache drops the least
 * recently used. One thread owns an instance, for one table and query.
 */
final class SnapshotColumns {
  static final int MAX_SERIES_COUNT = 1 << 16;

  private static final long MAX_CACHE_BYTES = Runtime.getRuntime().maxMemory() / 32;
  private static final int MAX_BUILT_PAGE_COUNT = 2;
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /** Building a page's columns costs about as much as this many rankings without them. */
  private static final int MIN_REQUEST_COUNT = 8;

  private static final Cache<Key, Entry> CACHE =
      CacheBuilder.newBuilder()
          .expireAfterAccess(Duration.ofMinutes(5))
          .maximumWeight(MAX_CACHE_BYTES)
          .weigher((Key _, Entry entry) -> entry.estimateSizeBytes())
          .build();

  private record Entry(AtomicInteger requestCount, @Nullable CoarseColumns columns) {
    int estimateSizeBytes() {
      return ENTRY_OVERHEAD_BYTES + (columns == null ? 0 : (int) columns.estimateSizeBytes());
    }
  }

  /** The part of a table whose cells the columns have. Each part numbers its own series. */
  enum Part {
    BASE,
    HEAP
  }

  /** {@code owner} stands for a table, without keeping it reachable. */
  private record Key(
      CoarseColumnSet owner, Part part, long snapshotId, int accumulatorIndex, long startTime) {}

  private final Table table;
  private final Part part;
  private final long snapshotId;
  private final int accumulatorIndex;
  private final int seriesCount;
  private int builtPageCount;

  SnapshotColumns(Table table, Part part, long snapshotId, int accumulatorIndex, int seriesCount) {
    this.table = table;
    this.part = part;
    this.snapshotId = snapshotId;
    this.accumulatorIndex = accumulatorIndex;
    this.seriesCount = seriesCount;
  }

  /** Returns the columns of a page, or null. {@code terms} passes the terms of all its cells. */
  @Nullable CoarseColumns findColumns(long startTime, Consumer<CellVisitor> terms) {
    Key key = new Key(table.columnSet(), part, snapshotId, accumulatorIndex, startTime);
    Entry entry = CACHE.asMap().computeIfAbsent(key, _ -> new Entry(new AtomicInteger(), null));
    if (entry.columns != null
        || seriesCount > MAX_SERIES_COUNT
        || builtPageCount == MAX_BUILT_PAGE_COUNT
        || entry.requestCount.incrementAndGet() % MIN_REQUEST_COUNT != 0) {
      return entry.columns;
    }
    builtPageCount++;
    long[] cells = new long[seriesCount * Blocks.SLOT_COUNT];
    terms.accept(
        (seriesIndex, slot, term) -> cells[seriesIndex * Blocks.SLOT_COUNT + slot] += term);
    CoarseColumns columns =
        new CoarseColumns(visitor -> visitCells(cells, visitor), accumulatorIndex, seriesCount);
    CACHE.put(key, new Entry(entry.requestCount, columns));
    return columns;
  }

  private static void visitCells(long[] cells, CellVisitor visitor) {
    for (int i = 0; i < cells.length; i++) {
      if (cells[i] != 0) {
        visitor.visitCell(i / Blocks.SLOT_COUNT, i % Blocks.SLOT_COUNT, cells[i]);
      }
    }
  }
}
