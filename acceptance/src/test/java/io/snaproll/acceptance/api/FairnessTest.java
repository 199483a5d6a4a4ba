package io.snaproll.acceptance.api;

import static io.snaproll.acceptance.Fixtures.ORDERS_PATH;
import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.changeSchema;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.createSellerToken;
import static io.snaproll.acceptance.Fixtures.createToken;
import static io.snaproll.acceptance.Fixtures.formatDelete;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.formatRefund;
import static io.snaproll.acceptance.Fixtures.readMetric;
import static io.snaproll.acceptance.harness.Waiting.DEFAULT_TIMEOUT;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * One caller exhausts a resource of a two-node cluster with small heaps and divided shards. Another
 * seller's reads must then succeed at the first attempt, and so must a write.
 */
class FairnessTest {
  private static final int SELLER_COUNT = 4_000;
  private static final int DAY_COUNT = 100;
  private static final int GROUP_COUNT = SELLER_COUNT * DAY_COUNT;
  private static final LocalDate FIRST_DAY = LocalDate.of(2026, 1, 1);
  private static final String TILE = "seller_daily_revenue?day.gte=2026-01-01";
  private static final String SCAN = "seller_daily_revenue?order_by=-net_cents&limit=1";
  private static final String LONG_SQL =
      "SELECT count(*) FROM seller_daily_revenue WHERE day < '2026-01-20' AND "
          + IntStream.range(0, 60)
              .mapToObj(i -> "net_cents" + " / 1.7".repeat(30) + " + " + i + " >= 0")
              .collect(joining(" AND "));

  @AutoClose private static Cluster cluster;
  @AutoClose private static ApiClient seller;
  private static String rivalToken;
  private static String analystToken;

  private final ApiClient admin = cluster.getClient(0);
  private final int port = URI.create(admin.getUrl()).getPort();
  private final List<Socket> sockets = new ArrayList<>();

  @BeforeAll
  static void startCluster() throws IOException {
    Path secretFile = Launcher.createRunDirectory("fairness-secret").resolve("secret");
    Files.writeString(secretFile, "fairness".repeat(4));
    cluster =
        Cluster.builder("fairness")
            .setReplicas("1")
            .setSecretFile(secretFile)
            .addNode(Cluster.ALL_ROLES, "-Xmx384m")
            .addNode(Cluster.ALL_ROLES, "-Xmx384m")
            .startCluster();
    ApiClient admin = cluster.getClient(0);
    seller = new ApiClient(admin.getUrl(), createSellerToken(secretFile, 1));
    rivalToken = createSellerToken(secretFile, 2);
    analystToken = createToken(secretFile, "--role=analyst");
    long snapshotId = 0;
    for (int start = 0; start < GROUP_COUNT; start += 50_000) {
      snapshotId =
          commitOrders(
              admin,
              IntStream.range(start, start + 50_000)
                  .mapToObj(
                      i ->
                          formatOrder(
                              "o" + i,
                              1,
                              i / DAY_COUNT,
                              getDay(i) + "T00:00:00Z",
                              "USD",
                              getCents(i),
                              0))
                  .toArray(String[]::new));
    }
    admin.queryRollup(SCAN + "&min_snapshot=" + snapshotId).requireStatus(200);
  }

