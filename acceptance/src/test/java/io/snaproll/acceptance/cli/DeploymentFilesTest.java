package io.snaproll.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Launcher;
import org.junit.jupiter.api.Test;

/** The systemd unit and its environment file. */
class DeploymentFilesTest {
  @Test
  void heapOfTheEnvironmentFileAppliesOnlyToANode() {
    assertThat(listJvmFlags("token --help"))
        .contains("MaxHeapSize")
        .doesNotContain("AlwaysPreTouch");
    assertThat(listJvmFlags("node --help")).contains("-XX:MaxHeapSize=268435456", "AlwaysPreTouch");
  }

  /** By default, systemd signals the SQL engines too, and stops a unit after any OOM kill in it. */
  @Test
  void unitLeavesTheChildProcessesToTheNode() {
    assertThat(Launcher.ROOT_DIRECTORY.resolve("deploy/snaproll.service"))
        .content()
        .contains("\nKillMode=mixed\n", "\nOOMPolicy=continue\n");
  }

  /** Reads the file as docs/deployment.md does, with a smaller heap. */
  private static String listJvmFlags(String arguments) {
    String script =
        "set -a; eval \"$(sed s/8g/256m/g deploy/snaproll.env)\"; bin/snaproll " + arguments;
    ProcessBuilder command =
        new ProcessBuilder("bash", "-c", script).directory(Launcher.ROOT_DIRECTORY.toFile());
    command.environment().remove("JAVA_OPTS");
    command.environment().put("JAVA_TOOL_OPTIONS", "-XX:+PrintCommandLineFlags");
    return Launcher.runToCompletion(command).standardOutput();
  }
}
