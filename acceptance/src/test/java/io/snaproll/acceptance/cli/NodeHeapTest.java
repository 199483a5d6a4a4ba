package io.snaproll.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Launcher;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeHeapTest {
  @Test
  void nodeRefusesAHeapThatItWouldExhaust(@TempDir Path directory) {
    Launcher.Result result =
        Launcher.runCommandWithEnvironment(
            Map.of("JAVA_OPTS", "-Xmx192m"),
            List.of(
                "node",
                "--lake",
                directory.resolve("lake"),
                "--node-id",
                "n0",
                "--port",
                8400,
                "--data-dir",
                directory));

    assertThat(result.exitCode()).isNotZero();
    assertThat(result.getOutput()).contains("192 MiB", "-Xmx512m");
  }
}
