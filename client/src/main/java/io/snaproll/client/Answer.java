package io.snaproll.client;

import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * The results of one or more queries, in their order, all exact at {@code snapshotId}.
 *
 * @param staleness bounds how long ago that snapshot was the newest
 */
public record Answer(
    long snapshotId, Instant committedAt, Duration staleness, List<Result> results) {
  /** The rows of one query. {@code columns} are its grouping columns, then the view's measures. */
  public record Result(List<String> columns, List<Row> rows) {}

  /** Returns the rows of the first query. */
  public List<Row> rows() {
    return results.getFirst().rows();
  }
}
