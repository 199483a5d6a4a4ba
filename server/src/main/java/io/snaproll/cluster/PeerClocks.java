package io.snaproll.cluster;

import io.snaproll.lake.CommitTimes;
import io.snaproll.lake.Member;
import io.snaproll.lake.Snapshot;
import io.snaproll.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * The neighbors' clocks, as offsets from this node's monotonic clock. A new node asks all of them,
 * and later one at a time. A reading outlives its node, so a survivor with a wrong clock stays
 * outvoted during a failure, unless the log has overruled it: replacements of one wrong node must
 * not add up to a majority. The log executor owns it.
 */
final class PeerClocks {
  private static final long TICK_MILLIS = 100;
  private static final int TICKS_PER_REQUEST = 5;
  private static final int STARTUP_TICKS = 20;
  private static final long READING_LIFETIME_MILLIS = Duration.ofMinutes(15).toMillis();

  record ReadClock(long incarnation, long sendMillis) implements Message {}

  record ClockReply(ReadClock request, long timeMillis) implements Message {}

  private record Reading(Member member, long offsetMillis, long receiveMillis, long snapshotId) {}

  private final Environment environment;
  private final Transport transport;
  private final Member self;
  private final Peers peerStates;
  private final LogFollower follower;
  private final Map<String, Reading> readingsByNodeId = new HashMap<>();
  private long tickCount;

  PeerClocks(
      Environment environment,
      Transport transport,
      Member self,
      Peers peerStates,
      LogFollower follower) {
    this.environment = environment;
    this.transport = transport;
    this.self = self;
    this.peerStates = peerStates;
    this.follower = follower;
  }

  void start(Executor logExecutor, LongSupplier ownClock) {
    transport.register(
        ReadClock.class,
        logExecutor,
        (sender, request) -> transport.send(sender, new ClockReply(request, ownClock.getAsLong())));
    transport.register(ClockReply.class, logExecutor, this::recordReply);
    environment.repeat(TICK_MILLIS, logExecutor, this::sendRequests);
  }

  /** Returns whether a new node should wait for the clocks of a majority before it leads. */
  boolean isAwaitingMajority() {
    return tickCount < STARTUP_TICKS && 2 * (readingsByNodeId.size() + 1) <= listPeers().size() + 1;
  }

  /** Returns a new list of the peers' times at {@code monotonicMillis}. */
  List<Long> listTimes(long monotonicMillis) {
    List<Long> times = new ArrayList<>();
    readingsByNodeId
        .values()
        .forEach(reading -> times.add(monotonicMillis + reading.offsetMillis()));
    return times;
  }

  private void sendRequests() {
    long nowMillis = environment.monotonicMillis();
    readingsByNodeId.values().removeIf(reading -> isObsolete(reading, nowMillis));
    List<Member> peers = listPeers();
    for (int index = 0; index < peers.size(); index++) {
      Member peer = peers.get(index);
      if (tickCount % ((long) peers.size() * TICKS_PER_REQUEST) == (long) index * TICKS_PER_REQUEST
          || (tickCount < STARTUP_TICKS && !readingsByNodeId.containsKey(peer.nodeId()))) {
        transport.send(peer, new ReadClock(self.incarnation(), nowMillis));
      }
    }
    tickCount++;
  }

  private boolean isObsolete(Reading reading, long nowMillis) {
    Snapshot latest = follower.getState().getLatest();
    long commitTimeMillis =
        CommitClock.continueCommitTime(latest, follower.toLogTimeMillis(nowMillis));
    return nowMillis - reading.receiveMillis() > READING_LIFETIME_MILLIS
        || (!peerStates.isLive(reading.member())
            && latest.id() > reading.snapshotId()
            && Math.abs(nowMillis + reading.offsetMillis() - commitTimeMillis)
                > CommitTimes.MAX_SLIP_MILLIS);
  }

  private void recordReply(Member sender, ClockReply reply) {
    long nowMillis = environment.monotonicMillis();
    long roundTripMillis = nowMillis - reply.request().sendMillis();
    if (reply.request().incarnation() == self.incarnation()
        && roundTripMillis <= StepFilter.TOLERANCE_MILLIS) {
      long offsetMillis = reply.timeMillis() + roundTripMillis / 2 - nowMillis;
      readingsByNodeId.put(
          sender.nodeId(),
          new Reading(sender, offsetMillis, nowMillis, follower.getState().getLatest().id()));
    }
  }

  private List<Member> listPeers() {
    return peerStates.listNeighbors().stream()
        .filter(member -> !member.nodeId().equals(self.nodeId()))
        .toList();
  }
}
