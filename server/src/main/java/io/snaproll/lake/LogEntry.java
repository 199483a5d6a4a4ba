package io.snaproll.lake;

import java.util.List;

/**
 * Entry N of the commit log, which defines snapshot N.
 *
 * @param commitTimeMillis the recorded wall-clock time, which {@link CommitTimes} may correct
 * @param logTimeMillis a clock that follows the leaders' monotonic clocks, so it never runs faster
 *     than real time. Everything that expires does so by this clock: a wall-clock jump cannot end a
 *     retention period, a pin or an idempotency key early.
 */
public record LogEntry(
    long snapshotId, long commitTimeMillis, long logTimeMillis, List<Proposal> proposals) {
  public LogEntry withProposals(List<Proposal> newProposals) {
    return new LogEntry(snapshotId, commitTimeMillis, logTimeMillis, newProposals);
  }
}
