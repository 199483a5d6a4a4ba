package io.snaproll.bench;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** A pin and a tag on different snapshots, and the answers that they gave when they were new. */
final class RetainedAnswers {
  /** Longer than the default snapshot retention, so that only the pin and the tag hold them. */
  static final Duration MIN_AGE = Duration.ofSeconds(65);

  private static final List<String> QUERIES =
      List.of("group_by=day,currency", "group_by=seller_id,currency");

  private final Workload workload;
  private final ApiClient client;
  private final Map<String, List<?>> expectedRowsByTarget = new LinkedHashMap<>();
  private final long createdNanos;

  RetainedAnswers(Workload workload, ApiClient client) throws InterruptedException {
    this.client = client;
    this.workload = workload;
    JsonNode pin = client.callJson(0, "POST", "/v1/pins", "{\"ttl_seconds\":86400}");
    long pinnedSnapshotId = pin.required("snapshot_id").longValue();
    workload.monitor.requireWithin(
        MIN_AGE,
        "a snapshot after " + pinnedSnapshotId + " is acknowledged",
        () -> workload.events.getAcknowledgedSnapshotId() > pinnedSnapshotId);
    String tagBody = "{\"snapshot_id\":" + workload.events.getAcknowledgedSnapshotId() + "}";
    client.callJson(0, "PUT", "/v1/tags/drill", tagBody);
    createdNanos = System.nanoTime();
    for (String selector : List.of("snapshot=" + pinnedSnapshotId, "tag=drill")) {
      for (String query : QUERIES) {
        String target =
            "/v1/rollups/%s?format=csv&%s&%s".formatted(Tile.VIEW_NAME, query, selector);
        expectedRowsByTarget.put(target, readRows(0, target));
      }
    }
  }

  void awaitRetentionExpiry() throws InterruptedException {
    workload.monitor.sleep(MIN_AGE.minusNanos(System.nanoTime() - createdNanos));
  }

  /** Fails the run if an answer on any node has changed. */
  void requireUnchanged() throws InterruptedException {
    for (int nodeIndex = 0; nodeIndex < client.getNodeUrls().size(); nodeIndex++) {
      for (var entry : expectedRowsByTarget.entrySet()) {
        AnswerChecker.requireEqualRows(
            entry.getKey(), entry.getValue(), readRows(nodeIndex, entry.getKey()));
      }
    }
  }

  private List<String> readRows(int nodeIndex, String target) throws InterruptedException {
    return client.query(nodeIndex, target, -1).body().lines().toList();
  }
}
