package io.snaproll.ingest.source;

import io.snaproll.lake.SourceCommit.ChangeDigest;
import io.snaproll.lake.SourceState;
import io.snaproll.lake.SourceStep;
import io.snaproll.lake.SourceVerification;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Commits the transactions of a stream in groups. It reads the next group while one commit is in
 * flight, so a group is as large as the lake's latency makes it. One thread owns it.
 */
final class SourceStreamer implements AutoCloseable {
  /** An idle source commits its position at this interval. */
  static final long HEARTBEAT_INTERVAL_MILLIS = 5_000;

  private static final long CHECK_INTERVAL_MILLIS = 1_000;
  private static final long MIN_COMMIT_INTERVAL_MILLIS = 20;
  private static final long BUSY_POLL_MILLIS = 2;
  private static final long IDLE_POLL_MILLIS = 100;
  private static final long CLEANUP_INTERVAL_MILLIS = 60_000;

  /** After this silence, a database is taken to have lost the transactions of a gap. */
  private static final long REPLAY_TIMEOUT_MILLIS = 60_000;

  /** The stream must not pass a verification's snapshot, so it waits while that is opened. */
  private static final long SNAPSHOT_TIMEOUT_SECONDS = 10;

  private record Commit(String position, Future<Long> snapshotId) {}

  private final SourceTask task;
  private final SourceConnector connector;
  private final ChangeStream stream;
  private ChangeBuffer changes;
  private @Nullable Commit runningCommit;
  private @Nullable Future<?> runningVerification;
  private ChangeStream.Lag lag = new ChangeStream.Lag(0, 0);
  private long nextCommitMillis;
  private long nextCheckMillis;
  private long nextHeartbeatMillis;
  private long nextCleanupMillis;

  SourceStreamer(SourceTask task, SourceConnector connector, ChangeStream stream) {
    this.task = task;
    this.connector = connector;
    this.stream = stream;
    changes = new ChangeBuffer(task);
  }

  /** Ends only with an exception. */
  void streamChanges() throws IOException, SQLException {
    ChangeDigest pendingChanges = task.checkState().progress().pendingChanges();
    if (pendingChanges != null) {
      replayChanges(pendingChanges);
    }
    while (true) {
      boolean isIdle = changes.isEmpty() && runningCommit == null;
      stream.readTransaction(changes, isIdle ? IDLE_POLL_MILLIS : BUSY_POLL_MILLIS);
      if (changes.isFull() || runningCommit == null || runningCommit.snapshotId().isDone()) {
        finishCommit();
        long nowMillis = task.environment().monotonicMillis();
        if (nowMillis >= nextCheckMillis) {
          checkSource(nowMillis);
        } else if (changes.isFull() || (!changes.isEmpty() && nowMillis >= nextCommitMillis)) {
          startCommit();
        }
      }
    }
  }

  /** Finishes the commit in flight, so that a stop leaves no gap open. */
  @Override
  public void close() {
    changes.close();
    if (runningCommit != null) {
      SourceTask.awaitResult(runningCommit.snapshotId());
    }
  }

  /**
   * The lake has some events of {@code expected}. Only exactly those changes overwrite all of them,
   * so no other group of transactions may close the gap.
   */
  private void replayChanges(ChangeDigest expected) throws IOException, SQLException {
    long changeMillis = task.environment().monotonicMillis();
    long changeCount = 0;
    while (changeCount < expected.changeCount()
        && task.environment().monotonicMillis() - changeMillis < REPLAY_TIMEOUT_MILLIS) {
      task.checkState();
      stream.readTransaction(changes, IDLE_POLL_MILLIS);
      if (changes.getDigest().changeCount() > changeCount) {
        changeCount = changes.getDigest().changeCount();
        changeMillis = task.environment().monotonicMillis();
      }
    }
    if (!changes.getDigest().equals(expected)) {
      throw new CopyRequiredException(
          "the database did not repeat the transactions of which the lake has a part");
    }
    startCommit();
  }

