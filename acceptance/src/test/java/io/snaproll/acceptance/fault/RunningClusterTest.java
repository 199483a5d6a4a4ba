package io.snaproll.acceptance.fault;

import static io.snaproll.acceptance.Fixtures.assertClean;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.RunningCluster;
import io.snaproll.acceptance.harness.Waiting;
import io.snaproll.acceptance.history.Violations;
import io.snaproll.acceptance.workload.FaultSchedule;
import io.snaproll.acceptance.workload.Workload;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The history checker on a cluster that it knows only by URL, with faults from outside. */
class RunningClusterTest {
  private static final Workload.Options OPTIONS = new Workload.Options(9, 500, 50, 100);

  /** Longer than the 10 s for which a node may refuse every read without a fault. */
  private static final int OUTAGE_SECONDS = 12;

  @AutoClose
  private final Cluster cluster =
      Cluster.builder("running-cluster")
          .setRetention(Duration.ofSeconds(3))
          .addNodes(2)
          .startCluster();

  @AutoClose
  private final RunningCluster runningCluster =
      new RunningCluster(
          cluster.getNodes().stream().map(node -> node.getClient().getUrl()).toList(),
          null,
          cluster.getLakeDirectory().toString(),
          cluster.getRetention());

  @Test
  void acceptsAScheduledOutageAndRejectsBadInput() {
    assertRejected("names a node", "1 2 node-7 kill");
    assertRejected("ends before it starts", "2 1 - kill");
    assertRejected("starts before the previous fault ends", "1 3 - kill", "2 4 - kill");
    assertRejected("is not START END NODE_IDS DESCRIPTION", "1 2 kill");

    long startSeconds = Instant.now().getEpochSecond() + 3;
    long endSeconds = startSeconds + OUTAGE_SECONDS;
    String line = "%d %d node-1 scheduled outage".formatted(startSeconds, endSeconds);
    Workload.Result result = checkOutage(startSeconds, List.of(line));

    assertClean(result);
    assertThat(result.toString()).contains("scheduled outage", "verify exited 0");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Workload.startWorkload(runningCluster, OPTIONS))
        .withMessageContaining("needs a new lake");
  }

  @Test
  void reportsAnUnscheduledOutage() {
    Workload.Result result = checkOutage(Instant.now().getEpochSecond() + 3, List.of());

    assertThat(result.report().violations().getKinds())
        .containsExactly(Violations.Kind.NOT_VISIBLE);
  }

  private Workload.Result checkOutage(long startSeconds, List<String> faultLines) {
    FaultSchedule schedule = new FaultSchedule(runningCluster, faultLines);
    try (Workload workload = Workload.startWorkload(runningCluster, OPTIONS)) {
      CompletableFuture<Void> outage =
          CompletableFuture.runAsync(
              () -> stopNodeTemporarily(cluster.getNode(1), startSeconds),
              Thread::startVirtualThread);
      return workload.runScenario(
          () -> {
            schedule.recordFaults(workload.getClient(), Duration.ZERO);
            outage.join();
          });
    }
  }

  private static void stopNodeTemporarily(Node node, long startSeconds) {
    Waiting.sleepMillis(startSeconds * 1000 - Instant.now().toEpochMilli());
    node.killProcess();
    Waiting.sleepMillis(OUTAGE_SECONDS * 1000L);
    node.startProcess();
  }

  private void assertRejected(String message, String... faultLines) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new FaultSchedule(runningCluster, List.of(faultLines)))
        .withMessageContaining(message);
  }
}
