package io.snaproll.lake;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Entry N of the commit log, which defines snapshot N.
 *
 * @param commitTimeMillis the recorded wall-clock time, which {@link CommitTimes} may correct
 * @param logTimeMillis a clock that follows the leaders' monotonic clocks, so it never runs faster
 *     than real time. Everything that expires does so by this clock: a wall-clock jump cannot end a
 *     retention period, a pin or an idempotency key early.
 * @param previousCommitTimeMillis that of entry N - 1, which tells it from the entry N - 1 of a
 *     copy of the lake; absent before feature level 3
 */
public record LogEntry(
    long snapshotId,
    long commitTimeMillis,
    long logTimeMillis,
    List<Proposal> proposals,
    @Nullable Long previousCommitTimeMillis) {
  static final String OVERWRITE_REMEDY =
      "if --lake is a replica, end its replication and copy the lake again. Events that were sent"
          + " to it may be lost";

  public LogEntry(
      long snapshotId, long commitTimeMillis, long logTimeMillis, List<Proposal> proposals) {
    this(snapshotId, commitTimeMillis, logTimeMillis, proposals, null);
  }

  /** Returns an error message if this entry was written after another snapshot with that id. */
  @Nullable String findHistoryConflict(Snapshot previous) {
    return previousCommitTimeMillis == null
            || previousCommitTimeMillis == previous.commitTimeMillis()
        ? null
        : "log entries %d and %d are of different copies of the lake; %s"
            .formatted(previous.id(), snapshotId, OVERWRITE_REMEDY);
  }

  public LogEntry withProposals(List<Proposal> newProposals) {
    return new LogEntry(
        snapshotId, commitTimeMillis, logTimeMillis, newProposals, previousCommitTimeMillis);
  }
}
