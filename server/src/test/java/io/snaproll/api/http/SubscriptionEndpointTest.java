package io.snaproll.api.http;

import static io.snaproll.access.TestCredentials.createSeller;
import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.access.Caller;
import io.snaproll.api.http.RawHttpClient.Response;
import io.snaproll.common.Json;
import io.snaproll.runtime.MemoryPool;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class SubscriptionEndpointTest {
  private static final String TOTAL = "totals?group_by=&measures=cents";

  private final List<RawHttpClient> clients = new ArrayList<>();
  private ViewServer server;

  @BeforeEach
  void startServer(@TempDir Path directory) throws Exception {
    server = new ViewServer(directory);
  }

  @AfterEach
  void stopServer() throws Exception {
    try (ViewServer _ = server) {
      for (RawHttpClient client : clients) {
        client.close();
      }
      waitUntil(() -> server.statistics.getSubscriptionCount() == 0, TIMEOUT);
      waitUntil(() -> server.node.getReservedBytes() == 0, TIMEOUT);
    }
  }

  @Test
  void everyKindOfPageConvergesThroughExactAnswers() throws Exception {
    List<List<String>> pages =
        List.of(
            List.of("totals?seller_id=1", "statistics?seller_id=1&group_by="),
            List.of("totals?seller_id=2,3&group_by=label"),
            List.of("totals?group_by=seller_id&order_by=-cents&limit=2", "days", "overall"),
            List.of("labels?seller_id=0&group_by="),
            List.of("days?day=2027-01-02"),
            List.of("busy_sellers?seller_id=3"),
            List.of("leaders?seller_id=1"),
            List.of("visits?seller_id=1"),
            List.of("visits?seller_id=1&offset=1"),
            List.of("copies?seller_id=2"));
    List<RawHttpClient> streams = new ArrayList<>();
    List<JsonNode> answers = new ArrayList<>();
    for (List<String> page : pages) {
      streams.add(subscribe(Caller.LOCAL, page.toArray(String[]::new)));
      answers.add(readAnswer(streams.getLast()));
    }
    Random random = new Random(1);
    for (int round = 0; round < 8; round++) {
      long snapshotId = 0;
      for (int i = 0; i <= round; i++) {
        server.commitVisit(random.nextInt(8), random.nextInt(2), 1 + random.nextInt(3));
        snapshotId =
            server.node.commitLines(
                server.formatSale(
                    random.nextInt(24),
                    random.nextInt(4),
                    "\"2027-01-0" + (1 + random.nextInt(3)) + "\"",
                    "\"line\\n" + random.nextInt(3) + "\"",
                    "" + random.nextInt(100)));
      }
      for (int i = 0; i < pages.size(); i++) {
        JsonNode expected = readResults(pages.get(i), snapshotId);
        while (!answers.get(i).get("results").equals(expected)) {
          JsonNode answer = readAnswer(streams.get(i));
          long answerId = answer.get("snapshot_id").asLong();
          assertThat(answerId).isGreaterThan(answers.get(i).get("snapshot_id").asLong());
          assertThat(answer.get("results"))
              .isEqualTo(readResults(pages.get(i), answerId))
              .isNotEqualTo(answers.get(i).get("results"));
          answers.set(i, answer);
        }
      }
    }
  }

  @Test
  void readsOnlyChangedPagesAndEqualPagesOnce() throws Exception {
    server.node.waitUntilVisible(server.commitSale(0, 0, 1));
    List<RawHttpClient> changed = new ArrayList<>();
    for (int i = 1; i <= 20; i++) {
      readAnswer(subscribe(createSeller("seller_id=" + i), TOTAL));
      changed.add(subscribe(createSeller("seller_id=0"), TOTAL));
      readAnswer(changed.getLast());
    }
    // The first heartbeat follows any read that a subscription's start has caused.
    long unrelatedId = server.commitSale(1, 99, 1);
    String[] heartbeat = readChunk(changed.getLast()).split("[ =\n]", -1);
    assertThat(heartbeat).startsWith(":", "snapshot_id").contains("staleness_ms");
    assertThat(Long.parseLong(heartbeat[2])).isGreaterThanOrEqualTo(unrelatedId);
    long readCount = server.statistics.getReadCount();

    server.commitSale(0, 0, 5);

    for (RawHttpClient stream : changed) {
      assertThat(readAnswer(stream).at("/results/0/rows").toString()).isEqualTo("[[5]]");
    }
    assertThat(server.statistics.getReadCount()).isEqualTo(readCount + 1);
    waitUntil(() -> server.statistics.getVersionCount() == changed.size(), TIMEOUT);
  }

  @Test
  void aSlowClientSkipsVersionsAndGetsTheLast() throws Exception {
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < 900; i++) {
      lines.append(server.formatSale(i, 1, "null", "\"" + i + "x".repeat(1_000) + "\"", "1"));
    }
    server.node.waitUntilVisible(server.node.commitLines(lines.toString()));
    RawHttpClient stream = subscribe(Caller.LOCAL, "totals?seller_id=1");
    int versionCount = 14;
    long lastId = 0;
    for (int i = 1; i <= versionCount; i++) {
      lastId = server.commitSale(-1, 1, i);
      long offeredCount = i;
      waitUntil(() -> server.statistics.getVersionCount() == offeredCount, TIMEOUT);
    }
    assertThat(server.node.getReservedBytes()).isLessThan(2 << 20);

    int receivedCount = 1;
    while (readAnswer(stream).get("snapshot_id").asLong() < lastId) {
      receivedCount++;
    }
    assertThat(receivedCount).isLessThan(versionCount);
  }

  @Test
  void aReconnectStartsAtItsLastEventOrIsRefused() throws Exception {
    long snapshotId = server.commitSale(1, 1, 7);
    RawHttpClient stream = send(Caller.LOCAL, "Last-Event-ID: " + snapshotId, formatPage(TOTAL));
    assertThat(stream.readHead().status()).isEqualTo(200);
    assertThat(readAnswer(stream).at("/results/0/rows").toString()).isEqualTo("[[7]]");

    assertRefused("Last-Event-ID: 999999", formatPage(TOTAL), 503, "min_snapshot=999999");
    assertRefused("Last-Event-ID: -1", formatPage(TOTAL), 400, "is not a snapshot id");
  }

  @Test
  void refusesPagesThatCannotBePushed() throws Exception {
    assertRefused("", "{\"snapshot\":0,\"queries\":[\"totals\"]}", 400, "never changes");
    assertRefused("", formatPage("totals?color=red"), 400, "queries[0]");
    assertRefused("", formatPage("unknown"), 404, "view=unknown");
    try (var _ = server.node.fillPool(MemoryPool.SUBSCRIPTIONS)) {
      assertRefused("", formatPage(TOTAL), 429, "subscriptions");
    }
  }

  @Test
  void endsWhenTheAnswerOutgrowsItsLimit() throws Exception {
    RawHttpClient stream = subscribe(Caller.LOCAL, "totals?seller_id=1");
    readAnswer(stream);
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < 1_200; i++) {
      lines.append(server.formatSale(i, 1, "null", "\"" + i + "x".repeat(1_000) + "\"", "1"));
    }
    server.node.commitLines(lines.toString());
    assertEnds(stream, "unprocessable", "1 MiB");
  }

  @Test
  void endsAtTheFirstPushAfterTheTokenExpires() throws Exception {
    RawHttpClient stream = subscribe(createSeller("seller_id=1"), TOTAL);
    readAnswer(stream);
    server.timeMillis = ViewServer.EXPIRY_TIME.toEpochMilli();
    server.commitSale(1, 1, 7);
    assertEnds(stream, "unauthenticated", "expired");
  }

  @Test
  void endsAfterARevokeOrADropWithoutAnyChange() throws Exception {
    RawHttpClient seller = subscribe(createSeller("seller_id=1"), "totals?seller_id=1");
    RawHttpClient admin = subscribe(Caller.LOCAL, "totals?seller_id=1");
    RawHttpClient dropped = subscribe(Caller.LOCAL, "days");
    for (RawHttpClient stream : List.of(seller, admin, dropped)) {
      readAnswer(stream);
    }

    server.changeSchema("REVOKE SELECT ON totals FROM seller; DROP MATERIALIZED VIEW days;");

    assertEnds(seller, "not_found", "not granted");
    assertEnds(dropped, "not_found", "dropped");
    server.commitSale(1, 1, 7);
    assertThat(readAnswer(admin).at("/results/0/rows")).hasSize(1);
  }

  @Test
  void aReplacedViewEndsItsStreamAndHasNoChangesAcrossTheReplacement() throws Exception {
    long oldId = server.commitSale(1, 1, 7);
    RawHttpClient stream = send(Caller.LOCAL, "Last-Event-ID: " + oldId, formatPage("days"));
    assertThat(stream.readHead().status()).isEqualTo(200);
    readAnswer(stream);

    server.changeSchema(
        "CREATE OR REPLACE MATERIALIZED VIEW days AS SELECT day, SUM(cents) AS row_count FROM sales"
            + " GROUP BY 1");

    assertEnds(stream, "not_found", "replaced");
    JsonNode answer = readAnswer(subscribe(Caller.LOCAL, "days"));
    assertThat(answer.at("/results/0/rows/0/1").asLong()).isEqualTo(7);
    String target =
        "/v1/rollups/days/changes?from_snapshot=%d&to_snapshot=%s"
            .formatted(oldId, answer.get("snapshot_id"));
    assertThat(server.send(Caller.LOCAL, target, "").body())
        .contains("not_found", "view=days was created, replaced", "export the view");
  }

  @Test
  void aSellerLearnsThatItsGrantedViewWasReplaced() throws Exception {
    RawHttpClient stream = subscribe(createSeller("seller_id=1"), "totals?seller_id=1");
    readAnswer(stream);

    server.changeSchema("REFRESH MATERIALIZED VIEW totals");

    assertEnds(stream, "not_found", "replaced");
    readAnswer(subscribe(createSeller("seller_id=1"), "totals?seller_id=1"));
  }

  @Test
  void aShutdownEndsAndRefusesSubscriptions() throws Exception {
    RawHttpClient stream = subscribe(Caller.LOCAL, TOTAL);
    readAnswer(stream);
    server.node.getNode().beginShutdown();
    assertEnds(stream, "unavailable", "shutting down");
    assertRefused("", formatPage(TOTAL), 503, "shutting down");
    waitUntil(server::isIdle, TIMEOUT);
  }

  @Test
  void endsWhenItsNodeIsStalerThanThePageAllows() throws Exception {
    RawHttpClient stream =
        send(Caller.LOCAL, "", "{\"max_staleness_ms\":3000,\"queries\":[\"days\"]}");
    assertThat(stream.readHead().status()).isEqualTo(200);
    readAnswer(stream);
    server.node.setInterceptor(
        (_, _) -> {
          throw new IOException("the lake is unreachable");
        });
    assertEnds(stream, "unavailable", "stale");
  }

  private JsonNode readResults(List<String> queries, long snapshotId) throws Exception {
    String body =
        Json.MAPPER.writeValueAsString(Map.of("queries", queries, "snapshot", snapshotId));
    JsonNode answer = Json.MAPPER.readTree(server.send(Caller.LOCAL, "/v1/queries", body).body());
    assertThat(answer.has("results")).as(answer.toString()).isTrue();
    return answer.get("results");
  }

  private static String formatPage(String... queries) {
    return Json.MAPPER.writeValueAsString(Map.of("queries", queries));
  }

  private RawHttpClient subscribe(Caller caller, String... queries) throws IOException {
    RawHttpClient client = send(caller, "", formatPage(queries));
    assertThat(client.readHead().status()).isEqualTo(200);
    return client;
  }

  private RawHttpClient send(Caller caller, String header, String body) throws IOException {
    clients.add(new RawHttpClient(server.getPort()));
    clients
        .getLast()
        .send(
            "POST /v1/queries HTTP/1.1\r\nAccept: text/event-stream\r\nAuthorization: %s\r\n%sContent-Length: %d\r\n\r\n%s"
                .formatted(
                    server.formatAuthorization(caller),
                    header.isEmpty() ? "" : header + "\r\n",
                    body.length(),
                    body));
    return clients.getLast();
  }

  private void assertRefused(String header, String body, int status, String detail)
      throws IOException {
    Response response = send(Caller.LOCAL, header, body).readResponse();
    assertThat(response.body()).contains(detail);
    assertThat(response.status()).isEqualTo(status);
  }

  private static void assertEnds(RawHttpClient stream, String code, String detail)
      throws IOException {
    assertThat(readEvent(stream))
        .startsWith("event: error\ndata: {")
        .contains("\"code\":\"" + code + "\"", detail);
    assertThat(readChunk(stream)).isEmpty();
  }

  private static JsonNode readAnswer(RawHttpClient stream) throws IOException {
    String event = readEvent(stream);
    assertThat(event).startsWith("id: ").endsWith("}\n\n").hasLineCount(3);
    JsonNode answer = Json.MAPPER.readTree(event.substring(event.indexOf('{')));
    assertThat(event).startsWith("id: " + answer.get("snapshot_id") + "\ndata: {");
    return answer;
  }

  private static String readEvent(RawHttpClient stream) throws IOException {
    String chunk = readChunk(stream);
    return chunk.startsWith(":") ? readEvent(stream) : chunk;
  }

  private static String readChunk(RawHttpClient stream) throws IOException {
    String chunk = stream.read(Integer.parseInt(stream.readLine(), 16));
    assertThat(stream.readLine()).isEmpty();
    return chunk;
  }
}
