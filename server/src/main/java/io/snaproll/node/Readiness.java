package io.snaproll.node;

import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.NodeHealth;
import io.snaproll.query.coordinate.ServeService;
import io.snaproll.runtime.Environment;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether clients should come to this node. Catching up takes all of a node's processors,
 * so the limit for becoming ready is tighter than that for staying ready. A peer's failure does not
 * end readiness, or a load balancer would drop every node. Any thread may call; concurrent calls
 * repeat the same transition.
 */
final class Readiness {
  private static final long MAX_READY_STALENESS_MILLIS = 10_000;
  private static final long MAX_CAUGHT_UP_STALENESS_MILLIS = 1_000;
  private static final long HOLD_DOWN_MILLIS = 5_000;

  enum Scope {
    NODE,
    /** Ignores staleness that all nodes share, so that a load balancer keeps its connections. */
    REQUESTS
  }

  private enum State {
    RESTORING,
    READY,
    LAGGING
  }

  private final Environment environment;
  private final LogFollower log;
  private final NodeHealth health;
  private final @Nullable ServeService serve;
  private final BooleanSupplier areRolesRestored;
  private final BooleanSupplier hasWriteFailure;
  private final Scope scope;
  private volatile State state = State.RESTORING;
  private volatile long probationEndMillis = Long.MIN_VALUE;
  private volatile long holdDownEndMillis = Long.MIN_VALUE;

  Readiness(
      Environment environment,
      LogFollower log,
      NodeHealth health,
      @Nullable ServeService serve,
      BooleanSupplier areRolesRestored,
      BooleanSupplier hasWriteFailure,
      Scope scope) {
    this.environment = environment;
    this.log = log;
    this.health = health;
    this.serve = serve;
    this.areRolesRestored = areRolesRestored;
    this.hasWriteFailure = hasWriteFailure;
    this.scope = scope;
  }

  /** Returns whether the node is ready; an active member is neither drained nor shutting down. */
  boolean updateState(boolean isActiveMember) {
    State next = isActiveMember ? computeNextState() : State.RESTORING;
    if (scope == Scope.REQUESTS && state != next) {
      dampFlapping(next);
    }
    state = next;
    return next == State.READY
        && (environment.monotonicMillis() >= holdDownEndMillis || !health.areOtherServersFresh());
  }

  /**
   * A slow node catches up without requests and lags with them, and the load balancer aborts its
   * writes each time. So one that lags again soon stays out for a while, if the others can serve.
   */
  private void dampFlapping(State next) {
    long nowMillis = environment.monotonicMillis();
    if (next == State.LAGGING && nowMillis < probationEndMillis) {
      holdDownEndMillis = nowMillis + HOLD_DOWN_MILLIS;
    } else if (state == State.LAGGING) {
      probationEndMillis = Math.max(nowMillis, holdDownEndMillis) + HOLD_DOWN_MILLIS;
    }
  }

  private State computeNextState() {
    if (hasWriteFailure.getAsBoolean()) {
      return state == State.RESTORING ? State.RESTORING : State.LAGGING;
    }
    return switch (state) {
      case RESTORING ->
          isFresh(MAX_CAUGHT_UP_STALENESS_MILLIS)
                  && !health.isLagging()
                  && areRolesRestored.getAsBoolean()
              ? State.READY
              : State.RESTORING;
      case READY -> isStalenessAcceptable() && !health.isLagging() ? State.READY : State.LAGGING;
      // A partitioned node is fresh for a moment whenever a change log segment reaches the lake.
      case LAGGING ->
          isFresh(MAX_CAUGHT_UP_STALENESS_MILLIS) && !health.isLagging() && !health.isPartitioned()
              ? State.READY
              : State.LAGGING;
    };
  }

  private boolean isStalenessAcceptable() {
    return switch (scope) {
      case NODE -> isFresh(MAX_READY_STALENESS_MILLIS);
      case REQUESTS ->
          log.getLogStalenessMillis() <= MAX_READY_STALENESS_MILLIS || health.isLakeDown();
    };
  }

  private boolean isFresh(long millis) {
    return log.getLogStalenessMillis() <= MAX_READY_STALENESS_MILLIS
        && log.wasNewestWithin(Long.MAX_VALUE, millis)
        && (serve == null || serve.isFresh(millis));
  }
}
