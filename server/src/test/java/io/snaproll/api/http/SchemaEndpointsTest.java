package io.snaproll.api.http;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.access.Caller;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SchemaEndpointsTest {
  @Test
  void listsAFailedReplacementOnlyWithItsView(@TempDir Path directory) throws Exception {
    try (ViewServer server = new ViewServer(directory)) {
      var _ = server.commitVisit(1, 7, 5);
      server.changeSchema(
          "REFRESH MATERIALIZED VIEW days; REFRESH MATERIALIZED VIEW visits;"
              + " ALTER TABLE visits ADD CHECK (seller_id < 0)");
      var catalog = server.node.getNode().getCluster().lake().catalog();
      waitUntil(() -> catalog.getVersions().listActiveBackfills().isEmpty(), TIMEOUT);
      assertThat(listFailures(server)).containsExactly("days ready", "visits ready");

      server.changeSchema("DROP MATERIALIZED VIEW days; DROP TABLE visits");

      assertThat(listFailures(server)).isEmpty();
    }
  }

  /** Returns the name and state of each view that has failed, or whose replacement has. */
  private static List<String> listFailures(ViewServer server) throws Exception {
    return server
        .readJson(Caller.LOCAL, "/v1/schema")
        .path("views")
        .valueStream()
        .filter(
            view ->
                view.path("failure").isString()
                    || view.path("replacement").path("failure").isString())
        .map(view -> view.path("name").asString() + " " + view.path("state").asString())
        .toList();
  }
}
