package io.snaproll.rollup;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The tables that a {@link ShardEncoder} has yet to write. They stay on the heap even if the shard
 * evicts them, so the shard knows the queue until it is closed. One thread owns it; any may call
 * {@link #estimateRetainedBytes}.
 */
final class TableQueue implements AutoCloseable {
  private final Shard shard;
  private final long snapshotId;
  private final Queue<Table> tables;
  private volatile @Nullable HeapReader reader;

  TableQueue(Shard shard, List<Table> tables, long snapshotId) {
    this.shard = shard;
    this.snapshotId = snapshotId;
    this.tables = new ConcurrentLinkedQueue<>(tables);
    shard.getTableQueues().add(this);
  }

  /** Returns null after the last table. The caller drops the previous reader. */
  @Nullable HeapReader openNextReader() {
    Table table = tables.peek();
    reader = table == null ? null : shard.openHeapReader(table, TimeRanges.NONE, snapshotId);
    // The table leaves the queue last, so that a concurrent estimate cannot miss it.
    tables.poll();
    return reader;
  }

  /** Estimates the heap that the queue keeps reachable and the shard no longer accounts for. */
  long estimateRetainedBytes() {
    long queuedBytes =
        tables.stream().filter(shard::hasReplaced).mapToLong(Table::estimateSizeBytes).sum();
    HeapReader current = reader;
    return queuedBytes + (current == null ? 0 : current.estimateRetainedBytes());
  }

  @Override
  public void close() {
    shard.getTableQueues().remove(this);
  }
}
