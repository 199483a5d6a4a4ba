package io.snaproll.api.http;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.snaproll.api.http.RawHttpClient.Response;
import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.LocalCluster;
import io.snaproll.cluster.StoreGate;
import io.snaproll.common.Json;
import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.CursorUpdate;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LogEntry;
import io.snaproll.lake.Proposal;
import io.snaproll.lake.Snapshot;
import io.snaproll.node.TestNode;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.store.DirectoryStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests to a node whose state lacks the end of the log, and strings that no log can hold. */
class LaggingNodeTest {
  private static final String EVENTS = "/v1/tables/sales/events";
  private static final String ROW = "{\"id\":1,\"version\":1,\"label\":\"x\"}";

  /** Long enough for a request to be answered from the outdated state. */
  private static final long LAG_MILLIS = 500;

  private final List<RawHttpClient> clients = new ArrayList<>();
  @TempDir private Path directory;
  private TestNode node;
  private Cluster cluster;
  private HttpServer server;

  @BeforeEach
  void startNode() throws Exception {
    node = new TestNode(directory, 600_000);
    cluster = node.getNode().getCluster();
    NodeMetrics metrics = new NodeMetrics(node.getNode(), directory, new PrometheusRegistry());
    server =
        new HttpServer(
            new ApiRouter(node.getNode(), metrics, new SameOriginAuthenticator("localhost")),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            cluster.environment());
  }

  @AfterEach
  void stopNode() throws IOException {
    for (RawHttpClient client : clients) {
      client.close();
    }
    server.close();
    node.close();
  }

  @Test
  void asOfIncludesACommitThatIsInFlight() throws Exception {
    StoreGate gate = new StoreGate("putIfAbsent", "log/");
    node.setInterceptor(gate);
    CompletableFuture<Long> snapshotId = node.submitLines(ROW);
    waitUntil(gate::isReached, TIMEOUT);
    Instant time = Instant.ofEpochMilli(System.currentTimeMillis());

    RawHttpClient lookup = send("GET /v1/snapshots?as_of=" + time, "");
    RawHttpClient tag = send("PUT /v1/tags/close", "{\"as_of\":\"" + time + "\"}");
    Thread.sleep(LAG_MILLIS);
    gate.open();

    assertThat(readSnapshotId(lookup)).isEqualTo(snapshotId.join());
    assertThat(readSnapshotId(tag)).isEqualTo(snapshotId.join());
  }

  @Test
  void tagWaitsForATimeThatIsJustAheadAndRefusesALaterOne() throws Exception {
    Instant time = Instant.ofEpochMilli(System.currentTimeMillis() + 300);
    RawHttpClient tag = send("PUT /v1/tags/close", "{\"as_of\":\"" + time + "\"}");
    assertThat(readSnapshotId(tag))
        .isEqualTo(readSnapshotId(send("GET /v1/snapshots?as_of=" + time, "")));

    String futureBody = "{\"as_of\":\"" + time.plusSeconds(600) + "\"}";
    assertThat(send("PUT /v1/tags/later", futureBody).readResponse().body())
        .contains("is in the future");
  }

  @Test
  void refusesNothingThatAnUnseenSchemaChangeAllows() throws Exception {
    StoreGate gate =
        appendUnseen(
            createSchemaChange(
                """
                ALTER TABLE sales ADD COLUMN channel VARCHAR;
                CREATE TABLE notes (id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL)
                WITH (version_column = 'version');
                DROP MATERIALIZED VIEW totals;
                CREATE MATERIALIZED VIEW totals WITH (shard_column = 'id') AS
                SELECT id, channel, COUNT(*) AS row_count FROM sales GROUP BY 1, 2;
                """));
    List<RawHttpClient> requests =
        List.of(
            send("POST " + EVENTS, ROW.replace("}", ",\"channel\":\"web\"}")),
            send("POST /v1/tables/notes/events", "{\"id\":1,\"version\":1}"),
            send("POST /v1/events", "{\"_table\":\"notes\",\"id\":1,\"version\":1}"),
            send("GET /v1/tables/notes/rows?id=1", ""),
            send("GET /v1/rollups/totals?channel=web", ""));
    List<RawHttpClient> descriptions =
        List.of(send("GET /v1/tables/sales", ""), send("GET /v1/schema", ""));
    RawHttpClient erasure =
        send(
            "POST /v1/erasure",
            "{\"table\":\"sales\",\"columns\":[\"channel\"],\"keys\":[[\"1\"]]}");
    RawHttpClient invalid = send("POST " + EVENTS, "{");
    Thread.sleep(LAG_MILLIS);
    gate.open();

    for (RawHttpClient request : requests) {
      Response response = request.readResponse();
      assertThat(response.status()).as(response.body()).isIn(200, 503);
    }
    for (RawHttpClient description : descriptions) {
      assertThat(description.readResponse().body()).contains("channel");
    }
    assertThat(erasure.readResponse().body()).contains("view totals reads it");
    assertThat(invalid.readResponse().status()).isEqualTo(503);
    assertThat(send("POST " + EVENTS, "{").readResponse().status()).isEqualTo(400);
  }

