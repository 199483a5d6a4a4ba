package io.snaproll.node.process;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.snaproll.access.Caller;
import io.snaproll.access.Secrets;
import io.snaproll.access.TokenAuthenticator;
import io.snaproll.api.http.ApiRouter;
import io.snaproll.api.http.HttpAuthenticator;
import io.snaproll.api.http.NodeMetrics;
import io.snaproll.node.Node;
import io.snaproll.node.TestNode;
import io.snaproll.query.plan.Query;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
  private static final int BUSY_QUERY_COUNT = 300_000;

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private TestNode testNode;
  private Node node;
  private Secrets secrets;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    testNode = new TestNode(directory.resolve("lake"), 60_000);
    testNode.waitUntilVisible(testNode.commitRows(10, 1));
    node = testNode.getNode();
    secrets =
        Secrets.read(Files.writeString(directory.resolve("secret"), "0123456789abcdef".repeat(4)));
  }

  @AfterEach
  void stopNode() {
    testNode.close();
  }

  @Test
  void replaysTheQueriesOfABusyNodeBeforeItIsReady() throws Exception {
    offerQueries("totals?id=1", BUSY_QUERY_COUNT);
    startWarmUp();

    assertThat(node.isReady()).isFalse();
    waitUntil(node::isReady, TIMEOUT);
    assertThat(countAnsweredQueries()).isGreaterThan(10);
  }

  @Test
  void skipsTheReplayAfterFewQueriesOrOnlyExportsAndPinnedReads() throws Exception {
    offerQueries("totals?id=1", 1_000);
    offerQueries("totals?format=csv", BUSY_QUERY_COUNT);
    offerQueries("totals?snapshot=1", BUSY_QUERY_COUNT);
    startWarmUp();

    waitUntil(node::isReady, TIMEOUT);
    assertThat(countAnsweredQueries()).isZero();
  }

  private void offerQueries(String queryText, int count) {
    Query query = node.getServe().parse(Caller.LOCAL, queryText);
    for (int i = 0; i < count; i++) {
      node.getQuerySample().offer(query);
    }
  }

  private void startWarmUp() {
    ApiRouter router =
        new ApiRouter(
            node,
            new NodeMetrics(node, Path.of(""), registry),
            HttpAuthenticator.ofBearerTokens(
                new TokenAuthenticator(secrets, "lake", System::currentTimeMillis)));
    WarmUp.start(node, () -> router, secrets);
  }

  private long countAnsweredQueries() {
    String name = "snaproll_query_duration_seconds";
    return ((HistogramSnapshot) registry.scrape(name::equals).get(0))
        .getDataPoints()
        .getFirst()
        .getCount();
  }
}
