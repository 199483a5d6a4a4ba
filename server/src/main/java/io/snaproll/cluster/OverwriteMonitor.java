package io.snaproll.cluster;

import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.LogEntry;
import io.snaproll.lake.SnapshotTimeline;
import io.snaproll.runtime.Environment;
import java.io.IOException;
import java.util.function.Supplier;

/**
 * Stops a node whose lake is a replica that is still being updated. The first entry that a process
 * appends is the first in which the replica can differ from its source, and replication replaces or
 * deletes the entries from there on. So the oldest of those that has not expired is read back. The
 * log executor calls it; the other state belongs to its own executor.
 */
final class OverwriteMonitor {
  private static final long CHECK_INTERVAL_MILLIS = 1_000;

  /** The boundary rises at most once in a maintenance interval. */
  private static final int CHECKS_PER_BOUNDARY_READ = 10;

  private final Environment environment;
  private final Lake lake;
  private final CommitLog commitLog;
  private final Supplier<LakeState> states;
  private boolean hasAppended;
  private long checkCount;
  private long snapshotId;
  private long commitTimeMillis;

  OverwriteMonitor(Environment environment, Lake lake, Supplier<LakeState> states) {
    this.environment = environment;
    this.lake = lake;
    this.states = states;
    commitLog = new CommitLog(lake);
  }

  void recordAppend(LogEntry entry) {
    if (!hasAppended) {
      hasAppended = true;
      snapshotId = entry.snapshotId();
      commitTimeMillis = entry.commitTimeMillis();
      environment.repeat(
          CHECK_INTERVAL_MILLIS,
          environment.createExecutor("log-check", 1),
          this::checkOldestEntry);
    }
  }

  private void checkOldestEntry() {
    try {
      long oldestId =
          ++checkCount % CHECKS_PER_BOUNDARY_READ == 0 ? commitLog.readBoundary() + 1 : snapshotId;
      LakeState state = states.get();
      if (snapshotId < oldestId && oldestId <= state.getLatest().id()) {
        commitTimeMillis = SnapshotTimeline.readRecordedTime(lake, state, oldestId);
        snapshotId = oldestId;
      }
      commitLog.checkEntryUnchanged(snapshotId, commitTimeMillis);
    } catch (IOException _) {
      // The polls of the log report the failure.
    }
  }
}
