package io.snaproll.cluster;

import io.snaproll.lake.Member;
import io.snaproll.runtime.Environment;

/** What the log says about this process as a member. Thread-safe. */
public final class OwnMembership {
  private static final int MAX_REFRESHING_READER_COUNT = 4;

  private final Environment environment;
  private final Member self;
  private final LogFollower log;
  private volatile long unwritableAtSnapshotId = -1;

  OwnMembership(Environment environment, Member self, LogFollower log) {
    this.environment = environment;
    this.self = self;
    this.log = log;
  }

  public boolean isLeader() {
    return self.equals(log.getState().getLeader());
  }

  /**
   * Draws whether this node runs a periodic read of the store that it could do without. However
   * many readers there are, together they cost the store what a few nodes do.
   */
  public boolean drawOptionalRefresh() {
    long readerCount =
        log.getState().getMembership().members().stream().filter(Member::isReader).count();
    return !self.isReader()
        || readerCount <= MAX_REFRESHING_READER_COUNT
        || Math.floorMod(environment.nextRandomLong(), readerCount) < MAX_REFRESHING_READER_COUNT;
  }

  public boolean isDrained() {
    return log.getState().getMembership().isDrained(self);
  }

  /** Records that this process cannot join yet, because the lake refuses writes. */
  public void markLakeUnwritable() {
    unwritableAtSnapshotId = log.getState().getLatest().id();
  }

  /**
   * Returns whether this process is a member, or replaces the member with its node id while the log
   * cannot record that.
   */
  public boolean isActingMember() {
    return isMember()
        || (log.getState().getLatest().id() == unwritableAtSnapshotId
            && log.getState().getMembership().findMember(self.nodeId()) != null);
  }

  public boolean isMember() {
    return log.getState().getMembership().members().contains(self);
  }
}
