package io.snaproll.cluster;

import io.snaproll.lake.Member;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.Trigger;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Heartbeats between all nodes, which carry each node's progress. A heartbeat echoes the latest
 * send time received from its recipient, so a peer counts as live only after a recent round trip: a
 * one-way partition or a backlog of old messages does not pass for health. Everything here is a
 * hint for routing and failover; no guarantee depends on it. Any thread may call.
 */
public final class Peers {
  public static final long HEARTBEAT_INTERVAL_MILLIS = 100;
  static final long LIVENESS_TIMEOUT_MILLIS = 1_000;
  private static final long LAKE_TIMEOUT_MILLIS = 3_000;
  private static final long FORGET_TIMEOUT_MILLIS = 10_000;

  /**
   * The rollup shards that a node answers for, as the words of a BitSet, all at {@code snapshotId}.
   */
  public record ServeProgress(long[] shardIds, long snapshotId) {
    public static final ServeProgress NONE = new ServeProgress(new long[0], -1);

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

  record Heartbeat(
      long sendMillis,
      long echoedIncarnation,
      long echoedMillis,
      boolean canLead,
      ServeProgress serve,
      MergeProgress merge)
      implements Message {}

  private record Peer(Member member, Heartbeat heartbeat, long receiveMillis) {}

  private final Environment environment;
  private final Transport transport;
  private final LogFollower follower;
  private final Member self;
  private final Executor executor;
  private final Trigger broadcastTrigger;
  private final Map<Long, Peer> peersByIncarnation = new ConcurrentHashMap<>();
  private volatile ServeProgress serveProgress = ServeProgress.NONE;
  private volatile MergeProgress mergeProgress = MergeProgress.NONE;
  private volatile boolean stopping;

  Peers(Environment environment, Transport transport, LogFollower follower, Member self) {
    this.environment = environment;
    this.transport = transport;
    this.follower = follower;
    this.self = self;
    executor = environment.createExecutor("heartbeat", 1);
    broadcastTrigger = new Trigger(executor, this::broadcast);
    transport.register(Heartbeat.class, Runnable::run, this::receive);
  }

  void start() {
    environment.repeat(HEARTBEAT_INTERVAL_MILLIS, executor, this::broadcast);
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

  public boolean isLive(Member member) {
    return isSelf(member) || findLiveHeartbeat(member) != null;
  }

  /** Returns the progress of {@code member}, which is NONE unless it is live. */
  public ServeProgress getServeProgress(Member member) {
    if (isSelf(member)) {
      return serveProgress;
    }
    Heartbeat heartbeat = findLiveHeartbeat(member);
    return heartbeat == null ? ServeProgress.NONE : heartbeat.serve();
  }

  /** Returns the progress that {@code member} last reported, even if it is silent now. */
  public ServeProgress getReportedServeProgress(Member member) {
    Peer peer = peersByIncarnation.get(member.incarnation());
    return peer == null || isSelf(member) ? getServeProgress(member) : peer.heartbeat().serve();
  }

  /** Returns the progress of {@code member}, which is NONE unless it is live. */
  public MergeProgress getMergeProgress(Member member) {
    if (isSelf(member)) {
      return mergeProgress;
    }
    Heartbeat heartbeat = findLiveHeartbeat(member);
    return heartbeat == null ? MergeProgress.NONE : heartbeat.merge();
  }

  /** Returns whether {@code member} is live, reaches the lake and is not shutting down. */
  public boolean canLead(Member member) {
    if (isSelf(member)) {
      return !stopping && follower.getLogStalenessMillis() < LAKE_TIMEOUT_MILLIS;
    }
    Heartbeat heartbeat = findLiveHeartbeat(member);
    return heartbeat != null && heartbeat.canLead();
  }

  private boolean isSelf(Member member) {
    return member.incarnation() == self.incarnation();
  }

  private @Nullable Heartbeat findLiveHeartbeat(Member member) {
    Peer peer = peersByIncarnation.get(member.incarnation());
    return peer != null
            && peer.heartbeat().echoedIncarnation() == self.incarnation()
            && environment.monotonicMillis() - peer.heartbeat().echoedMillis()
                < LIVENESS_TIMEOUT_MILLIS
        ? peer.heartbeat()
        : null;
  }

  private void receive(Member sender, Heartbeat heartbeat) {
    // A peer keeps writing to an earlier process at this address, which only introduces the peer.
    peersByIncarnation.merge(
        sender.incarnation(),
        new Peer(sender, heartbeat, environment.monotonicMillis()),
        (previous, received) ->
            heartbeat.echoedIncarnation() == self.incarnation()
                    && previous.heartbeat().sendMillis() <= heartbeat.sendMillis()
                ? received
                : previous);
  }

  private void broadcast() {
    long nowMillis = environment.monotonicMillis();
    peersByIncarnation
        .values()
        .removeIf(peer -> nowMillis - peer.receiveMillis() > FORGET_TIMEOUT_MILLIS);
    Set<Member> recipients = new LinkedHashSet<>(follower.getState().getMembership().members());
    Member leader = follower.getState().getLeader();
    if (leader != null) {
      recipients.add(leader);
    }
    peersByIncarnation.values().forEach(peer -> recipients.add(peer.member()));
    for (Member recipient : recipients) {
      if (!isSelf(recipient)) {
        Peer peer = peersByIncarnation.get(recipient.incarnation());
        transport.send(
            recipient,
            new Heartbeat(
                nowMillis,
                recipient.incarnation(),
                peer == null ? Freshness.NEVER : peer.heartbeat().sendMillis(),
                canLead(self),
                stopping ? ServeProgress.NONE : serveProgress,
                stopping ? MergeProgress.NONE : mergeProgress));
      }
    }
  }
}
