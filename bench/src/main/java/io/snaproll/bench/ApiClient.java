package io.snaproll.bench;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Blocking calls to the cluster, for everything but the tile load. After a 429, a 5xx, a timeout or
 * a broken connection, the same request goes to the next node. Thread-safe.
 */
final class ApiClient implements AutoCloseable {
  static final JsonMapper JSON =
      JsonMapper.builder().enable(DeserializationFeature.USE_LONG_FOR_INTS).build();

  /** How long one request is retried. A run that measures a long outage needs more. */
  static final Duration RETRY_TIMEOUT =
      Duration.ofSeconds(Long.getLong("snaproll.bench.retry-seconds", 120));

  static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(15);
  private static final long MAX_BACKOFF_MILLIS = 500;

  /**
   * A successful reply, and the number of attempts that failed before it. {@code snapshotId} is -1
   * if it names none.
   */
  record Reply(long snapshotId, String body, int retryCount) {}

  private final List<URI> nodeUrls;
  private final @Nullable String token;
  private final HttpClient httpClient;
  private final Map<Integer, Long> responseCountsByStatus = new ConcurrentHashMap<>();
  private volatile List<URI> activeUrls;

  ApiClient(List<URI> nodeUrls) {
    this(nodeUrls, Credentials.NONE);
  }

  ApiClient(List<URI> nodeUrls, Credentials credentials) {
    token = credentials.token();
    httpClient =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(2))
            .sslContext(credentials.jdkContext())
            .build();
    this.nodeUrls = nodeUrls;
    activeUrls = nodeUrls;
  }

  List<URI> getNodeUrls() {
    return nodeUrls;
  }

  /** Sends later attempts only to these nodes. */
  void setActiveNodes(List<Integer> nodeIndexes) {
    setActiveUrls(nodeIndexes.stream().map(nodeUrls::get).toList());
  }

  /** Sends later attempts to {@code urls}, except those that name exactly one node. */
  void setActiveUrls(List<URI> urls) {
    activeUrls = urls;
  }

  /** The number of attempts so far that got {@code status}. */
  long getResponseCount(int status) {
    return responseCountsByStatus.getOrDefault(status, 0L);
  }

  boolean areAllNodesReady() {
    return IntStream.range(0, nodeUrls.size()).allMatch(this::isNodeReady);
  }

  boolean isNodeReady(int nodeIndex) {
    return isAnswered(nodeIndex, "/health/ready");
  }

  /** Whether one attempt on exactly this node gets 200. */
  boolean isAnswered(int nodeIndex, String target) {
    return tryGet(nodeIndex, target) != null;
  }

  /** Returns the body of one attempt on exactly this node, or null unless it gets 200. */
  @Nullable String tryGet(int nodeIndex, String target) {
    HttpRequest request = createRequest().uri(nodeUrls.get(nodeIndex).resolve(target)).build();
    return httpClient
        .sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .handle((response, _) -> Optional.ofNullable(response))
        .join()
        .filter(response -> response.statusCode() == 200)
        .map(HttpResponse::body)
        .orElse(null);
  }

  /** Sends a JSON {@code body}, which may be empty, and parses the reply. */
  JsonNode callJson(long nodeIndex, String method, String target, String body)
      throws InterruptedException {
    HttpRequest.Builder request =
        createRequest()
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    return JSON.readTree(send(nodeIndex, target, request).body());
  }

  /** Runs a query, first on node {@code nodeIndex} modulo the node count. */
  Reply query(long nodeIndex, String target, long minSnapshotId) throws InterruptedException {
    String sessionTarget = minSnapshotId < 0 ? target : target + "&min_snapshot=" + minSnapshotId;
    Reply reply = send(nodeIndex, sessionTarget, createRequest());
    if (reply.snapshotId() < minSnapshotId) {
      throw new RunFailedException(
          "%s was answered at snapshot %d".formatted(sessionTarget, reply.snapshotId()));
    }
    return reply;
  }

  /** Streams one response without keeping it, and returns its length. Nothing is retried. */
  long countBytes(int nodeIndex, String target) throws InterruptedException {
    URI url = nodeUrls.get(nodeIndex % nodeUrls.size()).resolve(target);
    try {
      HttpResponse<InputStream> response =
          httpClient.send(
              createRequest().uri(url).build(), HttpResponse.BodyHandlers.ofInputStream());
      try (InputStream body = response.body()) {
        if (response.statusCode() != 200) {
          throw new RunFailedException(url + " failed with status " + response.statusCode());
        }
        return body.transferTo(OutputStream.nullOutputStream());
      }
    } catch (IOException e) {
      throw new RunFailedException(url + " failed with " + e);
    }
  }

  /** Discards the response, and returns its status, or 0 after a timeout or a lost connection. */
  int sendOnce(String method, String target, String body) throws InterruptedException {
    HttpRequest request =
        createRequest()
            .uri(nodeUrls.getFirst().resolve(target))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    try {
      return httpClient.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    } catch (IOException _) {
      return 0;
    }
  }

  /** Commits JSON Lines, first through node {@code nodeIndex} modulo the node count. */
  Reply postEvents(long nodeIndex, String idempotencyKey, byte[] body) throws InterruptedException {
    return send(
        nodeIndex,
        "/v1/events",
        createRequest()
            .header("Content-Type", "application/x-ndjson")
            .header("Idempotency-Key", idempotencyKey)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body)));
  }

  private HttpRequest.Builder createRequest() {
    HttpRequest.Builder request = HttpRequest.newBuilder().timeout(ATTEMPT_TIMEOUT);
    return token == null ? request : request.header("Authorization", "Bearer " + token);
  }

  private Reply send(long nodeIndex, String target, HttpRequest.Builder request)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    for (int retryCount = 0; ; retryCount++) {
      List<URI> urls = activeUrls;
      URI url = urls.get(Math.floorMod(nodeIndex + retryCount, urls.size())).resolve(target);
      String problem;
      boolean isRetryable = true;
      try {
        HttpResponse<String> response =
            httpClient.send(request.uri(url).build(), HttpResponse.BodyHandlers.ofString());
        int status = response.statusCode();
        responseCountsByStatus.merge(status, 1L, Long::sum);
        if (status == 200 || status == 201) {
          return new Reply(readSnapshotId(response), response.body(), retryCount);
        }
        problem = "status " + status + ": " + response.body();
        isRetryable = status == 429 || status >= 500;
      } catch (IOException e) {
        problem = e.toString();
      }
      if (!isRetryable || System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos()) {
        throw new RunFailedException(
            "%s failed on attempt %d with %s".formatted(url, retryCount + 1, problem));
      }
      Thread.sleep(Math.min(MAX_BACKOFF_MILLIS, 20L * (retryCount + 1)));
    }
  }

  private static long readSnapshotId(HttpResponse<String> response) {
    return response
        .headers()
        .firstValueAsLong("Snapshot-Id")
        .orElseGet(() -> JSON.readTree(response.body()).path("snapshot_id").asLong(-1));
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }
}
