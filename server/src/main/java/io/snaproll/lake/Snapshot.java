package io.snaproll.lake;

import java.util.List;

/**
 * One commit. Its events are those of {@code files}, in list order and then row order.
 *
 * @param commitTimeMillis as recorded; see {@link CommitTimes}
 * @param logTimeMillis see {@link LogEntry}
 * @param totalRowCount rows in the files of this snapshot and of all earlier ones
 */
public record Snapshot(
    long id,
    long commitTimeMillis,
    long logTimeMillis,
    long totalRowCount,
    List<CommittedFile> files) {

  /** A file whose rows count, except those of requests that repeated an idempotency key. */
  public record CommittedFile(EventFile file, List<Integer> rejectedRequestIndexes) {}
}
