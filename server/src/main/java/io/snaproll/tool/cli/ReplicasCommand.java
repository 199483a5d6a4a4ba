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
    name = "replicas",
    description = "Shows the number of copies of each shard, or changes it on a running cluster.")
final class ReplicasCommand extends BaseCommand {
  private static final String PATH = "/v1/placement";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  record Placement(String replicas, int pendingCopyCount) {}

  @Mixin private final UrlOption urlOption = new UrlOption();

  @Option(
      names = "--set",
      paramLabel = "N|all",
      description = "The new number. The command waits until every copy is restored or dropped.")
  private @Nullable String replicas;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeClient client = urlOption.createClient();
    Placement placement =
        replicas == null
            ? fetchPlacement(client)
            : client.callJson("PUT", PATH, Map.of("replicas", replicas), Placement.class);
    printPlacement(placement);
    while (replicas != null && placement.pendingCopyCount() > 0) {
      Thread.sleep(POLL_INTERVAL);
      Placement previous = placement;
      placement = fetchPlacement(client);
      if (!placement.equals(previous)) {
        printPlacement(placement);
      }
    }
    return 0;
  }

  private static Placement fetchPlacement(NodeClient client)
      throws IOException, InterruptedException {
    return client.callJson("GET", PATH, Map.of(), Placement.class);
  }

  private void printPlacement(Placement placement) {
    getOut()
        .printf(
            "replicas: %s; copies to restore or drop: %d%n",
            placement.replicas(), placement.pendingCopyCount());
  }
}
