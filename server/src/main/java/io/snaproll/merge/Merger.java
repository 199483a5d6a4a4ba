package io.snaproll.merge;

import io.snaproll.lake.Command;
import java.io.IOException;
import java.util.List;

/**
 * Computes the entries and the changes of one bucket from its input, in steps of bounded size. One
 * thread at a time uses it.
 */
sealed interface Merger permits BucketMerger, OperatorMerger {
  BucketEntries getEntries();

  /** Returns whether {@link #resume} has input left. */
  boolean hasInput();

  /** Returns whether the entries are those of a whole snapshot, and no input is left. */
  boolean isFinished();

  /** Returns the next changes, possibly none. After an exception the merger is invalid. */
  ChangeRange resume() throws IOException;

  /** Returns what the bucket can report to the log, once it has that snapshot. */
  List<Command> listReports(long snapshotId) throws IOException;
}
