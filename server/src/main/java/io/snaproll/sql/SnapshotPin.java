package io.snaproll.sql;

import io.snaproll.access.Caller;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.OpenTransactions;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Proposer;
import io.snaproll.common.ErrorCode;
import io.snaproll.lake.Command;
import io.snaproll.lake.Hold;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Outcome;
import io.snaproll.runtime.Environment;
import java.util.UUID;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the snapshot of a transaction queryable. It proposes a pin only once the snapshot nears its
 * expiry, so a short transaction writes nothing to the log. Until the log has granted or refused
 * the pin, the transaction is among the node's {@link OpenTransactions}, unless it began just
 * before the expiry. Owned by the session's executor.
 */
final class SnapshotPin {
  private static final long MIN_DELAY_MILLIS = 1_000;
  private static final long MAX_MAINTENANCE_INTERVAL_MILLIS = 1_000;

  /** A transaction of one tile has ended by then. */
  private static final long EARLY_PIN_DELAY_MILLIS = 10;

  private final Environment environment;
  private final Lake lake;
  private final Proposer proposer;
  private final Peers peers;
  private final Caller caller;
  private final Executor executor;
  private final long snapshotId;
  private long dueMillis;
  private @Nullable String pinId;
  private boolean isHeld;
  private boolean isProposing;
  private boolean isReleased;
  private boolean isReported;

  private SnapshotPin(
      Environment environment,
      Lake lake,
      LogFollower log,
      Proposer proposer,
      Peers peers,
      Caller caller,
      long snapshotId,
      Executor executor) {
    this.environment = environment;
    this.lake = lake;
    this.proposer = proposer;
    this.peers = peers;
    this.caller = caller;
    this.executor = executor;
    this.snapshotId = snapshotId;
    // A tag or another pin holds an old snapshot, which leaves time for a short transaction.
    long retentionMillis = getRetentionMillis();
    long minDelayMillis = Math.min(MIN_DELAY_MILLIS, retentionMillis / 4);
    postpone(Math.max(minDelayMillis, retentionMillis / 2 - log.getStalenessMillis(snapshotId)));
    // The leader's pins count toward no caller's limit, so a healthy node must not need them. The
    // margin covers minDelayMillis, the session's maintenance interval and the commit.
    long marginMillis = Math.max(3 * minDelayMillis, retentionMillis / 8);
    if (!log.isExpiringWithin(snapshotId, marginMillis)) {
      isReported = true;
      peers.getOpenTransactions().addTransaction(caller.getPrincipal(), snapshotId);
    } else if (!log.getState().isHeld(snapshotId)) {
      postpone(0);
      environment.schedule(EARLY_PIN_DELAY_MILLIS, executor, this::createEarlyPin);
    }
  }

  /** Returns {@code pin} if it has {@code snapshotId}. Otherwise releases and replaces it. */
  static SnapshotPin movePin(
      @Nullable SnapshotPin pin,
      Environment environment,
      Lake lake,
      LogFollower log,
      Proposer proposer,
      Peers peers,
      Caller caller,
      long snapshotId,
      Executor executor) {
    if (pin != null) {
      if (pin.snapshotId == snapshotId) {
        return pin;
      }
      pin.release();
    }
    return new SnapshotPin(environment, lake, log, proposer, peers, caller, snapshotId, executor);
  }

  /** Returns how often {@link #maintain} must be called. */
  static long getMaintenanceIntervalMillis(Lake lake) {
    return Math.clamp(
        lake.config().snapshotRetentionMillis() / 8, 1, MAX_MAINTENANCE_INTERVAL_MILLIS);
  }

  long snapshotId() {
    return snapshotId;
  }

  /** Creates or renews the pin if that is due. */
  void maintain() {
    if (isProposing || environment.monotonicMillis() < dueMillis) {
      return;
    }
    String id = pinId != null ? pinId : Hold.SQL_PIN_PREFIX + UUID.randomUUID();
    pinId = id;
    isProposing = true;
    Command command =
        isHeld
            ? new Command.RenewPin(id, Hold.SQL_PIN_TTL_MILLIS, caller.getPrincipal())
            : new Command.CreatePin(id, snapshotId, Hold.SQL_PIN_TTL_MILLIS, caller.getPrincipal());
    proposer.propose(command, outcome -> executor.execute(() -> handleOutcome(outcome)));
  }

  void release() {
    isReleased = true;
    stopReporting();
    if (pinId != null && !isProposing) {
      proposer.propose(new Command.DeletePin(pinId, caller.getPrincipal()), _ -> {});
    }
  }

  /** No statement waits for its pin, so only the permits bound the rate of these commands. */
  private void createEarlyPin() {
    long nowMillis = environment.monotonicMillis();
    if (!isReleased
        && peers.getOpenTransactions().tryAcquireEarlyPin(caller.getPrincipal(), nowMillis)) {
      maintain();
    }
  }

  private void handleOutcome(Outcome outcome) {
    isProposing = false;
    isHeld = outcome instanceof Outcome.Held;
    if (isHeld
        || (outcome instanceof Outcome.Refused refusal
            && refusal.code() != ErrorCode.UNAVAILABLE)) {
      stopReporting();
    }
    if (outcome instanceof Outcome.Refused refusal
        && refusal.code() == ErrorCode.SNAPSHOT_EXPIRED) {
      dueMillis = Long.MAX_VALUE;
    } else {
      postpone(isHeld ? Hold.SQL_PIN_TTL_MILLIS / 2 : getRetentionMillis() / 8);
    }
    if (isReleased) {
      release();
    }
  }

  private void stopReporting() {
    if (isReported) {
      isReported = false;
      peers.getOpenTransactions().removeTransaction(caller.getPrincipal(), snapshotId);
    }
  }

  private void postpone(long delayMillis) {
    dueMillis = environment.monotonicMillis() + delayMillis;
  }

  private long getRetentionMillis() {
    return lake.config().snapshotRetentionMillis();
  }
}
