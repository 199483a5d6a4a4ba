package io.snaproll.acceptance.cli;

import static io.snaproll.acceptance.Fixtures.assertTotal;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.PortRange;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The release archive, unpacked outside the checkout and run through a symbolic link. */
class ReleaseTest {
  private static final String VERSION = System.getProperty("snaproll.version");

  @TempDir private static Path directory;
  private static Path installation;

  @BeforeAll
  static void unpackArchive() throws IOException {
    Path archive =
        Launcher.ROOT_DIRECTORY.resolve("release/target/snaproll-" + VERSION + ".tar.gz");
    assertThat(archive).as("the result of bin/build-release").exists();
    Path parent = Files.createDirectory(directory.resolve("path with spaces"));
    runCommand(new ProcessBuilder("tar", "-xzf", archive.toString(), "-C", parent.toString()));
    installation = parent.resolve("snaproll-" + VERSION);
    Files.createSymbolicLink(directory.resolve("snaproll"), installation.resolve("bin/snaproll"));
  }

  @Test
  void hasItsVersionLibrariesAndOperatorFiles() throws IOException {
    assertThat(runCommand(buildCommand("--version"))).isEqualTo("snaproll " + VERSION + "\n");
    assertThat(runCommand(buildCommand("demo", "--help"))).contains("Usage: snaproll demo");
    assertThat(installation.resolve("THIRD-PARTY.txt")).content().contains("io.netty:");
    for (String name :
        List.of("LICENSE", "docs/deployment.md", "deploy/alerts.yml", "deploy/snaproll.service")) {
      assertThat(installation.resolve(name)).isNotEmptyFile();
    }
    for (String name : List.of("snaproll-server.jar", "snaproll-bench.jar", "snaproll-spark.jar")) {
      Path jarPath = installation.resolve("libexec").resolve(name);
      try (JarFile jar = new JarFile(jarPath.toFile())) {
        assertThat(jar.getManifest().getMainAttributes().getValue("Class-Path").split(" "))
            .allSatisfy(library -> assertThat(jarPath.resolveSibling(library)).exists());
      }
    }
  }

  @Test
  void runsAClusterThatIngestsAnswersAndVerifies() throws IOException {
    Path logFile = Launcher.createRunDirectory("release").resolve("cluster.log");
    Path schema = installation.resolve("examples/marketplace.sql");
    try (PortRange ports = PortRange.reserveRange();
        ApiClient writer = new ApiClient(ports.getHttpPort(0));
        ApiClient reader = new ApiClient(ports.getHttpPort(1))) {
      Process process =
          buildCommand(
                  "cluster",
                  "--dir=my cluster",
                  "--nodes=2",
                  "--schema=" + schema,
                  "--port=" + ports.getHttpPort(0))
              .redirectErrorStream(true)
              .redirectOutput(logFile.toFile())
              .start();
      try {
        Waiting.waitUntil(
            "the nodes are ready; see " + logFile,
            () -> !process.isAlive() || (writer.isReady() && reader.isReady()));
        assertThat(process.isAlive()).as("cluster is running; see %s", logFile).isTrue();
        assertThat(reader.getPath("/").body()).contains("chart.umd.min.js");
        long snapshotId = commitOrders(writer, formatOrder("a", 1, 42, 1999));
        assertTotal(querySellerTotal(reader, 42, "min_snapshot=" + snapshotId), 1, 1999);
        assertThat(
                runCommand(
                    buildCommand("verify", "--lake=my cluster/lake", "--url=" + reader.getUrl())))
            .startsWith("OK: ")
            .contains("1 events");
      } finally {
        Launcher.killProcessTree(process);
      }
    }
  }

  private static ProcessBuilder buildCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of(directory.resolve("snaproll").toString()));
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().put("JAVA_OPTS", String.join(" ", Launcher.SMALL_JVM_OPTIONS));
    return builder;
  }

  private static String runCommand(ProcessBuilder command) {
    Launcher.Result result = Launcher.runToCompletion(command);
    assertThat(result.exitCode()).as("%s", result).isZero();
    return result.standardOutput();
  }
}
