package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.common.ErrorCode;
import io.snaproll.simulation.ScriptedCluster.Reply;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Sends many tiles to a node that cannot answer them. */
class WaitingReadsScenarioTest {
  private static final int READ_COUNT = 300;

  @Test
  void tilesAreRefusedAtOnceWhileManyHaveWaitedForHalfTheirTimeout() {
    try (ScriptedCluster cluster = new ScriptedCluster(1, 1, ALL_REPLICAS, 60_000)) {
      Machine node = cluster.getNode(0);
      cluster.commitRequest(node);
      node.stallExecutor("apply");
      long snapshotId = cluster.commitRequest(node);

      assertThat(countRefusalsAfterFirstReads(cluster, snapshotId)).isEqualTo(READ_COUNT);
    }
  }

  @Test
  void readsOfAFutureSnapshotGetNoOtherReadRefused() {
    try (ScriptedCluster cluster = new ScriptedCluster(1, 1, ALL_REPLICAS, 60_000)) {
      long snapshotId = cluster.commitRequest(cluster.getNode(0));

      assertThat(countRefusalsAfterFirstReads(cluster, snapshotId + 1_000)).isZero();
    }
  }

  /** Sends two groups of reads 600 ms apart, and counts the second's refusals within 100 ms. */
  private static long countRefusalsAfterFirstReads(ScriptedCluster cluster, long minSnapshotId) {
    List<CompletableFuture<Reply>> first = sendReads(cluster, minSnapshotId);
    cluster.scheduler.runFor(600 * MILLISECOND);
    assertThat(first).noneMatch(CompletableFuture::isDone);
    List<CompletableFuture<Reply>> second = sendReads(cluster, minSnapshotId);
    cluster.scheduler.runFor(100 * MILLISECOND);
    return second.stream()
        .filter(reply -> reply.isDone() && reply.join().refusal().code() == ErrorCode.UNAVAILABLE)
        .count();
  }

  private static List<CompletableFuture<Reply>> sendReads(
      ScriptedCluster cluster, long minSnapshotId) {
    var request =
        new ReadClients.Request(
            List.of(new EventModel.Question("orders_daily", 1L, true, true)),
            minSnapshotId,
            null,
            null,
            null);
    return Stream.generate(() -> cluster.sendRead(cluster.getNode(0), request))
        .limit(READ_COUNT)
        .toList();
  }
}
