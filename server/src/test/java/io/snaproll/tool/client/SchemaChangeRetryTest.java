package io.snaproll.tool.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.snaproll.access.ClientCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Another change commits between the client's read of the version and its request. */
final class SchemaChangeRetryTest {
  private final List<String> changes = new CopyOnWriteArrayList<>(List.of("CREATE TABLE t"));

  @Test
  void repeatsAChangeWhoseVersionTheClusterTook() throws Exception {
    NodeClient.AppliedChange applied = changeAfter("-- The snapshots of replaced views expired");

    assertThat(applied.version()).isEqualTo(2);
    assertThat(changes).hasSize(3).endsWith("DROP TABLE t");
  }

  @Test
  void reportsAChangeWhoseVersionAnotherUserTook() {
    assertThatThrownBy(() -> changeAfter("-- A comment\\nCREATE TABLE u"))
        .isInstanceOf(NodeClient.ConflictException.class);
    assertThat(changes).hasSize(2);
  }

  private NodeClient.AppliedChange changeAfter(String otherDdl) throws Exception {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/v1/schema", exchange -> handleRequest(exchange, otherDdl));
    server.start();
    try {
      URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      Duration timeout = Duration.ofMinutes(1);
      return new NodeClient(url, new ClientCredentials(null, null), timeout, timeout)
          .changeSchema("DROP TABLE t");
    } finally {
      server.stop(0);
    }
  }

  private void handleRequest(HttpExchange exchange, String otherDdl) throws IOException {
    try (exchange) {
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      if (exchange.getRequestMethod().equals("POST")) {
        if (changes.size() == 1) {
          changes.add(otherDdl);
        }
        if (!body.contains("\"base_version\":" + (changes.size() - 1))) {
          exchange.sendResponseHeaders(409, -1);
          return;
        }
        changes.add("DROP TABLE t");
      }
      String changeList =
          IntStream.range(0, changes.size())
              .mapToObj(
                  i ->
                      "{\"version\":%1$d,\"snapshot_id\":%1$d,\"ddl\":\"%2$s\"}"
                          .formatted(i, changes.get(i)))
              .collect(Collectors.joining(","));
      exchange.sendResponseHeaders(200, 0);
      exchange
          .getResponseBody()
          .write(
              """
              {"version":%d,"views":[],"checks":[],"seller_views":[],"changes":[%s],"warnings":[]}
              """
                  .formatted(changes.size() - 1, changeList)
                  .getBytes(UTF_8));
    }
  }
}
