package io.snaproll.rollup;

import io.snaproll.change.ChangeReader;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The sum, by group, of the chunks of a snapshot that precede its last ones. No cell changes until
 * {@link Shard#apply}, so readers do not notice them and they can be discarded. They refer to
 * series by index, so {@link Shard#release} invalidates them. The writer thread owns it, and lends
 * the tables of large chunks to {@link ApplyThreads}.
 */
public final class StagedChanges {
  // What an apply adds to the heap, for the groups, their totals and the combined totals together.
  private static final int CELL_BYTES = 100;
  private static final int CELL_BYTES_PER_ACCUMULATOR = 80;
  private static final int PAGE_BYTES = 1_500;
  private static final int PAGE_BYTES_PER_ACCUMULATOR = 400;
  private static final int SERIES_BYTES_PER_DIMENSION = 250;
  private static final int KEY_COPY_COUNT = 8;

  /** A writer, and the groups and totals that a first change creates. */
  private static final int TABLE_BYTES = 3 * Table.OBJECT_BYTES;

  private record StagedTable(int shardId, TableWriter writer, LongSet pageStartTimes) {}

  private final Long2ObjectMap<StagedTable> tables = new Long2ObjectOpenHashMap<>(0);
  private final AtomicLong appliedBytes = new AtomicLong();
  private final AtomicLong cellCount = new AtomicLong();

  /** Estimates, on the high side, the heap that these changes and their apply take. */
  public long estimateAppliedBytes() {
    return appliedBytes.get();
  }

  /** Adds {@code changes} for the shards that are not null. */
  void add(@Nullable Shard[] shardsById, List<byte[]> changes, ApplyThreads threads) {
    List<Shard> shards = Arrays.stream(shardsById).filter(Objects::nonNull).toList();
    if (shards.isEmpty()) {
      return;
    }
    Schema schema = shards.getFirst().schema();
    ChangeIndex index = new ChangeIndex(changes, shardsById, schema.nextViewId());
    List<StagedTable> changedTables = new ArrayList<>();
    for (Shard shard : shards) {
      for (View view : schema.views()) {
        if (index.hasChanges(shard.shardId(), view.id())) {
          changedTables.add(
              tables.computeIfAbsent(
                  computeKey(shard.shardId(), view.id()),
                  _ ->
                      new StagedTable(
                          shard.shardId(),
                          new TableWriter(shard.getWritableTable(view, false)),
                          new LongOpenHashSet(1))));
        }
      }
    }
    threads.runWorkers(
        changedTables.size(),
        index.recordCount() / ApplyThreads.RECORDS_PER_THREAD,
        () -> {
          ChangeReader[] readers = index.openReaders();
          return tableIndex -> addToTable(changedTables.get(tableIndex), index, readers);
        });
  }

  long countCells() {
    return cellCount.get();
  }

  @Nullable TableWriter findWriter(int shardId, int viewId) {
    StagedTable table = tables.isEmpty() ? null : tables.get(computeKey(shardId, viewId));
    return table == null ? null : table.writer();
  }

  private void addToTable(StagedTable table, ChangeIndex changes, ChangeReader[] readers) {
    TableLayout layout = table.writer().table().layout();
    SeriesDictionary dictionary = table.writer().table().dictionary();
    Deltas deltas = table.writer().deltas();
    int firstNumber = deltas.size();
    long addedBytes = firstNumber == 0 ? TABLE_BYTES : 0;
    addedBytes -= estimateSeriesBytes(layout, dictionary);
    changes.passChanges(table.shardId(), layout.view().id(), readers, table.writer());
    addedBytes += estimateSeriesBytes(layout, dictionary);
    long width = layout.accumulatorCount();
    for (int number = firstNumber; number < deltas.size(); number++) {
      addedBytes += CELL_BYTES + width * CELL_BYTES_PER_ACCUMULATOR;
      if (table.pageStartTimes().add(layout.computeStartTime(deltas.getTime(number)))) {
        addedBytes += PAGE_BYTES + width * PAGE_BYTES_PER_ACCUMULATOR;
      }
    }
    appliedBytes.addAndGet(addedBytes);
    cellCount.addAndGet(deltas.size() - firstNumber);
  }

  private static long estimateSeriesBytes(TableLayout layout, SeriesDictionary dictionary) {
    long valueCount = (long) dictionary.catalog().seriesCount() * layout.seriesDimensions().length;
    return valueCount * SERIES_BYTES_PER_DIMENSION + dictionary.countKeyBytes() * KEY_COPY_COUNT;
  }

  private static long computeKey(int shardId, int viewId) {
    return ((long) shardId << Integer.SIZE) | viewId;
  }
}
