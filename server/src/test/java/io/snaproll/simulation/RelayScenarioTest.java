package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static io.snaproll.simulation.Scheduler.SECOND;
import static io.snaproll.simulation.ScriptedCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Member;
import io.snaproll.lake.Member.Role;
import io.snaproll.simulation.ReadClients.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Three nodes with all roles, and a region of readers 80 ms away with two levels of relays. Every
 * reader is queried throughout, and the simulation checks each answer and its staleness_ms.
 */
class RelayScenarioTest {
  private static final String VIEW_NAME = "orders_daily";
  private static final int READER_COUNT = 11;

  @AutoClose
  private final ScriptedCluster cluster = new ScriptedCluster(1, 3, ALL_REPLICAS, 60_000);

  /** In the order of the tree: 0 feeds 1 to 8, and 1 feeds the rest. */
  private final List<Machine> readers = new ArrayList<>();

  private long maxAcknowledgementMicros;

  @Test
  void regionReceivesOneStream() {
    startRegion();

    assertThat(listFedByCore()).containsExactly(readers.getFirst());
    assertThat(getUpstream(readers.getLast()).nodeId()).isEqualTo(readers.get(1).getNodeId());
    assertReadyAndFresh(readers, 100, 2 * SECOND);
    assertThat(
            cluster
                .readAnswer(readers.getLast(), createRequest(VIEW_NAME, 0, null))
                .stalenessMillis())
        .isLessThan(350);
  }

  @ParameterizedTest(name = "reader {0}")
  @ValueSource(ints = {0, 1})
  void failedRelayIsReplacedWithinASecond(int readerIndex) {
    startRegion();
    Machine relay = readers.remove(readerIndex);
    relay.crash();

    assertReadyAndFresh(readers, 800, 13 * SECOND);
    assertThat(cluster.isMember(relay)).isFalse();
    assertThat(listFedByCore()).containsExactly(readers.getFirst());

    relay.start();
    assertReadyAndFresh(readers, 800, 7 * SECOND);
    readers.add(readerIndex, relay);
    assertThat(listFedByCore()).containsExactly(readers.getFirst());
    assertWritersUnaffected();
  }

  @Test
  void slowRelayIsUnreadyAndDelaysNobody() {
    startRegion();
    Machine relay = readers.removeFirst();
    relay.slowDownExecutor("apply", 400 * MILLISECOND);

    assertReadyAndFresh(readers, 500, 6 * SECOND);
    assertThat(relay.isReady()).isFalse();
    assertThat(relay.getCluster().relayLinks().listSubscribers()).isEmpty();
    assertWritersUnaffected();
  }

  @ParameterizedTest(name = "loses the store too: {0}")
  @ValueSource(booleans = {false, true})
  void partitionedRegionLosesOnlyFreshness(boolean losesStore) {
    startRegion();
    Member leader = cluster.getLeader();
    long endMicros = cluster.scheduler.getNowMicros() + 14 * SECOND;
    for (Machine reader : readers) {
      reader.cutStore(losesStore ? endMicros : 0);
      cutLinksToCore(reader, 3, endMicros);
    }

    cluster.scheduler.runFor(2 * SECOND);
    assertThat(readers).noneMatch(Machine::isReady);
    cluster.readAnswer(readers.getLast(), createRequest(VIEW_NAME, 0, null));
    cluster.scheduler.runFor(12 * SECOND);
    cluster.waitUntilReady();
    cluster.waitUntil("the region has one stream", () -> listFedByCore().size() == 1);
    assertThat(cluster.getLeader()).isEqualTo(leader);
    assertWritersUnaffected();
  }

  @Test
  void rootThatReachesPartOfTheCoreIsReplaced() {
    startRegion();
    Machine root = readers.removeFirst();
    cutLinksToCore(root, 2, Long.MAX_VALUE);

    cluster.scheduler.runFor(5 * SECOND);
    assertReadyAndFresh(readers, 200, 8 * SECOND);
    assertThat(cluster.isMember(root)).isTrue();
  }

  @Test
  void readersStayReadyMembersThroughAFailover() {
    startRegion();
    cluster.getNode(0).crash();

    assertReadyAndFresh(readers, 1_000, 13 * SECOND);
    assertThat(cluster.getLeader().isReader()).isFalse();
  }

