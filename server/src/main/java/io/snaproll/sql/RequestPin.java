package io.snaproll.sql;

import io.snaproll.access.Caller;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Proposer;
import io.snaproll.lake.Hold;
import io.snaproll.lake.Lake;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.runtime.Environment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the snapshot of an HTTP request with several reads queryable, as a {@link Session} does for
 * a transaction. Owned by the request's single-threaded executor.
 */
public final class RequestPin {
  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Proposer proposer;
  private final Peers peers;
  private final Caller caller;
  private final ReadOptions options;
  private final Executor executor;
  private @Nullable SnapshotPin pin;
  private boolean isReleased;

  public RequestPin(
      Environment environment,
      Lake lake,
      LogFollower log,
      Proposer proposer,
      Peers peers,
      Caller caller,
      ReadOptions options,
      Executor executor) {
    this.environment = environment;
    this.lake = lake;
    this.log = log;
    this.proposer = proposer;
    this.peers = peers;
    this.caller = caller;
    this.options = options;
    this.executor = executor;
  }

  /** Holds the snapshot that {@code read} last passed to its listener, until it completes. */
  public <T> CompletableFuture<T> runRead(Function<LongConsumer, CompletableFuture<T>> read) {
    CompletableFuture<T> result = read.apply(this::holdSnapshot);
    var _ = result.whenCompleteAsync((_, _) -> releasePin(), executor);
    return result;
  }

  private void holdSnapshot(long snapshotId) {
    if (isReleased || isHeldForCaller(snapshotId)) {
      return;
    }
    if (pin == null) {
      scheduleMaintenance();
    }
    pin =
        SnapshotPin.movePin(
            pin, environment, lake, log, proposer, peers, caller, snapshotId, executor);
  }

  /**
   * A caller that names a snapshot with a tag or its own pin needs no second pin, which would count
   * toward its limit. The pin of another principal or statement may end at any time.
   */
  private boolean isHeldForCaller(long snapshotId) {
    return options.fixesSnapshot()
        && (log.getState().isTagged(snapshotId)
            || log.getState().getRetention().pins().stream()
                .anyMatch(
                    hold ->
                        hold.snapshotId() == snapshotId
                            && caller.getPrincipal().equals(hold.owner())
                            && !hold.name().startsWith(Hold.SQL_PIN_PREFIX)));
  }

  private void scheduleMaintenance() {
    environment.schedule(
        SnapshotPin.getMaintenanceIntervalMillis(lake), executor, this::maintainPin);
  }

  private void maintainPin() {
    if (pin != null) {
      pin.maintain();
      scheduleMaintenance();
    }
  }

  private void releasePin() {
    isReleased = true;
    if (pin != null) {
      pin.release();
      pin = null;
    }
  }
}
