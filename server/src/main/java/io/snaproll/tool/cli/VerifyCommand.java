package io.snaproll.tool.cli;

import io.snaproll.lake.Lake;
import io.snaproll.tool.client.NodeClient;
import io.snaproll.tool.verify.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "verify",
    description = "Recomputes every view from the lake and compares it with the cluster's answers.",
    footer = "%nExit code 0: equal. 1: some groups differ. 2: could not compare.")
final class VerifyCommand extends BaseCommand {
  private static final int MISMATCH_EXIT_CODE = 1;
  private static final int MIN_MEMORY_LIMIT_MIB = 256;

  @Mixin private final LakeOption lakeOption = new LakeOption();
  @Mixin private final UrlOption urlOption = new UrlOption();
  @Mixin private final SnapshotOptions snapshotOptions = new SnapshotOptions();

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

  @Override
  public Integer call() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    checkRange("--memory-limit-mib", memoryLimitMib, MIN_MEMORY_LIMIT_MIB, Integer.MAX_VALUE);
    if (!Files.isDirectory(temporaryRoot)) {
      throw new IllegalArgumentException("--temp-dir " + temporaryRoot + " is not a directory");
    }
    Lake lake = lakeOption.openLake();
    NodeClient client = urlOption.createClient();
    Verifier.Report report =
        new Verifier(lake, client, temporaryRoot, memoryLimitMib, getErr())
            .verifySnapshot(snapshotOptions.resolveSnapshotId(lake));
    try {
      client.reportVerification(report.snapshotId(), report.differenceCount());
    } catch (IOException e) {
      getErr().println("warning: the cluster may not have stored the result: " + e.getMessage());
    }
    report.differences().forEach(getOut()::println);
    if (report.differenceCount() > 0) {
      getOut()
          .printf(
              "MISMATCH: snapshot %d, %,d differing groups (%d shown)%n",
              report.snapshotId(), report.differenceCount(), report.differences().size());
      return MISMATCH_EXIT_CODE;
    }
    getOut()
        .printf(
            "OK: snapshot %d, %,d events, %,d groups equal, %.1f s%n",
            report.snapshotId(),
            report.eventCount(),
            report.groupCount(),
            (System.nanoTime() - startNanos) / 1e9);
    return 0;
  }
}
