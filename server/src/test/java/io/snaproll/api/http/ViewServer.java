package io.snaproll.api.http;

import static io.snaproll.access.TestCredentials.createSecrets;
import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.snaproll.access.Caller;
import io.snaproll.access.Secrets;
import io.snaproll.access.TokenAuthenticator;
import io.snaproll.access.Tokens;
import io.snaproll.common.Json;
import io.snaproll.node.TestNode;
import io.snaproll.query.push.SubscriptionStatistics;
import io.snaproll.schema.SchemaDefinition;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** A node with tokens and a view of each kind, behind an HTTP server. */
final class ViewServer implements AutoCloseable {
  static final Instant EXPIRY_TIME = Instant.ofEpochSecond(1_000);

  private static final SchemaDefinition SCHEMA =
      SchemaDefinition.capture(
          """
          CREATE TABLE sales (
            id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL, seller_id BIGINT NOT NULL,
            day DATE, label VARCHAR, cents BIGINT
          ) WITH (version_column = 'version');
          CREATE MATERIALIZED VIEW totals WITH (shard_column = 'seller_id') AS
          SELECT day, label, seller_id, COUNT(*) AS row_count, SUM(cents) AS cents
          FROM sales GROUP BY 1, 2, 3;
          CREATE MATERIALIZED VIEW statistics AS
          SELECT seller_id, day, AVG(cents) AS mean, MIN(cents) AS least, MAX(day) AS last_day
          FROM sales GROUP BY 1, 2;
          CREATE MATERIALIZED VIEW labels AS
          SELECT seller_id, day, COUNT(DISTINCT label) AS label_count FROM sales GROUP BY 1, 2;
          CREATE MATERIALIZED VIEW busy_sellers AS
          SELECT seller_id, SUM(id) AS id_sum FROM sales GROUP BY 1 HAVING COUNT(*) > 3;
          CREATE MATERIALIZED VIEW days AS SELECT day, COUNT(*) AS row_count FROM sales GROUP BY 1;
          CREATE MATERIALIZED VIEW overall AS SELECT MAX(cents) AS most, COUNT(*) AS row_count FROM sales;
          CREATE MATERIALIZED VIEW copies AS SELECT seller_id, label FROM sales;
          CREATE MATERIALIZED VIEW leaders AS SELECT seller_id, id FROM (
            SELECT seller_id, id, ROW_NUMBER() OVER (PARTITION BY seller_id ORDER BY cents DESC, id) AS n
            FROM sales) ranked WHERE n <= 2;
          CREATE TABLE visits (
            id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL, day DATE NOT NULL, seller_id BIGINT NOT NULL
          ) WITH (version_column = 'version', time_column = 'day', sort_columns = 'seller_id');
          GRANT SELECT ON totals, statistics TO seller;
          """);

  final TestNode node;
  final SubscriptionStatistics statistics;
  volatile long timeMillis;

  private final Secrets secrets;
  private final HttpServer server;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private long nextVersion;

  ViewServer(Path directory) throws Exception {
    this(directory, 600_000);
  }

  ViewServer(Path directory, long snapshotRetentionMillis) throws Exception {
    secrets = createSecrets(directory, "secret");
    node = new TestNode(directory.resolve("lake"), SCHEMA, snapshotRetentionMillis, (_, _) -> {});
    waitUntil(node.getNode()::isReady, TIMEOUT);
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    NodeMetrics metrics = new NodeMetrics(node.getNode(), Path.of(""), new PrometheusRegistry());
    statistics = metrics.getSubscriptionStatistics();
    HttpAuthenticator authenticator =
        HttpAuthenticator.ofBearerTokens(new TokenAuthenticator(secrets, "lake", () -> timeMillis));
    server =
        new HttpServer(
            new ApiRouter(node.getNode(), metrics, authenticator),
            address,
            null,
            node.getNode().getCluster().environment());
  }

  int getPort() {
    return server.getPort();
  }

  boolean isIdle() {
    return server.isIdle();
  }

  String formatAuthorization(Caller caller) {
    return "Bearer " + new Tokens(secrets).issue(caller, null, EXPIRY_TIME);
  }

  /** Returns an event that replaces the row {@code id}; the last three arguments are JSON. */
  String formatSale(long id, long sellerId, String day, String label, String cents) {
    return "{\"id\":%d,\"version\":%d,\"seller_id\":%d,\"day\":%s,\"label\":%s,\"cents\":%s}\n"
        .formatted(id, ++nextVersion, sellerId, day, label, cents);
  }

  String formatDelete(long id) {
    return "{\"id\":%d,\"version\":%d,\"_deleted\":true}\n".formatted(id, ++nextVersion);
  }

  long commitVisit(long id, long sellerId, int dayOfMonth) throws Exception {
    String line =
        "{\"id\":%d,\"version\":%d,\"seller_id\":%d,\"day\":\"2027-01-%02d\"}"
            .formatted(id, ++nextVersion, sellerId, dayOfMonth);
    String body = send(Caller.LOCAL, "/v1/tables/visits/events", line).body();
    return Json.MAPPER.readTree(body).required("snapshot_id").asLong();
  }

  long commitSale(long id, long sellerId, long cents) throws IOException {
    return node.commitLines(formatSale(id, sellerId, "\"2027-01-05\"", "\"a\"", "" + cents));
  }

  /** Sends GET if {@code body} is empty, and POST otherwise. */
  HttpResponse<String> send(Caller caller, String target, String body) throws Exception {
    return client.send(
        HttpRequest.newBuilder(URI.create("http://localhost:" + getPort() + target))
            .header("Authorization", formatAuthorization(caller))
            .method(body.isEmpty() ? "GET" : "POST", HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  JsonNode readJson(Caller caller, String target) throws Exception {
    HttpResponse<String> response = send(caller, target, "");
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Json.MAPPER.readTree(response.body());
  }

  void changeSchema(String ddl) throws Exception {
    int version = node.getNode().getCluster().lake().schema().version();
    String body = Json.MAPPER.writeValueAsString(Map.of("base_version", version, "ddl", ddl));
    HttpResponse<String> response = send(Caller.LOCAL, "/v1/schema", body);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
  }

  @Override
  public void close() {
    client.shutdownNow();
    node.close();
    server.close();
  }
}
