package io.snaproll.bench;

/** The situations that {@code --tail-drills} can name. */
enum TailDrill {
  /** Only the large commit, as the baseline of the others. */
  NO_FAULT,
  KILL_LEADER,
  KILL_FOLLOWER,
  PAUSE_LEADER,
  PAUSE_FOLLOWER,
  CUT_OFF_LEADER,
  CUT_OFF_FOLLOWER,
  SLOW_LEADER,
  SLOW_FOLLOWER,
  WIPE_LEADER,
  WIPE_FOLLOWER,
  FIVE_FAULTS,
  WIPE_IN_BACKFILL,
  WIPE_IN_RESTATEMENT,
  OLD_TAG,
  ANALYSTS,
  LAKE_UNREACHABLE,
  RESTART_ALL,
  COLD_START;

  boolean targetsLeader() {
    return name().endsWith("_LEADER");
  }

  boolean needsProxy() {
    return this == CUT_OFF_LEADER || this == CUT_OFF_FOLLOWER || this == FIVE_FAULTS;
  }

  boolean needsDrillView() {
    return this == WIPE_IN_BACKFILL || this == WIPE_IN_RESTATEMENT;
  }

  @Override
  public String toString() {
    return Main.formatLabel(this);
  }
}
