package io.snaproll.api.http;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.snaproll.access.Caller;
import io.snaproll.api.http.RawHttpClient.Response;
import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.LocalCluster;
import io.snaproll.cluster.StoreGate;
import io.snaproll.common.Json;
import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Outcome;
import io.snaproll.lake.Proposal;
import io.snaproll.node.TestNode;
import io.snaproll.query.coordinate.Answer;
import io.snaproll.query.coordinate.ServeService;
import io.snaproll.query.plan.Query;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Retries, and reads at earlier snapshots, after the names that they use have changed. */
class ChangedSchemaRequestTest {
  private static final String EVENTS = "POST /v1/tables/sales/events";
  private static final String ROW = "{\"id\":1,\"version\":1,\"label\":\"x\"}";
  private static final String TABLE_DDL =
      """
      CREATE TABLE sales (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, label VARCHAR NOT NULL)
      WITH (version_column = 'version');
      """;

  @TempDir private Path directory;
  private TestNode node;
  private Cluster cluster;
  private HttpServer server;

  @AfterEach
  void stopNode() {
    server.close();
    node.close();
  }

  @Test
  void answersARetryAfterItsTableWasDroppedAndCreatedAgain() throws Exception {
    startNode(600_000);
    Response first = sendRequest(EVENTS, "a", ROW);

    changeSchema("DROP TABLE sales CASCADE");
    assertThat(sendRequest(EVENTS, "a", ROW).body()).isEqualTo(first.body());
    assertThat(sendRequest(EVENTS, "b", ROW).status()).isEqualTo(404);

    changeSchema(TABLE_DDL);
    assertThat(sendRequest(EVENTS, "a", ROW).body()).isEqualTo(first.body());
    assertThat(sendRequest(EVENTS, "a", ROW.replace('x', 'y')).status()).isEqualTo(422);
    assertThat(cluster.state().getLatest().totalRowCount()).isEqualTo(1);
  }

  @Test
  void answersARetryThatHasCommittedInTheSnapshotOfARename() throws Exception {
    startNode(600_000);
    Command rename = createChange("ALTER TABLE sales RENAME label TO title");
    Response first = sendRequest(EVENTS, "template", ROW);
    Command.CommitEvents template = readCommit(readSnapshotId(first));
    Command.KeyedRequest key =
        Command.KeyedRequest.create(
            0,
            Caller.LOCAL.getPrincipal() + "/a",
            template.keyedRequests().getFirst().bodyDigest());

    // Both wait behind a paused entry, and so share the next one.
    StoreGate gate = new StoreGate("putIfAbsent", "log/");
    node.setInterceptor(gate);
    cluster.proposer().propose(new Command.Barrier(), _ -> {});
    waitUntil(gate::isReached, TIMEOUT);
    cluster.proposer().propose(new Command.CommitEvents(List.of(), 1, List.of(key)), _ -> {});
    cluster.proposer().propose(rename, _ -> {});
    cluster.log().syncOrFail().join();
    gate.open();
    waitUntil(() -> cluster.state().findKeySnapshotId(key) != null, TIMEOUT);
    long snapshotId = cluster.lake().catalog().getVersions().history().getFirstSnapshotId(1);
    assertThat(cluster.state().findKeySnapshotId(key)).isEqualTo(snapshotId);

    assertThat(readSnapshotId(sendRequest(EVENTS, "a", ROW))).isEqualTo(snapshotId);
  }

  @Test
  void retainedSnapshotKeepsItsViewsWhenAnotherIsDropped() throws Exception {
    startNode(600_000);
    changeSchema(
        """
        CREATE VIEW renamed AS SELECT label, COUNT(*) AS n FROM sales GROUP BY 1;
        CREATE VIEW unrelated AS SELECT version, COUNT(*) AS n FROM sales GROUP BY 1;
        """);
    String selector = "?snapshot=" + node.commitLines(ROW);
    changeSchema("REFRESH MATERIALIZED VIEW totals; ALTER VIEW renamed RENAME TO other");
    changeSchema("DROP VIEW unrelated");

    assertThat(readView("totals" + selector).body()).contains("[[1,\"x\",1]]");
    assertThat(readView("renamed" + selector).body()).contains("[[\"x\",1]]");
    assertThat(readView("unrelated" + selector).status()).isEqualTo(404);
    assertThat(readView("other" + selector).status()).isEqualTo(404);
  }

  @Test
  void reportsTheExpiryOfASnapshotWhoseViewWasRefreshed() throws Exception {
    startNode(1_000);
    long snapshotId = node.commitLines(ROW);
    changeSchema("REFRESH MATERIALIZED VIEW totals");
    long laterId = node.commitLines(ROW);
    node.commitLines(ROW);
    waitUntil(() -> cluster.state().getOldestRetainedSnapshotId() > laterId, TIMEOUT);

    assertThat(readView("totals?snapshot=" + snapshotId).status()).isEqualTo(410);
  }

