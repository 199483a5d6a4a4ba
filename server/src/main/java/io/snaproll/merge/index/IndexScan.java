package io.snaproll.merge.index;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Visits the current entries of a range of ranks in index order, which does not depend on when a
 * replica flushed or compacted. It copies no entry, and keeps its runs open until it is closed.
 *
 * <p>A key's <em>tag</em> is one of 64 bits, chosen by its first byte, and so by its table. A scan
 * skips the entries with other tags than its own, and does not read a run that has only those. One
 * thread at a time uses it.
 */
public final class IndexScan implements AutoCloseable {
  public static final long ALL_KEY_TAGS = -1;

  private final RankRange range;
  private final long keyTags;
  private final List<EntryCursor> cursors = new ArrayList<>();
  private RunSet.@Nullable Lease lease;
  private @Nullable CursorMerge merge;
  private @Nullable EntryCursor entry;

  /** {@code range} is not empty. Add the sources, from the newest, before the first advance. */
  public IndexScan(RankRange range, long keyTags) {
    this.range = range;
    this.keyTags = keyTags;
  }

  public static long computeKeyTag(int firstKeyByte) {
    return 1L << (firstKeyByte & (Long.SIZE - 1));
  }

  /** {@code overlay} has not moved to a run. Its companion is omitted. */
  public void addOverlay(Overlay overlay) {
    cursors.add(overlay.openCursor(range));
  }

  /** The range must be that of all ranks. */
  public void addEntries(SortedEntries entries) {
    cursors.add(entries);
  }

  void addRuns(RunSet.Lease runs, BooleanSupplier isCancelled) {
    lease = runs;
    for (Run run : runs.runs.reversed()) {
      if ((run.footer().keyTags() & keyTags) != 0) {
        cursors.add(new RunScan(run, range, keyTags, isCancelled));
      }
    }
  }

  /** Moves to the next entry, or returns false at the end. */
  public boolean advance() throws IOException {
    if (merge == null) {
      merge = new CursorMerge(cursors);
    }
    do {
      entry = merge.nextEntry();
    } while (entry != null && (entry.getKeyTag() & keyTags) == 0);
    return entry != null;
  }

  /** Returns the array that has the entry, until the next advance. */
  public byte[] getArray() {
    return requireNonNull(entry).array;
  }

  public long getKeyHash() {
    return requireNonNull(entry).hash;
  }

  public int getKeyOffset() {
    return requireNonNull(entry).keyOffset;
  }

  public int getValueOffset() {
    return requireNonNull(entry).valueOffset;
  }

  public int getValueEnd() {
    return requireNonNull(entry).end;
  }

  public byte[] copyKey() {
    return requireNonNull(entry).copyKey();
  }

  @Override
  public void close() {
    if (lease != null) {
      lease.close();
    }
  }
}
