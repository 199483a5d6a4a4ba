package io.snaproll.bench;

import java.util.UUID;

/** Commits events through the HTTP API, round-robin over the nodes. Thread-safe. */
final class HttpEventSink implements EventSink {
  private final ApiClient client;
  private final String probeTarget;
  private final String idempotencyKeyPrefix = UUID.randomUUID() + "-";

  HttpEventSink(ApiClient client, Marketplace marketplace) {
    this.client = client;
    probeTarget = Tile.formatProbeTarget(marketplace);
  }

  @Override
  public Request encodeEvents(Orders orders, long[] events) {
    byte[] body = orders.encodeEvents(events);
    return requestId -> {
      ApiClient.Reply reply = client.postEvents(requestId, idempotencyKeyPrefix + requestId, body);
      return new Commit(reply.snapshotId(), reply.retryCount());
    };
  }

  /** Asks the node after the one that took the request. */
  @Override
  public void awaitVisibility(long requestId, long snapshotId) throws InterruptedException {
    client.query(requestId + 1, probeTarget, snapshotId);
  }
}
