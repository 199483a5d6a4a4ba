package io.snaproll.simulation;

import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static io.snaproll.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.LakeConfig;
import io.snaproll.lake.Member.Role;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts the messages and log polls of large clusters that take 150 writes a second. */
class ClusterSizeTest {
  private static final int WRITES_PER_SECOND = 150;
  private static final int MAX_CORE_MESSAGE_RATE = 1_500;
  private static final int MEASURED_SECONDS = 2;

  private final Scheduler scheduler = new Scheduler(1, false);

  @AutoClose
  private final Simulation simulation =
      new Simulation(scheduler, Scenario.createFaultFree(LakeConfig.ALL_REPLICAS, 12, 60_000));

  @ParameterizedTest(name = "{0} nodes with all roles, {1} that ingest and merge, {2} that serve")
  @CsvSource({"3, 0, 0, 1500", "0, 3, 4, 2000", "0, 3, 32, 4000", "64, 0, 0, 11000"})
  void boundsTheTrafficOfEachNode(
      int fullNodeCount, int mergeNodeCount, int serveNodeCount, int maxMessageRate) {
    addMachines(simulation, fullNodeCount, Role.values());
    addMachines(simulation, mergeNodeCount, Role.INGEST, Role.MERGE);
    addMachines(simulation, serveNodeCount, Role.SERVE);
    scheduler.runFor(2 * SECOND);
    sendWrites(simulation, 2);
    assertThat(simulation.machines).allMatch(Machine::isReady);

    ToIntFunction<Machine> messages = each -> simulation.network.getMessageCount(each.getNodeId());
    int[] startMessageCounts = readCounts(simulation, messages);
    int[] startListingCounts = readCounts(simulation, Machine::getLogListingCount);
    long startSnapshotId = simulation.history.getLatestSnapshotId();
    sendWrites(simulation, MEASURED_SECONDS);
    var messageRates = computeRates(startMessageCounts, readCounts(simulation, messages));
    var listingRates =
        computeRates(startListingCounts, readCounts(simulation, Machine::getLogListingCount));
    long commitRate =
        (simulation.history.getLatestSnapshotId() - startSnapshotId) / MEASURED_SECONDS;

    System.out.printf(
        "commits/s: %d; messages/s: %s; log polls/s: %d%n",
        commitRate, messageRates, listingRates.getSum() - commitRate);
    assertThat(simulation.machines).allMatch(Machine::isReady);
    assertThat(messageRates.getMax()).isLessThan(maxMessageRate);
    int coreNodeCount = fullNodeCount + mergeNodeCount;
    assertThat(listingRates.getSum() - commitRate).isLessThan(10 + coreNodeCount);
    if (serveNodeCount > 0) {
      int[] coreCounts = Arrays.copyOf(readCounts(simulation, messages), coreNodeCount);
      var coreRates = computeRates(startMessageCounts, coreCounts);
      System.out.printf("messages/s of the core: %s%n", coreRates);
      assertThat(coreRates.getMax()).isLessThan(MAX_CORE_MESSAGE_RATE);
    }
  }

  private static void addMachines(Simulation simulation, int count, Role... roles) {
    for (int i = 0; i < count; i++) {
      simulation.addMachine(List.of(roles));
    }
  }

  private static void sendWrites(Simulation simulation, int seconds) {
    for (int i = 0; i < seconds * WRITES_PER_SECOND; i++) {
      simulation.writes.sendRequest(_ -> {});
      simulation.scheduler.runFor(1_000 * MILLISECOND / WRITES_PER_SECOND);
    }
  }

  private static int[] readCounts(Simulation simulation, ToIntFunction<Machine> counter) {
    return simulation.machines.stream().mapToInt(counter).toArray();
  }

  private static IntSummaryStatistics computeRates(int[] startCounts, int[] endCounts) {
    return IntStream.range(0, endCounts.length)
        .map(i -> (endCounts[i] - startCounts[i]) / MEASURED_SECONDS)
        .summaryStatistics();
  }
}
