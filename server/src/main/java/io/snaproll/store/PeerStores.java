package io.snaproll.store;

import java.util.concurrent.CompletableFuture;

/** The stores of the processes that have shared this one's store. Thread-safe. */
public interface PeerStores {
  enum Presence {
    FOUND,
    MISSING,
    /** No peer lacks the object, but there is none, or one that could tell did not answer. */
    UNKNOWN
  }

  /** For a process without peers. */
  PeerStores NONE =
      new PeerStores() {
        @Override
        public boolean isEmpty() {
          return true;
        }

        @Override
        public CompletableFuture<Presence> findSentinel(String key) {
          return CompletableFuture.completedFuture(Presence.UNKNOWN);
        }
      };

  boolean isEmpty();

  /** Has the peers call {@link BoundStore#findPeerSentinel}. Completes within a few seconds. */
  CompletableFuture<Presence> findSentinel(String key);
}
