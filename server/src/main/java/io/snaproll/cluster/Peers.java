package io.snaproll.cluster;

import io.snaproll.lake.Member;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.Trigger;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Heartbeats between all nodes, which carry each node's progress. A heartbeat echoes the latest
 * send time received from its recipient, so a peer counts as live only after a recent round trip: a
 * one-way partition or a backlog of old messages does not pass for health. Everything here is a
 * hint for routing and failover; no guarantee depends on it. Any thread may call.
 *
 * <p>The pairs of serving followers grow with the square of the cluster, so beyond three nodes they
 * exchange fewer heartbeats, and the leader forwards everyone's progress in its own.
 */
public final class Peers {
  public static final long HEARTBEAT_INTERVAL_MILLIS = 100;
  static final long LIVENESS_TIMEOUT_MILLIS = 1_000;

  /** The newest echo of a healthy peer is up to two intervals old. */
  static final long RESPONSE_TIMEOUT_MILLIS = 350;

  /** A pair that gains the leader must stay within the liveness timeout while it speeds up. */
  private static final int MAX_TICKS_PER_HEARTBEAT = 5;

  private static final long LAKE_TIMEOUT_MILLIS = 2_000;
  private static final long FORGET_TIMEOUT_MILLIS = 10_000;

  /**
   * The rollup shards that a node answers for, as the words of a BitSet, all at {@code snapshotId}.
   *
   * @param missingDiskBytes the free space that its disk lacks for the shards to grow
   */
  public record ServeProgress(long[] shardIds, long snapshotId, long missingDiskBytes) {
    public static final ServeProgress NONE = new ServeProgress(new long[0], -1);

    public ServeProgress(long[] shardIds, long snapshotId) {
      this(shardIds, snapshotId, 0);
    }

    public boolean hasShard(int shardId) {
      return shardId / Long.SIZE < shardIds.length
          && (shardIds[shardId / Long.SIZE] & (1L << shardId)) != 0;
    }
  }

  /** The last merged snapshot of each key bucket on a node; -1 for a bucket that it lacks. */
  public record MergeProgress(long[] snapshotIds) {
    public static final MergeProgress NONE = new MergeProgress(new long[0]);

    public long getSnapshotId(int bucketId) {
      return bucketId < snapshotIds.length ? snapshotIds[bucketId] : -1;
    }
  }

  /** The progress of one process at {@code sendMillis} of its own clock. */
  record Report(long incarnation, long sendMillis, ServeProgress serve, MergeProgress merge) {}

  /**
   * What the sender of a heartbeat can reach, by incarnation.
   *
   * @param failedLeader the leader, if the sender finds that it cannot lead
   * @param unreachable the members that are not live for the sender
   * @param bridged those of the recipient's unreachable members that are live for the sender
   */
  record Connectivity(@Nullable Long failedLeader, List<Long> unreachable, List<Long> bridged) {}

  record Heartbeat(
      Report report,
      long echoedIncarnation,
      long echoedMillis,
      boolean canLead,
      Connectivity connectivity,
      List<Report> forwardedReports)
      implements Message {}

  private record Peer(Member member, Heartbeat heartbeat, long receiveMillis, long extraMillis) {}

  private final Environment environment;
  private final Transport transport;
  private final LogFollower follower;
  private final Member self;
  private final Executor executor;
  private final Trigger broadcastTrigger;
  private final Map<Long, Peer> peersByIncarnation = new ConcurrentHashMap<>();
  private final Map<Long, Report> reportsByIncarnation = new ConcurrentHashMap<>();
  private long tickCount;
  private @Nullable Long announcedFailedLeader;
  private volatile ServeProgress serveProgress = ServeProgress.NONE;
  private volatile MergeProgress mergeProgress = MergeProgress.NONE;
  private volatile boolean stopping;

  Peers(Environment environment, Transport transport, LogFollower follower, Member self) {
    this.environment = environment;
    this.transport = transport;
    this.follower = follower;
    this.self = self;
    executor = environment.createExecutor("heartbeat", 1);
    broadcastTrigger = new Trigger(executor, () -> broadcast(true));
    transport.register(Heartbeat.class, Runnable::run, this::receive);
  }

  void start() {
    environment.repeat(HEARTBEAT_INTERVAL_MILLIS, executor, this::tick);
  }

  public void setServeProgress(ServeProgress progress) {
    serveProgress = progress;
  }

  public void setMergeProgress(MergeProgress progress) {
    mergeProgress = progress;
  }

