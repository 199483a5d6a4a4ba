package io.snaproll.acceptance.fault;

import static io.snaproll.acceptance.Fixtures.assertClean;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Waiting;
import io.snaproll.acceptance.workload.FaultInjector;
import io.snaproll.acceptance.workload.Workload;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two nodes that ingest and merge feed three readers, under the history checker. */
class RelayTest {
  @Test
  void readersReplaceAFailedRelayAndReturnToIt() {
    try (Cluster cluster =
            Cluster.builder("relays")
                .addNodeArguments("--region", "east")
                .addNode("ingest,merge")
                .addNode("ingest,merge")
                .addNode("serve")
                .addNode("serve")
                .addNode("serve")
                .startCluster();
        Workload workload =
            Workload.startWorkload(cluster, new Workload.Options(5, 2_000, 200, 200))) {
      assertClean(workload.runScenario(() -> failRelay(cluster, workload)));
    }
  }

  private static void failRelay(Cluster cluster, Workload workload) {
    Node relay = cluster.getNode(2);
    Node standby = cluster.getNode(3);
    Node leaf = cluster.getNode(4);
    waitUntilFedBy(workload, leaf, relay);
    new FaultInjector(cluster, workload.getClient(), 5)
        .runFault(
            "kill the relay",
            List.of(relay),
            () -> {
              relay.killProcess();
              waitUntilFedBy(workload, leaf, standby);
              return relay::startProcess;
            },
            0);
    waitUntilFedBy(workload, leaf, relay);
  }

  private static void waitUntilFedBy(Workload workload, Node reader, Node upstream) {
    Waiting.waitUntil(
        "node=%s has upstream_id=%s".formatted(reader.getId(), upstream.getId()),
        () ->
            upstream
                .getId()
                .equals(
                    reader.getClient().getPath("/v1/status").getField("upstream_id").asString("")));
    workload.waitUntilCommitted(50);
    long snapshotId = workload.getClient().getHighestAcknowledgedSnapshotId();
    Waiting.waitUntil(
        "node=%s has applied snapshot_id=%d".formatted(reader.getId(), snapshotId),
        () ->
            reader
                .getClient()
                .getPath("/v1/status")
                .getField("shards")
                .valueStream()
                .filter(shard -> shard.get("node_id").stringValue().equals(reader.getId()))
                .anyMatch(shard -> shard.get("snapshot_id").longValue() >= snapshotId));
  }
}
