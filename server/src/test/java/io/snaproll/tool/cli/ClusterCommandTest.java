package io.snaproll.tool.cli;

import static io.snaproll.tool.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.change.ChangeWriter;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.replica.CheckpointFixture;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.View;
import io.snaproll.tool.verify.LakeBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code cluster} and its nodes as real processes, from the test's class path. */
final class ClusterCommandTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int PORT_SPAN = 13;

  @TempDir Path directory;
  private Process cluster;
  private int port;

  @AfterEach
  void stopCluster() throws InterruptedException {
    if (cluster != null) {
      cluster.destroy();
      assertThat(cluster.waitFor(TIMEOUT)).isTrue();
    }
  }

  @Test
  void survivesTheExitOfANodeAndStopsTheOthersOnSigterm() throws Exception {
    new LakeBuilder(directory.resolve("lake"), VerifyCommandTest.DDL)
        .commitEvents(VerifyCommandTest.EVENTS);
    startCluster(2);
    waitForOutput("The cluster is ready");
    assertThat(runVerify().requireSuccess()).contains("2 events, 2 groups equal");
    assertThat(runCommand("status", "--url", getUrl()).requireSuccess()).contains("node1", "node2");

    ProcessHandle survivor = findNode("node1");
    findNode("node2").destroyForcibly();
    waitForOutput("exited with code 137");
    assertThat(survivor.isAlive()).isTrue();

    stopCluster();
    assertThat(survivor.isAlive()).isFalse();
    assertThat(readOutput()).doesNotContain("node1 (pid");
  }

  @Test
  void verifyFindsOneCentInACheckpoint() throws Exception {
    LakeBuilder builder = new LakeBuilder(directory.resolve("lake"), VerifyCommandTest.DDL);
    long snapshotId = builder.commitEvents(VerifyCommandTest.EVENTS);
    // Snapshot 0 expires, so the node restores the checkpoint instead of replaying the events.
    builder.commit(List.of());
    RowBatch rows = builder.parseRows(VerifyCommandTest.EVENTS.replace(":100}", ":101}"));
    View view = builder.lake.schema().views().getFirst();
    ChangeWriter changes = new ChangeWriter(1);
    Contribution contribution = new Contribution(view.output());
    for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
      assertThat(view.output().evaluate(rows, rowIndex, contribution)).isTrue();
      changes.append(view, contribution, false);
    }
    Shard shard = new Shard(builder.lake.schema(), 0);
    Shard.apply(new Shard[] {shard}, snapshotId, List.of(changes.finish()));
    CheckpointFixture.writeCheckpoint(builder.lake, shard, directory.resolve("segments"));

    startCluster(1);
    waitForOutput("The cluster is ready");
    CommandResult result = runVerify();
    assertThat(result.exitCode()).as(result.err()).isEqualTo(1);
    assertThat(result.out())
        .contains("{'seller': 1, 'currency': USD}", "{'cents': 100}", "{'cents': 101}")
        .contains("2 differing groups")
        .doesNotContain("'seller': 2");
  }

  @Test
  void reportsWhyANodeDidNotStart() throws Exception {
    Files.writeString(directory.resolve("node1"), "a file instead of the data directory");
    startCluster(1);
    assertThat(cluster.waitFor(TIMEOUT)).isTrue();
    assertThat(cluster.exitValue()).isEqualTo(2);
    assertThat(readOutput())
        .contains("seller_daily_revenue", "FileAlreadyExistsException", "every node has exited");
  }

  @Test
  void refusesAPortInUse() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      CommandResult result =
          runCommand("cluster", "--dir", directory, "--nodes", 1, "--port", socket.getLocalPort());
      assertThat(result.exitCode()).isEqualTo(2);
      assertThat(result.err()).contains("cannot listen on port " + socket.getLocalPort());
    }
  }

  @Test
  void sharesMemoryUnlessTheHeapSizeIsSet() {
    assertThat(LocalCluster.addHeapLimit("-Da=b", 4)).isEqualTo("-XX:MaxRAMPercentage=12.5 -Da=b");
    assertThat(LocalCluster.addHeapLimit("-Xmx1g", 4)).isEqualTo("-Xmx1g");
  }

  private void startCluster(int nodeCount) throws IOException {
    Path launcher = directory.resolve("launcher");
    Files.writeString(
        launcher,
        """
        #!/bin/sh
        exec '%s/bin/java' $JAVA_OPTS -XX:TieredStopAtLevel=1 --enable-native-access=ALL-UNNAMED \\
          -Dsnaproll.launcher="$0" io.snaproll.tool.cli.Main "$@"
        """
            .formatted(System.getProperty("java.home")));
    assertThat(launcher.toFile().setExecutable(true)).isTrue();
    port = findFreePorts();
    ProcessBuilder builder =
        new ProcessBuilder(
            launcher.toString(),
            "cluster",
            "--dir=" + directory,
            "--nodes=" + nodeCount,
            "--port=" + port);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    cluster =
        builder.redirectErrorStream(true).redirectOutput(directory.resolve("out").toFile()).start();
  }

  /** Searches below the ephemeral range, from which an outgoing connection could take a port. */
  private static int findFreePorts() {
    int firstPort = 20_000 + (int) (ProcessHandle.current().pid() % 500) * 20;
    for (int candidate = firstPort; candidate < firstPort + PORT_SPAN; candidate++) {
      try {
        new ServerSocket(candidate, 1, InetAddress.getLoopbackAddress()).close();
      } catch (IOException e) {
        firstPort = candidate + 1;
      }
    }
    return firstPort;
  }

  private ProcessHandle findNode(String nodeId) throws IOException {
    Matcher line = Pattern.compile(nodeId + " +http\\S+ +pid (\\d+)").matcher(readOutput());
    assertThat(line.find()).isTrue();
    return ProcessHandle.of(Long.parseLong(line.group(1))).orElseThrow();
  }

  private CommandResult runVerify() {
    return runCommand("verify", "--lake", directory.resolve("lake"), "--url", getUrl());
  }

  private String getUrl() {
    return "http://127.0.0.1:" + port;
  }

  private String readOutput() throws IOException {
    return Files.readString(directory.resolve("out"));
  }

  private void waitForOutput(String text) throws Exception {
    waitUntil(() -> readOutput().contains(text) || !cluster.isAlive(), TIMEOUT);
    assertThat(readOutput()).contains(text);
  }

  private void waitUntil(Callable<Boolean> condition, Duration timeout) throws Exception {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.call()) {
      assertThat(deadlineNanos - System.nanoTime()).as(readOutput()).isPositive();
      Thread.sleep(20);
    }
  }
}
