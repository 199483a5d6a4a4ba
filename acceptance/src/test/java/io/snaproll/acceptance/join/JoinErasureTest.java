package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.cli.ValueSearch;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Response;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** An erased value leaves the operator state of a dropped view that read it. */
@Order(3)
class JoinErasureTest extends ShopContract {
  private static final String EMAIL = "zoe.quill@example.org";

  /** The value passes both stages, but is in no group. */
  private static final View EMAIL_VIEW =
      new View(
          "by_email",
          "",
          """
          SELECT s.region, COUNT(*) FILTER (WHERE o.email > s.region) AS refund_count
          FROM refunds r JOIN orders o USING (order_id) JOIN sellers s USING (seller_id) GROUP BY 1
          """,
          List.of("region"),
          List.of("refund_count"));

  /** The value decides only whether two rows are one, in a view that another view reads. */
  private static final String INDIRECT_DDL =
      """
      CREATE MATERIALIZED VIEW buyers AS SELECT seller_id, COUNT(*) AS buyer_count
      FROM (SELECT DISTINCT seller_id, email FROM orders) b GROUP BY 1;
      CREATE MATERIALIZED VIEW region_buyers AS SELECT region, MAX(buyer_count) AS buyer_count
      FROM buyers JOIN sellers USING (seller_id) GROUP BY 1;
      """;

  @Test
  void valueLeavesEveryObjectAndDisk() {
    try (Cluster cluster =
        createBuilder("join-erasure").addInitArguments("--buckets", 2).addNodes(3).startCluster()) {
      JoinClient client = new JoinClient(cluster, history);
      ApiClient admin = cluster.getClient(0);
      Path lake = cluster.getLakeDirectory();
      client.applyDdl(EMAIL_VIEW.formatDdl());
      client.applyDdl(INDIRECT_DDL);
      try (ShopLoad load = new ShopLoad(client)) {
        client.waitUntilReadable(EMAIL_VIEW);
        client.commitEvents(createRefundedOrder());
        client.readLatest(EMAIL_VIEW.selectAllGroups());
        for (String pattern : List.of(".*/index/25[67]/.*", ".*/index/25[89]/.*")) {
          waitUntil(
              "a checkpoint matches %s and has the value".formatted(pattern),
              () ->
                  ValueSearch.listFilesWithText(lake.resolve("index"), EMAIL).stream()
                      .anyMatch(file -> file.toString().matches(pattern)));
        }
        assertProblem(startErasure(admin), 400, "by_email");

        // Node 2 misses the drop, and returns with the value on its disk.
        cluster.getNode(2).killProcess();
        client.applyDdl("DROP MATERIALIZED VIEW by_email");
        waitUntil(
            "only an indirect reader is named",
            () -> startErasure(admin).requireStatus(400).body().contains("view buyers"));
        client.applyDdl("DROP MATERIALIZED VIEW region_buyers; DROP MATERIALIZED VIEW buyers");
        waitUntil("the erasure is accepted", () -> startErasure(admin).status() == 200);
        waitUntil("the indexes are rewritten", () -> !fetchPhase(admin).equals("key_index"));
        cluster.getNode(2).startProcess();
        cluster.waitUntilReady();
        waitUntil("the erasure is complete", () -> fetchPhase(admin).equals("complete"));
        load.waitForProgress();
      }
      assertThat(ValueSearch.listFilesWithText(cluster.getDirectory(), EMAIL)).isEmpty();

      cluster.killAllNodes();
      cluster.getNodes().forEach(node -> Directories.deleteDirectory(node.getDataDirectory()));
      cluster.startAllNodes();
      verifyViews(cluster, client);
      assertThat(ValueSearch.listFilesWithText(cluster.getDirectory(), EMAIL)).isEmpty();
    }
  }

  private static List<Event> createRefundedOrder() {
    return List.of(
        new Event(
            Shop.ORDERS,
            Map.of("order_id", "erased", "seller_id", 1L, "currency", "USD", "email", EMAIL),
            1,
            false),
        new Event(
            Shop.REFUNDS,
            Map.of(
                "refund_id", "of-erased",
                "order_id", "erased",
                "refund_time", "2027-01-05T12:00:00Z",
                "amount_cents", 5L),
            1,
            false));
  }

  private static Response startErasure(ApiClient admin) {
    return admin.sendWithRetries(
        "POST",
        "/v1/erasure",
        formatJson("{'table':'orders','columns':['email'],'keys':[['erased']]}"));
  }

  private static String fetchPhase(ApiClient admin) {
    return admin.getPath("/v1/erasure").getField("phase").asString();
  }
}
