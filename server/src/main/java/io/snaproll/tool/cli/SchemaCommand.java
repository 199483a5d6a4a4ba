package io.snaproll.tool.cli;

import io.snaproll.tool.client.NodeClient;
import io.snaproll.tool.client.NodeClient.SchemaState;
import io.snaproll.tool.client.NodeClient.SchemaState.CheckState;
import io.snaproll.tool.client.NodeClient.SchemaState.ViewState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "schema",
    description =
        "Prints the schema of a running cluster, or changes it and waits for its new views.")
final class SchemaCommand extends BaseCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final int PRINTED_PERCENT_STEP = 10;

  @Mixin private final UrlOption urlOption = new UrlOption();

  @Option(
      names = "--apply",
      paramLabel = "FILE",
      description = "Statements to apply as one change.")
  private @Nullable Path changeFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeClient client = urlOption.createClient();
    if (changeFile == null) {
      printSchema(client.fetchSchema());
      return 0;
    }
    String ddl = LakeSettings.readSchemaFile("--apply", changeFile);
    NodeClient.AppliedChange applied = client.changeSchema(ddl);
    SchemaState changed = applied.schema();
    changed.warnings().forEach(warning -> getErr().println("warning: " + warning));
    int version = applied.version();
    getOut()
        .printf(
            "schema version %d is in effect from snapshot %d%n",
            version, changed.changes().get(version).snapshotId());
    printGrants("", changed);
    for (ViewState view : changed.listViewsAndReplacements()) {
      if (view.schemaVersion() == version) {
        waitForBackfill(client, view, !changed.views().contains(view));
      }
    }
    waitForChecks(client, changed, version);
    SourceCommand.awaitCreatedSources(client, ddl, getOut());
    return 0;
  }

  private void printSchema(SchemaState schema) {
    for (SchemaState.Change change : schema.changes()) {
      getOut()
          .printf(
              "-- version %d, from snapshot %d%n%s%n%n",
              change.version(), change.snapshotId(), change.ddl().strip());
    }
    for (ViewState view : schema.views()) {
      getOut().println("-- " + describeView(view));
      if (view.replacement() != null) {
        getOut().println("-- the replacement of " + describeView(view.replacement()));
      }
    }
    schema.checks().forEach(check -> getOut().println("-- " + describeCheck(check)));
    printGrants("-- ", schema);
  }

  private void printGrants(String prefix, SchemaState schema) {
    getOut().println(prefix + "views granted to sellers: " + schema.sellerViews());
  }

  private void waitForChecks(NodeClient client, SchemaState changed, int version)
      throws IOException, InterruptedException {
    Set<String> printedLines = new HashSet<>();
    for (SchemaState schema = changed; ; schema = client.fetchSchema()) {
      List<CheckState> checks =
          schema.checks().stream()
              .filter(check -> Objects.equals(check.schemaVersion(), version))
              .toList();
      for (CheckState check : checks) {
        if (check.failure() != null) {
          throw new IOException(describeCheck(check));
        }
        if (printedLines.add(describeCheck(check))) {
          getOut().println(describeCheck(check));
        }
      }
      if (schema.version() >= version && checks.isEmpty()) {
        return;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static String describeCheck(CheckState check) {
    String outcome =
        switch (check.state()) {
          case "validating" ->
              "is being validated: %d%%"
                  .formatted(check.backfillPercent() / PRINTED_PERCENT_STEP * PRINTED_PERCENT_STEP);
          case "failed" -> "failed and was dropped";
          case "not_valid" -> "is NOT VALID";
          default -> "is valid";
        };
    return "constraint %s of table %s %s%s"
        .formatted(
            check.name(),
            check.table(),
            outcome,
            check.failure() == null ? "" : ": " + check.failure());
  }

  private void waitForBackfill(NodeClient client, ViewState created, boolean isReplacement)
      throws IOException, InterruptedException {
    int nextPrintedPercent = 0;
    ViewState view = created;
    while (view.firstSnapshotId() == null) {
      if (view.failure() != null) {
        throw new IOException((isReplacement ? "the replacement of " : "") + describeView(view));
      }
      if (view.backfillPercent() >= nextPrintedPercent) {
        getOut().println(describeView(view));
        nextPrintedPercent = view.backfillPercent() + PRINTED_PERCENT_STEP;
      }
      Thread.sleep(POLL_INTERVAL);
      SchemaState schema = client.fetchSchema();
      // Behind a load balancer, the next node may not have the change yet.
      if (schema.version() >= created.schemaVersion()) {
        view =
            schema.listViewsAndReplacements().stream()
                .filter(
                    other ->
                        other.name().equals(created.name())
                            && other.schemaVersion() == created.schemaVersion())
                .findFirst()
                .orElseThrow(
                    () ->
                        new IOException(
                            "view "
                                + created.name()
                                + " was dropped, renamed or replaced during its backfill"));
      }
    }
    getOut().println(describeView(view));
  }

  private static String describeRemainingTime(ViewState view) {
    Long millis = view.backfillRemainingMs();
    if (millis == null) {
      return "";
    }
    long seconds = Math.ceilDiv(millis, 1_000);
    return ", about %d:%02d:%02d left".formatted(seconds / 3_600, seconds / 60 % 60, seconds % 60);
  }

  private static String describeView(ViewState view) {
    if (view.failure() != null) {
      return "view %s failed%s: %s"
          .formatted(
              view.name(),
              view.firstSnapshotId() == null ? " and was dropped" : "",
              view.failure());
    }
    if (view.state().equals("restating")) {
      return "view %s is being restated".formatted(view.name());
    }
    return view.firstSnapshotId() == null
        ? "view %s is being backfilled: %d%%%s"
            .formatted(view.name(), view.backfillPercent(), describeRemainingTime(view))
        : "view %s is ready from snapshot %d".formatted(view.name(), view.firstSnapshotId());
  }
}
