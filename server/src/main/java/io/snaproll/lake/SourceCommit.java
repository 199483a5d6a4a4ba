package io.snaproll.lake;

import org.jspecify.annotations.Nullable;

/**
 * Marks the events of a commit as a source's. It is refused unless the source still has {@code
 * epoch} and {@code commitCount}; see {@link SourceState}.
 *
 * @param version of all its rows
 * @param position null for a <em>part</em> of a copy or of large transactions. The tables are then
 *     incomplete until a commit has a position. The parts may commit in any order, and repeatedly.
 * @param pendingChanges for a part of transactions, all their changes
 */
public record SourceCommit(
    String sourceId,
    long epoch,
    long commitCount,
    long version,
    @Nullable String position,
    @Nullable ChangeDigest pendingChanges,
    long lagMillis,
    long retainedLogBytes) {

  /** Lets another owner recognize the changes that it has to read again. */
  public record ChangeDigest(long changeCount, long checksum) {}
}
