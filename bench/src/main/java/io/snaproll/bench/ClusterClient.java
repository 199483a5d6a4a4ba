package io.snaproll.bench;

import java.time.Duration;
import java.util.List;
import java.util.UUID;

/** The benchmark's calls to a snaproll cluster, apart from the tile load. Thread-safe. */
final class ClusterClient implements EventSink, FinalStateCheck.Exporter, AutoCloseable {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);

  final ApiClient servingClient;
  final ApiClient ingestClient;

  private final String probeTarget;
  private final String idempotencyKeyPrefix = UUID.randomUUID() + "-";

  ClusterClient(ClusterEndpoints endpoints, String probeTarget) {
    servingClient = new ApiClient(endpoints.servingUrls(), endpoints.credentials());
    ingestClient =
        endpoints.ingestUrls().equals(endpoints.servingUrls())
            ? servingClient
            : new ApiClient(endpoints.ingestUrls(), endpoints.credentials());
    this.probeTarget = probeTarget;
  }

  void awaitReadiness(RunMonitor monitor) throws InterruptedException {
    for (ApiClient client : List.of(servingClient, ingestClient)) {
      monitor.requireWithin(
          READY_TIMEOUT, client.getNodeUrls() + " are ready", client::areAllNodesReady);
    }
  }

  /** The concurrent requests that load the history. */
  int getHistoryRequestCount() {
    return Math.min(16, 2 * ingestClient.getNodeUrls().size());
  }

  /** Requests go round-robin over the ingest nodes. */
  @Override
  public Request encodeEvents(EventEncoder encoder, long[] events) {
    byte[] body = encoder.encodeEvents(events);
    return requestId -> {
      ApiClient.Reply reply =
          ingestClient.postEvents(requestId, idempotencyKeyPrefix + requestId, body);
      return new Commit(reply.snapshotId(), reply.retryCount());
    };
  }

  /** Asks the node after the one that took the request. */
  @Override
  public void awaitVisibility(long requestId, long snapshotId) throws InterruptedException {
    servingClient.query(requestId + 1, probeTarget, snapshotId);
  }

  /**
   * The slices rotate over the nodes. The events have stopped, so later snapshots hold the same
   * groups, and a large export may outlast the retention of {@code slice.snapshotId()}.
   */
  @Override
  public List<String> exportSlice(FinalStateCheck.Slice slice) throws InterruptedException {
    String target = "/v1/rollups/" + slice.view().getName() + "?format=csv";
    if (slice.view().hasSellers()) {
      target += "&seller_id.gte=" + slice.minSellerId() + "&seller_id.lte=" + slice.maxSellerId();
    }
    String csv = servingClient.query(slice.index(), target, slice.snapshotId()).body();
    // No value contains a comma or a quote, so quoting is optional and carries no information.
    return csv.replace("\"", "").lines().toList();
  }

  @Override
  public int getConcurrency() {
    return Math.min(
        Runtime.getRuntime().availableProcessors(), 4 * servingClient.getNodeUrls().size());
  }

  @Override
  public void close() {
    servingClient.close();
    ingestClient.close();
  }
}
