package io.snaproll.tool.cli;

import static io.snaproll.tool.cli.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.tool.verify.LakeBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code verify} against a fake node, which can fail in ways that a real one rarely does. */
final class VerifyCommandTest {
  static final String DDL =
      """
      CREATE TABLE sales (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, seller BIGINT NOT NULL,
        currency VARCHAR NOT NULL, cents BIGINT NOT NULL) WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW revenue WITH (shard_column = 'seller', unit_column = 'currency') AS
        SELECT seller, currency, SUM(cents) AS cents FROM sales GROUP BY 1, 2;
      """;
  static final String EVENTS =
      """
      {"id":1,"version":1,"seller":1,"currency":"USD","cents":100}
      {"id":2,"version":1,"seller":2,"currency":"USD","cents":20}
      """;
  private static final String GROUPS = "seller,currency,cents\n1,USD,100\n2,USD,20\n";

  @TempDir Path lakeDirectory;
  @TempDir Path temporaryDirectory;
  private final List<String> pinRequests = new CopyOnWriteArrayList<>();
  private LakeBuilder builder;
  private HttpServer server;
  private volatile String lakeId = LakeBuilder.LAKE_ID;
  private volatile Instant commitTime;
  private volatile String totals = "currency,cents\nUSD,120\n";
  private volatile HttpHandler groupHandler = exchange -> sendReply(exchange, 200, GROUPS);

  @BeforeEach
  void startFakeNode() throws IOException {
    builder = new LakeBuilder(lakeDirectory, DDL);
    builder.commitEvents(EVENTS);
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/v1/status", exchange -> sendReply(exchange, 200, formatStatus()));
    commitTime =
        Instant.ofEpochMilli(
            new CommitLog(builder.lake).loadLatestState().getLatest().commitTimeMillis());
    server.createContext(
        "/v1/snapshots",
        exchange ->
            sendReply(
                exchange, 200, "{\"snapshot_id\":1,\"committed_at\":\"" + commitTime + "\"}"));
    server.createContext(
        "/v1/pins",
        exchange -> {
          String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
          pinRequests.add(exchange.getRequestMethod() + " " + exchange.getRequestURI() + body);
          sendReply(exchange, 200, "{\"pin_id\":\"p\",\"snapshot_id\":1}");
        });
    server.createContext(
        "/v1/rollups/revenue",
        exchange -> {
          exchange.getResponseHeaders().set("Snapshot-Id", "1");
          if (exchange.getRequestURI().getQuery().endsWith("group_by=currency")) {
            sendReply(exchange, 200, totals);
          } else {
            groupHandler.handle(exchange);
          }
        });
    server.start();
  }

  @AfterEach
  void stopFakeNode() {
    server.stop(0);
    assertThat(temporaryDirectory).isEmptyDirectory();
  }

  @Test
  void retriesRefusalsAndReleasesThePin() {
    AtomicInteger attemptCount = new AtomicInteger();
    groupHandler =
        exchange -> {
          int status = List.of(503, 429, 200).get(attemptCount.getAndIncrement());
          sendReply(exchange, status, status == 200 ? GROUPS : "{}");
        };
    assertThat(runVerify().requireSuccess()).startsWith("OK: snapshot 1, 2 events, 2 groups equal");
    assertThat(pinRequests)
        .containsExactly("POST /v1/pins{\"ttl_seconds\":300}", "DELETE /v1/pins/p");
  }

  @Test
  void pinsTheSnapshotOfATag() throws IOException {
    builder.commit(List.of(new Command.CreateTag("q1", null)));
    builder.commitEvents("{\"id\":1,\"version\":2,\"_deleted\":true}");
    runVerify("--tag", "q1").requireSuccess();
    assertThat(pinRequests.getFirst()).contains("\"snapshot_id\":1");
  }

  @Test
  void wrongTotalIsAMismatch() {
    totals = "currency,cents\nUSD,121\n";
    CommandResult result = runVerify();
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.out()).contains("USD", "120", "121", "1 differing groups");
  }

  @Test
  void abortedStreamIsNotAMismatch() {
    groupHandler =
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(GROUPS.replace("2,USD,20\n", "").getBytes(UTF_8));
          exchange.getResponseBody().flush();
          throw new IOException("closes the connection before the last chunk");
        };
    runVerify().requireError("/v1/rollups/revenue", "failed");
    assertThat(pinRequests).endsWith("DELETE /v1/pins/p");
  }

  @Test
  void answerAtAnotherSnapshotIsAnError() {
    groupHandler =
        exchange -> {
          exchange.getResponseHeaders().set("Snapshot-Id", "2");
          sendReply(exchange, 200, GROUPS);
        };
    runVerify().requireError("Snapshot-Id 2");
  }

  @Test
  void expiredSnapshotIsAnError() {
    groupHandler = exchange -> sendReply(exchange, 410, "{\"detail\":\"snapshot=1 expired\"}");
    runVerify().requireError("returned 410: snapshot=1 expired");
  }

  @Test
  void nodeOfAnotherLakeIsAnError() {
    lakeId = "other";
    runVerify().requireError("serves lake_id other");
    assertThat(pinRequests).isEmpty();
  }

  @Test
  void nodeOfADivergedCopyIsAnError() {
    commitTime = commitTime.minusMillis(1);
    runVerify().requireError("serves another copy of the lake");
    runVerify().requireError("snapshot 1 is missing or has another commit time");
  }

  @Test
  void unreadableEventFileIsAnError() throws IOException {
    Files.writeString(lakeDirectory.resolve(builder.lake.store().list("data/").getFirst()), "x");
    runVerify().requireError("failed its checksum");
  }

  @Test
  void statusPrintsTheLagOfEachNode() {
    assertThat(runCommand("status", "--url", getUrl() + "/").requireSuccess())
        .contains("leader: none", "committed snapshot: 9", "visible snapshot: 8 (lag 1)")
        .containsPattern("a +http://a +ingest,serve +yes +2 +3\n")
        .containsPattern("b +http://b +merge +no +0 +-  supports feature level 5\n");
  }

  private String formatStatus() {
    return """
    {"lake_id":"%s","node_id":"a","leader_id":null,"committed_snapshot_id":9,"visible_snapshot_id":8,
     "nodes":[{"node_id":"a","url":"http://a","roles":["ingest","serve"],"live":true,"drained":false,
               "max_feature_level":4},
              {"node_id":"b","url":"http://b","roles":["merge"],"live":false,"drained":false,
               "max_feature_level":5}],
     "missing_node_ids":[],"feature_level":4,"stopped_kafka_partitions":[],
     "shards":[{"shard_id":0,"node_id":"a","snapshot_id":8},
               {"shard_id":1,"node_id":"a","snapshot_id":6}]}
    """
        .formatted(lakeId);
  }

  private String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private CommandResult runVerify(String... options) {
    List<Object> arguments = new ArrayList<>(List.of("verify", "--lake", lakeDirectory));
    arguments.addAll(List.of("--url", getUrl(), "--temp-dir", temporaryDirectory));
    arguments.addAll(List.of(options));
    return runCommand(arguments.toArray());
  }

  private static void sendReply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
