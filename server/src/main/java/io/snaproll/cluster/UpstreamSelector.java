package io.snaproll.cluster;

import io.snaproll.lake.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the node that feeds this reader. Each reader decides alone, from heartbeats with its
 * first two usable candidates, so a standby is connected before it is needed. The search widens
 * slowly and ends at the core, so that one failure does not send a whole region there. Durations
 * are counted in heartbeat ticks. The heartbeat executor owns it.
 */
final class UpstreamSelector {
  private static final int USABLE_CANDIDATE_COUNT = 2;
  private static final int TICKS_PER_ADDED_PROBE = 5;

  /** A relay that has failed or lagged is a last choice until it has been healthy for this long. */
  private static final int PENALTY_TICKS = 50;

  /** Once the core is reachable again, the relays get this long to reconnect. */
  private static final int RECONNECT_TICKS = 10;

  /** How well a node can feed a reader. */
  enum FeedState {
    HEALTHY,
    /** It lags, shuts down, or reaches only a part of the core. */
    DEGRADED,
    /** It responds, but has no path to a working core. */
    DISCONNECTED,
    UNRESPONSIVE;

    boolean isUsable() {
      return this == HEALTHY || this == DEGRADED;
    }
  }

  /**
   * The result of one tick.
   *
   * @param probes the candidates with which to exchange heartbeats
   */
  record Choice(@Nullable Member upstream, boolean isRelay, List<Member> probes) {
    static final Choice NONE = new Choice(null, false, List.of());
  }

  private final Function<Member, FeedState> states;
  private final UnaryOperator<Member> processResolver;
  private final Map<Member, Long> penaltyEndTicks = new HashMap<>();
  private long tickCount;
  private long searchTickCount;
  private long usableCoreTickCount;

  UpstreamSelector(Function<Member, FeedState> states, UnaryOperator<Member> processResolver) {
    this.states = states;
    this.processResolver = processResolver;
  }

  Choice chooseUpstream(Topology topology, @Nullable Member previous) {
    tickCount++;
    List<Member> relays = selectProbedRelays(topology.listRelayCandidates());
    boolean isSearching = countUsable(relays) < USABLE_CANDIDATE_COUNT;
    List<Member> core =
        isSearching && relays.size() < getProbeLimit()
            ? topology.listCore().stream().map(processResolver).toList()
            : List.of();
    searchTickCount =
        isSearching
            ? searchTickCount + 1
            : (long) (relays.size() - USABLE_CANDIDATE_COUNT) * TICKS_PER_ADDED_PROBE;
    usableCoreTickCount = countUsable(core) > 0 ? usableCoreTickCount + 1 : 0;
    updatePenalties(relays);

    List<Member> probes = new ArrayList<>(relays);
    probes.addAll(core);
    List<Member> retained =
        previous != null && (topology.isCore(previous) || topology.mayRelay(previous))
            ? List.of(previous)
            : List.of();
    boolean isRootCandidate = topology.listRelayCandidates().size() < Topology.ROOT_CANDIDATE_COUNT;
    Member upstream =
        findFirst(relays, this::isPreferred)
            .or(() -> findFirst(core, member -> isRootCandidate && isUsable(member)))
            // A standby has a penalty if it was fed by the relay that is now degraded.
            .or(() -> findFirst(retained, member -> !topology.isCore(member) && isHealthy(member)))
            .or(() -> findFirst(relays, this::isHealthy))
            .or(() -> findFirst(retained, member -> !topology.isCore(member) && isUsable(member)))
            .or(() -> findFirst(relays, this::isUsable))
            .or(() -> findFirst(core, m -> usableCoreTickCount > RECONNECT_TICKS && isUsable(m)))
            .or(() -> findFirst(probes, member -> states.apply(member) != FeedState.UNRESPONSIVE))
            .or(() -> retained.stream().findFirst())
            .or(() -> probes.stream().findFirst())
            .orElse(null);
    return new Choice(upstream, upstream != null && topology.mayRelay(upstream), probes);
  }

  private long getProbeLimit() {
    return USABLE_CANDIDATE_COUNT + searchTickCount / TICKS_PER_ADDED_PROBE;
  }

  private List<Member> selectProbedRelays(List<Member> candidates) {
    List<Member> relays = new ArrayList<>();
    for (Member candidate : candidates) {
      if (relays.size() < getProbeLimit() && countUsable(relays) < USABLE_CANDIDATE_COUNT) {
        relays.add(processResolver.apply(candidate));
      }
    }
    return relays;
  }

  /** A relay has an entry once it has been healthy, so its first restore carries no penalty. */
  private void updatePenalties(List<Member> relays) {
    penaltyEndTicks.keySet().retainAll(relays);
    for (Member relay : relays) {
      FeedState state = states.apply(relay);
      if (state == FeedState.HEALTHY) {
        penaltyEndTicks.putIfAbsent(relay, tickCount);
      } else if (penaltyEndTicks.containsKey(relay)) {
        penaltyEndTicks.put(relay, tickCount + PENALTY_TICKS);
      }
    }
  }

  private boolean isPreferred(Member relay) {
    return penaltyEndTicks.getOrDefault(relay, Long.MAX_VALUE) <= tickCount;
  }

  private boolean isHealthy(Member member) {
    return states.apply(member) == FeedState.HEALTHY;
  }

  private boolean isUsable(Member member) {
    return states.apply(member).isUsable();
  }

  private long countUsable(List<Member> members) {
    return members.stream().filter(this::isUsable).count();
  }

  private static Optional<Member> findFirst(List<Member> members, Predicate<Member> condition) {
    return members.stream().filter(condition).findFirst();
  }
}
