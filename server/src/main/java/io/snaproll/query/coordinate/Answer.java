package io.snaproll.query.coordinate;

import io.snaproll.query.format.QueryResult;
import java.util.List;

/** The results of one or more queries, all at {@code snapshotId}. */
public record Answer(
    long snapshotId, long commitTimeMillis, long stalenessMillis, List<QueryResult> results) {
  /** Returns what names the snapshot, without the rows. */
  public Answer withoutResults() {
    return new Answer(snapshotId, commitTimeMillis, stalenessMillis, List.of());
  }
}
