package io.snaproll.cluster;

import io.snaproll.cluster.UpstreamSelector.FeedState;
import io.snaproll.lake.Member;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Tells a fault of this node, after which clients should use another, from a fault of all nodes,
 * after which no other is better. Everything here is a hint for load balancers and early refusals;
 * no guarantee depends on it. Any thread may call.
 */
public final class NodeHealth {
  /** Above the staleness that a follower reaches before it replaces a silent leader's evidence. */
  private static final long MAX_STALENESS_MILLIS = 800;

  /** A leader that crashes can leave this many entries that it appended and did not push. */
  private static final int MAX_UNPUSHED_ENTRY_COUNT = 2;

  private static final long POLL_TIMEOUT_MILLIS = 1_000;

  /** Longer than a process needs after a pause to hear from its peers and the store. */
  private static final int OUTAGE_TICKS = 20;

  private final Member self;
  private final LogFollower follower;
  private final Peers peers;
  private final RelayLinks links;
  private final LongSupplier receiveIdleMillis;
  private final LakeWriteMonitor writeMonitor;
  private volatile long lastWritableSnapshotId;
  private volatile boolean hasFeedOutage;
  private int outageTickCount;
  private int bridgeTickCount;

  NodeHealth(
      Member self,
      LogFollower follower,
      Peers peers,
      RelayLinks links,
      LakeWriteMonitor writeMonitor,
      LongSupplier receiveIdleMillis) {
    this.receiveIdleMillis = receiveIdleMillis;
    this.links = links;
    this.writeMonitor = writeMonitor;
    this.self = self;
    this.follower = follower;
    this.peers = peers;
  }

  /**
   * Like {@link #isPartitioned}, but late heartbeats do not suffice while other messages arrive,
   * because overload delays heartbeats too.
   */
  public boolean isPartitionConfirmed() {
    return isPartitioned()
        && (!peers.getTopology().isCore(self)
            || receiveIdleMillis.getAsLong() >= Peers.RESPONSE_TIMEOUT_MILLIS
            || hasLostContact());
  }

  /**
   * Returns whether this node has contact with neither a working leader nor a majority of the core.
   * A reader has that contact through its upstream.
   */
  public boolean isPartitioned() {
    if (!peers.getTopology().isCore(self)) {
      return links.listLinked().stream()
          .filter(member -> links.getInterestIn(member) != RelayLinks.Interest.NONE)
          .noneMatch(member -> peers.getFeedState(member).isUsable());
    }
    Member leader = follower.getState().getLeader();
    boolean hasLeader =
        self.equals(leader)
            ? follower.getLogStalenessMillis() < Peers.RESPONSE_TIMEOUT_MILLIS
            : leader != null && peers.isResponsive(leader) && peers.canLead(leader);
    List<Member> members = peers.listCoreMembers();
    return !hasLeader
        && 2 * members.stream().map(peers::resolveProcess).filter(peers::isResponsive).count()
            <= members.size();
  }

  /**
   * Returns whether this node's answers are stale while those of others are not, or may not be. A
   * connected node lags only behind half of the serving nodes, so overload cannot drop them all.
   */
  public boolean isLagging() {
    long servedId = peers.getServeProgress(self).snapshotId();
    long stalenessMillis = follower.getStalenessMillis(servedId < 0 ? Long.MAX_VALUE : servedId);
    if (stalenessMillis <= MAX_STALENESS_MILLIS) {
      return follower.countUnpushedEntries() > MAX_UNPUSHED_ENTRY_COUNT && isPartitioned();
    }
    List<Member> servers = follower.getState().getMembership().listMembers(Member.Role.SERVE);
    long fresherCount =
        servers.stream()
            .map(peers::getServeProgress)
            .filter(peer -> follower.wasNewestWithin(peer.snapshotId(), stalenessMillis / 2))
            .count();
    return (fresherCount > 0 && 2 * fresherCount >= servers.size())
        || (isPartitioned() && hasLostContact());
  }

  /** Returns whether the other serving nodes that are fresh are a majority of all. */
  public boolean areOtherServersFresh() {
    List<Member> servers = follower.getState().getMembership().listMembers(Member.Role.SERVE);
    long freshCount =
        servers.stream()
            .filter(member -> !member.equals(self))
            .map(peers::getServeProgress)
            .filter(peer -> follower.wasNewestWithin(peer.snapshotId(), MAX_STALENESS_MILLIS))
            .count();
    return 2 * freshCount > servers.size();
  }

  /**
   * Returns whether the lake refuses the writes of this node while it takes those of others. Only a
   * new log entry proves the latter: an idle node does not know that the lake is full.
   */
  public boolean hasLocalWriteFailure() {
    return !writeMonitor.isWritable()
        && follower.getState().getLatest().id() > lastWritableSnapshotId
        && !isLakeDown();
  }

  /** Returns whether no live member of the core can read and write the lake. */
  public boolean isLakeDown() {
    return peers.listCoreMembers().stream().noneMatch(peers::canLead);
  }

  /**
   * Returns whether this node has seen the lake or a merge node unreachable for a while. That is
   * counted in ticks, because after its own pause everything looks unreachable for a moment.
   */
  public boolean hasFeedOutage() {
    return hasFeedOutage && isFeedUnreachable();
  }

  private boolean isFeedUnreachable() {
    List<Member> mergeMembers = follower.getState().getMembership().listMembers(Member.Role.MERGE);
    return follower.isPollFailing(POLL_TIMEOUT_MILLIS)
        || mergeMembers.isEmpty()
        || !mergeMembers.stream().allMatch(peers::isLive)
        || isPartitioned();
  }

  /** Overload also makes a node stale and its heartbeats late, but it still receives the log. */
  private boolean hasLostContact() {
    List<Member> members = peers.listCoreMembers();
    return follower.countUnpushedEntries() > MAX_UNPUSHED_ENTRY_COUNT
        || follower.getStalenessMillis(Long.MAX_VALUE) > MAX_STALENESS_MILLIS
        || 2 * members.stream().map(peers::resolveProcess).filter(peers::isLive).count()
            <= members.size();
  }

  /** Returns what this node offers to readers. The heartbeat executor calls it once in a tick. */
  FeedState assessFeedState() {
    outageTickCount = isFeedUnreachable() ? Math.min(outageTickCount + 1, OUTAGE_TICKS) : 0;
    hasFeedOutage = outageTickCount == OUTAGE_TICKS;
    if (writeMonitor.isWritable()) {
      lastWritableSnapshotId = follower.getState().getLatest().id();
    }
    boolean missesCoreMember =
        links.isFedByCore()
            && peers.listCoreMembers().stream().anyMatch(peers.getReachability()::isBridged);
    bridgeTickCount = missesCoreMember ? bridgeTickCount + 1 : 0;
    if (isPartitioned()) {
      return FeedState.DISCONNECTED;
    }
    return peers.isStopping() || bridgeTickCount >= FailoverMonitor.BRIDGE_TICKS
        ? FeedState.DEGRADED
        : FeedState.HEALTHY;
  }
}
