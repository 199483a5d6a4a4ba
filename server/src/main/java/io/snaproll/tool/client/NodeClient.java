package io.snaproll.tool.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Ascii;
import com.google.common.net.UrlEscapers;
import io.snaproll.access.ClientCredentials;
import io.snaproll.common.Json;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;

/**
 * A blocking, thread-safe client of one node's HTTP API. A request that the node refuses with 429
 * or 503 is repeated for a while; any other failure is an IOException that names the request.
 */
public final class NodeClient {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

  /** Bounds the wait for an export whose connection was lost without a reset. */
  private static final Duration EXPORT_TIMEOUT = Duration.ofHours(6);

  private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_ERROR_LENGTH = 400;

  /** The reply to {@code GET /v1/status}. */
  public record Status(
      String lakeId,
      String nodeId,
      @Nullable String leaderId,
      int featureLevel,
      long committedSnapshotId,
      @Nullable Long visibleSnapshotId,
      List<Node> nodes,
      List<String> missingNodeIds,
      List<JsonNode> stoppedKafkaPartitions,
      List<Shard> shards) {
    /** Returns the number of shards on the node that replied. */
    public long countOwnShards() {
      return shards.stream().filter(shard -> shard.nodeId.equals(nodeId)).count();
    }

    /** A member of the cluster. */
    public record Node(
        String nodeId,
        String url,
        List<String> roles,
        boolean live,
        boolean drained,
        int maxFeatureLevel) {}

    /** One replica of a shard. */
    public record Shard(String nodeId, long snapshotId) {}
  }

  /** The reply to {@code /v1/nodes/ID/drain}. */
  public record Drain(
      boolean complete, int pendingBucketCount, int pendingShardCount, boolean leads) {}

  /** The reply to {@code /v1/schema}. */
  public record SchemaState(
      int version,
      List<ViewState> views,
      List<CheckState> checks,
      List<String> sellerViews,
      List<Change> changes,
      List<String> warnings) {
    /** {@code schemaVersion} is the version that started a validation which runs or has failed. */
    public record CheckState(
        String table,
        String name,
        String state,
        @Nullable Integer schemaVersion,
        int backfillPercent,
        @Nullable String failure) {}

    /** Returns the views, and after each its replacement. */
    public List<ViewState> listViewsAndReplacements() {
      return views.stream()
          .flatMap(view -> Stream.concat(Stream.of(view), Stream.ofNullable(view.replacement())))
          .toList();
    }

    /** {@code schemaVersion} is the version that created the view. */
    public record ViewState(
        String name,
        int schemaVersion,
        String state,
        int backfillPercent,
        @Nullable Long backfillRemainingMs,
        @Nullable Long firstSnapshotId,
        @Nullable String failure,
        @Nullable ViewState replacement) {}

    /** The DDL that leads to {@code version}. */
    public record Change(int version, long snapshotId, String ddl) {
      /** The cluster describes its own changes in a comment. */
      boolean hasStatement() {
        return !ddl.lines().allMatch(line -> line.startsWith("--"));
      }
    }
  }

  /** A 409 response, with which a node refuses a read that covers an overflow or a failed join. */
  public static final class ConflictException extends IOException {
    private static final long serialVersionUID = 1;

    public ConflictException(String message) {
      super(message);
    }
  }

  /** A 422 response, with which a node refuses an export that does not fit its memory. */
  public static final class UnprocessableException extends IOException {
    private static final long serialVersionUID = 1;

    public UnprocessableException(String message) {
      super(message);
    }
  }

  private final URI url;
  private final ClientCredentials credentials;
  private final HttpClient http;
  private final Duration idleTimeout;
  private final Duration exportTimeout;

  /** Creates a client of {@code url}, which has no trailing slash. */
  public NodeClient(URI url, ClientCredentials credentials) {
    this(url, credentials, IDLE_TIMEOUT, EXPORT_TIMEOUT);
  }

