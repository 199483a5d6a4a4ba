package io.snaproll.merge;

import static io.snaproll.merge.MergeFixture.ALL_SHARD_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.snaproll.lake.Member;
import io.snaproll.merge.MergeFixture.Subscriber;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four serving nodes and two merge nodes. All times are virtual. */
final class ChangeSourcesTest {
  /** Two heartbeats and two choices; well below the time after which a peer counts as failed. */
  private static final long SWITCH_TIMEOUT_MILLIS = 400;

  @Test
  void eachReplicaSuppliesHalfOfTheServers() throws IOException {
    MergeFixture fixture = createFixture();
    long[] nextSnapshotIds = new long[fixture.lake.config().bucketCount()];
    Arrays.fill(nextSnapshotIds, fixture.getLatestSnapshotId() + 1);

    assertThat(List.of("client", "server1", "server2", "server3"))
        .map(
            nodeId ->
                new ChangeSources(
                    fixture.cluster.nodes.get(nodeId).cluster.environment(),
                    fixture.cluster.nodes.get(nodeId).cluster.log(),
                    fixture.cluster.nodes.get(nodeId).cluster.peers(),
                    fixture.cluster.nodes.get(nodeId).cluster.self(),
                    fixture.cluster.nodes.get(nodeId).cluster.bucketOwners()))
        .flatMap(
            sources ->
                sources
                    .choose(
                        Maps.toMap(
                            IntStream.range(0, nextSnapshotIds.length).iterator(),
                            id -> nextSnapshotIds[id]))
                    .keySet())
        .map(Member::nodeId)
        .containsExactly("a", "b", "a", "b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void switchesToTheOtherReplicaWhenOneFails(String failedNodeId) throws IOException {
    MergeFixture fixture = createFixture();
    Subscriber subscriber = fixture.new Subscriber(ALL_SHARD_IDS, 1);
    fixture.cluster.runFor(3_000);
    fixture.cluster.kill(failedNodeId);
    for (int i = 0; i < 30; i++) {
      fixture.commitRandomRows(10);
      subscriber.waitForLatest(SWITCH_TIMEOUT_MILLIS);
      fixture.cluster.runFor(100);
    }
  }

  private static MergeFixture createFixture() throws IOException {
    MergeFixture fixture = new MergeFixture(1, "a", "b");
    for (String nodeId : List.of("server1", "server2", "server3")) {
      fixture.cluster.startServeNode(nodeId);
    }
    fixture.cluster.runFor(1_000);
    return fixture;
  }
}