  @Test
  void sqlDeniesNoColumnOfAnUnseenView() throws Exception {
    assertThat(send("POST /v1/sql", "{\"query\":\"SELECT version()\"}").readResponse().status())
        .isEqualTo(200);
    StoreGate gate =
        appendUnseen(
            createSchemaChange(
                """
                DROP MATERIALIZED VIEW totals;
                CREATE MATERIALIZED VIEW totals AS SELECT id, COUNT(*) AS added FROM sales GROUP BY 1;
                """));
    RawHttpClient query = send("POST /v1/sql", "{\"query\":\"SELECT added FROM totals\"}");
    Thread.sleep(2 * LAG_MILLIS);
    gate.open();

    Response response = query.readResponse();
    assertThat(response.status()).as(response.body()).isIn(200, 503);
  }

  @Test
  void refusesARowThatIsStalerThanItsLimit() throws Exception {
    long snapshotId = node.commitLines(ROW);
    node.waitUntilVisible(snapshotId);
    String lookup = "GET /v1/tables/sales/rows?id=1&max_staleness_ms=";
    StoreGate gate = appendUnseen();
    waitUntil(() -> cluster.log().getStalenessMillis(snapshotId) > LAG_MILLIS, TIMEOUT);

    Response response = send(lookup + LAG_MILLIS, "").readResponse();
    assertThat(response.status()).as(response.body()).isEqualTo(503);
    gate.open();
    assertThat(readSnapshotId(send(lookup + 600_000, ""))).isGreaterThanOrEqualTo(snapshotId);
  }

  @Test
  void reportsNoOutdatedPositionOfALoad() throws Exception {
    assertThat(sendChunk("Load-Position: 1").readResponse().status()).isEqualTo(200);
    String cursorName = cluster.state().toManifest().cursors().keySet().iterator().next();
    CursorUpdate update = new CursorUpdate(cursorName, "1", "2");
    StoreGate gate =
        appendUnseen(new Command.CommitEvents(List.of(), 1, List.of(), List.of(update), 0));

    RawHttpClient lookup = send("GET /v1/loads/daily", "");
    RawHttpClient chunk = sendChunk("Load-Previous-Position: 2\r\nLoad-Position: 3");
    // A chunk waits 3 s for its position.
    Thread.sleep(3_000 + LAG_MILLIS);
    gate.open();

    assertThat(chunk.readResponse().status()).isIn(200, 503);
    assertThat(lookup.readResponse().body()).doesNotContain("\"position\":\"1\"");
    assertThat(sendChunk("Load-Position: 1").readResponse().status()).isEqualTo(409);
  }

  @Test
  void answersARecreatedTagAtItsNewSnapshot() throws Exception {
    LocalCluster.commit(cluster, new Command.CreateTag("close", node.commitRows(1, 1)));
    long snapshotId = node.commitRows(1, 1);
    node.waitUntilVisible(snapshotId);
    StoreGate gate =
        appendUnseen(new Command.DeleteTag("close"), new Command.CreateTag("close", snapshotId));

    List<RawHttpClient> reads =
        List.of(
            send("GET /v1/rollups/totals?tag=close", ""),
            send("POST /v1/queries", "{\"tag\":\"close\",\"queries\":[\"totals?id=0\"]}"),
            send(
                "POST /v1/sql",
                "{\"tag\":\"close\",\"query\":\"SELECT * FROM totals WHERE id = 0\"}"));
    Thread.sleep(LAG_MILLIS);
    gate.open();

    for (RawHttpClient read : reads) {
      assertThat(readSnapshotId(read)).isEqualTo(snapshotId);
    }
  }

