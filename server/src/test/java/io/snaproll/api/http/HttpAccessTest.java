package io.snaproll.api.http;

import static io.snaproll.access.TestCredentials.createSecrets;
import static io.snaproll.access.TestCredentials.createSeller;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.snaproll.access.AccessRole;
import io.snaproll.access.Caller;
import io.snaproll.access.Secrets;
import io.snaproll.access.TokenAuthenticator;
import io.snaproll.access.Tokens;
import io.snaproll.api.http.RawHttpClient.Response;
import io.snaproll.common.Json;
import io.snaproll.node.TestNode;
import io.snaproll.runtime.MemoryPool;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each test sends all its requests over one connection, as a load balancer would. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class HttpAccessTest {
  private static final String EVENTS = "POST /v1/tables/sales/events";
  private static final Instant EXPIRY_TIME = Instant.ofEpochSecond(1_000);
  private static final List<AccessRole> MATRIX_ROLES = List.of(AccessRole.values());
  private static final Pattern MATRIX_ROW =
      Pattern.compile("^\\| (`[A-Z]+ /.*?) \\|(.*)\\|$", Pattern.MULTILINE);

  private TestNode node;
  private HttpServer server;
  private RawHttpClient client;
  private Secrets secrets;
  private ApiRouter router;
  private volatile long timeMillis;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    secrets = createSecrets(directory, "secret");
    node = new TestNode(directory.resolve("lake"), 60_000);
  }

  @AfterEach
  void stopNode() throws IOException {
    client.close();
    node.close();
    server.close();
  }

  @Test
  void enforcesTheDocumentedMatrixOnEveryRoute() throws IOException {
    startSecuredServer();
    List<String> documentedRoutes = new ArrayList<>();
    for (MatchResult row :
        MATRIX_ROW.matcher(Files.readString(Path.of("../docs/security.md"))).results().toList()) {
      List<String> cells = Splitter.on('|').trimResults().splitToList(row.group(2));
      for (String route : Splitter.on(", ").split(row.group(1).replace("`", ""))) {
        String pattern = route.replaceAll("/[A-Z]+", "/*");
        documentedRoutes.add(pattern);
        String request = pattern.replace("rollups/*", "rollups/totals").replace("*", "sales");
        assertThat(send(request, "", "").status()).as(request).isEqualTo(401);
        for (AccessRole role : MATRIX_ROLES) {
          Caller caller =
              role == AccessRole.SELLER ? createSeller("id=1") : new Caller(role, "a", null);
          int status = send(request, authorize(caller), "").status();
          assertThat(status).isNotIn(401, 405, 500);
          assertThat(status == 403)
              .as("%s is forbidden to %s", request, role)
              .isEqualTo(cells.get(MATRIX_ROLES.indexOf(role)).isEmpty());
        }
      }
    }
    assertThat(documentedRoutes).containsExactlyInAnyOrderElementsOf(router.listRoutes());
    assertThat(send("GET /health/ready", "", "").status()).isEqualTo(200);
    assertThat(send("GET /health/../v1/status", "", "").status()).isEqualTo(401);
    client.send("HEAD /v1/rollups/totals HTTP/1.1\r\n\r\n");
    assertThat(client.readHead().status()).isEqualTo(401);
  }

  @Test
  void checksEachRequestOfAConnectionByItself() throws IOException {
    startSecuredServer();
    String header = authorize(Caller.LOCAL);

    assertThat(send("GET /v1/status", header.replace("Bearer", "bearer "), "").status())
        .isEqualTo(200);
    assertThat(send("GET /v1/status", "", "").status()).isEqualTo(401);
    assertThat(send("GET /v1/status", header.replace("Bearer", "Basic"), "").status())
        .isEqualTo(401);
    assertThat(send("GET /v1/status", header, "").status()).isEqualTo(200);
    timeMillis = EXPIRY_TIME.toEpochMilli();
    assertThat(send("GET /v1/status", header, "").body()).contains("unauthenticated", "expired");
  }

  @Test
  void keepsNoBodyOfACallerWithoutPermission() throws IOException {
    startSecuredServer();
    // With the pool used up, a body that is kept gets 429.
    node.fillPool(MemoryPool.WRITES);
    String body = node.formatRows(100, 1_000);

    assertThat(send(EVENTS, "", body).status()).isEqualTo(401);
    assertThat(send(EVENTS, authorize(createSeller("id=1")), body).status()).isEqualTo(403);
    assertThat(send("GET /health/live", "", body).status()).isEqualTo(200);
    assertThat(send(EVENTS, authorize(Caller.LOCAL), body).status()).isEqualTo(429);
  }

  @Test
  void refusesALargeBodyBeforeItIsSent() throws IOException {
    startSecuredServer();
    client.send(EVENTS + " HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 999999999\r\n\r\n");
    assertThat(client.readResponse().status()).isEqualTo(401);
  }

  @Test
  void keepsTheIdempotencyKeysOfPrincipalsApart() throws IOException {
    startSecuredServer();
    String key = "Idempotency-Key: 1\r\n";
    Caller checkout = new Caller(AccessRole.WRITER, "checkout", null);
    Caller billing = new Caller(AccessRole.WRITER, "billing", null);
    String body = node.formatRows(1, 1);
    Response first = send(EVENTS, authorize(checkout) + key, body);

    assertThat(send(EVENTS, authorize(billing) + key, node.formatRows(1, 1)).status())
        .isEqualTo(200);
    assertThat(send(EVENTS, authorize(checkout, EXPIRY_TIME.plusSeconds(1)) + key, body))
        .isEqualTo(first);
    assertThat(send(EVENTS, authorize(checkout) + key, node.formatRows(1, 1)).status())
        .isEqualTo(422);
  }

  @Test
  void letsOnlyItsOwnerOrAnAdminChangeAPin() throws IOException {
    startSecuredServer();
    String owner = authorize(createSeller("id=1"));
    String other = authorize(createSeller("id=2"));
    String path =
        "/v1/pins/"
            + Json.MAPPER
                .readTree(send("POST /v1/pins", owner, "").body())
                .get("pin_id")
                .asString();

    assertThat(send("PUT " + path, other, "").status()).isEqualTo(403);
    assertThat(send("DELETE " + path, other, "").status()).isEqualTo(403);
    assertThat(send("PUT " + path, authorize(Caller.LOCAL), "").status()).isEqualTo(200);
    assertThat(send("PUT " + path, owner, "{\"ttl_seconds\":3601}").body()).contains("1 to 3600");
    assertThat(send("DELETE " + path, owner, "").status()).isEqualTo(204);
  }

  @Test
  void withoutASecretServesOnlyItsOwnOrigin() throws IOException {
    startServer(new SameOriginAuthenticator("node.example"));
    String host = "Host: 127.0.0.1:8400\n";
    Map<String, Integer> statusesByHeaders =
        Map.ofEntries(
            Map.entry("", 200),
            Map.entry(host, 200),
            Map.entry("Host: [::1]:8400\n", 200),
            Map.entry("Host: Node.Example:8400\n", 200),
            Map.entry("Host: localhost:9000\nOrigin: http://localhost:9000\n", 200),
            Map.entry(host + "Origin: http://127.0.0.1:8400\nSec-Fetch-Site: same-origin\n", 200),
            Map.entry(host + "Sec-Fetch-Site: none\n", 200),
            Map.entry(host + "Origin: http://127.0.0.1:3000\n", 403),
            Map.entry(host + "Origin: https://other.example\n", 403),
            Map.entry(host + "Origin: null\n", 403),
            Map.entry(host + "Sec-Fetch-Site: cross-site\n", 403),
            Map.entry(host + "Sec-Fetch-Site: same-site\n", 403),
            Map.entry("Host: other.example:8400\nOrigin: http://other.example:8400\n", 403),
            Map.entry("Host: intranet:8400\nOrigin: http://intranet:8400\n", 403),
            Map.entry("Host: 127.0.0.1.other.example\n", 403),
            Map.entry("Host: localhost.other.example\n", 403));
    for (Map.Entry<String, Integer> entry : statusesByHeaders.entrySet()) {
      String headers = entry.getKey().replace("\n", "\r\n");
      assertThat(send(EVENTS, headers, node.formatRows(1, 1)).status())
          .as(headers)
          .isEqualTo(entry.getValue());
      assertThat(send("GET /v1/rollups/totals", headers, "").status())
          .as(headers)
          .isEqualTo(entry.getValue());
    }
    assertThat(node.getNode().getCluster().state().getLatest().totalRowCount()).isEqualTo(7);
  }

  private void startSecuredServer() throws IOException {
    startServer(
        HttpAuthenticator.ofBearerTokens(
            new TokenAuthenticator(secrets, "lake", () -> timeMillis)));
  }

  private void startServer(HttpAuthenticator authenticator) throws IOException {
    InetSocketAddress address;
    try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = (InetSocketAddress) probe.getLocalSocketAddress();
    }
    NodeMetrics metrics = new NodeMetrics(node.getNode(), Path.of(""), new PrometheusRegistry());
    router = new ApiRouter(node.getNode(), metrics, authenticator);
    server =
        new HttpServer(
            router,
            address,
            null,
            node.getNode().getCluster().environment(),
            Duration.ofMinutes(5));
    client = new RawHttpClient(address.getPort());
  }

  private String authorize(Caller caller) {
    return authorize(caller, EXPIRY_TIME);
  }

  private String authorize(Caller caller, Instant expiryTime) {
    return "Authorization: Bearer " + new Tokens(secrets).issue(caller, null, expiryTime) + "\r\n";
  }

  private Response send(String request, String headerLines, String body) throws IOException {
    client.send(
        "%s HTTP/1.1\r\n%sContent-Length: %d\r\n\r\n%s"
            .formatted(request, headerLines, body.length(), body));
    return client.readResponse();
  }
}
