package io.snaproll.client;

import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Date;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client against node processes, of which the third has neither ingest nor serve. */
class SnaprollClientTest {
  private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");

  record Order(
      String orderId,
      long version,
      long sellerId,
      Instant orderTime,
      String currency,
      String status,
      long amountCents,
      long refundCents) {
    Order(String orderId, long sellerId, long amountCents) {
      this(orderId, 1, sellerId, NOON, "USD", "placed", amountCents, 0);
    }
  }

  private static Cluster cluster;
  private static String adminToken;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    Path secretFile = Files.writeString(directory.resolve("secret"), "0123456789abcdef".repeat(4));
    cluster =
        Cluster.builder("client")
            .setSecretFile(secretFile)
            .setRetention(Duration.ofSeconds(1))
            .addNodes(2)
            .addNode("merge")
            .startCluster();
    adminToken =
        Launcher.runCommand("token", "--secret-file", secretFile, "--role", "admin")
            .standardOutput()
            .strip();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void readsItsOwnWritesExactlyWhateverTheirText() {
    SnaprollClient client = configureClient().build();
    String currency = "a&b=c,+ %é";
    Commit commit =
        client.write(
            "orders",
            List.of(
                new Order("text-1", 1, 1, NOON, currency, "placed", Long.MAX_VALUE, 0),
                new Order("text-2", 1, 1, NOON, currency, "placed", Long.MAX_VALUE, 0)));
    Answer answer =
        client.query(
            Query.from("seller_daily_revenue")
                .where("currency", currency)
                .atLeast("day", LocalDate.of(2027, 1, 5))
                .groupBy("day", "currency")
                .orderBy("-net_cents")
                .limit(1),
            Query.from("seller_daily_refunds")
                .whereIn("seller_id", List.of(1, 2))
                .whereNull("reason"));

    assertThat(commit.rowCount()).isEqualTo(2);
    assertThat(answer.snapshotId())
        .isGreaterThanOrEqualTo(commit.snapshotId())
        .isEqualTo(client.getSessionToken());
    Row row = answer.rows().getFirst();
    assertThat(row.getString("currency")).isEqualTo(currency);
    assertThat(row.getDate("day")).isEqualTo("2027-01-05");
    assertThat(row.getBigDecimal("net_cents")).isEqualTo(new BigDecimal("18446744073709551614"));
    assertThatThrownBy(() -> row.getLong("net_cents")).isInstanceOf(ArithmeticException.class);
    assertThat(answer.results().get(1).rows()).isEmpty();
  }

  @Test
  void filtersByTheTextThatItWroteForAnObject() {
    SnaprollClient client = configureClient().build();
    OffsetDateTime time = OffsetDateTime.parse("2027-01-05T10:00:00+09:00");
    for (Object value :
        List.of(
            Locale.US,
            time,
            time.toLocalTime(),
            time.toLocalDateTime(),
            time.plusDays(1).toZonedDateTime())) {
      Map<?, ?> order = Json.MAPPER.convertValue(new Order("object-" + value, 913, 1), Map.class);
      Map<Object, Object> row = new HashMap<>(order);
      row.put("currency", value);
      client.write("orders", List.of(row));

      Answer answer = client.query(Query.from("seller_daily_revenue").where("currency", value));

      assertThat(answer.rows()).as("rows of %s", value).hasSize(1);
    }
  }

  @Test
  void keepsTheMicrosecondsOfAJdbcTimestamp() {
    String time = "2027-01-05T10:00:00.123901Z";
    Map<String, Object> row = new HashMap<>();
    Map<?, ?> order = Json.MAPPER.convertValue(new Order("jdbc", 10, 1), Map.class);
    order.forEach((name, value) -> row.put(name.toString(), value));
    row.put("order_time", Timestamp.from(Instant.parse(time)));
    long snapshotId = configureClient().build().write("orders", List.of(row)).snapshotId();
    String path = "/v1/tables/orders/rows?order_id=jdbc&min_snapshot=" + snapshotId;
    assertThat(cluster.getClient(0).sendWithRetries("GET", path, "").body()).contains(time);
    assertThat(Json.MAPPER.writeValueAsString(Date.valueOf("2027-01-05")))
        .isEqualTo("\"2027-01-05\"");
  }

  @Test
  void distinguishesIdempotencyKeysThatAHeaderCannotHold() {
    SnaprollClient client = configureClient().build();
    List<Order> rows = List.of(new Order("keys", 11, 1));
    List<String> keys =
        List.of(
            "é1", "è1", "?1", " ?1", "?1 ", "東1", "\uD8001", "\uD8011", "a\nb", "é".repeat(1_024));
    List<Commit> commits = keys.stream().map(key -> client.write("orders", rows, key)).toList();
    assertThat(commits).doesNotHaveDuplicates();
    assertThat(keys).map(key -> client.write("orders", rows, key)).isEqualTo(commits);
  }