  NodeClient(URI url, ClientCredentials credentials, Duration idleTimeout, Duration exportTimeout) {
    this.idleTimeout = idleTimeout;
    this.exportTimeout = exportTimeout;
    this.url = url;
    this.credentials = credentials;
    http =
        credentials
            .configure(HttpClient.newBuilder())
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(10))
            .build();
  }

  public boolean isReady() throws InterruptedException {
    return checkHealth("/health/ready", READINESS_TIMEOUT);
  }

  private boolean checkHealth(String path, Duration timeout) throws InterruptedException {
    try {
      HttpRequest request = createRequest(path).timeout(timeout).build();
      return http.send(request, BodyHandlers.discarding()).statusCode() == 200;
    } catch (IOException e) {
      return false;
    }
  }

  public Status fetchStatus() throws IOException, InterruptedException {
    return callJson("GET", "/v1/status", Map.of(), Status.class);
  }

  /** Stores the outcome of a comparison in the cluster, for its status and metrics. */
  public void reportVerification(long snapshotId, long differenceCount)
      throws IOException, InterruptedException {
    var fields = Map.of("snapshot_id", snapshotId, "difference_count", differenceCount);
    call("POST", "/v1/verifications", fields);
  }

  public SchemaState fetchSchema() throws IOException, InterruptedException {
    return callJson("GET", "/v1/schema", Map.of(), SchemaState.class);
  }

  public List<String> fetchPlan(String viewName) throws IOException, InterruptedException {
    record Plan(List<String> lines) {}
    return callJson("GET", "/v1/plans/" + URLEncoder.encode(viewName, UTF_8), Map.of(), Plan.class)
        .lines();
  }

  /** {@code version} is that of the change, and {@code schema} may have later ones. */
  public record AppliedChange(int version, SchemaState schema) {}

  /**
   * Applies {@code ddl} once. It is sent again if only the cluster's own changes, such as the end
   * of a replacement, have taken its version.
   */
  public AppliedChange changeSchema(String ddl) throws IOException, InterruptedException {
    int baseVersion = fetchSchema().version();
    while (true) {
      try {
        Map<String, Object> request = Map.of("base_version", baseVersion, "ddl", ddl);
        return new AppliedChange(
            baseVersion + 1, callJson("POST", "/v1/schema", request, SchemaState.class));
      } catch (ConflictException e) {
        SchemaState schema = fetchSchema();
        if (schema.version() <= baseVersion
            || schema.changes().stream()
                .skip(baseVersion + 1L)
                .anyMatch(SchemaState.Change::hasStatement)) {
          throw e;
        }
        baseVersion = schema.version();
      }
    }
  }

  public Drain startDrain(String nodeId) throws IOException, InterruptedException {
    return callJson("PUT", formatDrainPath(nodeId), Map.of(), Drain.class);
  }

  public Drain fetchDrain(String nodeId) throws IOException, InterruptedException {
    return callJson("GET", formatDrainPath(nodeId), Map.of(), Drain.class);
  }

  private static String formatDrainPath(String nodeId) {
    return "/v1/nodes/" + UrlEscapers.urlPathSegmentEscaper().escape(nodeId) + "/drain";
  }

  /** Sends {@code fields}, if any, as a JSON object and parses the reply. */
  public <T> T callJson(String method, String path, Map<String, ?> fields, Class<T> replyType)
      throws IOException, InterruptedException {
    String reply = call(method, path, fields);
    try {
      return Json.MAPPER
          .readerFor(replyType)
          .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .readValue(reply);
    } catch (JacksonException e) {
      throw new IOException(
          "%s %s%s is not a snaproll reply: %s".formatted(method, url, path, abbreviate(reply)), e);
    }
  }

  public String call(String method, String path, Map<String, ?> fields)
      throws IOException, InterruptedException {
    HttpRequest.Builder request = createRequest(path).method(method, BodyPublishers.noBody());
    if (!fields.isEmpty()) {
      request
          .header("Content-Type", "application/json")
          .method(method, BodyPublishers.ofString(Json.MAPPER.writeValueAsString(fields)));
    }
    return sendWithRetries(request.build(), BodyHandlers.ofString(), () -> 0).body();
  }

  /** Starts one attempt at a request that has a short reply. */
  public CompletableFuture<HttpResponse<String>> startPost(
      String path, Map<String, String> headers, byte[] body) {
    HttpRequest.Builder request =
        createRequest(path).timeout(idleTimeout).POST(BodyPublishers.ofByteArray(body));
    headers.forEach(request::header);
    return http.sendAsync(request.build(), BodyHandlers.ofString());
  }

  /**
   * Writes a view at one snapshot to {@code target} as CSV. {@code filters} is appended to the
   * query string, and {@code groupBy} is null for the view's own rows. Returns only if the file is
   * whole.
   */
  public void downloadRollup(
      String viewName, @Nullable List<String> groupBy, long snapshotId, String filters, Path target)
      throws IOException, InterruptedException {
    String path =
        "/v1/rollups/%s?snapshot=%d&format=csv%s%s"
            .formatted(
                viewName,
                snapshotId,
                groupBy == null ? "" : "&group_by=" + String.join(",", groupBy),
                filters);
    BodyHandler<String> handler =
        head ->
            head.statusCode() == 200
                ? BodySubscribers.mapping(
                    BodySubscribers.ofFile(target, CREATE, WRITE, TRUNCATE_EXISTING), _ -> "")
                : BodySubscribers.ofString(UTF_8);
    String answeredId =
        sendWithRetries(
                createRequest(path).timeout(exportTimeout).build(),
                handler,
                target.toFile()::length)
            .headers()
            .firstValue("Snapshot-Id")
            .orElse("none");
    if (!answeredId.equals(Long.toString(snapshotId))) {
      throw new IOException(
          "GET %s%s was answered with Snapshot-Id %s".formatted(url, path, answeredId));
    }
  }

  private HttpRequest.Builder createRequest(String path) {
    return credentials.authorize(HttpRequest.newBuilder(URI.create(url + path)));
  }

  private HttpResponse<String> sendWithRetries(
      HttpRequest request, BodyHandler<String> handler, LongSupplier receivedBytes)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    while (true) {
      HttpResponse<String> response = send(request, handler, receivedBytes);
      int status = response.statusCode();
      if (status / 100 == 2) {
        return response;
      }
      if ((status != 429 && status != 503) || System.nanoTime() - deadlineNanos > 0) {
        String message =
            "%s %s returned %d: %s"
                .formatted(request.method(), request.uri(), status, describeError(response));
        throw switch (status) {
          case 409 -> new ConflictException(message);
          case 422 -> new UnprocessableException(message);
          default -> new IOException(message);
        };
      }
      Thread.sleep(RETRY_INTERVAL);
    }
  }

  /** The client's own timeout ends with the headers, so it would not detect a stalled body. */
  private HttpResponse<String> send(
      HttpRequest request, BodyHandler<String> handler, LongSupplier receivedBytes)
      throws IOException, InterruptedException {
    String prefix = request.method() + " " + request.uri() + " failed: ";
    // A node sends nothing until it has read all partitions of an export, each under a timeout.
    boolean isExport = request.uri().getPath().contains("/v1/rollups/");
    AtomicBoolean hasHead = new AtomicBoolean();
    Future<HttpResponse<String>> response =
        http.sendAsync(
            request,
            head -> {
              hasHead.set(true);
              return handler.apply(head);
            });
    try {
      while (true) {
        long byteCount = receivedBytes.getAsLong();
        boolean hadHead = hasHead.get();
        try {
          return response.get(idleTimeout.toSeconds(), TimeUnit.SECONDS);
        } catch (TimeoutException e) {
          boolean hasProgress = receivedBytes.getAsLong() != byteCount || hasHead.get() != hadHead;
          if (!hasProgress && !(isExport && !hadHead && checkHealth("/health/live", idleTimeout))) {
            throw new IOException(prefix + "no data for " + idleTimeout.toSeconds() + " s", e);
          }
        }
      }
    } catch (ExecutionException e) {
      throw new IOException(prefix + describeFailure(e.getCause()), e);
    } finally {
      response.cancel(true);
    }
  }

  public static String describeFailure(@Nullable Throwable cause) {
    if (cause instanceof SSLHandshakeException) {
      return cause.getMessage() + "; SNAPROLL_CA_FILE can name a private certificate authority";
    }
    return cause instanceof ConnectException ? "cannot connect" : String.valueOf(cause);
  }

  public static String describeError(HttpResponse<String> response) {
    try {
      return abbreviate(
          Json.MAPPER.readTree(response.body()).path("detail").asString(response.body()));
    } catch (JacksonException e) {
      return abbreviate(response.body());
    }
  }

  private static String abbreviate(String body) {
    return Ascii.truncate(body.strip().replaceAll("\\s+", " "), MAX_ERROR_LENGTH, "...");
  }

  @Override
  public String toString() {
    return url.toString();
  }
}
