package io.snaproll.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;

/** Applies a {@link CpuLayout} with {@code taskset}, or reports that there is none. */
final class CpuPinning {
  private final String serverLabel;
  private final int serverCount;
  private final int coresPerServer;
  private final Optional<CpuLayout> layout;

  CpuPinning(int serverCount, int coresPerServer) throws IOException {
    this("nodes", serverCount, coresPerServer);
  }

  CpuPinning(String serverLabel, int serverCount, int coresPerServer) throws IOException {
    this.serverLabel = serverLabel;
    this.serverCount = serverCount;
    this.coresPerServer = coresPerServer;
    layout = CpuLayout.plan(serverCount, coresPerServer);
  }

  /** The words that precede the command of a server. */
  List<String> getCommandPrefix(int serverIndex) {
    return layout
        .map(cores -> List.of("taskset", "-c", cores.nodeCores().get(serverIndex)))
        .orElse(List.of());
  }

  /** Confines this process to the cores that no server has. */
  void pinGenerator(ProcessGroup processes, PrintWriter out)
      throws IOException, InterruptedException {
    if (layout.isEmpty()) {
      out.printf(
          "not pinning: %d %s of %d cores and the generator need Linux and %d cores, and %d are"
              + " available. The result is not comparable with a pinned run.%n",
          serverCount,
          serverLabel,
          coresPerServer,
          serverCount * coresPerServer + CpuLayout.MIN_GENERATOR_CORES,
          Runtime.getRuntime().availableProcessors());
      return;
    }
    String generatorCores = layout.get().generatorCores();
    String pid = Long.toString(ProcessHandle.current().pid());
    // taskset fails if a thread ends between its listing and its change.
    String command = "taskset --all-tasks --pid --cpu-list " + generatorCores + " " + pid;
    processes.runCommand("sh", "-c", String.join(" || ", command, command, command));
    out.printf(
        "%s on cores %s; generator on cores %s%n",
        serverLabel, String.join(" | ", layout.get().nodeCores()), generatorCores);
  }
}