  @Test
  void refusesATagButAnswersItsSnapshotWhileNoNodeReachesTheLake() throws Exception {
    long snapshotId = node.commitRows(1, 1);
    LocalCluster.commit(cluster, new Command.CreateTag("close", snapshotId));
    node.waitUntilVisible(cluster.state().getLatest().id());
    node.setInterceptor(
        (_, key) -> {
          throw new IOException("cannot reach " + key);
        });
    waitUntil(cluster.health()::isLakeDown, TIMEOUT);

    assertThat(send("GET /v1/rollups/totals?tag=close", "").readResponse().status()).isEqualTo(503);
    assertThat(readSnapshotId(send("GET /v1/rollups/totals?snapshot=" + snapshotId, "")))
        .isEqualTo(snapshotId);
  }

  @Test
  void answersOrRefusesATagQuicklyWhileTheLakeHangs() throws Exception {
    LocalCluster.commit(cluster, new Command.CreateTag("close", node.commitRows(1, 1)));
    StoreGate gate = appendUnseen();
    long startMillis = cluster.environment().monotonicMillis();

    send("GET /v1/rollups/totals?tag=close", "").readResponse();

    gate.open();
    assertThat(cluster.environment().monotonicMillis() - startMillis)
        .as("the milliseconds of a read at a tag")
        .isLessThan(2_000);
  }

  @Test
  void refusesAnUnpairedSurrogateInEveryBody() throws Exception {
    Map<String, String> bodiesByPath =
        Map.of(
            "/v1/schema",
            "{'base_version':0,'ddl':'REVOKE SELECT ON totals FROM seller -- %s'}",
            "/v1/erasure",
            "{'table':'sales','columns':['label'],'keys':[['%s']]}",
            "/v1/kafka/skips",
            "{'table':'sales','topic':'%s','partition':0,'offset':0}",
            "/v1/queries",
            "{'queries':['totals?label=%s']}");
    for (Map.Entry<String, String> entry : bodiesByPath.entrySet()) {
      String body = entry.getValue().replace('\'', '"').formatted("\\ud83d");
      assertThat(send("POST " + entry.getKey(), body).readResponse().body())
          .contains("invalid_request", "unpaired surrogate");
    }
    String pair = "{\"queries\":[\"totals?label=\\ud83d\\ude00\"]}";
    assertThat(send("POST /v1/queries", pair).readResponse().status()).isEqualTo(200);
  }

  /** Appends an entry as another leader would, while the returned gate blocks the node's poll. */
  private StoreGate appendUnseen(Command... commands) throws Exception {
    StoreGate gate = new StoreGate("getDurable", "log/");
    node.setInterceptor(gate);
    waitUntil(gate::isReached, TIMEOUT);
    Snapshot latest = cluster.state().getLatest();
    List<Proposal> proposals = new ArrayList<>();
    for (Command command : commands) {
      proposals.add(new Proposal(proposals.size(), latest.id(), command));
    }
    LogEntry entry =
        new LogEntry(latest.id() + 1, latest.commitTimeMillis(), latest.logTimeMillis(), proposals);
    assertThat(new CommitLog(Lake.open(DirectoryStore.create(directory))).tryAppend(entry))
        .isTrue();
    return gate;
  }

  private Command createSchemaChange(String ddl) {
    Schema base = cluster.lake().schema();
    return Command.ChangeSchema.create(base, SchemaDefinition.capture(base, ddl), 1);
  }

  private RawHttpClient sendChunk(String headers) throws IOException {
    return send("POST " + EVENTS, "Load-Id: daily\r\n" + headers + "\r\n", ROW);
  }

  private RawHttpClient send(String methodAndTarget, String body) throws IOException {
    return send(methodAndTarget, "", body);
  }

  private RawHttpClient send(String methodAndTarget, String headerLines, String body)
      throws IOException {
    RawHttpClient client = new RawHttpClient(server.getPort());
    clients.add(client);
    client.send(
        "%s HTTP/1.1\r\n%sContent-Length: %d\r\n\r\n%s"
            .formatted(methodAndTarget, headerLines, body.length(), body));
    return client;
  }

  private static long readSnapshotId(RawHttpClient client) throws IOException {
    Response response = client.readResponse();
    assertThat(response.status()).as(response.body()).isIn(200, 201);
    return Json.MAPPER.readTree(response.body()).path("snapshot_id").longValue();
  }
}
