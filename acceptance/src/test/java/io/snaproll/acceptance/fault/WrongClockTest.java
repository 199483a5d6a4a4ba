package io.snaproll.acceptance.fault;

import static io.snaproll.acceptance.Fixtures.assertTotal;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static io.snaproll.acceptance.Fixtures.readMetric;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.upgrade.Release1Lake;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/** Nodes under libfaketime. The true time starts just after release 1 wrote the test lakes. */
@EnabledIf("hasFaketime")
class WrongClockTest {
  /** A time that a leader takes from its peers is this exact. */
  private static final Duration TOLERANCE = Duration.ofSeconds(1);

  private record Commit(long snapshotId, Instant sendTime, Instant replyTime) {}

  private final Duration trueOffset =
      Duration.between(Instant.now(), Instant.parse("2027-01-08T13:00:00Z"))
          .truncatedTo(ChronoUnit.SECONDS);
  private final List<Commit> commits = new ArrayList<>();

  static boolean hasFaketime() {
    return Files.exists(Path.of("/usr/bin/faketime"));
  }

  @Test
  void oneWrongClockOfThreeChangesNothing() {
    try (Cluster cluster =
        Release1Lake.createBuilder("wrong-clock")
            .setClockOffset(trueOffset)
            .addNodes(3)
            .startCluster()) {
      ApiClient client = cluster.getClient(0);
      for (Node node : cluster.getNodes()) {
        commitDuringSteps(cluster, node);
      }

      // The last leader claims the leadership again, here with a clock that is wrong from its
      // start.
      waitUntil("there is a leader", () -> cluster.findLeader().isPresent());
      Node wrongNode = cluster.findLeader().orElse(cluster.getNode(0));
      wrongNode.killProcess();
      cluster.getClock(wrongNode).setOffset(trueOffset.plusDays(30));
      wrongNode.startProcess();
      cluster.waitUntilReady();
      waitForClockError(wrongNode, 30);
      commitOrder(client);
      cluster.getNodes().stream()
          .filter(node -> !node.equals(wrongNode))
          .forEach(Node::killProcess);
      commitOrder(wrongNode.getClient());

      assertCommitTimes(wrongNode.getClient());
      assertThat(listTags(wrongNode.getClient())).noneMatch(tag -> tag.startsWith("daily-"));
      assertThat(wrongNode.readLog()).contains("The wall clock differs from the commit time");
    }
  }

  @Test
  void singleNodeRepairsRelease1AndItsOwnStartAndTagsADowntime() {
    try (Cluster cluster =
        Cluster.builder("future-clock")
            .setArchive(Release1Lake.DIRECTORY.resolve("future-clock.zip"))
            .addJavaOptions(List.of("-Dsnaproll.maintenance.interval=0.3s"))
            .setClockOffset(trueOffset)
            .addNodes(1)
            .startCluster()) {
      Node node = cluster.getNode(0);
      ApiClient client = node.getClient();
      assertThat(listTags(client)).containsExactly("manual=8", "withdrawn-2027-01-08-3=3");
      assertThat(getCommitTime(querySellerTotal(client, 1, "tag=manual"))).isBefore(getTrueTime());
      assertTotal(querySellerTotal(client, 1, "tag=withdrawn-2027-01-08-3"), 1, 1);
      commitDuringSteps(cluster, node);

      restartNode(cluster, 30);
      commitOrder(client);
      cluster.getClock(node).setOffset(trueOffset);
      waitUntil("the premature tags are withdrawn", () -> listTags(client).size() == 3);
      for (int index = 0; index < 30; index++) {
        commitOrder(client);
      }
      assertCommitTimes(client);

      restartNode(cluster, 3);
      long lastId = querySellerTotal(client, 2, "tag=daily-2027-01-08").getSnapshotId();
      assertThat(listTags(client))
          .startsWith(
              "daily-2027-01-08=" + lastId,
              "daily-2027-01-09=" + lastId,
              "daily-2027-01-10=" + lastId,
              "manual=8");
      assertTotal(
          querySellerTotal(client, 2, "tag=daily-2027-01-10"), commits.size(), commits.size());
      assertCommitTimes(client);
      assertThat(cluster.runVerify("--tag=daily-2027-01-08").exitCode()).isZero();
    }
  }

  private void restartNode(Cluster cluster, int dayCount) {
    cluster.killAllNodes();
    cluster.getClock(cluster.getNode(0)).setOffset(trueOffset.plusDays(dayCount));
    cluster.startAllNodes();
  }

  private void commitDuringSteps(Cluster cluster, Node node) {
    for (int errorDays : new int[] {2, -2, 0}) {
      cluster.getClock(node).setOffset(trueOffset.plusDays(errorDays));
      waitForClockError(node, errorDays);
      commitOrder(node.getClient());
      assertCommitTimes(node.getClient());
    }
  }

  private static void waitForClockError(Node node, int errorDays) {
    long errorSeconds = Duration.ofDays(errorDays).toSeconds();
    waitUntil(
        "node=%s reports errorDays=%d".formatted(node.getId(), errorDays),
        () ->
            Math.abs(readMetric(node.getClient(), "snaproll_clock_offset_seconds") - errorSeconds)
                <= 1);
  }

  private void commitOrder(ApiClient client) {
    Instant sendTime = getTrueTime();
    long snapshotId = commitOrders(client, formatOrder("clock" + commits.size(), 1, 2, 1));
    commits.add(new Commit(snapshotId, sendTime, getTrueTime()));
  }

  private void assertCommitTimes(ApiClient client) {
    for (Commit commit : commits) {
      assertThat(findAsOf(client, commit.sendTime().minus(TOLERANCE)))
          .isLessThan(commit.snapshotId());
      assertThat(findAsOf(client, commit.replyTime().plus(TOLERANCE)))
          .isGreaterThanOrEqualTo(commit.snapshotId());
    }
    Response newest = querySellerTotal(client, 2, "min_snapshot=" + commits.getLast().snapshotId());
    assertThat(getCommitTime(newest)).isAfter(commits.getLast().sendTime().minus(TOLERANCE));
  }

  private Instant getTrueTime() {
    return Instant.now().plus(trueOffset);
  }

  private static long findAsOf(ApiClient client, Instant time) {
    return client
        .getPath("/v1/snapshots?as_of=" + time.truncatedTo(ChronoUnit.MILLIS))
        .getSnapshotId();
  }

  private static Instant getCommitTime(Response response) {
    return Instant.parse(response.getField("committed_at").stringValue());
  }

  private static List<String> listTags(ApiClient client) {
    return client
        .getPath("/v1/tags")
        .getField("tags")
        .valueStream()
        .map(tag -> tag.path("name").asString() + "=" + tag.path("snapshot_id"))
        .toList();
  }
}
