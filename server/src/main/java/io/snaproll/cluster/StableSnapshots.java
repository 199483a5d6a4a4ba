package io.snaproll.cluster;

import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds a snapshot that the other serving nodes of the region almost certainly have: one that this
 * node published a short time ago. They all receive a snapshot's changes within milliseconds, so a
 * session whose token is that old waits on none of them. It is a hint, and takes no message. One
 * thread records; any thread reads without a lock.
 */
public final class StableSnapshots {
  /** 0 answers every session at the newest snapshot; journal/stable-snapshot.md compares them. */
  private static final long DELAY_MILLIS = Long.getLong("snaproll.stable.delay.millis", 100);

  /** Few nodes seldom differ, and the slowest of a core paces ingest. */
  private static final int MIN_SERVER_COUNT = 4;

  /** An older snapshot costs too much to read on an event loop. */
  private static final int MAX_PUBLICATION_COUNT = 12;

  /** A snapshot that this node began to serve at {@code publishMillis} of its monotonic clock. */
  public record Publication(long snapshotId, long commitTimeMillis, long publishMillis) {}

  private final LongSupplier monotonicClock;
  private final Supplier<Membership> membership;
  private volatile Publication[] newestFirst = {};

  StableSnapshots(LongSupplier monotonicClock, Supplier<Membership> membership) {
    this.monotonicClock = monotonicClock;
    this.membership = membership;
  }

  public void recordPublication(long snapshotId, long commitTimeMillis) {
    if (!hasManyServers()) {
      newestFirst = new Publication[0];
      return;
    }
    Publication[] previous = newestFirst;
    boolean continues = previous.length > 0 && previous[0].snapshotId() == snapshotId - 1;
    int retainedCount =
        continues && snapshotId > 0 ? Math.min(previous.length, MAX_PUBLICATION_COUNT - 1) : 0;
    Publication[] updated = new Publication[retainedCount + 1];
    updated[0] = new Publication(snapshotId, commitTimeMillis, monotonicClock.getAsLong());
    System.arraycopy(previous, 0, updated, 1, retainedCount);
    newestFirst = updated;
  }

  /**
   * Returns the stable snapshot, or {@code minSnapshotId} if that is later, or null if this node
   * has not published {@code minSnapshotId} or the cluster is small.
   */
  public @Nullable Publication findStable(long minSnapshotId) {
    Publication[] publications = newestFirst;
    long stableMillis =
        publications.length > 1 ? monotonicClock.getAsLong() - DELAY_MILLIS : Long.MAX_VALUE;
    Publication stable = null;
    for (Publication publication : publications) {
      if (publication.snapshotId() < minSnapshotId) {
        break;
      }
      stable = publication;
      if (publication.publishMillis() <= stableMillis) {
        break;
      }
    }
    return stable;
  }

  private boolean hasManyServers() {
    return membership.get().members().stream()
            .filter(member -> member.hasRole(Member.Role.SERVE))
            .limit(MIN_SERVER_COUNT)
            .count()
        == MIN_SERVER_COUNT;
  }
}
