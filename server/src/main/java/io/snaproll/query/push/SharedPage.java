package io.snaproll.query.push;

import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.ViewAccess;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedSet;

/**
 * A page that is read once for all its subscriptions. It is <em>outdated</em> while a snapshot
 * after its last read may have changed it. Owned by the thread of its {@link PageRefresher}.
 */
final class SharedPage {
  /** The text includes the caller's row filter. */
  record QueryKey(ViewAccess access, String text) {}

  /** Equal keys give equal answers and equal refusals. */
  record Key(List<QueryKey> queries, OptionalLong maxStalenessMillis) {
    static Key of(List<Query> queries, OptionalLong maxStalenessMillis) {
      return new Key(
          queries.stream().map(query -> new QueryKey(query.access(), query.text())).toList(),
          maxStalenessMillis);
    }
  }

  enum State {
    IDLE,
    /** It waits for the end of its interval. */
    DELAYED,
    /** It waits for its owner's turn. */
    QUEUED,
    READING,
    CLOSED
  }

  final Key key;
  final List<Query> queries;
  final SequencedSet<Subscription> subscriptions = new LinkedHashSet<>(2);
  State state = State.IDLE;

  /** The earliest start of the next read. */
  long nextReadMillis;

  int failureCount;

  /** The snapshot of the last read. */
  private long snapshotId;

  /** While the page is outdated, the last snapshot that is known to have the same answer. */
  private long unchangedSnapshotId;

  private long changedSnapshotId;

  SharedPage(Key key, List<Query> queries, long snapshotId, long nextReadMillis) {
    this.key = key;
    this.queries = queries;
    this.snapshotId = snapshotId;
    this.nextReadMillis = nextReadMillis;
    unchangedSnapshotId = snapshotId;
  }

  long getSnapshotId() {
    return snapshotId;
  }

  long getChangedSnapshotId() {
    return changedSnapshotId;
  }

  boolean isOutdated() {
    return changedSnapshotId > snapshotId;
  }

  /** Returns whether it is outdated only by snapshots after {@code servedSnapshotId}. */
  boolean isOutdatedOnlyAfter(long servedSnapshotId) {
    return isOutdated() && unchangedSnapshotId >= servedSnapshotId;
  }

  /** Records that any of the snapshots from {@code firstId} to {@code lastId} may change it. */
  void recordChanges(long firstId, long lastId) {
    if (lastId > snapshotId) {
      long precedingId = Math.max(snapshotId, firstId - 1);
      unchangedSnapshotId = isOutdated() ? Math.min(unchangedSnapshotId, precedingId) : precedingId;
      changedSnapshotId = Math.max(changedSnapshotId, lastId);
    }
  }

  void recordRead(long readSnapshotId) {
    snapshotId = Math.max(snapshotId, readSnapshotId);
    unchangedSnapshotId = Math.max(unchangedSnapshotId, snapshotId);
    failureCount = 0;
  }

  /**
   * Returns the newest snapshot that is known to have the answer of the last read, if all changes
   * up to {@code recordedSnapshotId} have been recorded.
   */
  long findEqualSnapshotId(long recordedSnapshotId) {
    return isOutdated() ? unchangedSnapshotId : Math.max(snapshotId, recordedSnapshotId);
  }
}
