package io.snaproll.merge.index;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The current row of every key of one bucket, at one snapshot. A crash may take the index back to
 * an earlier write, but never into the middle of one. One read, one write, one checkpoint, one
 * download, one large compaction and any number of small ones may run at the same time.
 * CorruptDataException from any method means that the local copy is damaged.
 */
public interface KeyIndex {
  /** The longest value that {@link #getAll} returns for one of 512 or more keys. */
  int MAX_BATCHED_VALUE_BYTES = 1024;

  /** Among fewer keys, a value may have an equal share of these bytes. */
  int MAX_SMALL_BATCH_BYTES = 512 * MAX_BATCHED_VALUE_BYTES;

  /** Stands, by its identity, for a longer value. */
  @SuppressWarnings("MutablePublicArray")
  byte[] OMITTED_VALUE = {};

  /** A small compaction takes seconds at most. A large one can take half an hour. */
  enum Tier {
    SMALL,
    LARGE
  }

  /** Returns the new value of an entry, or null to remove it. */
  interface Rewriter {
    byte @Nullable [] rewriteValue(byte[] key, byte[] value);
  }

  /** Creates a rewriter for the entries that the index has at that time. */
  interface RewriterFactory {
    Rewriter createRewriter() throws IOException;
  }

  /** An erasure that every write after {@code startSnapshotId} obeys already. */
  record PendingErasure(int number, long startSnapshotId, RewriterFactory factory) {}

  /** Counts the erasures whose values this index lacks. */
  int getErasureCount();

  /** Lets a later compaction apply the next erasure to the whole index. Does not block. */
  void scheduleErasure(PendingErasure erasure);

  /** Returns the snapshot id of the last write, or 0. */
  long getSnapshotId();

  /**
   * Sets each null {@code values[i]} to the value of key {@code firstKeyIndex + i}, if it has one.
   * Unless {@code values} has one element, a long value may be set to {@link #OMITTED_VALUE}.
   * Returns the number of disk reads, which overlap.
   */
  int getAll(KeyBatch keys, int firstKeyIndex, byte[] @Nullable [] values) throws IOException;

  /** Returns the value of the first key of {@code keys}, if it has one. */
  default byte @Nullable [] get(KeyBatch keys) throws IOException {
    byte[] @Nullable [] values = new byte[1][];
    getAll(keys, 0, values);
    return values[0];
  }

  /** Adds the current entries to {@code scan}. Until it is closed, this is a read. */
  void addToScan(IndexScan scan) throws IOException;

  /** Atomically adds {@code overlay}: the rows that changed from the last write to a later id. */
  void write(long snapshotId, Overlay overlay) throws IOException;

  /** Reorganizes the earlier writes if that is due. Call it for each tier after a write. */
  void compact(Tier tier) throws IOException;

  /** Uploads the current state through {@link IndexCheckpoints}. */
  void checkpoint() throws IOException;

  /** Makes running and later compactions, checkpoints and restores fail soon. Does not block. */
  void cancelScans();

  /**
   * Advances to the newest valid checkpoint at or before {@code maxSnapshotId}, unless the index is
   * already there or would download more than {@code maxDownloadBytes}. No other call may run, but
   * {@link #cancelScans}. It may leave blocks to {@link #downloadNextBlocks}.
   */
  void restore(long maxSnapshotId, long maxDownloadBytes) throws IOException;

  /** Estimates the size of the entries, without those of keys that a split has moved away. */
  long estimateEntryBytes();

  /** Returns the bytes that only the lake has. Unless that is 0, a read may wait for the lake. */
  long getMissingBytes();

  /** Downloads a bounded part of the missing bytes, if there are any. */
  void downloadNextBlocks() throws IOException;
}