  @Test
  void refusesValuesThatItCannotSendExactly() {
    SnaprollClient client = configureClient().build();
    for (String text : List.of("a\uD800", "\uD800a", "\uDC00\uD800", "\uD800\uD800")) {
      assertThatThrownBy(() -> client.write("orders", List.of(new Order(text, 12, 1))))
          .isNotInstanceOf(CommitUnknownException.class);
      assertThatThrownBy(() -> Query.from("v").where("d", text)).hasMessageContaining("surrogate");
    }
    for (Object value : List.of(List.of("a"), new String[] {"a"}, Optional.of("a"))) {
      assertThatThrownBy(() -> Query.from("v").where("d", value)).hasMessageContaining("single");
    }
  }

  @Test
  void writesSeveralTablesAndReadsATag() {
    SnaprollClient client = configureClient().build();
    client.write("orders", List.of(new Order("deleted", 3, 100)));
    Map<String, Object> deletion =
        Map.of("_table", "orders", "order_id", "deleted", "version", 2, "_deleted", true);
    Map<String, Object> refund =
        Map.of(
            "_table",
            "refunds",
            "refund_id",
            "r",
            "version",
            1,
            "order_id",
            "deleted",
            "seller_id",
            3,
            "refund_time",
            NOON,
            "currency",
            "USD",
            "amount_cents",
            40);
    client.writeTables(List.of(deletion, refund), "two-tables");
    cluster.getClient(0).sendWithRetries("PUT", "/v1/tags/close", "{}");

    Answer answer =
        client.queryAtTag(
            "close", queryTotal(3), Query.from("seller_daily_refunds").where("seller_id", 3));
    assertThat(answer.rows()).isEmpty();
    assertThat(answer.results().get(1).rows())
        .singleElement()
        .satisfies(
            row -> {
              assertThat(row.getLong("refund_cents")).isEqualTo(40);
              assertThat(row.getString("reason")).isNull();
            });
  }

  @Test
  void reportsARefusalWithItsCode() {
    SnaprollClient client = configureClient().build();
    assertRefusal(() -> client.query(Query.from("missing")), "not_found", "view=missing");
    assertRefusal(
        () -> client.write("orders", List.of(Map.of("order_id", "x"))),
        "invalid_request",
        "line 1");
    assertRefusal(
        () -> configureClient().setToken(() -> "x").build().query(queryTotal(1)),
        "unauthenticated",
        "token");
    assertRefusal(
        () ->
            SnaprollClient.builder(cluster.getClient(2).getUrl())
                .setToken(() -> adminToken)
                .build()
                .query(queryTotal(1)),
        "not_found",
        "lacks the serve role");
    assertThatThrownBy(() -> Query.from("view").whereIn("seller_id", List.of()))
        .hasMessageContaining("empty");
    assertThatThrownBy(() -> SnaprollClient.builder("localhost:8400"))
        .hasMessageContaining("http://");
  }

  /** Between equal versions the later event wins, so a second commit of a write would show. */
  @Test
  void failsOverFromAPausedNodeAndCommitsOnce() {
    SnaprollClient client = configureClient().setAttemptTimeout(Duration.ofSeconds(1)).build();
    for (Node node : cluster.getNodes("ingest")) {
      node.pauseProcess();
      try {
        client.write("orders", List.of(new Order("paused", 4, 100)));
        client.write("orders", List.of(new Order("paused", 4, 200)));
        assertThat(getNetCents(client.query(queryTotal(4)))).isEqualTo(200);
      } finally {
        node.resumeProcess();
      }
      cluster.waitUntilReady();
      SnaprollClient resumed = configureClient(node).build();
      resumed.write("orders", List.of(new Order("after-" + node.getId(), 5, 1)));
      assertThat(getNetCents(resumed.query(queryTotal(4)))).isEqualTo(200);
    }
  }

  @Test
  void tellsAnUnknownOutcomeFromAWriteThatNoNodeReceived() {
    Node node = cluster.getNode(1);
    SnaprollClient client =
        configureClient(node)
            .setAttemptTimeout(Duration.ofMillis(500))
            .setRetryTimeout(Duration.ofSeconds(1))
            .build();
    List<Order> rows = List.of(new Order("unknown", 6, 100));

    node.pauseProcess();
    CommitUnknownException unknown =
        catchThrowableOfType(CommitUnknownException.class, () -> client.write("orders", rows));
    node.killProcess();
    assertRefusal(() -> client.write("orders", rows), "unavailable", "ConnectException");

    SnaprollClient survivor = configureClient().build();
    Commit commit = survivor.write("orders", rows, unknown.idempotencyKey());
    assertThat(survivor.write("orders", rows, unknown.idempotencyKey())).isEqualTo(commit);
    node.startProcess();
    cluster.waitUntilReady();
  }

