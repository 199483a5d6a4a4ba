package io.snaproll.acceptance.history;

import static com.google.common.base.Preconditions.checkArgument;
import static java.time.temporal.ChronoUnit.SECONDS;
import static java.util.stream.Collectors.joining;

import io.snaproll.acceptance.harness.Waiting;
import io.snaproll.acceptance.history.Operation.FaultEnded;
import io.snaproll.acceptance.history.Operation.FaultStarted;
import io.snaproll.acceptance.history.Operation.ReadAnswered;
import io.snaproll.acceptance.history.Operation.ReadRefused;
import io.snaproll.acceptance.history.Operation.WriteAcknowledged;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * One line for each interval of a history and for each start and end of a fault, with the time of
 * day, for comparison with the nodes' logs. Not thread-safe.
 */
public final class ProgressLog {
  private static final class NodeCounts {
    long answeredCount;
    long refusedCount;
    long maxStalenessMillis;
  }

  private final long intervalMillis;
  private final Consumer<String> output;
  private final Instant origin = Instant.now().minusMillis(Waiting.getMonotonicMillis());
  private final Map<String, NodeCounts> countsByNodeId = new TreeMap<>();
  private long intervalEndMillis;
  private long acknowledgedRowCount;

  public ProgressLog(Duration interval, Consumer<String> output) {
    checkArgument(interval.toMillis() > 0, "progress interval=%s must be at least 1 ms", interval);
    this.output = output;
    intervalMillis = interval.toMillis();
    intervalEndMillis = Waiting.getMonotonicMillis() + intervalMillis;
  }

  public void addOperation(long timeMillis, Operation operation) {
    while (timeMillis >= intervalEndMillis) {
      finishInterval();
    }
    switch (operation) {
      case WriteAcknowledged acknowledgement -> acknowledgedRowCount += acknowledgement.rowCount();
      case ReadAnswered answer when answer.read().selector() instanceof Read.AtLeast -> {
        NodeCounts counts = getCounts(answer.read());
        counts.answeredCount++;
        counts.maxStalenessMillis = Math.max(counts.maxStalenessMillis, answer.stalenessMillis());
      }
      case ReadRefused refusal when refusal.read().selector() instanceof Read.AtLeast ->
          getCounts(refusal.read()).refusedCount++;
      case FaultStarted fault -> writeLine(timeMillis, "fault: " + fault.description());
      case FaultEnded _ -> writeLine(timeMillis, "every node is ready");
      default -> {}
    }
  }

  private NodeCounts getCounts(Read read) {
    return countsByNodeId.computeIfAbsent(read.nodeId(), _ -> new NodeCounts());
  }

  private void finishInterval() {
    String nodeColumns =
        countsByNodeId.entrySet().stream()
            .map(entry -> formatCounts(entry.getKey(), entry.getValue()))
            .collect(joining());
    writeLine(intervalEndMillis, "rows=%d%s".formatted(acknowledgedRowCount, nodeColumns));
    countsByNodeId.replaceAll((_, _) -> new NodeCounts());
    acknowledgedRowCount = 0;
    intervalEndMillis += intervalMillis;
  }

  private static String formatCounts(String nodeId, NodeCounts counts) {
    return " | %s answered=%d refused=%d staleness_ms=%d"
        .formatted(nodeId, counts.answeredCount, counts.refusedCount, counts.maxStalenessMillis);
  }

  private void writeLine(long timeMillis, String text) {
    Instant time = origin.plusMillis(timeMillis).truncatedTo(SECONDS);
    output.accept("%s %d ms: %s".formatted(time, timeMillis, text));
  }
}