  @AfterEach
  void closeSocketsAndAwaitRelease() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    for (String pool : List.of("queries", "seller_queries", "requests", "writes")) {
      waitUntil("pool=" + pool + " is empty", () -> readReservedBytes(pool) == 0);
    }
    cluster.requireRunning();
  }

  @Test
  void pagesOfScansLeaveOthersUnharmed() throws IOException {
    for (int i = 0; i < 20; i++) {
      sendPost(analystToken, "/v1/queries", formatPage(SCAN, 1_000));
    }
    waitUntil("scans run", () -> readReservedBytes("queries") > 0);
    assertOthersAreServed();
  }

  @Test
  void longStatementsLeaveOthersUnharmed() throws IOException {
    for (int i = 0; i < 8; i++) {
      sendPost(analystToken, "/v1/sql", "{\"query\":\"" + LONG_SQL + "\"}");
    }
    waitUntil("statements run", () -> readReservedBytes("queries") > 0);
    assertOthersAreServed();
  }

  @Test
  void aStatementEndsAtItsTimeoutOrWhenItIsCancelled() throws SQLException {
    String url = "jdbc:postgresql://127.0.0.1:" + (port + 2) + "/snaproll";
    try (Connection connection = DriverManager.getConnection(url, "analyst", analystToken);
        Statement statement = connection.createStatement()) {
      statement.execute("SET statement_timeout = '0.2s'");
      assertThatThrownBy(() -> statement.execute(LONG_SQL))
          .hasMessageContaining("statement timeout")
          .hasFieldOrPropertyWithValue("SQLState", "57014");
      statement.execute("RESET statement_timeout");
      statement.setQueryTimeout(1);
      assertThatThrownBy(() -> statement.execute(LONG_SQL))
          .hasMessageContaining("user request")
          .hasFieldOrPropertyWithValue("SQLState", "57014");
      statement.setQueryTimeout(0);
      assertThat(statement.execute("SELECT 1")).isTrue();
      assertThat(readMetric(admin, formatMetricName("queries"))).isZero();
    }
  }

  @Test
  void unfinishedBodiesAndHeadsLeaveOthersUnharmed() throws IOException {
    for (int i = 0; i < 120; i++) {
      sendText(port, formatPostHead(rivalToken, "/v1/queries", 1 << 20) + " ".repeat(1_000_000));
      sendText(port, "GET /" + "x".repeat(30_000));
    }
    waitUntil("bodies are held", () -> readReservedBytes("requests") > 8 << 20);
    assertOthersAreServed();
  }

  @Test
  void moreIdleConnectionsThanDescriptorsLeaveOthersUnharmed() throws IOException {
    assertOthersAreServed();
    Socket session = sendPost(rivalToken, "/v1/queries", formatPage(TILE + "&limit=0", 1));
    assertThat(readStatusLine(session)).isEqualTo("HTTP/1.1 200");
    ProcessBuilder prlimit =
        new ProcessBuilder(
            "prlimit", "--nofile=1024", "--pid=" + cluster.getNode(0).getProcessId());
    assertThat(Launcher.runToCompletion(prlimit).exitCode()).isZero();

    for (int i = 0; i < 1_800; i++) {
      sendText(port + i % 3, "");
    }
    for (int i = 0; i < 1_200; i++) {
      sendPost(analystToken, "/v1/queries", formatPage(TILE + "&seller_id=3", 1));
    }

    assertOthersAreServed();
    assertThat(readStatusLine(sendText(port, "GET /health/ready HTTP/1.1\r\n\r\n")))
        .isEqualTo("HTTP/1.1 200");
    session.getOutputStream().write("GET /health/live HTTP/1.0\r\n\r\n".getBytes(UTF_8));
    assertThat(new String(session.getInputStream().readAllBytes(), UTF_8)).contains("HTTP/1.1 200");
  }

  @Test
  void aPageThatIsLargerThanTheHeapStreams() throws IOException {
    String reason = "\"" + "r".repeat(60_000) + "\"";
    String refunds =
        IntStream.range(0, DAY_COUNT)
            .mapToObj(i -> formatRefund("r" + i, 2, getDay(i) + "T12:00:00Z", reason, 1))
            .collect(joining());
    long snapshotId = admin.postEvents("/v1/events", refunds).getSnapshotId();
    String query = "seller_daily_refunds?seller_id=2&min_snapshot=" + snapshotId;
    admin.queryRollup(query + "&limit=0").requireStatus(200);

    Socket socket = sendPost(analystToken, "/v1/queries", formatPage(query, 400));
    assertThat(readStatusLine(socket)).isEqualTo("HTTP/1.1 200");
    socket.getInputStream().skipNBytes(400 << 20);
    assertOthersAreServed();
  }

  @Test
  void aSmallBodyWhoseRowsWouldFillTheHeapIsRefused() {
    changeSchema(
        admin,
        "CREATE TABLE wide (id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL"
            + IntStream.range(0, 300).mapToObj(i -> ", c" + i + " BIGINT").collect(joining())
            + ") WITH (version_column = \\u0027version\\u0027);");
    String csv =
        "id,version\n" + IntStream.range(0, 1_000_000).mapToObj(i -> i + ",1\n").collect(joining());

    assertProblem(
        admin.postBody(
            "/v1/tables/wide/events",
            BodyPublishers.ofString(csv),
            Map.of("Content-Type", "text/csv")),
        413,
        "split");
    assertOthersAreServed();
  }

  @Test
  void anExportThatDoesNotFitInMemoryIsCompleteInAnyOrder() {
    Map<String, Comparator<Integer>> orders =
        Map.of(
            "seller_id", Comparator.naturalOrder(),
            "-net_cents", Comparator.comparingLong(FairnessTest::getCents).reversed());
    orders.forEach(
        (orderBy, order) -> {
          List<String> expected =
              IntStream.range(0, GROUP_COUNT)
                  .boxed()
                  .sorted(order)
                  .map(
                      i ->
                          i / DAY_COUNT
                              + ","
                              + getDay(i)
                              + ",USD,1,"
                              + getCents(i)
                              + ",0,"
                              + getCents(i))
                  .toList();
          Response response =
              admin.queryRollup("seller_daily_revenue?format=csv&order_by=" + orderBy);
          List<String> actual = response.requireStatus(200).body().lines().skip(1).toList();
          assertThat(Arrays.mismatch(actual.toArray(), expected.toArray()))
              .as("first wrong row by %s", orderBy)
              .isEqualTo(-1);
        });
  }

  private void assertOthersAreServed() {
    String sql = "{\"query\":\"SELECT day FROM seller_daily_revenue WHERE currency LIKE 'U%'\"}";
    for (int i = 0; i < 10; i++) {
      assertThat(
              seller
                  .sendJson("GET", "/v1/rollups/" + TILE, "", DEFAULT_TIMEOUT)
                  .getField("rows")
                  .size())
          .isEqualTo(DAY_COUNT);
      assertThat(seller.sendJson("POST", "/v1/sql", sql, DEFAULT_TIMEOUT).getField("rows").size())
          .isEqualTo(DAY_COUNT);
      seller
          .sendJson("POST", "/v1/queries", formatPage(TILE, 20), DEFAULT_TIMEOUT)
          .requireStatus(200);
    }
    admin
        .sendJson("POST", ORDERS_PATH, formatDelete("absent", 1).repeat(1_000), DEFAULT_TIMEOUT)
        .requireStatus(200);
  }

  private static LocalDate getDay(int groupIndex) {
    return FIRST_DAY.plusDays(groupIndex % DAY_COUNT);
  }

  private static long getCents(int groupIndex) {
    return 1 + groupIndex * 7_919L % 100_003;
  }

  private static long readReservedBytes(String pool) {
    return cluster.getNodes().stream()
        .mapToLong(node -> readMetric(node.getClient(), formatMetricName(pool)))
        .sum();
  }

  private static String formatMetricName(String pool) {
    return "snaproll_memory_reserved_bytes{pool=\"" + pool + "\"}";
  }

  private static String formatPage(String query, int queryCount) {
    return "{\"queries\":[\""
        + String.join("\",\"", Collections.nCopies(queryCount, query))
        + "\"]}";
  }

  private static String formatPostHead(String token, String path, int contentLength) {
    return "POST %s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
        .formatted(path, token, contentLength);
  }

  private static String readStatusLine(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
  }

  private Socket sendPost(String token, String path, String body) throws IOException {
    return sendText(port, formatPostHead(token, path, body.length()) + body);
  }

  private Socket sendText(int targetPort, String text) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), targetPort);
    sockets.add(socket);
    socket.setSoTimeout((int) DEFAULT_TIMEOUT.toMillis());
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }
}
