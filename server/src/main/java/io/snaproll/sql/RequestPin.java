package io.snaproll.sql;

import io.snaproll.access.Caller;
import io.snaproll.cluster.Cluster;
import io.snaproll.lake.Hold;
import io.snaproll.query.plan.ReadOptions;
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
  private final Cluster cluster;
  private final Caller caller;
  private final ReadOptions options;
  private final Executor executor;
  private @Nullable SnapshotPin pin;
  private boolean isReleased;

  public RequestPin(Cluster cluster, Caller caller, ReadOptions options, Executor executor) {
    this.cluster = cluster;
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
    pin = SnapshotPin.movePin(pin, cluster, caller, snapshotId, executor);
  }

  /**
   * A caller that names a snapshot with a tag or its own pin needs no second pin, which would count
   * toward its limit. The pin of another principal or statement may end at any time.
   */
  private boolean isHeldForCaller(long snapshotId) {
    return options.fixesSnapshot()
        && (cluster.state().isTagged(snapshotId)
            || cluster.state().getRetention().pins().stream()
                .anyMatch(
                    hold ->
                        hold.snapshotId() == snapshotId
                            && caller.getPrincipal().equals(hold.owner())
                            && !hold.name().startsWith(Hold.SQL_PIN_PREFIX)));
  }

  private void scheduleMaintenance() {
    cluster
        .environment()
        .schedule(SnapshotPin.getMaintenanceIntervalMillis(cluster), executor, this::maintainPin);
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
