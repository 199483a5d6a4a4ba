package io.snaproll.node.process;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.snaproll.access.Secrets;
import io.snaproll.access.ServerCertificate;
import io.snaproll.access.TestCredentials;
import io.snaproll.access.TokenAuthenticator;
import io.snaproll.access.Tokens;
import io.snaproll.api.http.ApiRouter;
import io.snaproll.api.http.HttpAuthenticator;
import io.snaproll.api.http.NodeMetrics;
import io.snaproll.node.Node;
import io.snaproll.node.TestNode;
import io.snaproll.schema.SchemaDefinition;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
  private static final SchemaDefinition SCHEMA =
      SchemaDefinition.capture(
          """
          CREATE TABLE sales (
            id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL, shop VARCHAR, day DATE
          ) WITH (version_column = 'version');
          CREATE MATERIALIZED VIEW totals WITH (shard_column = 'shop') AS
          SELECT shop, day, COUNT(*) AS row_count FROM sales GROUP BY 1, 2;
          GRANT SELECT ON totals TO seller;
          """);
  private static final String ROWS =
      """
      {"id":1,"version":1,"shop":"Caf\\u00e9 \\"A&B\\"","day":"2027-01-05"}
      {"id":2,"version":1,"shop":null,"day":"2027-01-05"}
      {"id":3,"version":1,"shop":"","day":"2027-01-05"}
      {"id":4,"version":1,"shop":"c","day":null}
      """;

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private TestNode testNode;
  private Node node;
  private WarmUp.Listener listener;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    testNode = new TestNode(directory.resolve("lake"), SCHEMA, 60_000, (_, _) -> {});
    node = testNode.getNode();
    waitUntil(node::isReady, TIMEOUT);
    Secrets secrets = TestCredentials.createSecrets(directory, "secret");
    ApiRouter router =
        new ApiRouter(
            node,
            new NodeMetrics(node, Path.of(""), registry),
            HttpAuthenticator.ofBearerTokens(
                new TokenAuthenticator(secrets, "lake", System::currentTimeMillis)));
    var keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    var certificate =
        new ServerCertificate(TestCredentials.writeCertificate(directory, "node", keys));
    listener = new WarmUp.Listener(() -> router, new Tokens(secrets), certificate.getContext());
  }

  @AfterEach
  void stopNode() {
    testNode.close();
  }

  @Test
  void nodeThatStartsOnALargeLakeIsReadyOnlyAfterItsWarmUp() throws Exception {
    testNode.waitUntilVisible(testNode.commitLines(ROWS));
    WarmUp.start(node, listener, 4);

    assertThat(node.isReady()).isFalse();
    waitUntil(node::isReady, TIMEOUT);
    assertThat(countAnsweredQueries()).isPositive();
  }

  @Test
  void nodeOnASmallLakeIsReadyAtOnceAndWarmsUpWhenTheLakeHasGrown() throws Exception {
    WarmUp.start(node, listener, 5);
    testNode.waitUntilVisible(testNode.commitLines(ROWS));
    assertThat(node.isReady()).isTrue();
    assertThat(countAnsweredQueries()).isZero();

    testNode.commitLines(ROWS);
    waitUntil(() -> countAnsweredQueries() > 500, TIMEOUT);
    assertThat(node.isReady()).isTrue();
  }

  private long countAnsweredQueries() {
    String name = "snaproll_query_duration_seconds";
    return ((HistogramSnapshot) registry.scrape(name::equals).get(0))
        .getDataPoints()
        .getFirst()
        .getCount();
  }
}