  @Test
  void laggingReaderForwardsReadsLateAndNotToRelays() {
    startRegion();
    Machine leaf = readers.getLast();
    leaf.slowDownExecutor("apply", 5 * SECOND);
    cluster.scheduler.runFor(200 * MILLISECOND);
    long snapshotId = cluster.commitRequest(cluster.getNode(0));
    cluster.scheduler.runFor(100 * MILLISECOND);

    var reply = cluster.sendRead(leaf, createRequest(VIEW_NAME, snapshotId, null));
    cluster.scheduler.runFor(150 * MILLISECOND);
    assertThat(cluster.simulation.network.getShardReadCount()).isZero();
    assertThat(cluster.awaitResult(reply).refusal()).isNull();
    assertThat(readers.subList(0, 2))
        .allMatch(relay -> cluster.simulation.network.getShardReadCount(relay.getNodeId()) == 0);
  }

  @Test
  void sessionDoesNotWaitOnANodeThatIsSlightlyBehind() {
    Machine fast = cluster.getNode(0);
    Machine slow = cluster.addNode(Role.SERVE);
    long token = cluster.commitRequest(fast);
    cluster.scheduler.runFor(SECOND);
    slow.slowDownExecutor("apply", 20 * MILLISECOND);
    long writtenId = cluster.commitRequest(fast);

    assertThat(readSnapshotId(fast, writtenId)).as("the writer's own read").isEqualTo(writtenId);
    assertThat(readSnapshotId(fast, 0)).as("a read without a token").isEqualTo(writtenId);
    Request bounded =
        new Request(createRequest(VIEW_NAME, 0, null).questions(), token, null, null, 1_000L);
    assertThat(cluster.readAnswer(fast, bounded).snapshotId()).isEqualTo(writtenId);
    token = readSnapshotId(slow, readSnapshotId(fast, token));
    assertThat(slow.getServedSnapshotId()).isLessThan(writtenId);

    cluster.scheduler.runFor(100 * MILLISECOND);
    assertThat(readSnapshotId(fast, token)).isEqualTo(writtenId);
  }

  private long readSnapshotId(Machine machine, long minSnapshotId) {
    return cluster.readAnswer(machine, createRequest(VIEW_NAME, minSnapshotId, null)).snapshotId();
  }

  private void startRegion() {
    for (int i = 0; i < READER_COUNT; i++) {
      cluster.simulation.addMachine(List.of(Role.SERVE), "remote");
      readers.add(cluster.simulation.machines.getLast());
    }
    readers.sort(Comparator.comparing(Machine::getNodeId));
    cluster.waitUntilReady();
    cluster.scheduler.runFor(6 * SECOND);
    sendRequestsForever();
    cluster.scheduler.runFor(SECOND);
  }

  private void sendRequestsForever() {
    long startMicros = cluster.scheduler.getNowMicros();
    cluster.simulation.writes.sendRequestTo(
        cluster.getNode(1),
        _ ->
            maxAcknowledgementMicros =
                Math.max(maxAcknowledgementMicros, cluster.scheduler.getNowMicros() - startMicros));
    var _ =
        cluster.sendRead(cluster.scheduler.drawElement(readers), createRequest(VIEW_NAME, 1, null));
    cluster.scheduler.schedule(100 * MILLISECOND, this::sendRequestsForever);
  }

  private void cutLinksToCore(Machine reader, int coreNodeCount, long endMicros) {
    for (Machine core : cluster.simulation.machines.subList(0, coreNodeCount)) {
      cluster.simulation.network.cutLink(reader.getNodeId(), core.getNodeId(), endMicros);
      cluster.simulation.network.cutLink(core.getNodeId(), reader.getNodeId(), endMicros);
    }
  }

  private List<Machine> listFedByCore() {
    return readers.stream().filter(reader -> !getUpstream(reader).isReader()).toList();
  }

  private static Member getUpstream(Machine reader) {
    return reader.getCluster().relayLinks().findUpstream();
  }

  private void assertReadyAndFresh(
      List<Machine> machines, long maxStalenessMillis, long durationMicros) {
    for (long elapsed = 0; elapsed < durationMicros; elapsed += 20 * MILLISECOND) {
      cluster.scheduler.runFor(20 * MILLISECOND);
      for (Machine machine : machines) {
        assertThat(cluster.simulation.history.getStalenessMillis(machine.getServedSnapshotId()))
            .as("staleness of %s after %d us", machine.getNodeId(), elapsed)
            .isLessThanOrEqualTo(maxStalenessMillis);
        assertThat(machine.isReady())
            .as("%s is ready after %d us", machine.getNodeId(), elapsed)
            .isTrue();
      }
    }
  }

  private void assertWritersUnaffected() {
    assertThat(maxAcknowledgementMicros).isBetween(1L, 30 * MILLISECOND);
  }
}