  private void checkSource(long nowMillis) throws IOException, SQLException {
    SourceState state = task.checkState();
    nextCheckMillis = nowMillis + CHECK_INTERVAL_MILLIS;
    lag = stream.measureLag();
    if (!changes.isEmpty()
        || nowMillis >= nextHeartbeatMillis
        || Math.abs(lag.lagMillis() - state.health().lagMillis()) > CHECK_INTERVAL_MILLIS) {
      startCommit();
    } else {
      var _ = stream.checkPosition();
    }
    SourceVerification request = state.verification();
    if (request != null
        && request.result() == null
        && (runningVerification == null || runningVerification.isDone())) {
      startVerification(request.requestSnapshotId());
    }
    // A paused owner of an earlier generation may have created its slot late.
    if (nowMillis >= nextCleanupMillis) {
      nextCleanupMillis = nowMillis + CLEANUP_INTERVAL_MILLIS;
      connector.dropResources(state.claim().generation());
    }
  }

  /** No commit is in flight. */
  private void startCommit() throws IOException, SQLException {
    String position = stream.checkPosition();
    SourceWriter writer = new SourceWriter(task, 0);
    ChangeBuffer group = changes;
    ChangeStream.Lag groupLag = lag;
    changes = new ChangeBuffer(task);
    runningCommit =
        new Commit(
            position, task.startThread(() -> commitGroup(writer, group, position, groupLag)));
    long nowMillis = task.environment().monotonicMillis();
    nextCommitMillis = nowMillis + MIN_COMMIT_INTERVAL_MILLIS;
    nextHeartbeatMillis = nowMillis + HEARTBEAT_INTERVAL_MILLIS;
  }

  private long commitGroup(
      SourceWriter writer, ChangeBuffer group, String position, ChangeStream.Lag groupLag) {
    try (group;
        RecordBuffer events = task.createBuffer()) {
      OmittedValues completion = new OmittedValues(task, events::addRecord);
      group.drainEvents(completion::addEvent);
      completion.finishLookups();
      return writer.commitPosition(events, position, group.getDigest(), groupLag);
    }
  }

  private void finishCommit() throws IOException, SQLException {
    Commit commit = runningCommit;
    if (commit != null) {
      runningCommit = null;
      SourceTask.awaitResult(commit.snapshotId());
      stream.acknowledge(commit.position());
      if (runningVerification == null || runningVerification.isDone()) {
        task.readRowCount().set(0);
      }
    }
  }

  /** Commits exactly the transactions of a new snapshot, and compares while the stream goes on. */
  private void startVerification(long requestSnapshotId) throws IOException, SQLException {
    SourceSnapshot snapshot;
    try {
      snapshot =
          task.startThread(connector::openTemporarySnapshot)
              .get(SNAPSHOT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      throw new CancellationException();
    } catch (TimeoutException _) {
      // Only closing the connector ends the call.
      IOException timeout =
          new IOException(
              "the database opened no snapshot in %d s; verify when it has no long transaction"
                  .formatted(SNAPSHOT_TIMEOUT_SECONDS));
      reportFailure(requestSnapshotId, timeout);
      throw timeout;
    } catch (ExecutionException e) {
      reportFailure(requestSnapshotId, Objects.requireNonNullElse(e.getCause(), e));
      return;
    }
    while (stream.readTransactionOf(snapshot, changes)) {
      if (changes.isFull()) {
        finishCommit();
        startCommit();
      }
    }
    finishCommit();
    startCommit();
    finishCommit();
    long snapshotId = task.checkState().progress().snapshotId();
    runningVerification =
        task.executor().submit(() -> compareTables(requestSnapshotId, snapshot, snapshotId));
  }

  private void compareTables(long requestSnapshotId, SourceSnapshot snapshot, long snapshotId) {
    try (snapshot) {
      SourceVerification.Result result =
          new SourceVerifier(task).compareTables(snapshot, snapshotId);
      task.applyStep(new SourceStep.ReportVerification(task.getEpoch(), requestSnapshotId, result));
    } catch (CancellationException _) {
      // The next owner repeats the verification.
    } catch (IOException | SQLException | RuntimeException e) {
      reportFailure(requestSnapshotId, e);
    }
  }

  private void reportFailure(long requestSnapshotId, Throwable failure) {
    String error = task.settings().connection().describeFailure(failure);
    task.applyStep(
        new SourceStep.ReportVerification(
            task.getEpoch(),
            requestSnapshotId,
            new SourceVerification.Result(0, 0, 0, 0, List.of(), error)));
  }
}
