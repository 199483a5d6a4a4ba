package io.snaproll.cluster;

import io.snaproll.lake.Command;
import io.snaproll.lake.FeatureLevelRange;
import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import io.snaproll.runtime.Environment;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins the cluster, replaces a failed leader and, as the leader, removes failed members.
 *
 * <p>A node claims the leadership as soon as a majority of the core has lost the leader. Otherwise
 * it waits until the log has stopped growing, and a leader that misses a node keeps appending; so a
 * partitioned node does not depose a working leader, while a sole survivor still takes over. A
 * member is removed only if no live member reaches it. Durations are counted in ticks, so that this
 * node's own pause does not look like a peer's failure. Runs on the log executor.
 *
 * <p>A leader that is slow, or finds the lake slow, does not step down, because only another node
 * can tell whether it would do better. That node waits longer by its own {@link ObservedDelays}.
 *
 * <p>A leader that shuts down or is drained names its successor. So does one that only serves,
 * because the leader's work would make it the slowest serving node, and one that reaches fewer
 * members than another node does.
 */
final class FailoverMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(FailoverMonitor.class);
  private static final long TICK_MILLIS = 100;
  private static final int STARTUP_TICKS = 10;
  private static final int CLAIM_TICKS = 2;
  private static final int CLAIM_TICKS_PER_RANK = 3;
  private static final int REMOVAL_TICKS = 100;
  private static final int REMOVAL_RETRY_TICKS = 10;
  private static final int PROOF_OF_LIFE_TICKS = 5;

  /** Limits how often a successor that others cannot reach interrupts the commits. */
  private static final int MIN_TERM_TICKS = 100;

  /** Longer than the members can disagree about a node that has failed. */
  static final int BRIDGE_TICKS = 15;

  /** For an hour a removed node is assumed to run behind a partition, and to watch the log. */
  private static final int REMOVED_NODE_TICKS = 36_000;

  /** A reader leads only if the core has had time to elect a leader and to show that in the log. */
  private static final int READER_CLAIM_TICKS = 20;

  private static final long MINORITY_CLAIM_IDLE_MILLIS = 2_000;

  private final Environment environment;
  private final Member self;
  private final LogFollower follower;
  private final Sequencer sequencer;
  private final Proposer proposer;
  private final Peers peers;
  private final SameStoreTransport transport;
  private final Reachability reachability;
  private final ObservedDelays delays;

  /** Kept across terms, or a leadership that keeps moving would never remove a failed member. */
  private final Map<Member, Integer> unreachableTickCounts = new HashMap<>();

  private final Map<String, Long> removalTickCountsByNodeId = new HashMap<>();
  private List<Member> knownMembers = List.of();
  private @Nullable Member knownLeader;
  private int bridgeTickCount;
  private int leaderFailureTickCount;
  private int leaderSilenceTickCount;
  private long tickCount;
  private long lastTickMillis;
  private long termStartTickCount;
  private long lastClaimTickCount;
  private boolean joining;
  private boolean isRequestingLeadership;

  FailoverMonitor(
      Environment environment,
      Member self,
      LogFollower follower,
      Sequencer sequencer,
      Proposer proposer,
      Peers peers,
      SameStoreTransport transport,
      ObservedDelays delays) {
    this.environment = environment;
    this.delays = delays;
    this.self = self;
    this.follower = follower;
    this.sequencer = sequencer;
    this.proposer = proposer;
    this.peers = peers;
    this.transport = transport;
    reachability = peers.getReachability();
  }

  void start(Executor logExecutor) {
    environment.repeat(TICK_MILLIS, logExecutor, this::tick);
  }

  void transferLeadershipIfDue() {
    boolean mustTransfer = peers.isStopping();
    if (sequencer.isLeader()
        && (mustTransfer || isDrained(self) || tickCount - termStartTickCount >= MIN_TERM_TICKS)) {
      listCandidates().stream()
          .filter(candidate -> mustTransfer || isBetterLeader(candidate))
          .findFirst()
          .ifPresent(best -> sequencer.proposeAsLeader(new Command.ClaimLeadership(best)));
    }
  }

  private boolean isBetterLeader(Member candidate) {
    return getPenalty(candidate) == getPenalty(self)
        ? bridgeTickCount >= BRIDGE_TICKS + delays.getExtensionMillis() / TICK_MILLIS
            && reachability.isBetterConnected(candidate)
        : getPenalty(candidate) < getPenalty(self)
            && (reachability.isAsWellConnected(candidate) || isDrained(self));
  }

  private void tick() {
    long nowMillis = environment.monotonicMillis();
    if (tickCount++ > 0) {
      delays.recordStall(nowMillis - lastTickMillis - TICK_MILLIS);
    }
    lastTickMillis = nowMillis;
    Member leader = follower.getState().getLeader();
    if (!Objects.equals(leader, knownLeader)) {
      LOG.atInfo()
          .addKeyValue("leader_id", leader == null ? null : leader.nodeId())
          .log("The leader changed");
      knownLeader = leader;
      termStartTickCount = tickCount;
    }
    if (leader != null && (termStartTickCount == tickCount || peers.canLead(leader))) {
      leaderFailureTickCount = 0;
      leaderSilenceTickCount = 0;
    }
    Membership membership = follower.getState().getMembership();
    trackMembers(membership.members());
    if (sequencer.isLeader()) {
      lead(membership);
    } else if (peers.canLead(self) && shouldClaimLeadership(leader)) {
      logClaim(leader);
      sequencer.claimLeadership();
    } else if (peers.canLead(self) && proposer.needsLaterLeader() && !isDrained(self)) {
      requestLeadership();
    } else if (peers.canLead(self) && hasLeaderOfEarlierRelease()) {
      // That leader keeps appending, so a claim succeeds only directly after a read of the log.
      follower.sync(
          succeeded -> {
            if (succeeded && hasLeaderOfEarlierRelease()) {
              sequencer.claimLeadership();
            }
          });
    }
    if (peers.canLead(self) && leader != null && mayJoin(leader)) {
      joinIfAbsent(membership);
    }
  }

  private void trackMembers(List<Member> members) {
    unreachableTickCounts
        .keySet()
        .removeIf(member -> isReachable(member) || !members.contains(member));
    bridgeTickCount = members.stream().anyMatch(reachability::isBridged) ? bridgeTickCount + 1 : 0;
    if (!members.equals(knownMembers)) {
      knownMembers.forEach(member -> removalTickCountsByNodeId.put(member.nodeId(), tickCount));
      members.forEach(member -> removalTickCountsByNodeId.remove(member.nodeId()));
      knownMembers = members;
    }
    removalTickCountsByNodeId.values().removeIf(count -> tickCount - count > REMOVED_NODE_TICKS);
  }

  private boolean isReachable(Member member) {
    return peers.isLive(member) || reachability.isBridged(member);
  }

  /** Such a leader can never be reached, and stops at the first entry of this release. */
  private boolean hasLeaderOfEarlierRelease() {
    return follower.getState().getRules().featureLevel() < FeatureLevelRange.SUPPORTED.min();
  }

  /** A busy leader wins every race for the next entry, so it has to write the claim itself. */
  private void requestLeadership() {
    if (!isRequestingLeadership) {
      isRequestingLeadership = true;
      proposer.propose(new Command.ClaimLeadership(self), _ -> isRequestingLeadership = false);
    }
  }

  private boolean shouldClaimLeadership(@Nullable Member leader) {
    if (leader == null || hasOwnAddress(leader)) {
      return true;
    }
    if (peers.canLead(leader)) {
      return false;
    }
    long extensionMillis = delays.getExtensionMillis();
    leaderFailureTickCount =
        peers.canLeadWithDelay(leader, extensionMillis) ? 0 : leaderFailureTickCount + 1;
    leaderSilenceTickCount = peers.isEchoing(leader) ? 0 : leaderSilenceTickCount + 1;
    List<Member> candidates = listCandidates();
    int rank = candidates.contains(self) ? candidates.indexOf(self) : candidates.size();
    int claimTicks = self.isReader() ? READER_CLAIM_TICKS : CLAIM_TICKS;
    long overdueTickCount =
        Math.max(
            leaderFailureTickCount - extensionMillis / TICK_MILLIS,
            leaderSilenceTickCount - delays.getStallExtensionMillis() / TICK_MILLIS);
    if (tickCount < STARTUP_TICKS || overdueTickCount < claimTicks + rank * CLAIM_TICKS_PER_RANK) {
      return false;
    }
    List<Member> voters = peers.listCoreMembers();
    long voteCount =
        voters.stream()
            .filter(
                member -> member.equals(self) || reachability.reportsFailedLeader(member, leader))
            .count();
    return (voters.contains(self) && 2 * voteCount > voters.size())
        || follower.getLogIdleMillis() >= MINORITY_CLAIM_IDLE_MILLIS;
  }

  /** Logs once in a term why this node claims the leadership. */
  private void logClaim(@Nullable Member leader) {
    if (leader != null && lastClaimTickCount <= termStartTickCount) {
      LOG.atInfo()
          .addKeyValue("leader_id", leader.nodeId())
          .addKeyValue("has_contact", peers.hasContact(leader))
          .addKeyValue("is_echoing", peers.isEchoing(leader))
          .addKeyValue("extension_ms", delays.getExtensionMillis())
          .log("Claiming the leadership");
    }
    lastClaimTickCount = tickCount;
  }

  /** Returns the members that can lead, the preferred one first. */
  private List<Member> listCandidates() {
    return follower.getState().getMembership().members().stream()
        .filter(peers::canLead)
        .sorted(Comparator.comparingInt(this::getPenalty))
        .toList();
  }

  private int getPenalty(Member member) {
    if (isDrained(member)) {
      return 2;
    }
    return member.roles().equals(List.of(Member.Role.SERVE)) ? 1 : 0;
  }

  private boolean isDrained(Member member) {
    return follower.getState().getMembership().isDrained(member);
  }

  private void lead(Membership membership) {
    transferLeadershipIfDue();
    for (Member member : membership.members()) {
      // A leader that cannot reach the lake either is probably the one that is cut off.
      if (isReachable(member) || !peers.canLead(self)) {
        continue;
      }
      int unreachableTickCount = unreachableTickCounts.merge(member, 1, Integer::sum);
      if (unreachableTickCount >= REMOVAL_TICKS
          && unreachableTickCount % REMOVAL_RETRY_TICKS == 0) {
        LOG.atWarn().addKeyValue("member_id", member.nodeId()).log("Removing an unreachable node");
        sequencer.proposeAsLeader(new Command.RemoveMember(member));
      }
    }
    boolean missesNode =
        !removalTickCountsByNodeId.isEmpty()
            || !membership.members().stream().allMatch(peers::isLive);
    sequencer.appendIfDue(missesNode && tickCount % PROOF_OF_LIFE_TICKS == 0);
  }

  /** A removed node that can only send would otherwise be added and removed again and again. */
  private boolean mayJoin(Member leader) {
    return !removalTickCountsByNodeId.containsKey(self.nodeId()) || isReachable(leader);
  }

  private void joinIfAbsent(Membership membership) {
    Member current = membership.findMember(self.nodeId());
    if (joining || self.equals(current)) {
      return;
    }
    if (current != null && !hasOwnAddress(current)) {
      if (peers.hasContact(current)) {
        throw new IllegalStateException(
            "--node-id %s is in use by the node at %s"
                .formatted(self.nodeId(), current.formatUrl()));
      }
      // A member that has sent a message runs, but its admission may take seconds.
      if (tickCount < (transport.hasReceivedFrom(current) ? REMOVAL_TICKS : STARTUP_TICKS)) {
        return;
      }
    }
    joining = true;
    proposer.propose(new Command.AddMember(self), _ -> joining = false);
  }

  /** This process holds the port, so another process with the same address has ended. */
  private boolean hasOwnAddress(Member member) {
    return member.host().equals(self.host()) && member.port() == self.port();
  }
}