  /** Sends this node's progress now, ahead of the next heartbeat. */
  public void announce() {
    broadcastTrigger.fire();
  }

  /** Asks the other nodes to take over the leadership and to stop reading from this one. */
  void announceShutdown() {
    stopping = true;
    announce();
  }

  /**
   * Returns the live process with the node id of {@code member}, or else {@code member}. The log
   * cannot record a restart while the lake is full, and derived data is the same in any process.
   */
  public Member resolveProcess(Member member) {
    if (member.nodeId().equals(self.nodeId())) {
      return self;
    }
    if (isLive(member)) {
      return member;
    }
    return peersByIncarnation.values().stream()
        .map(Peer::member)
        .filter(process -> process.nodeId().equals(member.nodeId()) && isLive(process))
        .findFirst()
        .orElse(member);
  }

  public boolean isLive(Member member) {
    return isSelf(member) || findLiveHeartbeat(member.incarnation()) != null;
  }

  /** Like {@link #isLive}, with a shorter timeout, for decisions that are cheap to reverse. */
  boolean isResponsive(Member member) {
    return isSelf(member) || findHeartbeat(member.incarnation(), RESPONSE_TIMEOUT_MILLIS) != null;
  }

  /** Returns the progress of {@code member}, which is NONE unless it is live. */
  public ServeProgress getServeProgress(Member member) {
    return isLive(member) ? getReportedServeProgress(member) : ServeProgress.NONE;
  }

  /** Returns the progress that {@code member} last reported, even if it is silent now. */
  public ServeProgress getReportedServeProgress(Member member) {
    if (isSelf(member)) {
      return serveProgress;
    }
    Report report = reportsByIncarnation.get(member.incarnation());
    return report == null ? ServeProgress.NONE : report.serve();
  }

  /** Returns the progress of {@code member}, which is NONE unless it is live. */
  public MergeProgress getMergeProgress(Member member) {
    if (isSelf(member)) {
      return mergeProgress;
    }
    Report report = reportsByIncarnation.get(member.incarnation());
    return report == null || !isLive(member) ? MergeProgress.NONE : report.merge();
  }

  /** Returns whether {@code member} is live, reaches the lake and is not shutting down. */
  public boolean canLead(Member member) {
    if (isSelf(member)) {
      return !stopping && follower.getLogStalenessMillis() < LAKE_TIMEOUT_MILLIS;
    }
    Heartbeat heartbeat = findLiveHeartbeat(member.incarnation());
    return heartbeat != null && heartbeat.canLead();
  }

  /** Returns whether {@code member} is live and finds that {@code leader} cannot lead. */
  boolean reportsFailedLeader(Member member, Member leader) {
    return isSelf(member)
        ? !canLead(leader)
        : hasReported(member, links -> Objects.equals(links.failedLeader(), leader.incarnation()));
  }

  /** Returns whether {@code member} is not live for this node, but is for a live member. */
  boolean isBridged(Member member) {
    return !isLive(member)
        && listMembers().stream()
            .anyMatch(
                bridge ->
                    hasReported(bridge, links -> links.bridged().contains(member.incarnation())));
  }

  /** Returns whether {@code member} reaches every member that this node does. */
  boolean isAsWellConnected(Member member) {
    return hasReported(member, links -> listUnreachable().containsAll(links.unreachable()));
  }

  boolean isBetterConnected(Member member) {
    return isAsWellConnected(member) && hasReported(member, links -> !links.bridged().isEmpty());
  }

  /** Returns another live member that has not lost the leader. */
  @Nullable Member findRelayToLeader() {
    return listMembers().stream()
        .filter(member -> hasReported(member, links -> links.failedLeader() == null))
        .findFirst()
        .orElse(null);
  }

  private boolean hasReported(Member member, Predicate<Connectivity> condition) {
    Heartbeat heartbeat = findLiveHeartbeat(member.incarnation());
    return heartbeat != null && condition.test(heartbeat.connectivity());
  }

  private List<Member> listMembers() {
    return follower.getState().getMembership().members();
  }

  private List<Long> listUnreachable() {
    return listMembers().stream()
        .filter(member -> !isLive(member))
        .map(Member::incarnation)
        .toList();
  }

  private List<Long> listBridged(@Nullable Peer recipient) {
    return recipient == null
        ? List.of()
        : recipient.heartbeat().connectivity().unreachable().stream()
            .filter(incarnation -> findLiveHeartbeat(incarnation) != null)
            .toList();
  }

