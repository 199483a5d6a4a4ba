package io.snaproll.acceptance.upgrade;

import static io.snaproll.acceptance.Fixtures.ORDERS_PATH;
import static io.snaproll.acceptance.Fixtures.assertTotal;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.PortRange;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Nodes of two releases on one lake. */
class FeatureLevelTest {
  private static final String RELEASE_1_PROPERTY = "snaproll.release1";
  private static final String LAUNCHER = Launcher.ROOT_DIRECTORY.resolve("bin/snaproll").toString();

  private final Path directory = Launcher.createRunDirectory("feature-level");
  private final Path lake = directory.resolve("lake");
  private final List<Process> processes = new ArrayList<>();
  @AutoClose private final PortRange ports = PortRange.reserveRange();
  @AutoClose private final ApiClient oldClient = new ApiClient(ports.getHttpPort(0));
  @AutoClose private final ApiClient newClient = new ApiClient(ports.getHttpPort(1));

  @BeforeEach
  void extractLake() {
    Directories.extractArchive(Release1Lake.ARCHIVE, directory);
  }

  @AfterEach
  void killNodes() {
    processes.forEach(Launcher::killProcessTree);
  }

  @Test
  void nodeStopsAtAnEntryOfALaterLevelAndDoesNotRestart() throws IOException {
    Process node = startNode(LAUNCHER, 0);
    waitUntil("the node is ready", oldClient::isReady);

    byte[] entry = "snaproll log-entry 1000\n".getBytes(US_ASCII);
    byte[] checksum = Ints.toByteArray(Hashing.crc32c().hashBytes(entry).asInt());
    Path entryFile = Files.write(directory.resolve("entry"), Bytes.concat(entry, checksum));
    long snapshotId = querySellerTotal(oldClient, 1, "").getSnapshotId() + 1;
    while (!tryLink(lake.resolve("log/%016d".formatted(snapshotId)), entryFile)) {
      snapshotId++;
    }

    assertFailure(node, "Stopping the node: the lake has feature_level=1000");
    assertFailure(startNode(LAUNCHER, 0), "error: the lake has feature_level=1000");
  }

  /** The property is the path of release 1's {@code bin/snaproll}. */
  @Test
  @EnabledIfSystemProperty(named = RELEASE_1_PROPERTY, matches = ".+")
  void leftoverLeaderOfRelease1DoesNoHarm() throws IOException {
    String release1 = System.getProperty(RELEASE_1_PROPERTY, "");
    Process oldNode = startNode(release1, 0);
    waitUntil("the old node is ready", oldClient::isReady);
    commitOrders(oldClient, formatOrder("old", 1, 3, 1_000));
    Process newNode = startNode(LAUNCHER, 1);
    waitUntil("the new node is ready", newClient::isReady);

    long snapshotId = 0;
    for (int index = 1; index <= 300; index++) {
      snapshotId = commitOrders(newClient, formatOrder("new" + index, 1, 3, 1));
      if (index % 100 == 0) {
        String order = formatOrder("refused", 1, 3, 1);
        assertThat(oldClient.sendJson("POST", ORDERS_PATH, order, Waiting.DEFAULT_TIMEOUT).status())
            .isEqualTo(503);
        assertTotal(querySellerTotal(oldClient, 3, ""), 1, 1_000);
      }
    }
    waitUntil("the old node is not ready", () -> !oldClient.isReady());
    Launcher.killProcessTree(oldNode);
    assertFailure(startNode(release1, 0), "a later release may have written it");

    Launcher.killProcessTree(newNode);
    Directories.deleteDirectory(directory.resolve("node-1"));
    startNode(LAUNCHER, 1);
    assertTotal(querySellerTotal(newClient, 3, "min_snapshot=" + snapshotId), 301, 1_300);
    assertTotal(querySellerTotal(newClient, 1, "tag=first"), 3, 123);
    Launcher.Result result =
        Launcher.runCommand("verify", "--lake", lake, "--url", newClient.getUrl());
    assertThat(result.exitCode()).as("%s", result).isZero();
  }

  @Test
  @EnabledIfSystemProperty(named = RELEASE_1_PROPERTY, matches = ".+")
  void revertsNoCorrectionOfALoadOfRelease1() throws IOException {
    String release1 = System.getProperty(RELEASE_1_PROPERTY, "");
    Process oldNode = startNode(release1, 0);
    waitUntil("the old node is ready", oldClient::isReady);
    Path file = Files.writeString(directory.resolve("a.json"), formatOrder("loaded-a", 1, 3, 10));
    assertThat(runLoad(release1, oldClient, file).exitCode()).isZero();
    commitOrders(oldClient, formatOrder("loaded-a", 1, 3, 99));
    Launcher.killProcessTree(oldNode);

    startNode(LAUNCHER, 1);
    waitUntil("the new node is ready", newClient::isReady);
    commitOrders(newClient, formatOrder("loaded-b", 1, 3, 100));
    assertThat(runLoad(LAUNCHER, newClient, file).getOutput()).contains("--on-conflict keep");
    Files.writeString(file, formatOrder("loaded-c", 1, 3, 1_000));
    assertThat(runLoad(LAUNCHER, newClient, file).exitCode()).isZero();
    long snapshotId = newClient.getPath("/v1/status").getField("committed_snapshot_id").longValue();
    assertTotal(querySellerTotal(newClient, 3, "min_snapshot=" + snapshotId), 3, 1_199);
  }

  private static Launcher.Result runLoad(String launcher, ApiClient client, Path file) {
    return Launcher.runToCompletion(
        new ProcessBuilder(
            launcher, "load", "--url", "" + client.getUrl(), "--table", "orders", file.toString()));
  }

  private Process startNode(String launcher, int index) throws IOException {
    ProcessBuilder command =
        new ProcessBuilder(
                launcher,
                "node",
                "--lake=" + lake,
                "--node-id=node-" + index,
                "--data-dir=" + directory.resolve("node-" + index),
                "--port=" + ports.getHttpPort(index))
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(
                    directory.resolve("node-" + index + ".log").toFile()));
    command
        .environment()
        .put(
            "JAVA_OPTS",
            String.join(" ", Launcher.SMALL_JVM_OPTIONS) + " -Dsnaproll.maintenance.interval=3s");
    processes.add(command.start());
    return processes.getLast();
  }

  private void assertFailure(Process node, String message) {
    waitUntil("the node exits", () -> !node.isAlive());
    assertThat(node.exitValue()).isPositive();
    assertThat(directory.resolve("node-0.log")).content().contains(message);
  }

  private static boolean tryLink(Path link, Path target) throws IOException {
    try {
      Files.createLink(link, target);
      return true;
    } catch (FileAlreadyExistsException e) {
      return false;
    }
  }
}
