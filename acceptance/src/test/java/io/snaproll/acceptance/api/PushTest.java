package io.snaproll.acceptance.api;

import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** curl subscribes over HTTP/2 to nodes that each lack some of the shards. */
class PushTest {
  private static final String PAGE =
      "{\"queries\":[\"seller_daily_revenue?seller_id=1,2,3,4,5,6&group_by=currency\"]}";

  @Test
  void streamsFollowRemoteShardsAndEndOnAPartitionOrAShutdown() throws IOException {
    List<Process> clients = new ArrayList<>();
    try (Cluster cluster =
        Cluster.builder("push").setReplicas("2").enableProxies().addNodes(3).startCluster()) {
      List<Path> files = new ArrayList<>();
      for (int index = 0; index < 3; index++) {
        files.add(cluster.getDirectory().resolve("events-" + index));
        clients.add(startCurl(cluster.getClient(index).getUrl(), files.getLast()));
      }
      long snapshotId = 0;
      for (int sellerId = 1; sellerId <= 6; sellerId++) {
        snapshotId =
            commitOrders(cluster.getClient(0), formatOrder("o" + sellerId, 1, sellerId, 100));
        String row = "[\"USD\",%d,%d,".formatted(sellerId, 100 * sellerId);
        files.forEach(file -> waitUntilContains(file, row));
      }
      String changes = "seller_daily_revenue/changes?format=csv&from_snapshot=0&to_snapshot=";
      assertThat(cluster.getClient(1).queryRollup(changes + snapshotId).body()).hasLineCount(7);

      cluster.getNetwork().isolateNode(2, true, true);
      commitOrders(cluster.getClient(0), formatOrder("o7", 1, 1, 100));
      waitUntilContains(files.get(1), "[\"USD\",7,700,");
      waitUntilContains(files.get(2), "event: error");
      assertThat(files.get(2)).content().contains("\"code\":\"unavailable\"");

      assertThat(cluster.getNode(1).terminateProcess()).isZero();
      waitUntilContains(files.get(1), "is drained or shutting down");
      for (Process client : clients.subList(1, 3)) {
        assertThat(client.onExit().join().exitValue()).isZero();
      }
    } finally {
      clients.forEach(Launcher::killProcessTree);
    }
  }

  private static Process startCurl(String url, Path file) throws IOException {
    return new ProcessBuilder(
            "curl",
            "-sSN",
            "--noproxy",
            "*",
            "--http2-prior-knowledge",
            "-H",
            "Accept: text/event-stream",
            "-d",
            PAGE,
            url + "/v1/queries")
        .redirectErrorStream(true)
        .redirectOutput(file.toFile())
        .start();
  }

  private static void waitUntilContains(Path file, String expected) {
    waitUntil(
        file + " has " + expected,
        () -> {
          try {
            return Files.readString(file).contains(expected);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }
}
