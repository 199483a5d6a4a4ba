package io.snaproll.acceptance.upgrade;

import static io.snaproll.acceptance.Fixtures.ORDERS_PATH;
import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.assertTotal;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatDelete;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Response;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * The upgrade of the changelog: one node returns with its data directory, and one is new. Seller 1
 * has the same history in the lake of each subclass.
 */
abstract class UpgradedLakeContract {
  /**
   * @param name of the release, and of the idempotency key of the order {@code e}
   * @param keyedBody the request that has that key
   * @param answerCount the lines of {@code answers.tsv}
   */
  record Fixture(
      String name,
      String keyedBody,
      Path archiveFile,
      int answerCount,
      String pinId,
      long pinnedSnapshotId,
      long newestSnapshotId) {}

  private final Fixture fixture;
  private final String pinSelector;

  UpgradedLakeContract(Fixture fixture) {
    this.fixture = fixture;
    pinSelector = "snapshot=" + fixture.pinnedSnapshotId();
  }

  /** Asserts what only this release's lake and its backup have. */
  abstract void assertReleaseMetadata(ApiClient client);

  @Test
  void opensTheWholeLakeAndContinuesIt() throws IOException {
    try (Cluster cluster =
        Cluster.builder(fixture.name())
            .setArchive(fixture.archiveFile())
            .enableFrequentMaintenance()
            .addNodes(2)
            .startCluster()) {
      ApiClient client = cluster.getClient(0);
      List<String> answers = Files.readAllLines(cluster.getDirectory().resolve("answers.tsv"));
      assertThat(answers).hasSize(fixture.answerCount());
      cluster.getNodes().forEach(node -> assertAnswers(node.getClient(), answers));
      assertTotal(querySellerTotal(client, 1, ""), 4, 654_900);
      assertMetadata(client);

      Response repeat =
          client.postBody(
              ORDERS_PATH,
              BodyPublishers.ofString(fixture.keyedBody()),
              Map.of("Idempotency-Key", fixture.name()));
      assertThat(repeat.getSnapshotId()).isLessThan(fixture.newestSnapshotId());
      String session = amendOrders(client);
      assertTotal(querySellerTotal(client, 1, session), 3, 650_700);

      cluster.killAllNodes();
      cluster.startAllNodes();
      assertTotal(querySellerTotal(client, 1, session), 3, 650_700);
      assertAnswers(client, selectHeldAnswers(answers));
      client.sendWithRetries("PUT", "/v1/tags/upgraded", "{}").requireStatus(201);
      assertVerified(cluster, "tag=first", "tag=past", "tag=second", "tag=upgraded", pinSelector);
      client.sendWithRetries("PUT", "/v1/pins/" + fixture.pinId(), "{}").requireStatus(200);
      runCommand(
          "backup",
          "--lake=" + cluster.getLakeDirectory(),
          "--to=" + cluster.getDirectory().resolve("backup"));
    }
  }

  @Test
  void restoresItsBackup() throws IOException {
    Path directory = Launcher.createRunDirectory(fixture.name() + "-backup");
    Directories.extractArchive(fixture.archiveFile(), directory);
    Path lake = directory.resolve("restored");
    runCommand("restore", "--from=" + directory.resolve("backup"), "--lake=" + lake);
    try (Cluster cluster =
        Cluster.builder(fixture.name() + "-restored")
            .useExistingLake(lake.toString())
            .addNodes(1)
            .startCluster()) {
      ApiClient client = cluster.getClient(0);
      assertAnswers(
          client, selectHeldAnswers(Files.readAllLines(directory.resolve("answers.tsv"))));
      assertMetadata(client);
      assertTotal(querySellerTotal(client, 1, amendOrders(client)), 2, 50_700);
      assertVerified(cluster, "tag=third");
    }
  }

  /** Only the first two events win over the stored rows and deletes. Returns a session. */
  private static String amendOrders(ApiClient client) {
    return "min_snapshot="
        + commitOrders(
            client,
            formatOrder("a", 6, 1, 700),
            formatDelete("d", 3),
            formatOrder("b", 7, 1, 1),
            formatOrder("c", 1, 1, 1),
            formatOrder("z", 8, 1, 1));
  }

  private void assertMetadata(ApiClient client) {
    assertProblem(client.queryRollup("seller_currency_orders"), 404);
    assertThat(client.getPath("/v1/schema").getField("seller_views"))
        .map(JsonNode::asString)
        .containsExactlyInAnyOrder("seller_daily_revenue", "seller_channel_orders");
    assertThat(client.getPath("/v1/erasure").getField("phase").asString()).isEqualTo("complete");
    assertReleaseMetadata(client);
  }

  private static List<String> selectHeldAnswers(List<String> lines) {
    return lines.stream().filter(line -> line.contains("?")).toList();
  }

  final void assertAnswers(ApiClient client, List<String> lines) {
    assertTotal(querySellerTotal(client, 1, "tag=first"), 3, 123);
    assertTotal(querySellerTotal(client, 1, "tag=past"), 3, 4_503);
    assertTotal(querySellerTotal(client, 1, pinSelector), 3, 4_903);
    assertTotal(querySellerTotal(client, 1, "tag=third"), 3, 54_900);
    for (String line : lines) {
      String[] fields = line.split("\t", 2);
      assertThat(client.queryRollup(fields[0]).getRows()).as(fields[0]).isEqualTo(fields[1]);
    }
  }

  private static void assertVerified(Cluster cluster, String... selectors) {
    assertThat(Stream.of(selectors).parallel().map(s -> cluster.runVerify("--" + s)).toList())
        .allMatch(result -> result.exitCode() == 0);
  }

  private static void runCommand(Object... arguments) {
    Launcher.Result result = Launcher.runCommand(arguments);
    assertThat(result.exitCode()).as("%s", result).isZero();
  }
}
