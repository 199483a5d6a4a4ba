package io.snaproll.merge.index;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The current row of every key of one bucket, at one snapshot. A crash may take the index back to
 * an earlier write, but never into the middle of one. One read, one write, one checkpoint and any
 * number of compactions may run at the same time. CorruptDataException from any method means that
 * the local copy is damaged.
 */
public interface KeyIndex {
  /** Returns the snapshot id of the last write, or 0. */
  long getSnapshotId();

  /**
   * Sets each null {@code values[i]} to the value of key {@code firstKeyIndex + i}, if it has one.
   */
  void getAll(KeyBatch keys, int firstKeyIndex, byte[] @Nullable [] values) throws IOException;

  /** Atomically adds {@code overlay}: the rows that changed from the last write to a later id. */
  void write(long snapshotId, Overlay overlay) throws IOException;

  /** Reorganizes the earlier writes if that is due. Call it after each write. */
  void compact() throws IOException;

  /** Uploads the current state through {@link IndexCheckpoints}. */
  void checkpoint() throws IOException;

  /**
   * Advances to the newest valid checkpoint at or before {@code maxSnapshotId}, unless the index is
   * already there or would download more than {@code maxDownloadBytes}. No other call may run.
   */
  void restore(long maxSnapshotId, long maxDownloadBytes) throws IOException;
}
