package io.snaproll.lake;

import java.util.Collections;
import java.util.List;

/**
 * Snapshots at which some tables equal no state of their source, and so are not readable.
 *
 * @param endSnapshotId the first snapshot after the gap, or {@link #OPEN}
 * @param firstViewId views below it are unaffected, because they predate the incomplete column
 */
public record SourceGap(
    String sourceName,
    List<Integer> tableIds,
    long firstSnapshotId,
    long endSnapshotId,
    int firstViewId) {
  public static final long OPEN = Long.MAX_VALUE;

  public boolean hasEnded() {
    return endSnapshotId != OPEN;
  }

  /** An open gap contains {@code Long.MAX_VALUE} too, which stands for the newest snapshot. */
  boolean contains(long snapshotId) {
    return firstSnapshotId <= snapshotId && (snapshotId < endSnapshotId || !hasEnded());
  }

  boolean affects(List<Integer> readTableIds, int viewId) {
    return viewId >= firstViewId && !Collections.disjoint(tableIds, readTableIds);
  }

  /** Returns why {@code subject}, such as {@code view=revenue}, cannot be read in this gap. */
  public String describeRefusal(String subject) {
    return hasEnded()
        ? "%s cannot be read at snapshots %d to %d, which may have only a part of a copy or transaction of source %s; read a snapshot outside them"
            .formatted(subject, firstSnapshotId, endSnapshotId - 1, sourceName)
        : "%s is incomplete since snapshot %d, until source %s has written a copy or a large transaction; GET /v1/sources reports its progress"
            .formatted(subject, firstSnapshotId, sourceName);
  }
}
