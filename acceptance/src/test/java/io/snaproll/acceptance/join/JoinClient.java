package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.Fixtures;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.join.View.Query;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import tools.jackson.databind.json.JsonMapper;

/**
 * One session that sends each attempt to a random node, and records its commits and answers.
 * Thread-safe.
 */
final class JoinClient {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);

  private final Cluster cluster;
  private final JoinHistory history;
  private final AtomicLong overflowCount = new AtomicLong();
  private final AtomicLong sessionSnapshotId = new AtomicLong();

  private volatile boolean allowsOverflows;

  JoinClient(Cluster cluster, JoinHistory history) {
    this.cluster = cluster;
    this.history = history;
  }

  static Path writeSchemaFile(List<Table> tables, List<View> views) {
    return writeSchemaFile(
        tables.stream().map(Table::formatDdl).collect(joining())
            + views.stream().map(View::formatDdl).collect(joining()));
  }

  static Path writeSchemaFile(String ddl) {
    try {
      return Files.writeString(Launcher.createRunDirectory("schema").resolve("schema.sql"), ddl);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Response changeSchema(ApiClient admin, String ddl) {
    Map<String, ?> body = Map.of("base_version", Fixtures.fetchSchemaVersion(admin), "ddl", ddl);
    return admin.sendWithRetries(
        "POST", "/v1/schema", JsonMapper.shared().writeValueAsString(body));
  }

  static String fetchViewState(ApiClient client, String viewName) {
    return client
        .getPath("/v1/schema")
        .getField("views")
        .valueStream()
        .filter(view -> view.path("name").asString().equals(viewName))
        .findAny()
        .orElseThrow()
        .path("state")
        .asString();
  }

  /** While it is true, a read at a given snapshot may be refused for an overflow. */
  void setAllowsOverflows(boolean allowsOverflows) {
    this.allowsOverflows = allowsOverflows;
  }

  long getOverflowCount() {
    return overflowCount.get();
  }

  boolean allowsOverflows() {
    return allowsOverflows;
  }

  private boolean isAllowedOverflow(Response response) {
    boolean isAllowed =
        allowsOverflows && response.status() == 409 && response.body().contains("view_overflow");
    overflowCount.addAndGet(isAllowed ? 1 : 0);
    return isAllowed;
  }

  long commitEvents(List<Event> events) {
    String body = events.stream().map(Event::formatLine).collect(joining());
    Map<String, String> headers =
        Map.of(
            "Content-Type", ApiClient.JSON_LINES, "Idempotency-Key", UUID.randomUUID().toString());
    long snapshotId =
        sendToAnyNode(
                "ingest",
                client ->
                    client.sendRequest(
                        "POST",
                        "/v1/events",
                        BodyPublishers.ofString(body),
                        headers,
                        ATTEMPT_TIMEOUT))
            .getSnapshotId();
    history.addCommit(snapshotId, events);
    sessionSnapshotId.accumulateAndGet(snapshotId, Math::max);
    return snapshotId;
  }

  /** Reads at a snapshot that includes all earlier writes and answers, and returns its id. */
  long readLatest(Query query) {
    long minSnapshotId = sessionSnapshotId.get();
    long snapshotId = readRows(query, "min_snapshot=" + minSnapshotId);
    assertThat(snapshotId).as("snapshot of %s", query.path()).isGreaterThanOrEqualTo(minSnapshotId);
    sessionSnapshotId.accumulateAndGet(snapshotId, Math::max);
    return snapshotId;
  }

  void readSnapshot(Query query, long snapshotId) {
    Response response = requestRows(query, "snapshot=" + snapshotId);
    if (!isAllowedOverflow(response) && !(query.isRefusable() && response.status() == 400)) {
      assertThat(response.status()).as("%s: %s", query, response).isEqualTo(200);
      assertThat(response.getSnapshotId()).isEqualTo(snapshotId);
    }
  }

  /** Runs {@code sql}, which reads {@code view}, over HTTP. */
  void readSql(View view, String sql, long snapshotId) {
    String body =
        JsonMapper.shared().writeValueAsString(Map.of("query", sql, "snapshot", snapshotId));
    Response response =
        recordAnswer(new Query("/v1/sql", view.addDefinition(sql)), "POST", "/v1/sql", body);
    if (!isAllowedOverflow(response)) {
      assertThat(response.status()).as("%s%s: %s", view.formatDdl(), sql, response).isEqualTo(200);
    }
  }

  /** Returns the answer's snapshot id; {@code selector} is the parameter that chooses it. */
  long readRows(Query query, String selector) {
    return requestRows(query, selector).getSnapshotId();
  }

  private Response requestRows(Query query, String selector) {
    return recordAnswer(query, "GET", "/v1/rollups/" + query.path() + "&" + selector, "");
  }

  private Response recordAnswer(Query query, String method, String path, String body) {
    return sendToAnyNode(
        "serve",
        client -> {
          Response response = client.sendJson(method, path, body, ATTEMPT_TIMEOUT);
          if (response.status() == 200) {
            List<String> rows = RowTexts.formatRows(response.getField("rows"));
            history.addAnswer(response.getSnapshotId(), client.getUrl(), query, rows);
          }
          return response;
        });
  }

  void applyDdl(String ddl) {
    Response response = changeSchema(cluster.getClient(0), ddl);
    assertThat(response.status()).as("%s: %s", ddl, response).isEqualTo(200);
  }

  /** Returns once every later commit is readable in the view. */
  void waitUntilReadable(View view) {
    waitUntil("view=" + view.name() + " is ready", () -> isReadable(view));
  }

  boolean isReadable(View view) {
    cluster.requireRunning();
    Response response =
        cluster
            .getNodes("serve")
            .getFirst()
            .getClient()
            .sendJson("GET", "/v1/rollups/" + view.name() + "?limit=1", "", ATTEMPT_TIMEOUT);
    if (Response.isRetryable(response.status())) {
      return false;
    }
    if (isAllowedOverflow(response)) {
      return true;
    }
    assertThat(response.status()).as("%s%s", view.formatDdl(), response).isEqualTo(200);
    sessionSnapshotId.accumulateAndGet(response.getSnapshotId(), Math::max);
    return true;
  }

  private Response sendToAnyNode(String role, Function<ApiClient, Response> request) {
    List<Node> nodes = cluster.getNodes(role);
    return ApiClient.retryRequest(
        () -> request.apply(Draws.drawItem(ThreadLocalRandom.current(), nodes).getClient()));
  }
}
