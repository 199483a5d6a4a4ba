package io.snaproll.acceptance.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static io.snaproll.acceptance.harness.Waiting.getMonotonicMillis;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Splitter;
import io.snaproll.acceptance.harness.Deployment;
import io.snaproll.acceptance.harness.Endpoint;
import io.snaproll.acceptance.harness.Waiting;
import io.snaproll.acceptance.history.Operation;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The intervals in which something else injects faults. As with {@link FaultInjector}, a fault
 * lasts in the history until it is undone and every node is ready; at all other times the check of
 * visibility applies.
 */
public final class FaultSchedule {
  private static final Pattern LINE_PATTERN =
      Pattern.compile("(\\d{1,12})\\s+(\\d{1,12})\\s+(\\S+)\\s+(\\S.*)");

  /** How long before a fault the leader is looked up, so that the fault cannot delay the answer. */
  private static final Duration LEADER_LOOKUP_MARGIN = Duration.ofSeconds(1);

  private record Fault(Instant start, Instant end, Set<String> nodeIds, String description) {}

  private final Deployment deployment;
  private final List<Fault> faults = new ArrayList<>();

  /** Parses {@code lines} of the form {@code START END NODE_IDS DESCRIPTION}, in time order. */
  public FaultSchedule(Deployment deployment, List<String> lines) {
    this.deployment = deployment;
    for (String line : lines) {
      Fault fault = parseFault(line.strip());
      checkArgument(
          faults.isEmpty() || !fault.start.isBefore(faults.getLast().end),
          "fault line=\"%s\" starts before the previous fault ends",
          line);
      faults.add(fault);
    }
  }

  /** Records each fault at its time, and returns after the last one and {@code duration}. */
  public void recordFaults(RecordingClient client, Duration duration) {
    long endMillis = getMonotonicMillis() + duration.toMillis();
    for (Fault fault : faults) {
      sleepUntil(fault.start.minus(LEADER_LOOKUP_MARGIN));
      boolean targetsLeader = fault.nodeIds.equals(Set.of(deployment.getLeaderId()));
      String description = fault.description + (targetsLeader ? " (leader)" : "");
      sleepUntil(fault.start);
      client.recordOperation(new Operation.FaultStarted(description, fault.nodeIds));
      sleepUntil(fault.end);
      deployment.waitUntilReady();
      long recoveryMillis = Duration.between(fault.end, Instant.now()).toMillis();
      client.recordOperation(new Operation.FaultEnded(Math.max(0, recoveryMillis)));
    }
    Waiting.sleepMillis(endMillis - getMonotonicMillis());
  }

  private Fault parseFault(String line) {
    Matcher matcher = LINE_PATTERN.matcher(line);
    checkArgument(
        matcher.matches(),
        "fault line=\"%s\" is not START END NODE_IDS DESCRIPTION, with times in Unix seconds",
        line);
    Instant start = Instant.ofEpochSecond(Long.parseLong(matcher.group(1)));
    Instant end = Instant.ofEpochSecond(Long.parseLong(matcher.group(2)));
    checkArgument(!end.isBefore(start), "fault line=\"%s\" ends before it starts", line);
    Set<String> knownIds = deployment.getNodes().stream().map(Endpoint::getId).collect(toSet());
    Set<String> nodeIds =
        matcher.group(3).equals("-")
            ? Set.of()
            : Set.copyOf(Splitter.on(',').splitToList(matcher.group(3)));
    checkArgument(
        knownIds.containsAll(nodeIds),
        "fault line=\"%s\" names a node that is not one of %s",
        line,
        knownIds);
    return new Fault(start, end, nodeIds, matcher.group(4));
  }

  private static void sleepUntil(Instant time) {
    Waiting.sleepMillis(Duration.between(Instant.now(), time).toMillis());
  }
}
