package io.snaproll.tool.cli;

import io.snaproll.tool.verify.Workspace;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --memory-limit-mib} and {@code --temp-dir} options. */
final class WorkspaceOptions {
  private static final int MIN_MEMORY_LIMIT_MIB = 256;

  @Option(
      names = "--memory-limit-mib",
      paramLabel = "N",
      description = "Memory for the recompute; the rest spills to --temp-dir.")
  private int memoryLimitMib = 2048;

  @Option(
      names = "--temp-dir",
      paramLabel = "DIR",
      description = "Directory for downloads and spilled data.")
  private Path temporaryRoot = Path.of(System.getProperty("java.io.tmpdir"));

  Workspace createWorkspace(PrintWriter log) throws IOException {
    BaseCommand.checkRange(
        "--memory-limit-mib", memoryLimitMib, MIN_MEMORY_LIMIT_MIB, Integer.MAX_VALUE);
    if (!Files.isDirectory(temporaryRoot)) {
      throw new IllegalArgumentException("--temp-dir " + temporaryRoot + " is not a directory");
    }
    return new Workspace(temporaryRoot, memoryLimitMib, log);
  }
}
