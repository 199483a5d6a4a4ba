package io.snaproll.cluster;

import io.snaproll.lake.Member;
import io.snaproll.runtime.Environment;
import io.snaproll.store.BoundStore;
import io.snaproll.store.PeerStores;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Asks the peers whether their store has a sentinel that this process has just written.
 *
 * <p>A peer whose own renewals have no gap is on the original store, so it suffices that it finds
 * the sentinel. The others may have moved to the same clone, so all of them must. The timeout is
 * counted in requests, which a second pause of this process does not shorten. State belongs to the
 * executor.
 */
final class SentinelChallenges implements PeerStores {
  static final long RESEND_INTERVAL_MILLIS = 300;
  static final int MAX_SEND_COUNT = 10;

  /** The two processes may be on different stores, and a peer may have restarted. */
  record FindSentinel(String key) implements Message {
    @Override
    public boolean requiresSameStore() {
      return false;
    }
  }

  record SentinelResult(String key, boolean found, boolean hasGap) implements Message {
    @Override
    public boolean requiresSameStore() {
      return false;
    }
  }

  private static final class Challenge {
    final CompletableFuture<Presence> result = new CompletableFuture<>();
    final Map<String, Member> silentPeersByNodeId = new HashMap<>();
    Presence presence = Presence.UNKNOWN;
  }

  private final Environment environment;
  private final Transport transport;
  private final Supplier<List<Member>> admittedPeers;
  private final Predicate<Member> isOnOlderCopy;
  private final Function<String, CompletableFuture<BoundStore.Lookup>> ownStore;
  private final Executor executor;
  private final Set<String> runningLookupKeys = new HashSet<>();
  private final Map<String, Challenge> challengesByKey = new HashMap<>();

  /**
   * @param isOnOlderCopy whether a process is known to lack what this one wrote at its start
   * @param ownStore answers the peers; see {@link BoundStore#findPeerSentinel}
   */
  SentinelChallenges(
      Environment environment,
      Transport transport,
      Supplier<List<Member>> admittedPeers,
      Predicate<Member> isOnOlderCopy,
      Function<String, CompletableFuture<BoundStore.Lookup>> ownStore) {
    this.environment = environment;
    this.transport = transport;
    this.admittedPeers = admittedPeers;
    this.isOnOlderCopy = isOnOlderCopy;
    this.ownStore = ownStore;
    executor = environment.createExecutor("sentinel-challenge", 1);
    transport.register(SentinelResult.class, executor, this::recordResult);
    transport.register(
        FindSentinel.class, executor, (sender, request) -> answerPeer(sender, request.key()));
  }

  @Override
  public boolean isEmpty() {
    return admittedPeers.get().isEmpty();
  }

  @Override
  public CompletableFuture<Presence> findSentinel(String key) {
    Challenge challenge = new Challenge();
    admittedPeers.get().forEach(peer -> challenge.silentPeersByNodeId.put(peer.nodeId(), peer));
    executor.execute(
        () -> {
          challengesByKey.put(key, challenge);
          sendRequests(key, 0);
        });
    return challenge.result;
  }

  /** A repeated request costs no further read while the first is running. */
  private void answerPeer(Member sender, String key) {
    if (runningLookupKeys.add(key)) {
      var _ =
          ownStore
              .apply(key)
              .thenAccept(
                  lookup ->
                      transport.send(
                          sender, new SentinelResult(key, lookup.found(), lookup.hasGap())))
              .whenCompleteAsync((_, _) -> runningLookupKeys.remove(key), executor);
    }
  }

  private void sendRequests(String key, int sendCount) {
    Challenge challenge = challengesByKey.get(key);
    if (challenge == null) {
      return;
    }
    if (sendCount == MAX_SEND_COUNT || challenge.silentPeersByNodeId.isEmpty()) {
      finishChallenge(key, challenge);
      return;
    }
    for (Member peer : challenge.silentPeersByNodeId.values()) {
      transport.send(peer, new FindSentinel(key));
    }
    environment.schedule(RESEND_INTERVAL_MILLIS, executor, () -> sendRequests(key, sendCount + 1));
  }

  private void recordResult(Member sender, SentinelResult result) {
    Challenge challenge = challengesByKey.get(result.key());
    if (challenge == null
        || isOnOlderCopy.test(sender)
        || challenge.silentPeersByNodeId.remove(sender.nodeId()) == null) {
      return;
    }
    if (challenge.presence != Presence.MISSING) {
      challenge.presence = result.found() ? Presence.FOUND : Presence.MISSING;
    }
    if (result.found() && !result.hasGap()) {
      challengesByKey.remove(result.key());
      challenge.result.complete(Presence.FOUND);
    } else if (challenge.silentPeersByNodeId.isEmpty()) {
      finishChallenge(result.key(), challenge);
    }
  }

  private void finishChallenge(String key, Challenge challenge) {
    challengesByKey.remove(key);
    boolean isFinal =
        challenge.presence == Presence.MISSING || challenge.silentPeersByNodeId.isEmpty();
    challenge.result.complete(isFinal ? challenge.presence : Presence.UNKNOWN);
  }
}
