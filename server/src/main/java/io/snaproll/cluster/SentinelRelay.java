package io.snaproll.cluster;

import io.snaproll.lake.LakeState;
import io.snaproll.lake.Member;
import io.snaproll.store.BoundStore;
import java.util.List;
import java.util.function.Supplier;

/**
 * Passes the leader's sentinels to the core and down the relays, so that a node notices a clone
 * that has its own last sentinel; see {@link BoundStore#requireSentinel}. A leader ignores the
 * announcements of a predecessor, which may run on a clone, and its next one replaces them on the
 * other nodes. Only an admitted peer can announce a sentinel. Thread-safe.
 */
final class SentinelRelay {
  /** The writer of {@code key} led as of {@code snapshotId}. */
  record SentinelWritten(String key, long snapshotId) implements Message {}

  private final Transport transport;
  private final RelayLinks links;

  SentinelRelay(Transport transport, RelayLinks links) {
    this.transport = transport;
    this.links = links;
  }

  void start(BoundStore store, Peers peers, Member self, Supplier<LakeState> stateSupplier) {
    transport.register(
        SentinelWritten.class,
        Runnable::run,
        (_, message) -> {
          LakeState state = stateSupplier.get();
          boolean isFromPredecessor =
              self.equals(state.getLeader()) && message.snapshotId() <= state.getLatest().id();
          if (!isFromPredecessor && store.requireSentinel(message.key())) {
            sendToAll(links.listSubscribers(), message);
          }
        });
    store.setSentinelListener(
        key -> {
          LakeState state = stateSupplier.get();
          if (self.equals(state.getLeader())) {
            SentinelWritten message = new SentinelWritten(key, state.getLatest().id());
            sendToAll(
                peers.listCoreMembers().stream().filter(peer -> !peer.equals(self)).toList(),
                message);
            sendToAll(links.listSubscribers(), message);
          }
        });
  }

  private void sendToAll(List<Member> recipients, SentinelWritten message) {
    recipients.forEach(recipient -> transport.send(recipient, message));
  }
}
