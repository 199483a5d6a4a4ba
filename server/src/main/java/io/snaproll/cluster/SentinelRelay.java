package io.snaproll.cluster;

import io.snaproll.lake.Member;
import io.snaproll.store.BoundStore;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Passes the leader's sentinels to the core and down the relays, so that the cluster pays for one
 * write a second instead of one for each node. A node that receives none writes its own; see {@link
 * BoundStore}. Only a peer that shares the store can announce one. Thread-safe.
 */
final class SentinelRelay {
  record SentinelWritten(String key) implements Message {}

  private final Transport transport;
  private final RelayLinks links;

  SentinelRelay(Transport transport, RelayLinks links) {
    this.transport = transport;
    this.links = links;
  }

  void start(BoundStore store, Peers peers, Member self, BooleanSupplier isLeader) {
    transport.register(
        SentinelWritten.class,
        Runnable::run,
        (_, message) -> {
          if (store.adoptSentinel(message.key())) {
            sendKey(links.listSubscribers(), message.key());
          }
        });
    store.setSentinelListener(
        key -> {
          if (isLeader.getAsBoolean()) {
            sendKey(
                peers.listCoreMembers().stream().filter(peer -> !peer.equals(self)).toList(), key);
            sendKey(links.listSubscribers(), key);
          }
        });
  }

  private void sendKey(List<Member> recipients, String key) {
    recipients.forEach(recipient -> transport.send(recipient, new SentinelWritten(key)));
  }
}
