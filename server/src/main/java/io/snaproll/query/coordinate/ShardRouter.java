package io.snaproll.query.coordinate;

import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Peers.ServeProgress;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a snapshot and replicas from the progress that the nodes have announced. The choice
 * affects only latency and freshness: each replica reads exactly the requested snapshot or refuses.
 */
final class ShardRouter {
  /** An announcement takes time, so a replica that seems this far behind may have the snapshot. */
  private static final long MAX_ANNOUNCEMENT_LAG = 2;

  private record Replica(Member member, ServeProgress progress, boolean preferred) {}

  /** The lowest {@code rank} is the best, and then the most shards and the lowest {@code load}. */
  record Candidate<T>(T node, BitSet shardIds, long[] rank, long[] load) {}

  private final Membership membership;
  private final Peers peers;
  private final String region;
  private final List<Replica> replicas = new ArrayList<>();

  /**
   * Captures the current progress; {@code rotation} spreads reads over equal replicas. Without
   * {@code needsPeers} it omits the peers if this node has every shard, so that the cost of a local
   * read does not grow with the cluster.
   */
  ShardRouter(
      Lake lake,
      LogFollower log,
      Peers peers,
      Member self,
      ShardLocator locator,
      int rotation,
      boolean needsPeers) {
    membership = log.getState().getMembership();
    this.peers = peers;
    region = self.region();
    ServeProgress own = peers.getServeProgress(self);
    long stalenessMillis = log.getStalenessMillis(own.snapshotId());
    replicas.add(new Replica(self, own, locator.prefersLocal(own.snapshotId(), stalenessMillis)));
    int shardCount = lake.config().shardCount();
    if (!needsPeers
        && replicas.getFirst().preferred()
        && BitSet.valueOf(own.shardIds()).cardinality() == shardCount) {
      return;
    }
    List<Member> members = membership.members();
    for (int i = 0; i < members.size(); i++) {
      Member member =
          peers.resolveProcess(members.get(Math.floorMod(rotation + i, members.size())));
      ServeProgress progress = peers.getServeProgress(member);
      if (progress.snapshotId() >= 0 && !member.equals(self)) {
        replicas.add(new Replica(member, progress, false));
      }
    }
  }

  boolean prefersLocal() {
    return replicas.getFirst().preferred() && replicas.getFirst().progress().snapshotId() >= 0;
  }

  /**
   * Like {@link #chooseSnapshotId}, but not ahead of a fresh node, so that its slices have the
   * snapshot and the session's next read need not wait here.
   */
  long chooseReadSnapshotId(BitSet shardIds) {
    long maxSnapshotId =
        prefersLocal() ? replicas.getFirst().progress().snapshotId() : Long.MAX_VALUE;
    return Math.min(maxSnapshotId, chooseSnapshotId(shardIds));
  }

  /** Returns the newest snapshot that all of {@code shardIds} have, or -1 if one is not served. */
  long chooseSnapshotId(BitSet shardIds) {
    long snapshotId = Long.MAX_VALUE;
    for (int id = shardIds.nextSetBit(0); id >= 0; id = shardIds.nextSetBit(id + 1)) {
      long newestId = -1;
      for (Replica replica : replicas) {
        if (replica.progress().hasShard(id)) {
          newestId = Math.max(newestId, replica.progress().snapshotId());
          if (replica.preferred()) {
            break;
          }
        }
      }
      snapshotId = Math.min(snapshotId, newestId);
    }
    return snapshotId;
  }

  /**
   * Assigns each shard to a node, using few nodes and those in {@code avoided} only where no other
   * serves the shard. Returns null if a shard is not served.
   */
  @Nullable Map<Member, BitSet> route(
      BitSet shardIds, long snapshotId, Set<Member> avoided, PeerLoad peerLoad) {
    boolean avoidsRelays = replicas.size() > 1 && !peers.hasPartitionedShards();
    List<Candidate<Member>> candidates = new ArrayList<>();
    for (Replica replica : replicas) {
      BitSet ids = BitSet.valueOf(replica.progress().shardIds());
      if (ids.intersects(shardIds)) {
        Member member = replica.member();
        long lag = Math.max(0, snapshotId - replica.progress().snapshotId());
        long[] rank = {
          avoided.contains(member) ? 1 : 0,
          replica.preferred() ? 0 : 1,
          membership.isDrained(member) ? 1 : 0,
          member.region().equals(region) ? 0 : 1,
          // Reads would delay a relay's feed, which makes its readers forward even more of them.
          avoidsRelays && peers.isRelay(member) ? 1 : 0,
          Math.max(lag, MAX_ANNOUNCEMENT_LAG)
        };
        long[] load = {lag, peerLoad.countPendingReads(member)};
        candidates.add(new Candidate<>(member, ids, rank, load));
      }
    }
    return coverShards(shardIds, candidates);
  }

  /**
   * Covers {@code shardIds} greedily, because each node costs two messages. It modifies {@code
   * candidates}.
   */
  static <T> @Nullable Map<T, BitSet> coverShards(BitSet shardIds, List<Candidate<T>> candidates) {
    Comparator<Candidate<T>> order =
        Comparator.<Candidate<T>, long[]>comparing(Candidate::rank, Arrays::compare)
            .thenComparingInt(candidate -> -candidate.shardIds().cardinality())
            .thenComparing(Candidate::load, Arrays::compare);
    Map<T, BitSet> shardIdsByNode = new LinkedHashMap<>();
    BitSet remainingIds = (BitSet) shardIds.clone();
    while (!remainingIds.isEmpty()) {
      candidates.forEach(candidate -> candidate.shardIds().and(remainingIds));
      candidates.removeIf(candidate -> candidate.shardIds().isEmpty());
      if (candidates.isEmpty()) {
        return null;
      }
      Candidate<T> best = Collections.min(candidates, order);
      candidates.remove(best);
      shardIdsByNode.put(best.node(), best.shardIds());
      remainingIds.andNot(best.shardIds());
    }
    return shardIdsByNode;
  }
}
