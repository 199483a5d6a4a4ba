package io.snaproll.acceptance.api;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.ProviderTokens.formatKeySet;
import static io.snaproll.acceptance.ProviderTokens.signToken;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** The provider is a local server, and signs its tokens with the JDK alone. */
class IdentityProviderTest {
  private volatile String keySet = "";

  @Test
  void followsTheProvidersKeysOnBothPortsAndAuditsItsAdmins() throws Exception {
    KeyPair oldKey = KeyPairGenerator.getInstance("RSA").generateKeyPair();
    KeyPair newKey = KeyPairGenerator.getInstance("RSA").generateKeyPair();
    HttpServer provider = startProvider();
    try (Cluster cluster = Cluster.builder("identity-provider").addNodes(1).startCluster()) {
      Node node = cluster.getNode(0);
      commitOrders(node.getClient(), formatOrder("a", 1, 1, 100), formatOrder("b", 1, 2, 200));
      node.killProcess();
      node.addArguments(
          "--jwks=http://127.0.0.1:%d/keys".formatted(provider.getAddress().getPort()),
          "--token-issuer=https://login.example.com/",
          "--token-audience=tiles",
          "--role-claim=groups",
          "--filter-claim=shop",
          "--filter-column=seller_id");
      node.startProcess();
      node.waitUntilReady();
      String url = node.getClient().getUrl();
      String admin = signToken(oldKey, "'groups':['staff','admin'],'sub':'auth0|7'");
      assertProblem(sendRequest(url, admin, "GET", "/v1/status"), 503, "--jwks");

      keySet = formatKeySet(oldKey);
      waitUntil(
          "the key is loaded", () -> sendRequest(url, admin, "GET", "/v1/status").status() == 200);
      assertProblem(node.getClient().getPath("/v1/status"), 401);
      String metrics = signToken(oldKey, "'groups':'metrics'");
      sendRequest(url, metrics, "GET", "/metrics").requireStatus(200);
      assertProblem(sendRequest(url, metrics, "GET", "/v1/rollups/seller_daily_revenue"), 403);
      sendRequest(url, admin, "PUT", "/v1/tags/close").requireStatus(201);
      assertProblem(sendRequest(url, admin, "DELETE", "/v1/tags/absent"), 404);

      String jdbcUrl = "jdbc:postgresql://127.0.0.1:%d/db".formatted(URI.create(url).getPort() + 2);
      try (Connection connection = DriverManager.getConnection(jdbcUrl, "user", admin);
          Statement statement = connection.createStatement()) {
        statement.execute("GRANT SELECT ON seller_daily_revenue TO seller");
        keySet = formatKeySet(newKey);
        String seller = signToken(newKey, "'groups':['seller'],'shop':2");
        String path = "/v1/rollups/seller_daily_revenue?group_by=seller_id&measures=order_count";
        waitUntil(
            "the new key is loaded", () -> sendRequest(url, seller, "GET", path).status() == 200);

        assertThat(sendRequest(url, seller, "GET", path).getField("rows")).hasToString("[[2,1]]");
        assertProblem(sendRequest(url, admin, "GET", "/v1/status"), 401, "no key of --jwks");
        assertThatThrownBy(() -> statement.execute("SELECT 1")).isInstanceOf(SQLException.class);
      }
      assertThat(
              node.readLog()
                  .lines()
                  .filter(line -> line.contains("\"logger\":\"audit\""))
                  .map(JsonMapper.shared()::readTree)
                  .map(
                      line ->
                          String.join(
                              ";",
                              line.path("subject").asString(),
                              line.path("action").asString(),
                              line.path(line.has("input") ? "input" : "outcome").asString())))
          .containsExactly(
              "auth0|7;PUT /v1/tags/close;",
              "auth0|7;PUT /v1/tags/close;ok",
              "auth0|7;DELETE /v1/tags/absent;",
              "auth0|7;DELETE /v1/tags/absent;not_found",
              "auth0|7;SQL;GRANT SELECT ON seller_daily_revenue TO seller;",
              "auth0|7;SQL;ok");
    } finally {
      provider.stop(0);
    }
  }

  private HttpServer startProvider() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/keys",
        exchange -> {
          try (exchange) {
            byte[] body = keySet.getBytes(UTF_8);
            exchange.sendResponseHeaders(body.length == 0 ? 500 : 200, 0);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
    return server;
  }

  private static Response sendRequest(String url, String token, String method, String path) {
    try (ApiClient client = new ApiClient(url, token)) {
      return client.sendRequest(
          method, path, BodyPublishers.noBody(), Map.of(), Duration.ofSeconds(30));
    }
  }
}
