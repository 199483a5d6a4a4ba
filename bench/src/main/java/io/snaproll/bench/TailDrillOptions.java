package io.snaproll.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options of the drills that go through HAProxy. */
final class TailDrillOptions {
  @Option(
      names = "--tail-drills",
      paramLabel = "NAME",
      split = ",",
      description =
          "Runs these in turn through HAProxy, without warning the clients:"
              + " ${COMPLETION-CANDIDATES}.")
  List<TailDrill> drills = new ArrayList<>();

  @Option(
      names = "--recovery",
      defaultValue = "30s",
      description = "How long a tail drill continues after the node's return.")
  Duration recoveryDuration = Duration.ZERO;

  @Option(
      names = "--balancer-cores",
      description = "Cores that HAProxy is pinned to.",
      converter = Main.PositiveInt.class)
  int balancerCoreCount = 10;
}