  private boolean isSelf(Member member) {
    return member.incarnation() == self.incarnation();
  }

  private @Nullable Heartbeat findLiveHeartbeat(long incarnation) {
    return findHeartbeat(incarnation, LIVENESS_TIMEOUT_MILLIS);
  }

  private @Nullable Heartbeat findHeartbeat(long incarnation, long timeoutMillis) {
    Peer peer = peersByIncarnation.get(incarnation);
    return peer != null
            && peer.heartbeat().echoedIncarnation() == self.incarnation()
            && environment.monotonicMillis() - peer.heartbeat().echoedMillis()
                < timeoutMillis + peer.extraMillis()
        ? peer.heartbeat()
        : null;
  }

  private int getTicksPerHeartbeat(Member peer) {
    Member leader = follower.getState().getLeader();
    boolean areServingFollowers =
        self.hasRole(Member.Role.SERVE)
            && peer.hasRole(Member.Role.SERVE)
            && !self.equals(leader)
            && !peer.equals(leader);
    return areServingFollowers ? getFollowerTicksPerHeartbeat() : 1;
  }

  private int getFollowerTicksPerHeartbeat() {
    int memberCount = listMembers().size();
    return Math.clamp(memberCount / 2, 1, MAX_TICKS_PER_HEARTBEAT);
  }

  private void receive(Member sender, Heartbeat heartbeat) {
    // Each direction of the round trip may wait for a whole interval.
    long extraMillis = 2 * HEARTBEAT_INTERVAL_MILLIS * (getTicksPerHeartbeat(sender) - 1);
    // A peer keeps writing to an earlier process at this address, which only introduces the peer.
    peersByIncarnation.merge(
        sender.incarnation(),
        new Peer(sender, heartbeat, environment.monotonicMillis(), extraMillis),
        (previous, received) ->
            heartbeat.echoedIncarnation() == self.incarnation()
                    && previous.heartbeat().report().sendMillis() <= heartbeat.report().sendMillis()
                ? received
                : previous);
    recordReport(heartbeat.report());
    heartbeat.forwardedReports().forEach(this::recordReport);
  }

  private void recordReport(Report report) {
    reportsByIncarnation.merge(
        report.incarnation(),
        report,
        (previous, _) -> previous.sendMillis() <= report.sendMillis() ? report : previous);
  }

  private void tick() {
    tickCount++;
    long nowMillis = environment.monotonicMillis();
    peersByIncarnation
        .values()
        .removeIf(peer -> nowMillis - peer.receiveMillis() > FORGET_TIMEOUT_MILLIS);
    reportsByIncarnation.keySet().retainAll(peersByIncarnation.keySet());
    broadcast(false);
  }

  private void broadcast(boolean isAnnouncement) {
    Set<Member> recipients = new LinkedHashSet<>(listMembers());
    Member leader = follower.getState().getLeader();
    if (leader != null) {
      recipients.add(leader);
    }
    peersByIncarnation.values().forEach(peer -> recipients.add(peer.member()));
    recipients.removeIf(this::isSelf);
    Report report =
        new Report(
            self.incarnation(),
            environment.monotonicMillis(),
            stopping ? ServeProgress.NONE : serveProgress,
            stopping ? MergeProgress.NONE : mergeProgress);
    List<Report> forwardedReports =
        self.equals(leader) && !isAnnouncement && getFollowerTicksPerHeartbeat() > 1
            ? List.copyOf(reportsByIncarnation.values())
            : List.of();
    boolean canLead = canLead(self);
    List<Long> unreachable = listUnreachable();
    Long failedLeader = leader == null || canLead(leader) ? null : leader.incarnation();
    boolean isUrgent = isAnnouncement || !Objects.equals(failedLeader, announcedFailedLeader);
    announcedFailedLeader = failedLeader;
    for (Member recipient : recipients) {
      Peer peer = peersByIncarnation.get(recipient.incarnation());
      boolean isDue =
          Math.floorMod(tickCount + recipient.incarnation(), getTicksPerHeartbeat(recipient)) == 0;
      if (isDue || isUrgent || peer == null || peer.heartbeat().echoedMillis() == Freshness.NEVER) {
        long echoedMillis = peer == null ? Freshness.NEVER : peer.heartbeat().report().sendMillis();
        transport.send(
            recipient,
            new Heartbeat(
                report,
                recipient.incarnation(),
                echoedMillis,
                canLead,
                new Connectivity(failedLeader, unreachable, listBridged(peer)),
                forwardedReports));
      }
    }
  }
}
