package io.snaproll.tool.cli;

import io.snaproll.lake.Lake;
import io.snaproll.lake.PublishedRows;
import io.snaproll.lake.iceberg.CurrentTableReader;
import io.snaproll.store.ObjectStores;
import io.snaproll.tool.client.NodeClient;
import io.snaproll.tool.verify.DuckDbEngine;
import io.snaproll.tool.verify.RecomputeEngine;
import io.snaproll.tool.verify.Verifier;
import io.snaproll.tool.verify.Workspace;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "verify",
    description = "Recomputes every view from the lake and compares it with the cluster's answers.",
    footer = "%nExit code 0: equal. 1: some groups differ. 2: could not compare.")
final class VerifyCommand extends BaseCommand {
  private static final int MISMATCH_EXIT_CODE = 1;
  private static final int INCOMPLETE_EXIT_CODE = 2;

  @Option(
      names = "--lake",
      paramLabel = "URI",
      description = "Lake directory, or s3://bucket/prefix. Required without --source.")
  private @Nullable String lakeUri;

  @Option(
      names = "--source",
      paramLabel = "NAME",
      description = "Instead compares every row of this source's tables with its database.")
  private @Nullable String sourceName;

  @Option(
      names = "--view",
      paramLabel = "NAME",
      split = ",",
      description = "Verifies only these views, and reads only their tables. Default: all.")
  private List<String> viewNames = List.of();

  @Mixin private final UrlOption urlOption = new UrlOption();
  @Mixin private final SnapshotOptions snapshotOptions = new SnapshotOptions();
  @Mixin private final WorkspaceOptions workspaceOptions = new WorkspaceOptions();

  private final RecomputeEngine.Factory engineFactory;
  private final PublishedRows.@Nullable Finder publishedRows;

  VerifyCommand() {
    this(DuckDbEngine::open, CurrentTableReader::findRows);
  }

  VerifyCommand(
      RecomputeEngine.Factory engineFactory, PublishedRows.@Nullable Finder publishedRows) {
    this.publishedRows = publishedRows;
    this.engineFactory = engineFactory;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (sourceName != null) {
      if (snapshotOptions.isPresent()) {
        throw new IllegalArgumentException(
            "--source compares the database's current state, so it excludes --snapshot and --tag");
      }
      if (!viewNames.isEmpty()) {
        throw new IllegalArgumentException("--source compares tables, so it excludes --view");
      }
      return SourceCommand.verifySource(urlOption.createClient(), sourceName, getOut(), getErr())
          ? 0
          : MISMATCH_EXIT_CODE;
    }
    if (lakeUri == null) {
      throw new IllegalArgumentException("Missing required option: '--lake=URI'");
    }
    long startNanos = System.nanoTime();
    NodeClient client;
    Verifier.Report report;
    try (Workspace workspace = workspaceOptions.createWorkspace(getErr())) {
      Lake lake = Lake.open(ObjectStores.open(LakeOption.checkUri("--lake", lakeUri)));
      client = urlOption.createClient();
      report =
          new Verifier(lake, client, engineFactory, publishedRows, workspace, getErr())
              .verifySnapshot(snapshotOptions.resolveSnapshotId(lake), viewNames);
    }
    // The success of some views must not end an alert about another.
    if (report.differenceCount() > 0
        || (viewNames.isEmpty() && report.omissions().isEmpty() && report.coversLatestSchema())) {
      try {
        client.reportVerification(report.snapshotId(), report.differenceCount());
      } catch (IOException e) {
        getErr().println("warning: the cluster may not have stored the result: " + e.getMessage());
      }
    }
    report.warnings().forEach(getOut()::println);
    report.omissions().forEach(getOut()::println);
    report.differences().forEach(getOut()::println);
    if (report.differenceCount() > 0) {
      getOut()
          .printf(
              "MISMATCH: snapshot %d, %,d differing groups (%d shown)%n",
              report.snapshotId(), report.differenceCount(), report.differences().size());
      return MISMATCH_EXIT_CODE;
    }
    if (!report.omissions().isEmpty()) {
      getOut()
          .printf(
              "INCOMPLETE: snapshot %d, %,d views not compared, %,d groups of the others equal%n",
              report.snapshotId(), report.omissions().size(), report.groupCount());
      return INCOMPLETE_EXIT_CODE;
    }
    getOut()
        .printf(
            "OK: snapshot %d, %,d events, %,d groups equal, %.1f s%s%n",
            report.snapshotId(),
            report.eventCount(),
            report.groupCount(),
            (System.nanoTime() - startNanos) / 1e9,
            report.translatedViewCount() == 0
                ? ""
                : "; %,d views recomputed from a translation"
                    .formatted(report.translatedViewCount()));
    return 0;
  }
}
