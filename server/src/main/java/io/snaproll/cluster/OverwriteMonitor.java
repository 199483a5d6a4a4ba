package io.snaproll.cluster;

import io.snaproll.lake.CommitLog;
import io.snaproll.lake.LogEntry;
import io.snaproll.runtime.Environment;
import java.io.IOException;
import java.util.concurrent.Executor;

/**
 * Stops a node whose lake is a replica that is still being updated. The first entry that a process
 * appends is the first in which the replica can differ from its source, so replication replaces or
 * deletes that one, however far either log has grown. It is read back until it expires. The log
 * executor calls it.
 */
final class OverwriteMonitor {
  private static final long CHECK_INTERVAL_MILLIS = 1_000;

  private final Environment environment;
  private final CommitLog commitLog;
  private final Executor executor;
  private boolean hasAppended;

  OverwriteMonitor(Environment environment, CommitLog commitLog) {
    this.environment = environment;
    this.commitLog = commitLog;
    executor = environment.createExecutor("log-check", 1);
  }

  void recordAppend(LogEntry entry) {
    if (!hasAppended) {
      hasAppended = true;
      scheduleCheck(entry.snapshotId(), entry.commitTimeMillis());
    }
  }

  private void scheduleCheck(long snapshotId, long commitTimeMillis) {
    environment.schedule(
        CHECK_INTERVAL_MILLIS, executor, () -> checkEntry(snapshotId, commitTimeMillis));
  }

  private void checkEntry(long snapshotId, long commitTimeMillis) {
    try {
      if (!commitLog.checkEntryUnchanged(snapshotId, commitTimeMillis)) {
        return;
      }
    } catch (IOException _) {
      // The polls of the log report the failure.
    }
    scheduleCheck(snapshotId, commitTimeMillis);
  }
}
