package io.snaproll.tool.cli;

import io.snaproll.tool.client.NodeClient;
import io.snaproll.tool.client.NodeClient.Status;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

@Command(name = "status", description = "Prints the nodes, the leader and the snapshot lag.")
final class StatusCommand extends BaseCommand {
  private static final String ROW_FORMAT = "%-12s %-24s %-19s %-5s %6s %6s%s%n";

  @Mixin private final UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeClient client = urlOption.createClient();
    Status status = client.fetchStatus();
    PrintWriter out = getOut();
    out.println("leader: " + Objects.requireNonNullElse(status.leaderId(), "none (failover)"));
    out.println("feature level: " + status.featureLevel());
    out.println("committed snapshot: " + status.committedSnapshotId());
    Long visibleId = status.visibleSnapshotId();
    out.printf(
        "visible snapshot: %s%n%n",
        visibleId == null ? "none" : visibleId + " (lag " + computeLag(status, visibleId) + ")");
    out.printf(ROW_FORMAT, "NODE", "URL", "ROLES", "LIVE", "SHARDS", "LAG", "");
    for (Status.Node node : status.nodes()) {
      LongSummaryStatistics snapshotIds =
          status.shards().stream()
              .filter(shard -> shard.nodeId().equals(node.nodeId()))
              .mapToLong(Status.Shard::snapshotId)
              .summaryStatistics();
      out.printf(
          ROW_FORMAT,
          node.nodeId(),
          node.url(),
          String.join(",", node.roles()),
          node.live() ? "yes" : "no",
          snapshotIds.getCount(),
          snapshotIds.getCount() == 0 ? "-" : computeLag(status, snapshotIds.getMin()),
          (node.drained() ? "  drained" : "")
              + (node.maxFeatureLevel() > status.featureLevel()
                  ? "  supports feature level " + node.maxFeatureLevel()
                  : ""));
    }
    for (String nodeId : status.missingNodeIds()) {
      out.printf(
          "warning: node %1$s is missing; restart it, or run `snaproll drain --node-id %1$s`%n",
          nodeId);
    }
    SourceCommand.printSources(client, out);
    for (JsonNode stop : status.stoppedKafkaPartitions()) {
      out.printf(
          "warning: a Kafka partition is stopped at %s; the log of node %s has the error%n",
          stop.path("position"), stop.path("node_id").asString());
    }
    return 0;
  }

  /** Another node can be ahead of the one that answered. */
  private static long computeLag(Status status, long snapshotId) {
    return Math.max(0, status.committedSnapshotId() - snapshotId);
  }
}
