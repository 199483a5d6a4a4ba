package io.snaproll.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A node that the benchmark started, across its restarts. Used by the main thread. */
final class LocalNode {
  final String nodeId;
  final int index;

  final Path dataDirectory;
  private final ProcessBuilder command;
  private final ProcessGroup processes;
  private ProcessHandle process;

  /** Starts the node. */
  LocalNode(
      String nodeId, int index, Path dataDirectory, ProcessBuilder command, ProcessGroup processes)
      throws IOException {
    this.nodeId = nodeId;
    this.index = index;
    this.dataDirectory = dataDirectory;
    this.command = command;
    this.processes = processes;
    process = processes.startServer(nodeId, command);
  }

  /** Sends SIGKILL to all of {@code nodes} before it waits for any. */
  static void killNodes(List<LocalNode> nodes) {
    nodes.getFirst().processes.killServers(nodes.stream().map(LocalNode::getProcess).toList());
  }

  ProcessHandle getProcess() {
    return process;
  }

  void restartProcess() throws IOException {
    process = processes.startServer(nodeId, command);
  }

  void deleteDataDirectory() {
    ProcessGroup.deleteRecursively(dataDirectory);
  }

  void sendSignal(String signalName) throws IOException, InterruptedException {
    processes.sendSignal(process, signalName);
  }

  /** The highest resident memory since the process started. Needs Linux. */
  long readPeakResidentBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
        .filter(line -> line.startsWith("VmHWM:"))
        .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("[^0-9]", "")))
        .findFirst()
        .orElseThrow();
  }
}
