package io.snaproll.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.snaproll.cluster.ProgressReports.Received;
import io.snaproll.cluster.ProgressReports.Report;
import io.snaproll.cluster.Reachability.Connectivity;
import io.snaproll.cluster.RelayLinks.Interest;
import io.snaproll.cluster.UpstreamSelector.FeedState;
import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Member;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.Trigger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Heartbeats, which carry each node's progress. A heartbeat echoes the latest send time received
 * from its recipient, so there is contact with a peer only after a recent round trip: a one-way
 * partition or a backlog of old messages does not pass for health. Everything here is a hint for
 * routing and failover; no answer depends on it. Any thread may call.
 *
 * <p>Heartbeats travel within the {@link Topology}'s mesh and along the {@link RelayLinks}. Every
 * other pair of nodes knows each other from the {@link ProgressReports} that those forward. The
 * pairs of serving followers grow with the square of the mesh, so beyond three nodes they exchange
 * fewer heartbeats, and the leader forwards their reports too.
 */
public final class Peers {
  public static final long HEARTBEAT_INTERVAL_MILLIS = 100;
  static final long LIVENESS_TIMEOUT_MILLIS = 1_000;

  /** The newest echo of a healthy peer is up to two intervals old. */
  static final long RESPONSE_TIMEOUT_MILLIS = 350;

  /** A pair that gains the leader must stay within the liveness timeout while it speeds up. */
  private static final int MAX_TICKS_PER_HEARTBEAT = 5;

  /** What the round trip between two regions may add to a timeout. */
  private static final long MAX_REGION_DELAY_MILLIS = 300;

  private static final long MAX_RELAY_LAG_MILLIS = 1_000;
  static final long LAKE_TIMEOUT_MILLIS = 2_000;
  private static final long FORGET_TIMEOUT_MILLIS = 10_000;

  /**
   * The rollup shards that a node answers for, as the words of a BitSet, all at {@code snapshotId}.
   *
   * @param missingDiskBytes the free space that its disk lacks for the shards to grow
   * @param catchUpSnapshotId how far a node that started without shards has replayed them, whether
   *     or not it serves them yet; -1 before they are loaded, and once they have been current
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record ServeProgress(
      long[] shardIds, long snapshotId, long missingDiskBytes, long catchUpSnapshotId) {
    public static final ServeProgress NONE = new ServeProgress(new long[0], -1);

    public ServeProgress(long[] shardIds, long snapshotId) {
      this(shardIds, snapshotId, 0, -1);
    }

    /** Returns whether the node serves shards, and has finished the catch-up of its start. */
    public boolean hasCaughtUp() {
      return snapshotId >= 0 && catchUpSnapshotId < 0;
    }

    /** Returns whether the node serves shards that have not been current yet. */
    public boolean servesBeforeCatchUp() {
      return snapshotId >= 0 && catchUpSnapshotId >= 0;
    }