  /** The node accepts the read before it applies the drop and the pin, as after a pause. */
  @Test
  void refusesAViewThatWasDroppedBeforeTheAwaitedPin() throws Exception {
    startNode(600_000);
    node.waitUntilVisible(node.commitLines(ROW));
    Command drop = createChange("DROP VIEW totals");
    long snapshotId = cluster.state().getLatest().id() + 2;
    ServeService serve = node.getNode().getServe();
    Query export = serve.parse(Caller.LOCAL, "totals?format=csv&snapshot=" + snapshotId);
    Executor executor = cluster.environment().createExecutor("caller", 1);
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    CompletableFuture<Answer> answer =
        CompletableFuture.completedFuture(export)
            .thenComposeAsync(
                _ -> serve.read(List.of(export), export.options(), executor, node.createContext()),
                executor);
    executor.execute(resumption::join);

    LocalCluster.commit(cluster, drop);
    LocalCluster.commit(cluster, new Command.Barrier());
    LocalCluster.commit(
        cluster, new Command.CreatePin("pin", snapshotId, 600_000, Caller.LOCAL.getPrincipal()));
    node.waitUntilVisible(snapshotId);
    resumption.complete(null);

    assertThatThrownBy(() -> answer.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
        .hasMessageContaining("view=totals was dropped");
  }

  @Test
  void givesEachAttemptTheSamePinAndTag() throws Exception {
    startNode(600_000);
    Response pin = sendRequest("POST /v1/pins", "a", "{}");
    Response tag = sendRequest("PUT /v1/tags/close", "a", "{}");
    node.commitLines(ROW);

    assertThat(readSnapshotId(sendRequest("POST /v1/pins", "a", "{}")))
        .isEqualTo(readSnapshotId(pin));
    assertThat(cluster.state().getRetention().pins()).hasSize(1);
    assertThat(sendRequest("PUT /v1/tags/close", "a", "{}").body()).isEqualTo(tag.body());

    assertThat(readSnapshotId(sendRequest("POST /v1/pins", "b", "{}")))
        .isGreaterThan(readSnapshotId(pin));
    assertThat(sendRequest("PUT /v1/tags/close", "b", "{}").status()).isEqualTo(409);
  }

  private void startNode(long retentionMillis) throws Exception {
    node = new TestNode(directory, retentionMillis);
    cluster = node.getNode().getCluster();
    NodeMetrics metrics = new NodeMetrics(node.getNode(), directory, new PrometheusRegistry());
    server =
        new HttpServer(
            new ApiRouter(node.getNode(), metrics, _ -> Caller.LOCAL),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            cluster.environment());
  }

  private Command createChange(String ddl) {
    Schema base = cluster.lake().schema();
    return Command.ChangeSchema.create(base, SchemaDefinition.capture(base, ddl), 1);
  }

  /** Applies {@code ddl}, and waits for its backfills. */
  private void changeSchema(String ddl) throws Exception {
    assertThat(LocalCluster.commit(cluster, createChange(ddl))).isEqualTo(new Outcome.Applied());
    waitUntil(
        () -> cluster.lake().catalog().getVersions().listActiveBackfills().isEmpty(), TIMEOUT);
    node.waitUntilVisible(cluster.state().getLatest().id());
  }

  private Command.CommitEvents readCommit(long snapshotId) throws IOException {
    return new CommitLog(cluster.lake())
        .read(snapshotId, 1).entries().getFirst().proposals().stream()
            .map(Proposal::command)
            .filter(Command.CommitEvents.class::isInstance)
            .map(Command.CommitEvents.class::cast)
            .findFirst()
            .orElseThrow();
  }

  private Response readView(String query) throws IOException {
    return sendRequest("GET /v1/rollups/" + query, "unused", "");
  }

  private Response sendRequest(String methodAndTarget, String idempotencyKey, String body)
      throws IOException {
    try (RawHttpClient client = new RawHttpClient(server.getPort())) {
      client.send(
          "%s HTTP/1.1\r\nIdempotency-Key: %s\r\nContent-Length: %d\r\n\r\n%s"
              .formatted(methodAndTarget, idempotencyKey, body.length(), body));
      return client.readResponse();
    }
  }

  private static long readSnapshotId(Response response) {
    assertThat(response.status()).as(response.body()).isIn(200, 201);
    return Json.MAPPER.readTree(response.body()).path("snapshot_id").longValue();
  }
}