  @Test
  void sessionOfManyThreadsNeverGoesBackward() {
    SnaprollClient client = configureClient().build();
    AtomicLong newestId = new AtomicLong();
    Runnable writeAndRead =
        () -> {
          for (int i = 0; i < 25; i++) {
            long previousId = newestId.get();
            client.write("orders", List.of(new Order(Thread.currentThread() + "-" + i, 7, 1)));
            long snapshotId = client.query(queryTotal(7)).snapshotId();
            assertThat(snapshotId).isGreaterThan(previousId);
            newestId.accumulateAndGet(snapshotId, Math::max);
          }
        };
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, 8)
          .mapToObj(_ -> CompletableFuture.runAsync(writeAndRead, threads))
          .toList()
          .forEach(CompletableFuture::join);
    }

    SnaprollClient continued = configureClient().build().createSession(client.getSessionToken());
    assertThat(getNetCents(continued.query(queryTotal(7)))).isEqualTo(200);
  }

  @Test
  void pinOutlivesItsLifetimeUntilItIsClosed() {
    SnaprollClient client = configureClient().setPinLifetime(Duration.ofSeconds(6)).build();
    client.write("orders", List.of(new Order("pinned", 8, 100)));
    Pin pin = client.createPin();
    try (pin) {
      // A pin that is never renewed shows when three lifetimes have passed.
      long laterId = client.write("orders", List.of(new Order("pinned", 8, 200))).snapshotId();
      cluster
          .getClient(0)
          .sendWithRetries(
              "POST", "/v1/pins", "{\"ttl_seconds\":18,\"snapshot_id\":" + laterId + "}")
          .requireStatus(201);
      waitUntilExpired(client, laterId);

      assertThat(getNetCents(pin.query(queryTotal(8)))).isEqualTo(100);
    }
    waitUntilExpired(client, pin.snapshotId());
    assertRefusal(() -> client.createPin(pin.snapshotId()), "snapshot_expired", "expired");
  }

  @Test
  void subscriptionFollowsWritesAcrossTheFailureOfItsNode() throws Exception {
    SnaprollClient client = configureClient().build();
    client.write("orders", List.of(new Order("pushed", 20, 100)));
    Subscription subscription = client.subscribe(queryTotal(20));
    try (subscription) {
      long snapshotId = -1;
      for (int nodeIndex = -1; nodeIndex < 2; nodeIndex++) {
        if (nodeIndex >= 0) {
          cluster.getNode(nodeIndex).killProcess();
          cluster.getNode(nodeIndex).startProcess();
          cluster.waitUntilReady();
        }
        long expectedCents = 101L + nodeIndex;
        client.write("orders", List.of(new Order("pushed", 20, expectedCents)));
        Answer answer;
        do {
          answer = subscription.pollAnswer(Duration.ofSeconds(60)).orElseThrow();
          assertThat(answer.snapshotId()).isGreaterThan(snapshotId);
          snapshotId = answer.snapshotId();
        } while (getNetCents(answer) != expectedCents);
      }
    }
    assertThatThrownBy(() -> subscription.pollAnswer(Duration.ZERO)).hasMessageContaining("closed");
    assertRefusal(() -> client.subscribe(Query.from("unknown")), "not_found", "view=unknown");
  }

  @Test
  void readsTheChangesBetweenTwoPins() {
    SnaprollClient client = configureClient().build();
    client.write("orders", List.of(new Order("moved", 21, 100), new Order("kept", 22, 5)));
    Query query = Query.from("seller_daily_revenue").whereIn("seller_id", List.of(21, 22, 23));
    List<Row> rows = new ArrayList<>();
    try (Pin from = client.createPin()) {
      client.write("orders", List.of(new Order("moved", 23, 100)));
      try (Pin to = client.createPin()) {
        client.readChanges(query, from.snapshotId(), to.snapshotId(), rows::add);
        assertRefusal(
            () -> client.readChanges(query.limit(1), from.snapshotId(), to.snapshotId(), _ -> {}),
            "invalid_request",
            "limit");
      }
    }
    assertThat(rows).extracting(row -> row.getLong("seller_id")).containsExactly(21L, 23L);
    assertThat(rows).extracting(row -> row.getLong("net_cents")).containsExactly(null, 100L);
    assertThat(rows).extracting(row -> row.getBoolean("_deleted")).containsExactly(true, false);
  }

  private static void waitUntilExpired(SnaprollClient client, long snapshotId) {
    waitUntil(
        "snapshot " + snapshotId + " expires",
        () -> {
          client.write("orders", List.of(new Order("clock", 9, 1)));
          return cluster
                  .getClient(0)
                  .queryRollup(queryTotal(9) + "&snapshot=" + snapshotId)
                  .status()
              == 410;
        });
  }

  private static SnaprollClient.Builder configureClient(Node... nodes) {
    List<Node> targets = nodes.length == 0 ? cluster.getNodes() : List.of(nodes);
    return SnaprollClient.builder(
            targets.stream().map(node -> node.getClient().getUrl()).toArray(String[]::new))
        .setToken(() -> adminToken);
  }

  private static Query queryTotal(long sellerId) {
    return Query.from("seller_daily_revenue")
        .where("seller_id", sellerId)
        .where("currency", "USD")
        .groupBy();
  }

  private static long getNetCents(Answer answer) {
    return answer.rows().getFirst().getLong("net_cents");
  }

  private static void assertRefusal(ThrowingCallable request, String code, String detail) {
    SnaprollException refusal = catchThrowableOfType(SnaprollException.class, request);
    assertThat(refusal).isExactlyInstanceOf(SnaprollException.class).hasMessageContaining(detail);
    assertThat(refusal.code()).isEqualTo(code);
  }
}
