package io.snaproll.acceptance.upgrade;

import static io.snaproll.acceptance.Fixtures.ORDERS_PATH;
import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.assertRows;
import static io.snaproll.acceptance.Fixtures.assertTotal;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatDelete;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Response;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The upgrade of the changelog: one node returns with its data directory, and one is new. */
class Release1LakeTest {
  private static final String AT_PIN = "snapshot=" + Release1Lake.PINNED_SNAPSHOT_ID;

  @Test
  void opensTheWholeLakeAndContinuesIt() throws IOException {
    try (Cluster cluster =
        Release1Lake.createBuilder("release-1")
            .enableFrequentMaintenance()
            .addNodes(2)
            .startCluster()) {
      ApiClient client = cluster.getClient(0);
      List<String> answers = Files.readAllLines(cluster.getDirectory().resolve("answers.tsv"));
      assertThat(answers).hasSize(21);
      cluster.getNodes().forEach(node -> assertAnswers(node.getClient(), answers));
      assertTotal(querySellerTotal(client, 1, ""), 4, 654_500);
      assertProblem(client.queryRollup("seller_currency_orders"), 404);
      assertThat(client.getPath("/v1/snapshots?as_of=2027-01-08T12:43:55.863Z").getSnapshotId())
          .isEqualTo(273);

      Response repeat =
          client.postBody(
              ORDERS_PATH,
              BodyPublishers.ofString(formatOrder("e", 1, 1, 50_000)),
              Map.of("Idempotency-Key", "release-1"));
      assertThat(repeat.getSnapshotId()).isLessThan(411);
      long snapshotId =
          commitOrders(
              client,
              formatOrder("a", 6, 1, 700),
              formatDelete("d", 2),
              formatOrder("b", 7, 1, 1),
              formatOrder("c", 1, 1, 1),
              formatOrder("z", 8, 1, 1));
      String session = "min_snapshot=" + snapshotId;
      assertTotal(querySellerTotal(client, 1, session), 3, 650_700);

      cluster.killAllNodes();
      cluster.startAllNodes();
      assertTotal(querySellerTotal(client, 1, session), 3, 650_700);
      assertRows(
          client.queryRollup("seller_channel_orders?seller_id=1&" + session), "[[1,null,3]]");
      assertAnswers(client, answers.stream().filter(line -> line.contains("?tag=")).toList());
      List<String> selectors =
          List.of("--tag=first", "--tag=second", "--tag=third", "--tag=upgraded", "--" + AT_PIN);
      client.sendWithRetries("PUT", "/v1/tags/upgraded", "{}").requireStatus(201);
      assertThat(selectors.parallelStream().map(cluster::runVerify).toList())
          .allMatch((Launcher.Result result) -> result.exitCode() == 0);
      client.sendWithRetries("PUT", "/v1/pins/" + Release1Lake.PIN_ID, "{}").requireStatus(200);
    }
  }

  private static void assertAnswers(ApiClient client, List<String> lines) {
    assertTotal(querySellerTotal(client, 1, "tag=first"), 3, 123);
    assertTotal(querySellerTotal(client, 1, AT_PIN), 2, 503);
    assertTotal(querySellerTotal(client, 1, "tag=second"), 3, 4_503);
    assertTotal(querySellerTotal(client, 1, "tag=third"), 3, 54_500);
    for (String line : lines) {
      String[] fields = line.split("\t", 2);
      assertThat(client.queryRollup(fields[0]).getRows()).as(fields[0]).isEqualTo(fields[1]);
    }
  }
}
