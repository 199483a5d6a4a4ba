package io.snaproll.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProcessGroupTest {
  private final RunMonitor monitor = new RunMonitor();

  @Test
  void closingStopsServersAndDeletesTheDirectory() throws Exception {
    ProcessHandle server;
    Path schemaFile;
    try (ProcessGroup processes = new ProcessGroup(monitor)) {
      schemaFile = processes.writeSchemaFile(Dataset.readStandardSchema());
      assertThat(schemaFile).content().contains("seller_daily_revenue");
      server = processes.startServer("node1", new ProcessBuilder("sleep", "600"));
    }
    assertThat(server.isAlive()).isFalse();
    assertThat(schemaFile.getParent()).doesNotExist();
    monitor.throwIfFailed();
  }

  @Test
  void aKilledServerDoesNotFailTheRun() throws Exception {
    try (ProcessGroup processes = new ProcessGroup(monitor)) {
      ProcessHandle server = processes.startServer("node1", new ProcessBuilder("sleep", "600"));
      processes.killServers(List.of(server));
      assertThat(server.isAlive()).isFalse();
      processes.startServer("node2", new ProcessBuilder("sh", "-c", "exit 3"));
      assertThatThrownBy(() -> monitor.sleep(Duration.ofSeconds(30))).hasMessageContaining("node2");
    }
  }

  @Test
  void aServerThatExitsFailsTheRunWithItsLog() throws Exception {
    try (ProcessGroup processes = new ProcessGroup(monitor)) {
      processes.startServer("node1", new ProcessBuilder("sh", "-c", "echo disk full >&2; exit 3"));
      assertThatThrownBy(() -> monitor.sleep(Duration.ofSeconds(30)))
          .hasMessageContainingAll("node1 exited with code 3", "disk full");
    }
  }
}
