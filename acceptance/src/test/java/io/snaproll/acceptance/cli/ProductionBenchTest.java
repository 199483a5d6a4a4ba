package io.snaproll.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.PortRange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProductionBenchTest {
  // No machine has this many cores, so nothing is pinned.
  private static final String SMALL_RUN =
      "bench --workload production --protocol pages --tail-drills kill-follower --skip-verify"
          + " --sellers 300 --days 40 --history-events 1000 --event-rate 100 --request-rate 5"
          + " --query-rate 120 --connections 6 --pins 2 --warm-up 2s --duration 2s --recovery 1s"
          + " --cores-per-node 9999 --balancer-cores 9999";

  @Test
  void checksEveryAnswerOfADrillThroughHaproxy() {
    try (PortRange ports = PortRange.reserveRange()) {
      List<String> arguments = new ArrayList<>(List.of(SMALL_RUN.split(" ")));
      arguments.add("--port=" + ports.getHttpPort(0));
      arguments.add("--node-java-options=" + String.join(" ", Launcher.SMALL_JVM_OPTIONS));
      Launcher.Result result = Launcher.runCommand(arguments.toArray());
      assumeFalse(result.standardError().contains("on the PATH"), result.standardError());

      assertThat(result.exitCode()).as(result.getOutput()).isZero();
      assertThat(result.standardOutput())
          .contains("history: 13,000 events", "pins: 2 held", "final state: all")
          .containsPattern("kill-follower +[0-9.]+ .*\\R[1-9][0-9,]* answers equal the model");
    }
  }
}
