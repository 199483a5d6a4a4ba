package io.snaproll.acceptance.workload;

import static com.google.common.base.Preconditions.checkState;
import static io.snaproll.acceptance.harness.Waiting.getMonotonicMillis;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Deployment;
import io.snaproll.acceptance.harness.Endpoint;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import io.snaproll.acceptance.history.Operation;
import io.snaproll.acceptance.history.Operation.ReadAnswered;
import io.snaproll.acceptance.history.Read;
import io.snaproll.acceptance.history.Recorder;
import io.snaproll.acceptance.model.Event;
import io.snaproll.acceptance.model.Tile;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import tools.jackson.databind.JsonNode;

/** Sends writes and reads to a cluster and records both directions. Thread-safe. */
public final class RecordingClient {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);

  /** Below the 15 minutes for which the API remembers an idempotency key. */
  private static final Duration RESOLUTION_TIMEOUT = Duration.ofMinutes(10);

  /** A recorded write; it can be sent any number of times. */
  record Write(long requestId, byte[] body, int rowCount) {}

  /** The node that acknowledged a write, and the snapshot that it named. */
  record Acknowledgement(int nodeIndex, long snapshotId) {}

  private final Recorder recorder;
  private final List<? extends Endpoint> ingestNodes;
  private final AtomicLong nextRequestId = new AtomicLong();
  private final AtomicLong highestAcknowledgedSnapshotId = new AtomicLong();
  private volatile boolean isAborted;

  RecordingClient(Deployment deployment, Recorder recorder) {
    this.recorder = recorder;
    ingestNodes = deployment.getNodes("ingest");
  }

  public void recordOperation(Operation operation) {
    recorder.recordOperation(operation);
  }

  public long getHighestAcknowledgedSnapshotId() {
    return highestAcknowledgedSnapshotId.get();
  }

  /** Commits {@code events} and returns their snapshot. */
  public long commitEvents(List<Event> events) {
    return resolveWrite(recordWrite(events), 0).snapshotId;
  }

  Write recordWrite(List<Event> events) {
    byte[] body = Event.formatJsonLines(events).getBytes(UTF_8);
    long requestId = nextRequestId.incrementAndGet();
    recorder.recordOperation(new Operation.WriteSent(requestId, events));
    return new Write(requestId, body, events.size());
  }

  /**
   * Sends {@code write} to one ingest node after another, from {@code firstNodeIndex} on and under
   * one idempotency key, until its outcome is known.
   */
  Acknowledgement resolveWrite(Write write, int firstNodeIndex) {
    Map<String, String> headers =
        Map.of(
            "Content-Type", ApiClient.JSON_LINES, "Idempotency-Key", "request-" + write.requestId);
    Duration timeout = Duration.ofMillis(3_000L + write.rowCount / 2);
    long deadlineMillis = getMonotonicMillis() + RESOLUTION_TIMEOUT.toMillis();
    for (int attempt = firstNodeIndex; ; attempt++) {
      int nodeIndex = attempt % ingestNodes.size();
      Endpoint node = ingestNodes.get(nodeIndex);
      Response response =
          node.getClient()
              .sendRequest(
                  "POST", "/v1/events", BodyPublishers.ofByteArray(write.body), headers, timeout);
      if (response.status() == 200) {
        long snapshotId = response.getSnapshotId();
        long rowCount = response.getField("row_count").longValue();
        recorder.recordOperation(
            new Operation.WriteAcknowledged(write.requestId, snapshotId, rowCount));
        highestAcknowledgedSnapshotId.accumulateAndGet(snapshotId, Math::max);
        return new Acknowledgement(nodeIndex, snapshotId);
      }
      boolean isUnknown = Response.isRetryable(response.status()) || response.status() >= 500;
      if (!isUnknown || isAborted || getMonotonicMillis() > deadlineMillis) {
        throw new IllegalStateException(
            "write %d failed on node=%s: %s".formatted(write.requestId, node.getId(), response));
      }
      Waiting.sleepMillis(50);
    }
  }

  /** Sends one read. Several tiles form a page. */
  public Optional<ReadAnswered> readTiles(Endpoint node, List<Tile> tiles, Read.Selector selector) {
    Read read = new Read(node.getId(), getMonotonicMillis(), tiles, selector);
    Response response = sendRead(node.getClient(), read);
    if (response.status() != 200) {
      recorder.recordOperation(new Operation.ReadRefused(read, response.status(), response.body()));
      return Optional.empty();
    }
    JsonNode json = response.parseJson();
    List<JsonNode> results =
        tiles.size() == 1 ? List.of(json) : json.required("results").valueStream().toList();
    ReadAnswered answer =
        new ReadAnswered(
            read,
            json.required("snapshot_id").longValue(),
            Instant.parse(json.required("committed_at").stringValue()),
            json.required("staleness_ms").longValue(),
            results.stream().map(result -> result.required("rows").toString()).toList());
    recorder.recordOperation(answer);
    checkState(
        response.getHeader("Snapshot-Id").equals(Long.toString(answer.snapshotId())),
        "%s: the Snapshot-Id header differs from snapshot_id=%s",
        read,
        answer.snapshotId());
    return Optional.of(answer);
  }

  /** Repeats a read until it is answered. */
  public void waitUntilAnswered(Endpoint node, Tile tile, Read.Selector selector) {
    Waiting.waitUntil(
        "node=%s answers %.100s with %s".formatted(node.getId(), tile.formatQuery(), selector),
        () -> readTiles(node, List.of(tile), selector).isPresent());
  }

  /** Makes every retry loop end. */
  void abortRetries() {
    isAborted = true;
  }

  boolean isAborted() {
    return isAborted;
  }

  private static Response sendRead(ApiClient client, Read read) {
    if (read.tiles().size() > 1) {
      String queries =
          read.tiles().stream().map(Tile::formatQuery).collect(joining("\",\"", "[\"", "\"]"));
      String field =
          switch (read.selector()) {
            case Read.AtLeast(long minSnapshotId) -> "\"min_snapshot\":" + minSnapshotId;
            case Read.Exactly exactly -> "\"snapshot\":" + exactly.snapshotId();
          };
      String json = "{%s,\"queries\":%s}".formatted(field, queries);
      return client.sendJson("POST", "/v1/queries", json, READ_TIMEOUT);
    }
    String parameter =
        switch (read.selector()) {
          case Read.AtLeast(long minSnapshotId) ->
              minSnapshotId == 0 ? "" : "&min_snapshot=" + minSnapshotId;
          case Read.Exactly exactly -> "&" + exactly.parameter();
        };
    String path = "/v1/rollups/" + read.tiles().getFirst().formatQuery() + parameter;
    return client.sendJson("GET", path, "", READ_TIMEOUT);
  }
}
