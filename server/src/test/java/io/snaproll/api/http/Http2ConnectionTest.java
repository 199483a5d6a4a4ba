package io.snaproll.api.http;

import static io.snaproll.api.http.RawHttp2Client.LARGE_WINDOW_BYTES;
import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.snaproll.access.Caller;
import io.snaproll.access.Secrets;
import io.snaproll.access.TestCredentials;
import io.snaproll.access.TokenAuthenticator;
import io.snaproll.access.Tokens;
import io.snaproll.api.http.RawHttp2Client.Stream;
import io.snaproll.node.TestNode;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.MemoryPool;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class Http2ConnectionTest {
  private static final String EVENTS = "/v1/tables/sales/events";
  private static final String ALL_GROUPS = "/v1/rollups/totals";
  private static final String EXPORT = ALL_GROUPS + "?format=csv";
  private static final String LIVENESS = "/health/live";
  private static final Duration SHORT_STALL_TIMEOUT = Duration.ofMillis(700);
  private static final Duration LONG_STALL_TIMEOUT = Duration.ofMinutes(5);

  private final List<RawHttp2Client> clients = new ArrayList<>();
  private HttpAuthenticator authenticator = new SameOriginAuthenticator("localhost");
  private TestNode node;
  private HttpServer server;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    node = new TestNode(directory, 60_000);
  }

  @AfterEach
  void checkMemoryAndStop() throws Exception {
    try {
      for (RawHttp2Client client : clients) {
        client.close();
      }
      waitUntil(this::isIdle, TIMEOUT);
    } finally {
      node.close();
      server.close();
    }
  }

  @Test
  void answersOtherStreamsDuringAnUpload() throws Exception {
    RawHttp2Client client = startServer(LONG_STALL_TIMEOUT);
    Stream upload = client.sendHead("POST", EVENTS, false, "expect", "100-continue");
    client.readUntil(() -> upload.getStatus() == 100);
    client.sendData(upload, node.formatRows(3_000, 1_000), false);

    Stream head = client.readResponse(client.sendHead("HEAD", ALL_GROUPS, true));
    Stream tags = client.readResponse(client.sendGet("/v1/tags"));
    client.sendData(upload, node.formatRows(1, 1), true);

    assertThat(head.body).isEmpty();
    assertThat(head.headers.getInt("content-length")).isPositive();
    assertThat(head.headers.getLong("snapshot-id")).isNotNegative();
    assertThat(DateFormatter.parseHttpDate(head.headers.get("date"))).isNotNull();
    assertThat(tags.body).hasToString("{\"tags\":[]}");
    assertThat(client.readResponse(upload).body).contains("\"row_count\":3001");
  }

  @Test
  void authenticatesEachStreamByItself(@TempDir Path directory) throws Exception {
    Secrets secrets = TestCredentials.createSecrets(directory, "secret");
    authenticator =
        HttpAuthenticator.ofBearerTokens(new TokenAuthenticator(secrets, "lake", () -> 0));
    node.waitUntilVisible(node.commitRows(3, 1));
    RawHttp2Client client = startServer(LONG_STALL_TIMEOUT);

    for (int id = 0; id < 3; id++) {
      Caller seller = TestCredentials.createSeller("id=" + id);
      String value = "Bearer " + new Tokens(secrets).issue(seller, null, Instant.ofEpochSecond(9));
      Stream query = client.sendGet(ALL_GROUPS, "authorization", value);
      Stream write = client.sendPost(EVENTS, node.formatRows(100, 1_000), "authorization", value);
      Stream anonymous = client.sendGet(ALL_GROUPS);

      assertThat(client.readResponse(query).body).endsWith("\"rows\":[[" + id + ",\"x\",1]]}");
      assertThat(client.readResponse(write).getStatus()).isEqualTo(403);
      assertThat(client.readResponse(anonymous).getStatus()).isEqualTo(401);
    }
  }

  @Test
  void refusesABadRequestOnItsOwnStream() throws Exception {
    RawHttp2Client client = startServer(LONG_STALL_TIMEOUT);
    List<Stream> streams =
        List.of(
            client.sendGet(ALL_GROUPS + "?label=a HTTP/1.1\r\n"),
            client.sendGet(LIVENESS, "name", "a\nb"),
            client.sendGet(LIVENESS, "Name", "value"),
            client.sendGet(LIVENESS, "transfer-encoding", "chunked"),
            client.sendHead("G T", LIVENESS, true),
            client.sendPost(EVENTS, node.formatRows(1, 1), "content-length", "9999"),
            client.sendGet("/" + "x".repeat(HttpServer.MAX_URL_BYTES)),
            client.sendGet("/" + "x".repeat(Http2RequestDecoder.MAX_HEADER_LIST_BYTES)),
            client.sendGet(LIVENESS, "name", "x".repeat(HttpServer.MAX_HEADER_BYTES)),
            client.sendPost("/v1/queries", " ".repeat(2 << 20)),
            client.sendGet(ALL_GROUPS, ":authority", "other.example"),
            client.sendGet(LIVENESS));

    client.readUntil(() -> streams.stream().allMatch(stream -> stream.isComplete));

    assertThat(streams)
        .extracting(Stream::getStatus)
        .containsExactly(400, 400, 400, 400, 400, 400, 413, 413, 413, 413, 403, 200);
    assertThat(countRowsAfterACommit()).isEqualTo(1);
  }

  @Test
  void endsTheConnectionAtAProtocolError() throws Exception {
    RawHttp2Client client = startServer(LONG_STALL_TIMEOUT);
    client.writeFrame(Http2FrameTypes.DATA, 0, 1, new byte[1]);
    assertThat(client.readConnectionError()).isEqualTo(Http2Error.PROTOCOL_ERROR);

    client = openConnection();
    client.increaseWindow(0, Integer.MAX_VALUE);
    assertThat(client.readConnectionError()).isEqualTo(Http2Error.FLOW_CONTROL_ERROR);

    client = openConnection();
    client.writeFrame(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, 1, new byte[] {-2});
    assertThat(client.readConnectionError()).isEqualTo(Http2Error.COMPRESSION_ERROR);
  }

  @Test
  void exportKeepsToBothWindowsAndLetsOtherStreamsPass() throws Exception {
    node.waitUntilVisible(node.commitRows(20_000, 1_000));
    RawHttp2Client client = startServer(LONG_STALL_TIMEOUT);
    client.setInitialWindow(1_000);
    Stream export = client.sendGet(EXPORT);
    client.readUntil(() -> export.body.length() >= 1_000);

    Stream other = client.readResponse(client.sendGet(LIVENESS));
    assertThat(other.getStatus()).isEqualTo(200);
    assertThat(export.body.length()).isEqualTo(1_000);

    client.setInitialWindow(LARGE_WINDOW_BYTES);
    int expectedLength = Http2CodecUtil.DEFAULT_WINDOW_SIZE - other.body.length();
    client.readUntil(() -> export.body.length() >= expectedLength);
    client.exchangePing();
    assertThat(export.body.length()).isEqualTo(expectedLength);

    client.increaseWindow(0, LARGE_WINDOW_BYTES);
    assertThat(client.readResponse(client.sendGet(LIVENESS)).getStatus()).isEqualTo(200);
    assertThat(export.isComplete).isFalse();
    assertThat(client.readResponse(export).isComplete).isTrue();
    assertThat(export.body.toString().lines().distinct().count()).isEqualTo(20_001);
  }

  @Test
  void resetStopsItsStreamAndReleasesItsMemory() throws Exception {
    node.waitUntilVisible(node.commitRows(1_000, 1_000));
    RawHttp2Client client = startServer(LONG_STALL_TIMEOUT);
    client.setInitialWindow(1_000);
    Stream upload = client.sendHead("POST", EVENTS, false);
    client.sendData(upload, node.formatRows(100, 1_000), false);
    Stream export = client.sendGet(EXPORT);
    client.readUntil(() -> !export.body.isEmpty());

    client.cancelStream(upload);
    client.cancelStream(export);
    client.exchangePing();

    waitUntil(this::isIdle, TIMEOUT);
    assertThat(countRowsAfterACommit()).isEqualTo(1_001);
  }

  @Test
  void resetsOnlyTheStreamsThatStall() throws Exception {
    node.waitUntilVisible(node.commitRows(1_000, 1_000));
    RawHttp2Client client = startServer(SHORT_STALL_TIMEOUT);
    client.setInitialWindow(1_000);
    Stream upload = client.sendHead("POST", EVENTS, false);
    Stream export = client.sendGet(EXPORT);

    assertThat(client.readResponse(upload).resetError).isEqualTo(Http2Error.INTERNAL_ERROR);
    assertThat(client.readResponse(export).isComplete).isFalse();
    assertThat(client.readResponse(client.sendGet(LIVENESS)).getStatus()).isEqualTo(200);
    waitUntil(this::isIdle, TIMEOUT);
  }

  @Test
  void closesAConnectionThatStallsInAHeaderBlock() throws Exception {
    RawHttp2Client idle = startServer(SHORT_STALL_TIMEOUT);
    idle.exchangePing();
    RawHttp2Client stalled = openConnection();

    stalled.writeFrame(Http2FrameTypes.HEADERS, 0, 1, new byte[] {(byte) 0x82});

    assertThat(stalled.readConnectionError()).isEqualTo(Http2Error.NO_ERROR);
    assertThat(idle.readResponse(idle.sendGet(LIVENESS)).getStatus()).isEqualTo(200);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void keepsSendingToAReaderThatIsTooSlowToMakeTheSocketWritable() throws Exception {
    node.waitUntilVisible(node.commitRows(20_000, 1_000));
    RawHttp2Client client = startServer(HttpServerTest.SLOW_READER_STALL_TIMEOUT);
    client.increaseWindow(0, LARGE_WINDOW_BYTES);
    Stream export = client.sendGet(EXPORT);

    for (int i = 0; i < 30; i++) {
      int expectedBytes = i * 32_000;
      client.readUntil(() -> export.body.length() > expectedBytes);
      Thread.sleep(HttpServerTest.SLOW_READER_STALL_TIMEOUT.dividedBy(10));
    }

    assertThat(client.readResponse(export).isComplete).isTrue();
  }

  @Test
  void limitsOpenStreamsByCountAndByMemory() throws Exception {
    RawHttp2Client client = startServer(LONG_STALL_TIMEOUT);
    MemoryAccount.Reservation filler = node.fillPool(MemoryPool.REQUESTS);
    assertThat(client.readResponse(client.sendHead("POST", EVENTS, false)).getStatus())
        .isEqualTo(429);
    assertThat(client.readResponse(client.sendGet(LIVENESS)).getStatus()).isEqualTo(200);
    filler.close();

    for (int i = 0; i < Http2Connection.MAX_STREAM_COUNT; i++) {
      client.sendHead("POST", EVENTS, false);
    }
    assertThat(client.readResponse(client.sendGet(LIVENESS)).resetError)
        .isEqualTo(Http2Error.REFUSED_STREAM);
  }

  @Test
  void chargesEachStreamToItsOwnCaller(@TempDir Path directory) throws Exception {
    Secrets secrets = TestCredentials.createSecrets(directory, "secret");
    authenticator =
        HttpAuthenticator.ofBearerTokens(new TokenAuthenticator(secrets, "lake", () -> 0));
    List<String> tokens = new ArrayList<>();
    for (String filter : List.of("id=0", "id=1")) {
      tokens.add(
          "Bearer "
              + new Tokens(secrets)
                  .issue(TestCredentials.createSeller(filter), null, Instant.ofEpochSecond(9)));
    }
    node.waitUntilVisible(node.commitRows(2, 1));
    RawHttp2Client client = startServer(LONG_STALL_TIMEOUT);
    String page = "{\"queries\":[\"totals\"]}" + " ".repeat(1_000_000);

    // One connection's streams may hold less than a caller's share.
    Stream unfinished = null;
    for (int i = 1; unfinished == null || unfinished.getStatus() == 0; i++) {
      client = i % (Http2Connection.MAX_STREAM_COUNT / 2) == 0 ? openConnection() : client;
      unfinished =
          client.sendHead("POST", "/v1/queries", false, "authorization", tokens.getFirst());
      client.sendData(unfinished, page, false);
      client.exchangePing();
    }
    Stream other = client.sendPost("/v1/queries", page, "authorization", tokens.getLast());

    assertThat(unfinished.getStatus()).isEqualTo(429);
    assertThat(client.readResponse(other).body).contains("[[1,\"x\",1]]");
  }

  @Test
  void floodOfResetsLeavesNoWorkAndKeepsTheConnection() throws Exception {
    node.waitUntilVisible(node.commitRows(1_000, 10));
    RawHttp2Client client = startServer(LONG_STALL_TIMEOUT);
    client.increaseWindow(0, LARGE_WINDOW_BYTES);
    Stream upload = client.sendHead("POST", EVENTS, false);

    for (int i = 0; i < 5_000; i++) {
      client.cancelStream(client.sendGet(EXPORT));
      if (i % 500 == 0) {
        client.exchangePing();
      }
    }

    client.sendData(upload, node.formatRows(1, 1), true);
    assertThat(client.readResponse(upload).getStatus()).isEqualTo(200);
    waitUntil(this::isIdle, TIMEOUT);
  }

  @Test
  void stopsReadingFromAClientThatDoesNotRead() throws Exception {
    RawHttp2Client client = startServer(SHORT_STALL_TIMEOUT);

    // The writes block when the socket buffers are full, and fail at the stall timeout.
    assertThatIOException()
        .isThrownBy(
            () -> {
              for (int i = 0; i < 10_000_000; i++) {
                client.writeFrame(Http2FrameTypes.PING, 0, 0, new byte[Long.BYTES]);
              }
            });
  }

  private long countRowsAfterACommit() throws IOException {
    node.commitRows(1, 1);
    return node.getNode().getCluster().state().getLatest().totalRowCount();
  }

  private boolean isIdle() {
    return server.isIdle() && node.getReservedBytes() == 0;
  }

  private RawHttp2Client startServer(Duration stallTimeout) throws IOException {
    NodeMetrics metrics = new NodeMetrics(node.getNode(), Path.of(""), new PrometheusRegistry());
    server =
        new HttpServer(
            new ApiRouter(node.getNode(), metrics, authenticator),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            node.getNode().getCluster().environment(),
            stallTimeout);
    return openConnection();
  }

  private RawHttp2Client openConnection() throws IOException {
    clients.add(new RawHttp2Client(server.getPort(), LARGE_WINDOW_BYTES));
    return clients.getLast();
  }
}
