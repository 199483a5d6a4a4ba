package io.snaproll.query.push;

import io.snaproll.merge.ChangeFeed;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Passes the applied chunks from the apply thread to one {@link PageRefresher}. The apply thread
 * never waits: a chunk that does not fit is dropped, and only its snapshot is recorded.
 */
final class ChangeQueue {
  record Entry(long snapshotId, ChangeFeed.Chunks chunks, long sizeBytes) {}

  private static final int ENTRY_BYTES = 128;

  private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
  private final AtomicLong availableBytes;
  private volatile boolean isOpen;
  private volatile long newestSnapshotId = -1;
  private volatile long droppedSnapshotId = -1;

  ChangeQueue(long maxBytes) {
    availableBytes = new AtomicLong(maxBytes);
  }

  /** Apply thread only. */
  void addChunks(long snapshotId, ChangeFeed.Chunks chunks) {
    newestSnapshotId = Math.max(newestSnapshotId, snapshotId);
    long sizeBytes = ENTRY_BYTES + chunks.countBytes();
    if (isOpen && availableBytes.get() >= sizeBytes) {
      availableBytes.addAndGet(-sizeBytes);
      entries.add(new Entry(snapshotId, chunks, sizeBytes));
    } else {
      droppedSnapshotId = newestSnapshotId;
    }
  }

  @Nullable Entry pollEntry() {
    Entry entry = entries.poll();
    if (entry != null) {
      availableBytes.addAndGet(entry.sizeBytes());
    }
    return entry;
  }

  /** A closed queue drops every chunk. */
  void setOpen(boolean open) {
    isOpen = open;
  }

  long getNewestSnapshotId() {
    return newestSnapshotId;
  }

  /** Returns a snapshot after which no chunk was dropped. */
  long getDroppedSnapshotId() {
    return droppedSnapshotId;
  }
}