    public boolean hasShard(int shardId) {
      return shardId / Long.SIZE < shardIds.length
          && (shardIds[shardId / Long.SIZE] & (1L << shardId)) != 0;
    }
  }

  /**
   * The last merged snapshot of each key bucket on a node; -1 for a bucket that it lacks. The
   * indexes of {@code lazyBucketIds} are still downloading.
   *
   * @param hasIndexFailure whether one of its indexes failed recently, as on a full disk
   * @param operatorSnapshotIds like {@code snapshotIds}, from the first operator bucket on
   * @param minOperatorSnapshotId the lowest of the operator buckets that run, also in a replay of
   *     the past; {@code Long.MAX_VALUE} without one
   * @param rebuildPercents by key bucket, how far the node has built the index of {@code
   *     generationId}; empty unless a rebuild is at that phase
   * @param missingDiskBytes the free space that its disk lacks for a backfill; absent in release 4
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record MergeProgress(
      long[] snapshotIds,
      List<Integer> lazyBucketIds,
      boolean hasIndexFailure,
      long[] operatorSnapshotIds,
      long minOperatorSnapshotId,
      long generationId,
      int[] rebuildPercents,
      Long missingDiskBytes) {
    public static final MergeProgress NONE =
        new MergeProgress(
            new long[0], List.of(), false, new long[0], Long.MAX_VALUE, 0, new int[0], 0L);

    public MergeProgress {
      missingDiskBytes = Objects.requireNonNullElse(missingDiskBytes, 0L);
    }

    public long getSnapshotId(int bucketId) {
      boolean isOperator = BucketLayout.isOperator(bucketId);
      long[] ids = isOperator ? operatorSnapshotIds : snapshotIds;
      int index = isOperator ? bucketId - BucketLayout.MAX_BUCKET_COUNT : bucketId;
      return index < ids.length ? ids[index] : -1;
    }

    /** Like {@link #getSnapshotId}, but -1 until the node has the bucket's whole index. */
    public long getRestoredSnapshotId(int bucketId) {
      return lazyBucketIds.contains(bucketId) ? -1 : getSnapshotId(bucketId);
    }

    /**
     * Returns the lowest restored snapshot of a key bucket and of those that are placed with it.
     */
    public long findMinRestoredSnapshotId(BucketLayout layout, int keyBucketId) {
      return layout
          .streamColocatedIds(keyBucketId)
          .mapToLong(this::getRestoredSnapshotId)
          .min()
          .orElse(-1);
    }
  }

  record Heartbeat(
      Report report,
      long sendMillis,
      long echoedIncarnation,
      long echoedMillis,
      Interest interest,
      FeedState feedState,
      Connectivity connectivity,
      List<Report> forwardedReports)
      implements Message {}

  /** {@code echoReceiveMillis} is the arrival of the first heartbeat that had the newest echo. */
  private record Peer(
      Member member,
      Heartbeat heartbeat,
      long receiveMillis,
      long echoReceiveMillis,
      long extraMillis) {}

  private final Environment environment;
  private final Transport transport;
  private final LogFollower follower;
  private final LakeWriteMonitor writeMonitor;
  private final ObservedDelays delays;
  private final Member self;
  private final Executor executor;
  private final Trigger broadcastTrigger;
  private final Map<Long, Peer> peersByIncarnation = new ConcurrentHashMap<>();
  private final ProgressReports reports = new ProgressReports();
  private final RelayLinks relayLinks;
  private final UpstreamSelector upstreamSelector;
  private final Reachability reachability;
  private final OpenTransactions openTransactions;
  private volatile Topology topology;
  private FeedState feedState = FeedState.DISCONNECTED;
  private long tickCount;
  private long reportCount;
  private @Nullable Long announcedFailedLeader;
  private volatile ServeProgress serveProgress = ServeProgress.NONE;
  private volatile MergeProgress mergeProgress = MergeProgress.NONE;
  private volatile long packMergeBaseId = Long.MAX_VALUE;
  private volatile boolean loadingShards;
  private volatile boolean stopping;

  Peers(
      Environment environment,
      Transport transport,
      LogFollower follower,
      RelayLinks relayLinks,
      LakeWriteMonitor writeMonitor,
      ObservedDelays delays,
      Member self) {
    this.writeMonitor = writeMonitor;
    this.delays = delays;
    this.environment = environment;
    this.transport = transport;
    this.follower = follower;
    this.relayLinks = relayLinks;
    this.self = self;
    topology = new Topology(self, follower.getState().getMembership(), null);
    reachability = new Reachability(self, this::getTopology, this::findConnectivity);
    upstreamSelector = new UpstreamSelector(this::getFeedState, this::resolveProcess);
    executor = environment.createExecutor("heartbeat", 1);
    broadcastTrigger = new Trigger(executor, () -> broadcast(true));
    openTransactions = new OpenTransactions(broadcastTrigger::fire);
    transport.register(Heartbeat.class, Runnable::run, this::receive);
  }

  void start(Supplier<FeedState> feedStates) {
    environment.repeat(HEARTBEAT_INTERVAL_MILLIS, executor, () -> tick(feedStates));
  }

  public void setServeProgress(ServeProgress progress) {
    serveProgress = progress;
  }

  public void setMergeProgress(MergeProgress progress) {
    mergeProgress = progress;
  }

  /** Reports the base snapshot of this node's pack merge, or {@code Long.MAX_VALUE} for none. */
  public void setPackMergeBaseId(long snapshotId) {
    packMergeBaseId = snapshotId;
  }

  /**
   * Returns what {@code member} reports, or {@code Long.MAX_VALUE} if it is a peer that cannot
   * lead.
   */
  public long getPackMergeBaseId(Member member) {
    if (isSelf(member)) {
      return packMergeBaseId;
    }
    Report report = reports.findReport(member.incarnation());
    return report != null && canLead(member) ? report.packMergeBaseId() : Long.MAX_VALUE;
  }

  public void setLoadingShards(boolean isLoading) {
    loadingShards = isLoading;
  }

  /** Returns whether {@code member} is live, and downloads checkpoints for a restore. */
  public boolean isLoadingShards(Member member) {
    if (isSelf(member)) {
      return loadingShards;
    }
    Report report = reports.findReport(member.incarnation());
    return report != null && report.isLoadingShards() && isLive(member);
  }

  public OpenTransactions getOpenTransactions() {
    return openTransactions;
  }

  List<Received> listReports() {
    return reports.listNewest();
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
    if (hasContact(member)) {
      return member;
    }
    return peersByIncarnation.values().stream()
        .map(Peer::member)
        .filter(process -> process.nodeId().equals(member.nodeId()) && hasContact(process))
        .findFirst()
        .orElse(member);
  }

  /** Returns whether {@code member} has contact with this node, or with its tree of relays. */
  public boolean isLive(Member member) {
    return hasContact(member)
        || (!getTopology().isInMesh(member)
            && reports.isLive(member.incarnation(), environment.monotonicMillis()));
  }

  /** Returns whether a heartbeat has recently made the round trip to {@code member}. */
  public boolean hasContact(Member member) {
    return isSelf(member) || findConnectivity(member.incarnation()) != null;
  }

  /** Returns whether round trips to {@code member} keep ending, however long each one takes. */
  boolean isEchoing(Member member) {
    Peer peer = peersByIncarnation.get(member.incarnation());
    return peer != null && isEchoing(peer, environment.monotonicMillis());
  }

  private static boolean isEchoing(Peer peer, long nowMillis) {
    return nowMillis - peer.echoReceiveMillis() < LIVENESS_TIMEOUT_MILLIS + peer.extraMillis();
  }

  /** Like {@link #hasContact}, with a shorter timeout, for decisions that are cheap to reverse. */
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
    Report report = reports.findReport(member.incarnation());
    return report == null ? ServeProgress.NONE : report.serve();
  }

  /** Returns the progress of {@code member}, which is NONE unless it is live. */
  public MergeProgress getMergeProgress(Member member) {
    if (isSelf(member)) {
      return mergeProgress;
    }
    Report report = reports.findReport(member.incarnation());
    return report == null || !isLive(member) ? MergeProgress.NONE : report.merge();
  }

  /**
   * Returns whether {@code member} is live, reads and writes the lake, and is not shutting down.
   */
  public boolean canLead(Member member) {
    if (isSelf(member)) {
      return !stopping
          && follower.getLogStalenessMillis() < LAKE_TIMEOUT_MILLIS
          && writeMonitor.isWritable();
    }
    Report report = reports.findReport(member.incarnation());
    return report != null && report.canLead() && isLive(member);
  }

  /** Like {@link #canLead} for a peer whose round trip may take {@code delayMillis} longer. */
  boolean canLeadWithDelay(Member member, long delayMillis) {
    Heartbeat heartbeat =
        findHeartbeat(member.incarnation(), LIVENESS_TIMEOUT_MILLIS + delayMillis);
    return heartbeat != null && heartbeat.report().canLead();
  }

  public boolean isRelay(Member member) {
    return getTopology().isRelay(member);
  }

  /** Like the method of the membership, but in constant time. */
  public boolean hasPartitionedShards() {
    return getTopology().hasPartitionedShards();
  }

  boolean isStopping() {
    return stopping;
  }

  Topology getTopology() {
    LakeState state = follower.getState();
    Topology current = topology;
    if (!current.isCurrent(state.getMembership(), state.getLeader())) {
      current = new Topology(self, state.getMembership(), state.getLeader());
      topology = current;
    }
    return current;
  }

  List<Member> listCoreMembers() {
    return getTopology().listCore();
  }

  /** Returns the nodes that this one may query regularly, however many readers there are. */
  List<Member> listNeighbors() {
    Topology current = getTopology();
    return current.isCore(self)
        ? Stream.concat(current.listCore().stream(), current.listRootCandidates().stream()).toList()
        : relayLinks.listLinked().stream().distinct().toList();
  }

  /** A relay that serves much older snapshots than this node is restoring or overloaded. */
  FeedState getFeedState(Member member) {
    Heartbeat heartbeat = findHeartbeat(member.incarnation(), RESPONSE_TIMEOUT_MILLIS);
    if (heartbeat == null) {
      return FeedState.UNRESPONSIVE;
    }
    long lagMillis =
        follower.getStalenessMillis(heartbeat.report().serve().snapshotId())
            - follower.getStalenessMillis(serveProgress.snapshotId());
    return heartbeat.feedState().isUsable() && member.isReader() && lagMillis > MAX_RELAY_LAG_MILLIS
        ? FeedState.DEGRADED
        : heartbeat.feedState();
  }

  Reachability getReachability() {
    return reachability;
  }

  private @Nullable Connectivity findConnectivity(long incarnation) {
    Heartbeat heartbeat = findHeartbeat(incarnation, LIVENESS_TIMEOUT_MILLIS);
    return heartbeat == null ? null : heartbeat.connectivity();
  }

  private boolean isSelf(Member member) {
    return member.incarnation() == self.incarnation();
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
    return areServingFollowers && getTopology().isInMesh(peer) && !relayLinks.isLinked(peer)
        ? getFollowerTicksPerHeartbeat()
        : 1;
  }

  private int getFollowerTicksPerHeartbeat() {
    int memberCount = getTopology().listMesh().size();
    return Math.clamp(memberCount / 2, 1, MAX_TICKS_PER_HEARTBEAT);
  }

  private void receive(Member sender, Heartbeat heartbeat) {
    long nowMillis = environment.monotonicMillis();
    relayLinks.recordInterest(sender, heartbeat.interest(), nowMillis);
    // Each direction of the round trip may wait for a whole interval.
    long extraMillis =
        2 * HEARTBEAT_INTERVAL_MILLIS * (getTicksPerHeartbeat(sender) - 1)
            + (sender.region().equals(self.region()) ? 0 : MAX_REGION_DELAY_MILLIS);
    Peer known = peersByIncarnation.get(sender.incarnation());
    long echoReceiveMillis = known == null ? Freshness.NEVER : known.echoReceiveMillis();
    if (known != null
        && heartbeat.echoedIncarnation() == self.incarnation()
        && heartbeat.echoedMillis() > known.heartbeat().echoedMillis()) {
      echoReceiveMillis = nowMillis;
      // The first echo after a pause or a partition measures that fault.
      if (isEchoing(known, nowMillis) && !sender.equals(follower.getState().getLeader())) {
        delays.recordRoundTrip(nowMillis - heartbeat.echoedMillis() - extraMillis);
      }
    }
    // A peer keeps writing to an earlier process at this address, which only introduces the peer.
    peersByIncarnation.merge(
        sender.incarnation(),
        new Peer(sender, heartbeat, nowMillis, echoReceiveMillis, extraMillis),
        (previous, received) ->
            heartbeat.echoedIncarnation() == self.incarnation()
                    && previous.heartbeat().sendMillis() <= heartbeat.sendMillis()
                ? received
                : previous);
    boolean hasContact = hasContact(sender);
    for (Report report :
        Iterables.concat(List.of(heartbeat.report()), heartbeat.forwardedReports())) {
      if (report.incarnation() != self.incarnation()) {
        reports.recordReport(new Received(report, sender.incarnation(), hasContact, nowMillis));
      }
    }
  }

  private void tick(Supplier<FeedState> feedStates) {
    tickCount++;
    long nowMillis = environment.monotonicMillis();
    peersByIncarnation
        .values()
        .removeIf(peer -> nowMillis - peer.receiveMillis() > FORGET_TIMEOUT_MILLIS);
    reports.removeReceivedBefore(nowMillis - FORGET_TIMEOUT_MILLIS);
    relayLinks.expireLeases(nowMillis);
    Topology current = getTopology();
    relayLinks.setChoice(
        current.isCore(self)
            ? UpstreamSelector.Choice.NONE
            : upstreamSelector.chooseUpstream(current, relayLinks.findUpstream()));
    feedState = feedStates.get();
    broadcast(false);
  }

  /** A process that has this node's id is asked for heartbeats, to find out whether it runs. */
  private Map<Member, Interest> listRecipients() {
    Topology current = getTopology();
    Map<Member, Interest> recipients = new LinkedHashMap<>();
    Streams.concat(
            current.listMesh().stream(),
            peersByIncarnation.values().stream().map(Peer::member).filter(current::isInMesh),
            relayLinks.listLinked().stream())
        .forEach(member -> recipients.put(member, relayLinks.getInterestIn(member)));
    Member predecessor = follower.getState().getMembership().findMember(self.nodeId());
    if (predecessor != null) {
      recipients.putIfAbsent(predecessor, Interest.HEARTBEATS);
    }
    recipients.keySet().removeIf(this::isSelf);
    return recipients;
  }

  private boolean forwardsReportsTo(Member recipient, List<Member> subscribers) {
    Topology current = getTopology();
    if (subscribers.contains(recipient)) {
      return true;
    }
    if (!current.isCore(self)) {
      return relayLinks.isFedByCore()
          ? current.isCore(recipient)
          : recipient.equals(relayLinks.findUpstream());
    }
    return current.isCore(recipient)
        && (!subscribers.isEmpty()
            || (self.equals(follower.getState().getLeader())
                && getFollowerTicksPerHeartbeat() > 1));
  }

  private void broadcast(boolean isAnnouncement) {
    Member leader = follower.getState().getLeader();
    Report report =
        new Report(
            self.incarnation(),
            ++reportCount,
            canLead(self),
            packMergeBaseId,
            loadingShards,
            stopping ? ServeProgress.NONE : serveProgress,
            stopping ? MergeProgress.NONE : mergeProgress,
            stopping ? OpenTransactions.Summary.NONE : openTransactions.summarize());
    long sendMillis = environment.monotonicMillis();
    List<Received> unforwarded = isAnnouncement ? List.of() : reports.takeUnforwarded();
    List<Member> subscribers = relayLinks.listSubscribers();
    List<Long> unreachable = reachability.listUnreachable();
    Long failedLeader = leader == null || canLead(leader) ? null : leader.incarnation();
    boolean isUrgent = isAnnouncement || !Objects.equals(failedLeader, announcedFailedLeader);
    announcedFailedLeader = failedLeader;
    for (Map.Entry<Member, Interest> entry : listRecipients().entrySet()) {
      Member recipient = entry.getKey();
      Peer peer = peersByIncarnation.get(recipient.incarnation());
      boolean isDue =
          Math.floorMod(tickCount + recipient.incarnation(), getTicksPerHeartbeat(recipient)) == 0;
      if (isDue || isUrgent || peer == null || peer.heartbeat().echoedMillis() == Freshness.NEVER) {
        long echoedMillis = peer == null ? Freshness.NEVER : peer.heartbeat().sendMillis();
        List<Report> forwardedReports =
            forwardsReportsTo(recipient, subscribers)
                ? unforwarded.stream()
                    .filter(received -> received.senderIncarnation() != recipient.incarnation())
                    .map(Received::report)
                    .toList()
                : List.of();
        List<Long> bridged =
            peer == null ? List.of() : reachability.listBridged(peer.heartbeat().connectivity());
        transport.send(
            recipient,
            new Heartbeat(
                report,
                sendMillis,
                recipient.incarnation(),
                echoedMillis,
                entry.getValue(),
                feedState,
                new Connectivity(failedLeader, unreachable, bridged),
                forwardedReports));
      }
    }
  }
}
