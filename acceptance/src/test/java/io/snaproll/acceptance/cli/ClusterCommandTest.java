package io.snaproll.acceptance.cli;

import static io.snaproll.acceptance.Fixtures.assertTotal;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.queryDuckDb;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.PortRange;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** {@code cluster} and {@code demo}. */
@Order(3)
class ClusterCommandTest {
  private final Path directory = Launcher.createRunDirectory("cluster-command");
  private final Path logFile = directory.resolve("command.log");
  private final Path clusterDirectory = directory.resolve("cluster");

  @AutoClose private final PortRange ports = PortRange.reserveRange();
  @AutoClose private final ApiClient firstClient = new ApiClient(ports.getHttpPort(0));
  @AutoClose private final ApiClient secondClient = new ApiClient(ports.getHttpPort(1));
  private Process process;
  private List<ProcessHandle> nodeProcesses = List.of();

  @AfterEach
  void killProcesses() {
    Launcher.killProcessTree(process);
    nodeProcesses.forEach(ProcessHandle::destroyForcibly);
  }

  @Test
  void clusterStartsNodeProcessesStopsThemOnExitAndReopensItsLake() throws SQLException {
    startCommand("cluster", "--nodes", 2, "--schema", Launcher.MARKETPLACE_SCHEMA);
    assertThat(nodeProcesses).hasSize(2);
    long snapshotId = commitOrders(firstClient, formatOrder("a", 1, 42, 1999));
    process.destroy();
    waitUntilAllProcessesExit();

    Launcher.Result view =
        Launcher.runCommand(
            "duckdb-view", "--lake", clusterDirectory.resolve("lake"), "--table", "orders");
    assertThat(queryDuckDb(view.standardOutput(), "SELECT order_id, amount_cents FROM orders"))
        .containsExactly("a,1999");

    startCommand("cluster", "--nodes", 2);
    assertTotal(querySellerTotal(secondClient, 42, "min_snapshot=" + snapshotId), 1, 1999);
  }

  @Test
  void demoStreamsEventsVerifiesThemAndExits() throws IOException {
    startCommand("demo", "--duration", "20s");
    Waiting.waitUntil(
        "the demo's events are visible",
        () ->
            !firstClient
                .queryRollup("seller_daily_revenue?group_by=currency")
                .getField("rows")
                .isEmpty());
    waitUntilAllProcessesExit();
    String output = Files.readString(logFile);
    assertThat(process.exitValue()).as("%s", output).isZero();
    assertThat(output)
        .contains("Dashboard: " + firstClient.getUrl() + "/")
        .containsIgnoringCase("verif");
  }

  private void startCommand(String command, Object... options) {
    List<Object> arguments =
        new ArrayList<>(
            List.of(command, "--dir", clusterDirectory, "--port", ports.getHttpPort(0)));
    arguments.addAll(List.of(options));
    process = Launcher.startCommand(Launcher.SMALL_JVM_OPTIONS, logFile, arguments);
    Waiting.waitUntil(
        "the nodes are ready; see " + logFile,
        () -> {
          assertThat(process.isAlive()).as("%s is running; see %s", command, logFile).isTrue();
          return firstClient.isReady() && secondClient.isReady();
        });
    nodeProcesses = process.descendants().toList();
  }

  private void waitUntilAllProcessesExit() {
    Waiting.waitUntil(
        "the command and its nodes exit; see " + logFile,
        () -> !process.isAlive() && nodeProcesses.stream().noneMatch(ProcessHandle::isAlive));
  }
}
