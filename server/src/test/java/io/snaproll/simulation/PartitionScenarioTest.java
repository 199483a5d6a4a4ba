package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.SECOND;
import static io.snaproll.simulation.ScriptedCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.snaproll.lake.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 0 leads when some links fail for 100 s. Every node still reaches the lake. */
class PartitionScenarioTest {
  /** {@code 0>2} loses what node 0 sends to node 2, and {@code 0-2} both directions. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "bridge, 3, 0-2, n0 n1, n0 n1 n2",
    "leader cannot send to a follower, 3, 0>1, n0 n2, n0 n1 n2",
    "follower cannot send to the leader, 3, 1>0, n0 n2, n0 n1 n2",
    "two followers lose their link, 3, 1-2, n0, n0 n1 n2",
    "no node reaches all others, 4, 0-3 1-2, n0, n0 n1 n2 n3",
    "star, 4, 0-1 0-2 1-2, n0 n3, n0 n1 n2 n3",
    "isolated follower, 3, 0-2 1-2, n0, n0 n1",
    "follower can only send, 3, 0>2 1>2, n0, n0 n1",
    "follower can only receive, 3, 2>0 2>1, n0, n0 n1",
    "leader can only send, 3, 1>0 2>0, n0 n1, n1 n2",
    "leader can only receive, 3, 0>1 0>2, n0 n1, n1 n2",
    "two nodes lose their link, 2, 0-1, n0, n0",
  })
  void leadershipAndMembershipChangeAtMostOnce(
      String name, int nodeCount, String links, String expectedLeaders, String expectedMembers) {
    try (ScriptedCluster cluster = new ScriptedCluster(1, nodeCount, ALL_REPLICAS, 60_000)) {
      Splitter.on(' ').split(links).forEach(link -> cutLink(cluster, link));
      List<String> leaders = new ArrayList<>();
      List<String> memberships = new ArrayList<>();
      cluster.scheduler.runUntil(
          () -> {
            addIfChanged(leaders, cluster.getLeader().nodeId());
            addIfChanged(memberships, formatMembers(cluster));
            return false;
          },
          60 * SECOND);

      assertThat(String.join(" ", leaders)).as(name).isEqualTo(expectedLeaders);
      assertThat(memberships).hasSizeLessThanOrEqualTo(2).endsWith(expectedMembers);
      for (Machine machine : cluster.simulation.machines) {
        if (cluster.isMember(machine)) {
          cluster.commitRequest(machine);
        }
      }
      assertThat(cluster.getLeader().nodeId()).isEqualTo(leaders.getLast());

      cluster.scheduler.runFor(40 * SECOND);
      cluster.waitUntilReady();
      long snapshotId = cluster.commitRequest(cluster.getNode(0));
      cluster.readAnswer(
          cluster.getNode(nodeCount - 1), createRequest("orders_daily", snapshotId, null));
    }
  }

  private static void cutLink(ScriptedCluster cluster, String link) {
    long endMicros = cluster.scheduler.getNowMicros() + 100 * SECOND;
    String source = "n" + link.charAt(0);
    String target = "n" + link.charAt(2);
    cluster.simulation.network.cutLink(source, target, endMicros);
    if (link.charAt(1) == '-') {
      cluster.simulation.network.cutLink(target, source, endMicros);
    }
  }

  private static String formatMembers(ScriptedCluster cluster) {
    return cluster.simulation.history.getState().getMembership().members().stream()
        .map(Member::nodeId)
        .collect(Collectors.joining(" "));
  }

  private static void addIfChanged(List<String> values, String value) {
    if (values.isEmpty() || !values.getLast().equals(value)) {
      values.add(value);
    }
  }
}
