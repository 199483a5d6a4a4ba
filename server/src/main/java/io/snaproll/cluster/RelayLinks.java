package io.snaproll.cluster;

import io.snaproll.cluster.UpstreamSelector.Choice;
import io.snaproll.lake.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * This node's edges in the {@link Topology}'s trees: the upstream that feeds it, and the readers
 * that it feeds. A subscription is a lease that each heartbeat renews, so no node waits for a
 * subscriber or needs to learn of its end. {@link Peers} writes; any thread reads.
 */
public final class RelayLinks {
  /** What the sender of a heartbeat asks of the recipient. */
  enum Interest {
    NONE,
    HEARTBEATS,
    SUBSCRIPTION
  }

  private record Lease(Member holder, Interest interest, long receiveMillis) {}

  private final Map<Long, Lease> leasesByIncarnation = new ConcurrentHashMap<>();
  private volatile Choice choice = Choice.NONE;

  RelayLinks() {}

  /** Returns the source of this reader's log entries, or null on a node of the core. */
  public @Nullable Member findUpstream() {
    return choice.upstream();
  }

  /** Returns the upstream if that is another reader. */
  public @Nullable Member findRelay() {
    Choice current = choice;
    return current.isRelay() ? current.upstream() : null;
  }

  public List<Member> listSubscribers() {
    return leasesByIncarnation.values().stream()
        .filter(lease -> lease.interest() == Interest.SUBSCRIPTION)
        .map(Lease::holder)
        .toList();
  }

  boolean isFedByCore() {
    Choice current = choice;
    return current.upstream() != null && !current.isRelay();
  }

  void setChoice(Choice newChoice) {
    choice = newChoice;
  }

  Interest getInterestIn(Member member) {
    Choice current = choice;
    if (member.equals(current.upstream())) {
      return Interest.SUBSCRIPTION;
    }
    return current.probes().contains(member) ? Interest.HEARTBEATS : Interest.NONE;
  }

  boolean isLinked(Member member) {
    return leasesByIncarnation.containsKey(member.incarnation())
        || getInterestIn(member) != Interest.NONE;
  }

  /** The result may repeat a member. */
  List<Member> listLinked() {
    Choice current = choice;
    List<Member> members = new ArrayList<>(current.probes());
    if (current.upstream() != null) {
      members.add(current.upstream());
    }
    leasesByIncarnation.values().forEach(lease -> members.add(lease.holder()));
    return members;
  }

  void recordInterest(Member sender, Interest interest, long nowMillis) {
    if (interest == Interest.NONE) {
      leasesByIncarnation.remove(sender.incarnation());
    } else {
      leasesByIncarnation.put(sender.incarnation(), new Lease(sender, interest, nowMillis));
    }
  }

  void expireLeases(long nowMillis) {
    leasesByIncarnation
        .values()
        .removeIf(lease -> nowMillis - lease.receiveMillis() > Peers.LIVENESS_TIMEOUT_MILLIS);
  }
}
