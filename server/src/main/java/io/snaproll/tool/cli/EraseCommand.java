package io.snaproll.tool.cli;

import com.google.common.base.Stopwatch;
import io.snaproll.common.Json;
import io.snaproll.lake.Erasure;
import io.snaproll.lake.FeatureLevel;
import io.snaproll.lake.Lake;
import io.snaproll.schema.Table;
import io.snaproll.tool.client.NodeClient;
import io.snaproll.tool.verify.LakeMatch;
import io.snaproll.tool.verify.RowHistory;
import io.snaproll.tool.verify.SnapshotSql;
import io.snaproll.tool.verify.Workspace;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "erase",
    description =
        "Removes some columns' values from all history, for the rows of which any version matches"
            + " --where.")
@SuppressWarnings("NullAway.Init")
final class EraseCommand extends BaseCommand {
  private static final String PATH = "/v1/erasure";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** How long the node may be unreachable during an erasure of several parts. */
  private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(10);

  /** Leaves room for the names in a request, whose limit is 1 MiB. */
  private static final int MAX_KEYS_BYTES = 900 << 10;

  private record Progress(
      int erasureCount,
      String phase,
      int phasePercent,
      int queuedPartCount,
      List<String> blockingPinIds) {}

  private record StagedPart(String partId) {}

  @Mixin private final LakeOption lakeOption = new LakeOption();
  @Mixin private final UrlOption urlOption = new UrlOption();
  @Mixin private final RowOptions rowOptions = new RowOptions();

  @Option(
      names = "--columns",
      paramLabel = "NAME",
      split = ",",
      required = true,
      description = "Columns that no key or view uses.")
  private List<String> columnNames;

  @Option(names = "--dry-run", description = "Only prints the keys of the rows.")
  private boolean isDryRun;

  @Mixin private final WorkspaceOptions workspaceOptions = new WorkspaceOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Lake lake = lakeOption.openLake();
    NodeClient client = urlOption.createClient();
    LakeMatch.checkHistory(lake, client);
    SnapshotSql snapshot = SnapshotSql.load(lake, null);
    Table table = rowOptions.getTable(snapshot.getSchema());
    columnNames.forEach(name -> RowOptions.listColumnIndexes(table, name));
    List<Map<Integer, List<String>>> filter = rowOptions.parseHistoryFilter(table);
    if (filter.isEmpty()) {
      throw new IllegalArgumentException("--where is required");
    }
    List<List<String>> keys;
    try (Workspace workspace = workspaceOptions.createWorkspace(getErr())) {
      keys = new RowHistory(lake, snapshot, table, workspace, getErr()).findKeys(filter);
    }
    if (isDryRun) {
      keys.forEach(key -> getOut().println(Json.MAPPER.writeValueAsString(key)));
      return 0;
    }
    // No row may match because a running erasure has replaced the files that still have the value.
    Progress progress =
        keys.isEmpty()
            ? fetchProgress(client, Duration.ZERO)
            : startErasure(client, snapshot, table, partitionKeys(keys));
    if (!progress.phase.equals("complete")) {
      awaitCompletion(client, progress);
    }
    getOut().printf("Erased %s of %,d rows of %s%n", columnNames, keys.size(), table);
    return 0;
  }

  private static List<List<List<String>>> partitionKeys(List<List<String>> keys) {
    List<List<List<String>>> parts = new ArrayList<>();
    long partBytes = 0;
    for (List<String> key : keys) {
      int keyBytes = Json.MAPPER.writeValueAsBytes(key).length + 1;
      partBytes += keyBytes;
      if (parts.isEmpty()
          || parts.getLast().size() == Erasure.MAX_KEY_COUNT
          || partBytes > MAX_KEYS_BYTES) {
        parts.add(new ArrayList<>());
        partBytes = keyBytes;
      }
      parts.getLast().add(key);
    }
    return parts;
  }

  /** The cluster has all other parts before the first starts, so it erases every key or none. */
  private Progress startErasure(
      NodeClient client, SnapshotSql snapshot, Table table, List<List<List<String>>> parts)
      throws IOException, InterruptedException {
    List<String> partIds = new ArrayList<>();
    for (List<List<String>> part : parts.subList(1, parts.size())) {
      var fields = Map.of("table", table.name(), "keys", part);
      partIds.add(client.callJson("POST", PATH + "/parts", fields, StagedPart.class).partId);
    }
    Map<String, Object> fields =
        new HashMap<>(
            Map.of(
                "table",
                table.name(),
                "columns",
                columnNames,
                "keys",
                parts.getFirst(),
                "part_ids",
                partIds));
    // A node of release 4 refuses the field.
    if (snapshot.getFeatureLevel() >= FeatureLevel.RELEASE_5) {
      fields.put("base_version", snapshot.getSchema().version());
    }
    return client.callJson("POST", PATH, fields, Progress.class);
  }

  private void awaitCompletion(NodeClient client, Progress started)
      throws IOException, InterruptedException {
    getErr()
        .printf(
            "erasure %d has started; the cluster finishes it even if this command ends%n",
            started.erasureCount);
    Progress printed = null;
    for (Progress progress = started; !progress.phase.equals("complete"); ) {
      if (!progress.equals(printed)) {
        getErr()
            .println(
                progress.phase.equals("replaced_files")
                    ? "deleting the replaced files"
                        + (progress.blockingPinIds.isEmpty()
                            ? ""
                            : " once these pins have ended: " + progress.blockingPinIds)
                    : "rewriting the %s: %d%%%s"
                        .formatted(
                            progress.phase.replace('_', ' '),
                            progress.phasePercent,
                            progress.queuedPartCount == 0
                                ? ""
                                : "; queued parts: " + progress.queuedPartCount));
        printed = progress;
      }
      Thread.sleep(POLL_INTERVAL);
      Progress polled =
          fetchProgress(client, started.queuedPartCount > 0 ? OUTAGE_TIMEOUT : Duration.ZERO);
      // Behind a load balancer, a lagging node may report the previous erasure as complete.
      progress = polled.erasureCount < started.erasureCount ? progress : polled;
    }
  }

  private static Progress fetchProgress(NodeClient client, Duration retryTimeout)
      throws IOException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (true) {
      try {
        return client.callJson("GET", PATH, Map.of(), Progress.class);
      } catch (IOException e) {
        if (stopwatch.elapsed().compareTo(retryTimeout) >= 0) {
          throw e;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }
}
