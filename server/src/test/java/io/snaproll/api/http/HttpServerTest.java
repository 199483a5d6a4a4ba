package io.snaproll.api.http;

import static io.snaproll.api.http.RawHttpClient.formatGet;
import static io.snaproll.api.http.RawHttpClient.formatPost;
import static io.snaproll.api.http.RawHttpClient.formatPostHead;
import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.snaproll.access.ServerCertificate;
import io.snaproll.access.ServerCertificate.PemFiles;
import io.snaproll.access.TestCredentials;
import io.snaproll.access.TlsContext;
import io.snaproll.cluster.StoreGate;
import io.snaproll.common.Json;
import io.snaproll.node.TestNode;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.MemoryPool;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpServerTest {
  private static final String EVENTS = "/v1/tables/sales/events";
  private static final String ALL_GROUPS = "/v1/rollups/totals";

  private static final Duration SHORT_STALL_TIMEOUT = Duration.ofMillis(700);
  static final Duration SLOW_READER_STALL_TIMEOUT = Duration.ofMillis(1_500);
  private static final Duration LONG_STALL_TIMEOUT = Duration.ofMinutes(5);

  private final List<RawHttpClient> clients = new ArrayList<>();
  private TestNode node;
  private HttpServer server;
  private int port;
  private @Nullable TlsContext tls;
  private SocketFactory socketFactory = SocketFactory.getDefault();

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    node = new TestNode(directory, 60_000);
  }

  /** However a connection ends, it releases its memory. */
  @AfterEach
  void checkMemoryAndStop() throws Exception {
    try {
      for (RawHttpClient client : clients) {
        client.close();
      }
      waitUntil(this::isIdle, TIMEOUT);
    } finally {
      node.close();
      server.close();
    }
  }

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    startServer(LONG_STALL_TIMEOUT);
    String requests =
        formatPost(EVENTS, node.formatRows(3, 1)) + formatGet("/unknown") + formatGet("/v1/tags");

    RawHttpClient client = send(requests.repeat(5));

    for (int i = 0; i < 5; i++) {
      assertThat(client.readResponse().body()).contains("\"row_count\":3");
      assertThat(client.readResponse().status()).isEqualTo(404);
      assertThat(client.readResponse().body()).isEqualTo("{\"tags\":[]}");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheOrderOfResponsesWhenSeparateRequestsFillTheSocket(
      boolean usesTls, @TempDir Path directory) throws Exception {
    if (usesTls) {
      enableTls(directory);
    }
    startServer(LONG_STALL_TIMEOUT);
    int requestCount = 1_000;
    node.waitUntilVisible(node.commitRows(requestCount + 10, 1_000));
    RawHttpClient client = send("");
    RawHttpClient other = send("");

    List<RawHttpClient.Response> expected = new ArrayList<>();
    for (int id = 0; id < requestCount; id++) {
      String request = formatGet("%s?id.gte=%d&id.lt=%d".formatted(ALL_GROUPS, id, id + 10));
      client.send(request);
      other.send(request);
      expected.add(other.readResponse());
    }

    for (RawHttpClient.Response response : expected) {
      assertThat(client.readResponse().body())
          .endsWith(response.body().substring(response.body().indexOf("\"rows\"")));
    }
  }

  @Test
  void acceptsConnectionsWhileOtherEventLoopsAreBusy() throws Exception {
    startServer(LONG_STALL_TIMEOUT);
    Semaphore blockedLoops = new Semaphore(0);
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    InetAddress address = InetAddress.getLoopbackAddress();
    int blockingPort =
        server.addListener(
            new InetSocketAddress(address, 0),
            (_, _) -> {
              blockedLoops.release();
              release.join();
            });
    try {
      // Connections are assigned in turn, so the next one gets the only free event loop.
      for (int i = 1; i < node.getNode().getCluster().environment().processorCount(); i++) {
        new Socket(address, blockingPort).close();
        blockedLoops.acquire();
      }
      var _ = release.completeOnTimeout(true, TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);

      assertThat(send(formatGet("/health/live")).readResponse().status()).isEqualTo(200);
      assertThat(release).isNotDone();
    } finally {
      release.complete(true);
    }
  }

  @Test
  void answersAClientThatEndsItsOutputWithItsRequest() throws Exception {
    startServer(LONG_STALL_TIMEOUT);
    for (int i = 0; i < 50; i++) {
      RawHttpClient client = send(formatGet("/health/live"));
      client.shutdownOutput();
      assertThat(client.read(Integer.MAX_VALUE)).startsWith("HTTP/1.1 200");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
  void mixesSmallAndLargeMessagesOnATlsConnection(String protocol, @TempDir Path directory)
      throws Exception {
    enableTls(directory);
    startServer(LONG_STALL_TIMEOUT);
    node.waitUntilVisible(node.commitRows(40, 1_000));
    SSLSocket socket = (SSLSocket) socketFactory.createSocket();
    socket.setEnabledProtocols(new String[] {protocol});
    RawHttpClient client = new RawHttpClient(socket, port);
    clients.add(client);

    for (int rowCount = 0; rowCount < 40; rowCount++) {
      String request =
          formatPost(
              "/v1/queries",
              "{\"queries\":[\"totals?id.lt=%d\"]}".formatted(rowCount)
                  + " ".repeat(rowCount % 2 * rowCount * 1_000));
      int splitIndex = rowCount % 3 == 0 ? rowCount : 0;
      client.send(request.substring(0, splitIndex));
      if (protocol.equals("TLSv1.3") && rowCount % 4 == 0) {
        // On an established connection this sends a KeyUpdate.
        socket.startHandshake();
      }
      client.send(request.substring(splitIndex));
      assertThat(Json.MAPPER.readTree(client.readResponse().body()).at("/results/0/rows").size())
          .isEqualTo(rowCount);
    }
  }

  @Test
  void responsesWithoutABodyKeepThePipelineAligned() throws Exception {
    startServer(LONG_STALL_TIMEOUT);
    String rows = node.formatRows(3, 1);

    RawHttpClient client =
        send(
            "HEAD %s HTTP/1.1\r\n\r\nHEAD /unknown HTTP/1.1\r\n\r\n".formatted(ALL_GROUPS)
                + "POST %s HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n"
                    .formatted(EVENTS, rows.length()));

    assertThat(client.readHead().contentLength()).isPositive();
    assertThat(client.readHead().status()).isEqualTo(404);
    assertThat(client.readHead().status()).isEqualTo(100);
    client.send(rows);
    assertThat(client.readResponse().body()).contains("\"row_count\":3");
  }

  @Test
  void takesTheHostOfAnAbsoluteTargetAndSendsTheDate() throws Exception {
    startServer(LONG_STALL_TIMEOUT);

    RawHttpClient client =
        send("GET http://other.example/v1/tags HTTP/1.1\r\nHost: localhost\r\n\r\n");
    client.send("GET HTTP://localhost:8400/v1/tags HTTP/1.1\r\nConnection: close\r\n\r\n");

    assertThat(client.readResponse().status()).isEqualTo(403);
    assertThat(client.read(Integer.MAX_VALUE))
        .containsPattern("\r\ndate: \\w{3}, \\d\\d \\w{3} \\d{4} [\\d:]{8} GMT\r\n")
        .endsWith("{\"tags\":[]}");
  }

  @Test
  void refusesAnExportOverHttp10WhichHasNoChunkedEncoding() throws Exception {
    startServer(LONG_STALL_TIMEOUT);
    node.waitUntilVisible(node.commitRows(1, 1));

    RawHttpClient client =
        send(
            "GET %s HTTP/1.0\r\nConnection: keep-alive\r\n\r\n".formatted(ALL_GROUPS)
                + "GET %s?format=csv HTTP/1.0\r\n\r\n".formatted(ALL_GROUPS));

    assertThat(client.readResponse().body()).endsWith("\"rows\":[[0,\"x\",1]]}");
    assertThat(client.read(Integer.MAX_VALUE))
        .startsWith("HTTP/1.1 400")
        .contains("format=csv needs HTTP/1.1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"HTTP/1.0", "HTTP/1.1"})
  void sendsNoInterimResponseToHttp10(String version) throws Exception {
    startServer(LONG_STALL_TIMEOUT);
    // The node waits 3 s for this position.
    String headers =
        "\r\nPrefer: processing\r\nLoad-Id: a\r\nLoad-Previous-Position: 1\r\nLoad-Position: 2";

    RawHttpClient client =
        send(formatPost(EVENTS, node.formatRows(1, 1)).replace("HTTP/1.1", version + headers));

    assertThat(client.readHead().status()).isEqualTo(version.equals("HTTP/1.1") ? 100 : 409);
  }

  @Test
  void bodyOfARefusedEventRequestIsDiscardedAndItsConnectionStaysOpen() throws Exception {
    startServer(LONG_STALL_TIMEOUT);
    node.getNode().beginShutdown();
    // With the pool exhausted, a body that was kept would get 429 and end the connection.
    MemoryAccount.Reservation filler = node.fillPool(MemoryPool.WRITES);

    RawHttpClient client = send(formatPost(EVENTS, node.formatRows(100, 1_000)));

    assertThat(client.readResponse().body()).contains("shutting down");
    filler.close();
    client.send(formatGet("/health/live"));
    assertThat(client.readResponse().status()).isEqualTo(200);
  }

  @Test
  void stopsReadingFromAClientThatPipelinesWithoutReading() throws Exception {
    startServer(SHORT_STALL_TIMEOUT);
    RawHttpClient client = send("");
    String requests = formatGet("/" + "x".repeat(1_000)).repeat(1_000);

    // The writes block when the socket buffers are full, and fail at the stall timeout.
    assertThatIOException()
        .isThrownBy(
            () -> {
              for (int megabytes = 0; megabytes < 200; megabytes++) {
                client.send(requests);
              }
            });
  }

  @Test
  void closesAConnectionWhoseRequestStalls() throws Exception {
    startServer(SHORT_STALL_TIMEOUT);
    RawHttpClient idle = send("");

    RawHttpClient stalled = send(formatPostHead(EVENTS, 1_000) + node.formatRows(1, 1));

    assertThat(stalled.read(1)).isEmpty();
    idle.send(formatGet("/health/live"));
    assertThat(idle.readResponse().status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"P", "GET /v1/ta", "GET /v1/tags HTTP/1.1\r\nHost: localhost\r\n"})
  void closesAConnectionThatStallsInAHead(String partialHead) throws Exception {
    startServer(SHORT_STALL_TIMEOUT);
    RawHttpClient idle = send(formatGet("/health/live"));
    assertThat(idle.readResponse().status()).isEqualTo(200);

    RawHttpClient stalled = send(partialHead);

    assertThat(stalled.read(1)).isEmpty();
    // Both would be closed together if only the idle timeout applied.
    idle.send(formatGet("/health/live"));
    assertThat(idle.readResponse().status()).isEqualTo(200);
  }

  @Test
  void streamsALargePageOfPointQueries() throws Exception {
    startServer(LONG_STALL_TIMEOUT);
    node.waitUntilVisible(node.commitRows(80, 1_000));
    String ids = IntStream.range(0, 80).mapToObj(Integer::toString).collect(joining(","));
    String page =
        Json.MAPPER.writeValueAsString(
            Map.of("queries", Collections.nCopies(16, "totals?id=" + ids)));

    RawHttpClient client = send(formatPost("/v1/queries", page).replace("HTTP/1.1", "HTTP/1.0"));

    assertThat(client.readHead().status()).isEqualTo(200);
    assertThat(Json.MAPPER.readTree(client.read(Integer.MAX_VALUE)).path("results"))
        .hasSize(16)
        .allMatch(result -> result.path("rows").size() == 80);
  }

  @Test
  void abortedRequestCommitsNothingAndReleasesItsMemory() throws Exception {
    startServer(LONG_STALL_TIMEOUT);
    RawHttpClient client = send(formatPostHead(EVENTS, 100_000) + node.formatRows(10, 1));
    waitUntil(() -> !isIdle(), TIMEOUT);

    client.close();

    waitUntil(this::isIdle, TIMEOUT);
    node.commitRows(1, 1);
    assertThat(node.getNode().getCluster().state().getLatest().totalRowCount()).isEqualTo(1);
  }

  @Test
  void requestOfADisconnectedClientHoldsItsMemoryUntilItHasCommitted() throws Exception {
    startServer(LONG_STALL_TIMEOUT);
    StoreGate gate = new StoreGate("put", "/small/");
    node.setInterceptor(gate);
    RawHttpClient client = send(formatPost(EVENTS, node.formatRows(10, 1)));
    waitUntil(gate::isReached, TIMEOUT);

    client.close();

    assertThat(send(formatGet("/health/live")).readResponse().status()).isEqualTo(200);
    assertThat(isIdle()).isFalse();
    gate.open();
    waitUntil(this::isIdle, TIMEOUT);
    assertThat(node.getNode().getCluster().state().getLatest().totalRowCount()).isEqualTo(10);
  }

  @Test
  void delaysTheRefusalOfABacklogWhileTheLakeHangs() throws Exception {
    startServer(LONG_STALL_TIMEOUT);
    CompletableFuture<?> recovery = new CompletableFuture<>();
    node.setInterceptor((_, _) -> recovery.join());
    try {
      waitUntil(() -> node.getNode().getCluster().log().getLogStalenessMillis() > 2_000, TIMEOUT);
      while (!node.getNode().getIngest().isBacklogged()) {
        var _ = node.submitLines(node.formatRows(20_000, 1));
      }
      long startNanos = System.nanoTime();

      assertThat(send(formatPost(EVENTS, node.formatRows(1, 1))).readResponse().status())
          .isIn(429, 503);
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofSeconds(3));
    } finally {
      recovery.complete(null);
    }
  }

  @Test
  void refusesAnUnknownScopeOfReadiness() throws Exception {
    startServer(LONG_STALL_TIMEOUT);

    assertThat(send(formatGet("/health/ready?scope=request")).readResponse().body())
        .contains("must be scope=requests");
    waitUntil(
        () -> send(formatGet("/health/ready?scope=requests")).readResponse().status() == 200,
        TIMEOUT);
  }

  @Test
  void refusesARequestBodyWhileOthersFillItsPool() throws Exception {
    startServer(LONG_STALL_TIMEOUT);
    MemoryAccount.Reservation filler = node.fillPool(MemoryPool.WRITES);
    String request = formatPost(EVENTS, node.formatRows(100, 1_000));
    assertThat(send(request).readResponse().status()).isEqualTo(429);

    filler.close();
    assertThat(send(request).readResponse().status()).isEqualTo(200);
  }

  @Test
  void refusesALargeResponseWhileOthersFillItsPool() throws Exception {
    startServer(LONG_STALL_TIMEOUT);
    commitLargeView();
    MemoryAccount.Reservation filler = node.fillPool(MemoryPool.QUERIES);

    assertThat(send(formatGet(ALL_GROUPS)).readResponse().status()).isEqualTo(429);
    assertThat(send(formatGet(ALL_GROUPS + "?id=1")).readResponse().status()).isEqualTo(200);

    filler.close();
    waitUntil(this::isIdle, TIMEOUT);
    assertThat(send(formatGet(ALL_GROUPS)).readResponse().status()).isEqualTo(200);
  }

  @Test
  void abortsAnExportThatIsNotRead() throws Exception {
    startServer(SHORT_STALL_TIMEOUT);
    commitLargeView();
    RawHttpClient idle = send("");
    RawHttpClient export = send(formatGet(ALL_GROUPS + "?format=csv"));
    assertThat(export.readHead().status()).isEqualTo(200);

    waitUntil(this::isIdle, TIMEOUT);

    idle.send(formatGet("/health/live"));
    assertThat(idle.readResponse().status())
        .as("status on an older idle connection")
        .isEqualTo(200);
    assertThat(export.read(Integer.MAX_VALUE).endsWith("\r\n0\r\n\r\n"))
        .as("the truncated export has a final chunk")
        .isFalse();
  }

  @Test
  void sendsAWholeResponseToAClientThatReadsForLongerThanTheStallTimeout() throws Exception {
    startServer(SHORT_STALL_TIMEOUT);
    commitLargeView();
    RawHttpClient client = send("GET " + ALL_GROUPS + " HTTP/1.0\r\n\r\n");
    assertThat(client.readHead().status()).isEqualTo(200);

    StringBuilder body = new StringBuilder();
    for (String part = client.read(1); !part.isEmpty(); part = client.read(700_000)) {
      Thread.sleep(SHORT_STALL_TIMEOUT.dividedBy(10));
      body.append(part);
    }
    assertThat(Json.MAPPER.readTree(body.toString()).path("rows").size()).isEqualTo(20_000);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void keepsSendingToAReaderThatIsTooSlowToMakeTheSocketWritable() throws Exception {
    startServer(SLOW_READER_STALL_TIMEOUT);
    commitLargeView();
    RawHttpClient client = send("GET " + ALL_GROUPS + " HTTP/1.0\r\n\r\n");
    assertThat(client.readHead().status()).isEqualTo(200);

    StringBuilder body = new StringBuilder();
    for (int i = 0; i < 30; i++) {
      Thread.sleep(SLOW_READER_STALL_TIMEOUT.dividedBy(10));
      body.append(client.read(32_000));
    }
    body.append(client.read(Integer.MAX_VALUE));

    assertThat(body.substring(body.length() - 3)).isEqualTo("]]}");
  }

  @Test
  void readThatStillWaitsAtShutdownDoesNotFailTheNode() throws Exception {
    startServer(LONG_STALL_TIMEOUT);
    StoreGate gate = new StoreGate("get", "/small/");
    node.setInterceptor(gate);
    long snapshotId = node.commitRows(1, 1);
    send(formatGet(ALL_GROUPS + "?min_snapshot=" + snapshotId));
    waitUntil(() -> !server.isIdle(), TIMEOUT);

    server.close();
    gate.open();

    node.waitUntilVisible(snapshotId);
  }

  /** The whole view has 20 MB, several times what the socket buffers hold. */
  private void commitLargeView() throws Exception {
    node.waitUntilVisible(node.commitRows(20_000, 1_000));
  }

  private boolean isIdle() {
    return server.isIdle() && node.getReservedBytes() == 0;
  }

  private void enableTls(Path directory) throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    PemFiles files =
        TestCredentials.writeCertificate(directory, "node", generator.generateKeyPair());
    tls = new ServerCertificate(files).getContext();
    SslContextBuilder client =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(files.certificateFile().toFile());
    socketFactory = ((JdkSslContext) client.build()).context().getSocketFactory();
  }

  private void startServer(Duration stallTimeout) throws IOException {
    InetAddress address = InetAddress.getLoopbackAddress();
    try (ServerSocket probe = new ServerSocket(0, 1, address)) {
      port = probe.getLocalPort();
    }

    server =
        new HttpServer(
            new ApiRouter(
                node.getNode(),
                new NodeMetrics(node.getNode(), Path.of(""), new PrometheusRegistry()),
                new SameOriginAuthenticator("localhost")),
            new InetSocketAddress(address, port),
            tls,
            node.getNode().getCluster().environment(),
            stallTimeout);
  }

  private RawHttpClient send(String text) throws IOException {
    clients.add(new RawHttpClient(socketFactory.createSocket(), port));
    clients.getLast().send(text);
    return clients.getLast();
  }
}
