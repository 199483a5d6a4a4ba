package io.snaproll.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.PortRange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** {@code bench} and {@code demo} with {@code --workload normalized}. No rate is asserted. */
class NormalizedWorkloadCommandTest {
  @AutoClose private final PortRange ports = PortRange.reserveRange();

  @Test
  void everyTileTypeAndTheFinalStateOfEveryViewEqualTheModel() {
    // No machine has this many cores, so nothing is pinned.
    String output =
        runCommand(
            "bench --nodes 2 --cores-per-node 9999 --sellers 300 --products 3000 --days 40"
                + " --history-events 20000 --event-rate 2000 --query-rate 600 --connections 16"
                + " --warm-up 1s --duration 4s --skip-verify",
            "--node-java-options=" + String.join(" ", Launcher.SMALL_JVM_OPTIONS));
    for (String tileLabel :
        List.of(
            "seller series",
            "top products",
            "usd series",
            "buyer series",
            "order value series",
            "refund series",
            "region totals",
            "category series")) {
      assertThat(output).containsPattern(tileLabel + " .* [1-9][0-9]*\\R");
    }
    assertThat(output).containsPattern("final state: all [0-9,]+ groups .* equal the model");
  }

  @Test
  void demoEndsWithAPassingVerify() {
    assertThat(runCommand("demo --duration 1s")).contains("region_daily_revenue", "verify: OK");
  }

  private String runCommand(String words, String... otherArguments) {
    List<Object> arguments = new ArrayList<>(List.of(words.split(" ")));
    arguments.addAll(List.of(otherArguments));
    arguments.addAll(List.of("--workload", "normalized", "--port", ports.getHttpPort(0)));
    Launcher.Result result = Launcher.runCommand(arguments.toArray());
    assertThat(result.exitCode()).as(result.getOutput()).isZero();
    return result.getOutput();
  }
}
