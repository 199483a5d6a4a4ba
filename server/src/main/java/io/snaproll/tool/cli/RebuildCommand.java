package io.snaproll.tool.cli;

import io.snaproll.tool.client.NodeClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "rebuild",
    description = "Builds the key indexes and the views again from the events, while they serve.")
final class RebuildCommand extends BaseCommand {
  private static final String PATH = "/v1/rebuild";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  record Rebuild(
      String phase, int percent, @Nullable Long endSnapshotId, @Nullable String failure) {
    boolean isRunning() {
      return phase.equals("key_indexes") || phase.equals("views");
    }
  }

  @Mixin private final UrlOption urlOption = new UrlOption();

  @Option(names = "--cancel", description = "Ends the running rebuild instead.")
  private boolean cancels;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeClient client = urlOption.createClient();
    Rebuild rebuild = client.callJson(cancels ? "DELETE" : "POST", PATH, Map.of(), Rebuild.class);
    if (cancels) {
      getOut().println("No rebuild is running.");
      return 0;
    }
    for (Rebuild printed = null; rebuild.isRunning(); ) {
      if (!rebuild.equals(printed)) {
        getOut()
            .printf(
                "%d%%: building the %s%n", rebuild.percent(), rebuild.phase().replace('_', ' '));
        printed = rebuild;
      }
      Thread.sleep(POLL_INTERVAL);
      rebuild = client.callJson("GET", PATH, Map.of(), Rebuild.class);
    }
    if (rebuild.endSnapshotId() == null) {
      throw new IOException("the rebuild failed: " + rebuild.failure());
    }
    getOut().printf("The views are rebuilt from snapshot %d on.%n", rebuild.endSnapshotId());
    return 0;
  }
}
