package io.snaproll.store;

import io.snaproll.store.PeerStores.Presence;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;

/**
 * Ends a gap in the renewals of the {@link Sentinels} with a challenge, which the peers look for in
 * their stores. If they lack it, the store is refused until they find a later one. If they are
 * silent, the gap ends too, because the process may be the last. Thread-safe; challenges run one at
 * a time, at the priority of the thread that created this object.
 */
final class RenewalGaps {
  /** The store did not accept the challenge. */
  static final class UnwritableStoreException extends IOException {
    private static final long serialVersionUID = 1;

    UnwritableStoreException(IOException cause) {
      super(cause.getMessage(), cause);
    }
  }

  private final Sentinels sentinels;
  private final StoreRequest<Boolean> identityCheck;
  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("store-challenge").daemon().factory());
  private volatile PeerStores peerStores = PeerStores.NONE;
  private volatile boolean isRefusedByPeers;
  private Future<Boolean> lastChallenge = CompletableFuture.completedFuture(true);

  RenewalGaps(Sentinels sentinels, StoreRequest<Boolean> identityCheck) {
    this.sentinels = sentinels;
    this.identityCheck = identityCheck;
    executor.prestartCoreThread();
  }

  void setPeerStores(PeerStores stores) {
    peerStores = stores;
  }

  boolean isRefusedByPeers() {
    return isRefusedByPeers;
  }

  /** The result is false on a copy. It may be that of a challenge that is already running. */
  Future<Boolean> closeGap() {
    return isRefusedByPeers || (sentinels.hasGap() && !peerStores.isEmpty())
        ? joinChallenge()
        : CompletableFuture.completedFuture(true);
  }

  private synchronized Future<Boolean> joinChallenge() {
    if (lastChallenge.isDone()) {
      lastChallenge = executor.submit(this::sendChallenge);
    }
    return lastChallenge;
  }

  private boolean sendChallenge() throws IOException {
    // A copy that is already recognizable may be a backup, and gets no write.
    if (!identityCheck.send()) {
      return false;
    }
    Sentinels.Own written;
    try {
      written = sentinels.writeChallenge();
    } catch (IOException e) {
      throw new UnwritableStoreException(e);
    }
    Future<Presence> answer = peerStores.findSentinel(Objects.requireNonNull(written.key()));
    Sentinels.Own challenge = identityCheck.send() ? sentinels.readBack(written) : null;
    if (challenge == null) {
      return false;
    }
    Presence presence = RequestThreads.awaitResult(answer);
    if (presence == Presence.FOUND) {
      sentinels.adoptChallenge(challenge);
      isRefusedByPeers = false;
    } else if (presence == Presence.MISSING) {
      isRefusedByPeers = true;
    } else if (!isRefusedByPeers) {
      sentinels.adoptUnansweredChallenge(challenge);
    }
    return !isRefusedByPeers;
  }
}
