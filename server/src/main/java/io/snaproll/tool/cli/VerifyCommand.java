package io.snaproll.tool.cli;

import io.snaproll.lake.Lake;
import io.snaproll.tool.client.NodeClient;
import io.snaproll.tool.verify.DuckDbEngine;
import io.snaproll.tool.verify.RecomputeEngine;
import io.snaproll.tool.verify.Verifier;
import io.snaproll.tool.verify.Workspace;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "verify",
    description = "Recomputes every view from the lake and compares it with the cluster's answers.",
    footer = "%nExit code 0: equal. 1: some groups differ. 2: could not compare.")
final class VerifyCommand extends BaseCommand {
  private static final int MISMATCH_EXIT_CODE = 1;

  @Mixin private final LakeOption lakeOption = new LakeOption();
  @Mixin private final UrlOption urlOption = new UrlOption();
  @Mixin private final SnapshotOptions snapshotOptions = new SnapshotOptions();
  @Mixin private final WorkspaceOptions workspaceOptions = new WorkspaceOptions();

  private final RecomputeEngine.Factory engineFactory;

  VerifyCommand() {
    this(DuckDbEngine::new);
  }

  VerifyCommand(RecomputeEngine.Factory engineFactory) {
    this.engineFactory = engineFactory;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    NodeClient client;
    Verifier.Report report;
    try (Workspace workspace = workspaceOptions.createWorkspace(getErr())) {
      Lake lake = lakeOption.openLake();
      client = urlOption.createClient();
      report =
          new Verifier(lake, client, engineFactory, workspace, getErr())
              .verifySnapshot(snapshotOptions.resolveSnapshotId(lake));
    }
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
