package io.snaproll.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.snaproll.access.Caller;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.node.TestNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Each way in which a response reaches the socket forbids caches to store it. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class CacheControlTest {
  private static final String TILE = "/v1/rollups/totals?id=1";

  @TempDir private static Path directory;
  @AutoClose private static TestNode node;
  @AutoClose private static HttpServer server;
  private static ApiRouter router;

  @BeforeAll
  static void startServer() throws Exception {
    node = new TestNode(directory, 60_000);
    node.waitUntilVisible(node.commitLines(node.formatRows(10, 1)));
    router =
        new ApiRouter(
            node.getNode(),
            new NodeMetrics(node.getNode(), directory, new PrometheusRegistry()),
            headers -> {
              if (headers.contains("authorization")) {
                throw new RequestException(ErrorCode.UNAUTHENTICATED, "the token is invalid");
              }
              return Caller.LOCAL;
            });
    server =
        new HttpServer(
            router,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            node.getNode().getCluster().environment());
  }

  static Stream<Arguments> listRequests() {
    return Stream.of(
        Arguments.of("GET", TILE, "", 200),
        Arguments.of("HEAD", TILE, "", 200),
        Arguments.of("GET", "/v1/rollups/totals", "", 200),
        Arguments.of("GET", "/v1/rollups/totals?format=csv", "", 200),
        Arguments.of("POST", "/v1/queries", "{\"queries\":[\"totals?id=1\"]}", 200),
        Arguments.of("POST", "/v1/sql", "{\"query\":\"SELECT * FROM totals\"}", 200),
        Arguments.of("GET", "/v1/rollups/totals?limit=x", "", 400),
        Arguments.of("GET", "/v1/rollups/missing", "", 404),
        Arguments.of("PATCH", TILE, "", 405));
  }

  /** The repetitions get the cached answer and the cached head. */
  @ParameterizedTest
  @MethodSource("listRequests")
  void http1ResponseForbidsStoring(String method, String path, String body, int status)
      throws IOException {
    String request = formatRequest(method, path, body);
    for (int i = 0; i < 3; i++) {
      assertNoStore(request, status);
    }
    // A head that is not ASCII takes the general parser.
    assertNoStore(request.replace("Host: a", "Host: a\r\nUser-Agent: \u00e9"), status);
  }

  @ParameterizedTest
  @MethodSource("listRequests")
  void http2ResponseForbidsStoring(String method, String path, String body, int status)
      throws Exception {
    try (RawHttp2Client client = new RawHttp2Client(server.getPort(), 65_535)) {
      for (int i = 0; i < 3; i++) {
        RawHttp2Client.Stream stream =
            client.readResponse(
                body.isEmpty() ? client.sendHead(method, path, true) : client.sendPost(path, body));
        assertThat(stream.getStatus()).isEqualTo(status);
        assertThat(stream.headers.getAll("cache-control"))
            .map(CharSequence::toString)
            .containsExactly("no-store");
      }
    }
  }

  @Test
  void everyRouteForbidsStoring() throws IOException {
    for (String route : router.listRoutes()) {
      int spaceIndex = route.indexOf(' ');
      String path = route.substring(spaceIndex + 1).replace("*", "missing");
      assertThat(readHeadLines(formatRequest(route.substring(0, spaceIndex), path, "")))
          .as(route)
          .containsOnlyOnce("cache-control: no-store");
    }
  }

  @Test
  void refusalOfTheProtocolForbidsStoring() throws IOException {
    assertNoStore("not a request\r\n\r\n", 400);
    assertNoStore("GET " + TILE + " HTTP/1.1\r\nAuthorization: Bearer a\r\n\r\n", 401);
    assertNoStore("GET " + TILE + " HTTP/1.0\r\n\r\n", 200);
    assertNoStore(
        "POST /v1/queries HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 999999999\r\n\r\n",
        413);
  }

  private static String formatRequest(String method, String path, String body) {
    return "%s %s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(method, path, body.length(), body);
  }

  private static void assertNoStore(String request, int status) throws IOException {
    List<String> lines = readHeadLines(request);
    assertThat(lines.getFirst()).startsWith("HTTP/1.1 " + status);
    assertThat(lines).containsOnlyOnce("cache-control: no-store");
  }

  private static List<String> readHeadLines(String request) throws IOException {
    try (RawHttpClient client = new RawHttpClient(server.getPort())) {
      client.send(request);
      List<String> lines = new ArrayList<>();
      for (String line = client.readLine(); !line.isEmpty(); line = client.readLine()) {
        lines.add(line);
      }
      return lines;
    }
  }
}
