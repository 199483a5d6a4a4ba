package io.snaproll.acceptance.cli;

import static io.snaproll.acceptance.Fixtures.changeSchema;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** A command whose keys exceed the limit of one erasure. */
@Order(3)
class ErasePartsTest {
  @AutoClose
  private final Cluster cluster =
      Cluster.builder("erase-parts")
          .setRetention(Duration.ofSeconds(2))
          .enableFrequentMaintenance()
          .addInitArguments("--shards", 2, "--buckets", 2)
          .addNodes(1)
          .startCluster();

  private final ApiClient client = cluster.getClient(0);
  private final Path log = cluster.getDirectory().resolve("erase.log");
  private final List<String> arguments =
      List.of(
          "erase",
          "--lake=" + cluster.getLakeDirectory(),
          "--url=" + client.getUrl(),
          "--table=orders",
          "--where=email=a",
          "--columns=email");
  private Process command;

  @BeforeEach
  void commitRows() {
    changeSchema(client, "ALTER TABLE orders ADD COLUMN email VARCHAR");
    commitOrders(
        client,
        IntStream.range(0, 10_001)
            .mapToObj(index -> formatOrder("k" + index, 1, 1, 1).replace("}", ",\"email\":\"a\"}"))
            .toArray(String[]::new));
  }

  @AfterEach
  void killCommand() {
    Launcher.killProcessTree(command);
  }

  @Test
  void commandWaitsForItsSecondPartAfterARestartOfTheNode() throws InterruptedException {
    startFirstPart();
    cluster.killAllNodes();
    cluster.startAllNodes();
    assertThat(command.waitFor(10, TimeUnit.MINUTES)).isTrue();
    assertThat(readLog(log)).contains("queued parts: 1", "Erased [email] of 10,001 rows");
  }

  @Test
  void clusterErasesTheSecondPartOfAKilledCommand() {
    startFirstPart();
    killCommand();
    Waiting.waitUntil(
        "the erasure is complete",
        () -> client.sendWithRetries("GET", "/v1/erasure", "").body().contains("complete"));
    List<String> dryRun = new ArrayList<>(arguments);
    dryRun.add("--dry-run");
    assertThat(Launcher.runCommand(dryRun.toArray()).standardOutput())
        .as("keys with the value")
        .isEmpty();
  }

  @Test
  void rerunThatMatchesNoRowWaitsForTheDeletionOfTheReplacedFiles() {
    client.sendWithRetries("POST", "/v1/pins", "{\"ttl_seconds\":3600}");
    startFirstPart();
    killCommand();
    Waiting.waitUntil(
        "the events are rewritten",
        () -> client.sendWithRetries("GET", "/v1/erasure", "").body().contains("replaced_files"));

    Path rerunLog = log.resolveSibling("rerun.log");
    command = Launcher.startCommand(Launcher.SMALL_JVM_OPTIONS, rerunLog, arguments);

    Waiting.waitUntil(
        "the rerun waits or ends", () -> !command.isAlive() || readLog(rerunLog).contains("pins"));
    assertThat(readLog(rerunLog)).contains("once these pins have ended").doesNotContain("Erased");
  }

  private void startFirstPart() {
    command = Launcher.startCommand(Launcher.SMALL_JVM_OPTIONS, log, arguments);
    Waiting.waitUntil("the first part has started", () -> readLog(log).contains("has started"));
  }

  private static String readLog(Path log) {
    try {
      return Files.readString(log);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
