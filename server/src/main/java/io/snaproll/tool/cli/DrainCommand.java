package io.snaproll.tool.cli;

import io.snaproll.tool.client.NodeClient;
import io.snaproll.tool.client.NodeClient.Drain;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "drain",
    description = "Moves a node's work to the other nodes, and waits until it can be stopped.")
final class DrainCommand extends BaseCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  @Mixin private final UrlOption urlOption = new UrlOption();

  @Option(
      names = "--node-id",
      paramLabel = "ID",
      description = "The node to drain. Default: the one at --url.")
  private @Nullable String nodeId;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeClient client = urlOption.createClient();
    String drainedId = nodeId == null ? client.fetchStatus().nodeId() : nodeId;
    Drain printed = null;
    Drain drain = client.startDrain(drainedId);
    while (!drain.complete()) {
      if (!drain.equals(printed)) {
        getOut()
            .printf(
                "draining %s: waiting for %d buckets and %d shards%s%n",
                drainedId,
                drain.pendingBucketCount(),
                drain.pendingShardCount(),
                drain.leads() ? ", and for a new leader" : "");
        printed = drain;
      }
      Thread.sleep(POLL_INTERVAL);
      drain = client.fetchDrain(drainedId);
    }
    getOut().println(drainedId + " is drained and can be stopped; it rejoins when it restarts");
    return 0;
  }
}
