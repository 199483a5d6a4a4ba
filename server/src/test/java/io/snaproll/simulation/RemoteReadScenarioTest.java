package io.snaproll.simulation;

import static io.snaproll.simulation.Scheduler.SECOND;
import static io.snaproll.simulation.ScriptedCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.runtime.MemoryPool;
import io.snaproll.simulation.ReadClients.Request;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans of shards whose only replica is on another node. Each page is checked by a recompute. */
class RemoteReadScenarioTest {
  private static final int MEBIBYTE = 1 << 20;
  private static final int LARGE_PAGE_QUERY_COUNT = 32_000;

  private final ScriptedCluster cluster = new ScriptedCluster(1, 2, 1, 60_000);
  private final SimulatedNetwork network = cluster.simulation.network;
  private long snapshotId;

  @BeforeEach
  void commitRows() {
    for (int i = 0; i < 20; i++) {
      snapshotId = cluster.commitRequest(cluster.getNode(0));
    }
    cluster.scheduler.runFor(SECOND);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ReadShards", "ShardsRead"})
  void exportIsRepeatedAfterALostMessage(String messageType) {
    AtomicInteger sendCount = new AtomicInteger();
    network.setDropFilter(
        (type, _) -> type.equals(messageType) && sendCount.getAndIncrement() == 0);

    assertThat(
            cluster.awaitResult(cluster.sendExport(cluster.getNode(0), "orders_daily")).refusal())
        .isNull();
    assertThat(sendCount).hasValue(2);
  }

  @Test
  void largeReplyArrivesIfEverySecondLargeMessageIsLost() {
    AtomicInteger sendCount = new AtomicInteger();
    network.setDropFilter(
        (type, byteCount) ->
            !type.equals("ReadShards")
                && byteCount >= MEBIBYTE
                && sendCount.getAndIncrement() % 2 == 0);

    readLargePage();

    assertThat(sendCount).hasValueGreaterThanOrEqualTo(2);
  }

  @Test
  void queuedChunkIsNotSentAgain() {
    AtomicInteger chunkCount = new AtomicInteger();
    network.setDropFilter(
        (type, _) -> {
          chunkCount.addAndGet(type.equals("ReplyChunk") ? 1 : 0);
          return false;
        });
    readLargePage();
    int expectedCount = chunkCount.getAndSet(0);

    network.setBulkDelayMicros(3 * SECOND / 2);
    readLargePage();

    assertThat(chunkCount).hasPositiveValue().hasValue(expectedCount);
  }

  @Test
  void largeReplyTravelsInBoundedMessages() {
    IntSummaryStatistics byteCounts = new IntSummaryStatistics();
    network.setDropFilter(
        (type, byteCount) -> {
          byteCounts.accept(type.equals("ReadShards") ? 0 : byteCount);
          return false;
        });

    readLargePage();

    assertThat(byteCounts.getSum()).isGreaterThan(2 * MEBIBYTE);
    assertThat(byteCounts.getMax()).isLessThan(3 * MEBIBYTE / 2);
  }

  @Test
  void largeReplyIsReleasedOnReceiptOrAfterATimeout() {
    var memory = cluster.getNode(1).getCluster().memory();
    readLargePage();
    cluster.scheduler.runFor(SECOND);
    assertThat(memory.getReservedBytes(MemoryPool.QUERIES)).isZero();

    network.setDropFilter((type, _) -> type.equals("CancelRead"));
    readLargePage();
    assertThat(memory.getReservedBytes(MemoryPool.QUERIES)).isGreaterThan(MEBIBYTE);
    cluster.scheduler.runFor(41 * SECOND);
    assertThat(memory.getReservedBytes(MemoryPool.QUERIES)).isZero();
  }

  private void readLargePage() {
    var question = createRequest("orders_daily", 0, snapshotId).questions().getFirst();
    var questions = Collections.nCopies(LARGE_PAGE_QUERY_COUNT, question);
    cluster.readAnswer(cluster.getNode(0), new Request(questions, 0, snapshotId, null, null));
  }
}
