package io.snaproll.node;

import static java.util.function.Predicate.not;

import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.OwnMembership;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.PipelineProgress;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.lake.Member.Role;
import io.snaproll.lake.Membership;
import io.snaproll.runtime.Environment;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * Refuses events on a node that starts while no serving node has restored its shards, until all of
 * them have. Such events would stay invisible, and the producers' backlog would arrive faster than
 * the last node can replay it. Events are accepted if no serving node is live, and after a timeout,
 * because saving them matters more than a restore that takes long. Any thread may check.
 */
final class StartupGate {
  private static final long CHECK_INTERVAL_MILLIS = 100;

  /** By then a new process has the heartbeats of the nodes that were serving all along. */
  private static final long DISCOVERY_MILLIS = 1_000;

  private static final long TIMEOUT_MILLIS = 30_000;

  private final Environment environment;
  private final LogFollower log;
  private final Peers peers;
  private final Member self;
  private final OwnMembership ownMembership;
  private final PipelineProgress pipeline;
  private final Executor executor;
  private long startMillis;
  private boolean sawOutage;
  private volatile boolean outageOutlastedRestore;
  private volatile boolean sawPeerRestoreInOutage;
  private volatile boolean closed;

  StartupGate(
      Environment environment,
      Lake lake,
      LogFollower log,
      Peers peers,
      Member self,
      OwnMembership ownMembership) {
    this.environment = environment;
    this.log = log;
    this.peers = peers;
    this.self = self;
    this.ownMembership = ownMembership;
    pipeline = new PipelineProgress(lake, log::getState, peers);
    executor = environment.createExecutor("startup-gate", 1);
    closed = self.hasRole(Role.SERVE);
  }

  void start() {
    startMillis = environment.monotonicMillis();
    executor.execute(this::update);
  }

  boolean isClosed() {
    return closed;
  }

  /**
   * Returns whether this node serves shards, and restored them while some had no current replica.
   * Silence alone proves that only if it lasts, because a starting node may find its peers late.
   */
  boolean hasRestoredInOutage() {
    return servesShards() && (outageOutlastedRestore || sawPeerRestoreInOutage);
  }

  private boolean servesShards() {
    return peers.getServeProgress(self).snapshotId() >= 0;
  }

  void checkOpen() {
    if (closed) {
      throw RequestException.unavailable("the serving nodes are restoring their shards");
    }
  }

  private void update() {
    long elapsedMillis = environment.monotonicMillis() - startMillis;
    boolean isVisible = pipeline.findServedSnapshotId(Peers.ServeProgress::hasCaughtUp) >= 0;
    if (!servesShards()) {
      outageOutlastedRestore = elapsedMillis >= DISCOVERY_MILLIS && !isVisible;
      sawPeerRestoreInOutage |=
          outageOutlastedRestore && streamRestoringServers().anyMatch(not(self::equals));
    }
    boolean isRestoring = isAnyServerRestoring();
    if (elapsedMillis >= TIMEOUT_MILLIS || (isVisible && !(sawOutage && isRestoring))) {
      closed = false;
      return;
    }
    sawOutage |= elapsedMillis >= DISCOVERY_MILLIS;
    closed = isRestoring;
    environment.schedule(CHECK_INTERVAL_MILLIS, executor, this::update);
  }

  private boolean isAnyServerRestoring() {
    return (self.hasRole(Role.SERVE) && !ownMembership.isActingMember())
        || streamRestoringServers().findAny().isPresent();
  }

  private Stream<Member> streamRestoringServers() {
    Membership membership = log.getState().getMembership();
    return membership.listMembers(Role.SERVE).stream()
        .filter(member -> peers.isLive(member) && !peers.getServeProgress(member).hasCaughtUp())
        .filter(member -> !membership.getShardIds(member.nodeId()).isEmpty());
  }
}
