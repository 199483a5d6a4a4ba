package io.snaproll.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client against an HTTP server whose responses, and their order, the test chooses. */
class ClientFailureTest {
  private static final List<Map<String, Integer>> ROWS = List.of(Map.of("id", 1));

  private HttpServer server;
  private SnaprollClient.Builder builder;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    builder =
        SnaprollClient.builder("http://localhost:" + server.getAddress().getPort())
            .setAttemptTimeout(Duration.ofMinutes(1));
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void aFailedTokenSupplierLeavesTheOutcomeUnknownOnlyAfterAnAttempt() {
    setResponse(503, _ -> "");
    Iterator<String> tokens = List.of("token").iterator();
    SnaprollClient client = builder.setToken(tokens::next).build();
    assertCommitUnknown(client);
    assertThatThrownBy(() -> client.write("t", ROWS)).isInstanceOf(NoSuchElementException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "<html>", "null", "{}"})
  void anUnreadableAcknowledgementLeavesTheOutcomeUnknown(String body) {
    setResponse(200, _ -> body);
    assertCommitUnknown(builder.build());
  }

  /** The pause after the first attempt takes at least 25 ms. */
  @Test
  void noAttemptStartsAfterAPauseThatOutlastsTheRetryTimeout() {
    AtomicInteger attemptCount = new AtomicInteger();
    setResponse(503, _ -> "");
    SnaprollClient client =
        builder
            .setRetryTimeout(Duration.ofMillis(24))
            .setToken(() -> "token" + attemptCount.incrementAndGet())
            .build();
    for (int i = 1; i <= 20; i++) {
      assertCommitUnknown(client);
      assertThat(attemptCount).hasValue(i);
    }
  }

  @Test
  void anOvertakenReadIsRepeatedOnceAndReturnsBeforeNewerAnswers() {
    SnaprollClient client = builder.build();
    AtomicLong newestSnapshotId = new AtomicLong();
    List<CompletableFuture<Answer>> tiles = new CopyOnWriteArrayList<>();
    List<Boolean> overtakeFlags = new CopyOnWriteArrayList<>();
    setResponse(
        200,
        request -> {
          long snapshotId = newestSnapshotId.incrementAndGet();
          if (request.contains("report") && tiles.size() < 10) {
            CompletableFuture<Answer> tile =
                CompletableFuture.supplyAsync(
                    () -> client.query(Query.from("tile")), Thread::startVirtualThread);
            tile.copy().completeOnTimeout(null, tiles.isEmpty() ? 50 : 1, TimeUnit.SECONDS).join();
            overtakeFlags.add(tile.isDone());
            tiles.add(tile);
          }
          return """
          {"snapshot_id":%d,"committed_at":"2027-01-05T10:00:00Z","staleness_ms":0,"results":[]}
          """
              .formatted(snapshotId);
        });

    assertThat(client.query(Query.from("report")).snapshotId()).isEqualTo(3);
    assertThat(overtakeFlags).containsExactly(true, false);
    assertThat(tiles).map(tile -> tile.join().snapshotId()).containsExactly(2L, 4L);
  }

  @Test
  @Timeout(60)
  void changesWaitForALiveNodeButNotForAPausedOne() throws IOException {
    CountDownLatch livenessChecks = new CountDownLatch(2);
    server.createContext(
        "/health/live",
        exchange -> {
          livenessChecks.countDown();
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    setResponse(
        200,
        _ -> {
          Uninterruptibles.awaitUninterruptibly(livenessChecks);
          return "{\"columns\":[\"n\"],\"rows\":[[7]]}";
        });
    try (ServerSocket pausedNode = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      // A client starts at a random node.
      for (int attempt = 0; attempt < 6; attempt++) {
        List<Long> values = new ArrayList<>();
        SnaprollClient.builder(
                "http://localhost:" + pausedNode.getLocalPort(),
                "http://localhost:" + server.getAddress().getPort())
            .setAttemptTimeout(Duration.ofMillis(300))
            .build()
            .readChanges(Query.from("v"), 1, 2, row -> values.add(row.getLong("n")));
        assertThat(values).containsExactly(7L);
      }
    }
  }

  private void setResponse(int status, UnaryOperator<String> createBody) {
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String request = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            byte[] body = createBody.apply(request).getBytes(UTF_8);
            exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
            exchange.getResponseBody().write(body);
          }
        });
  }

  private static void assertCommitUnknown(SnaprollClient client) {
    assertThatThrownBy(() -> client.write("t", ROWS, "key"))
        .isInstanceOfSatisfying(
            CommitUnknownException.class, e -> assertThat(e.idempotencyKey()).isEqualTo("key"));
  }
}
