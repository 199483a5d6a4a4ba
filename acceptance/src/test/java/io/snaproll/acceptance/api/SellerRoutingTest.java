package io.snaproll.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.PortRange;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Runs deploy/haproxy-seller.cfg, with a map from deploy/shard-owners.jq. */
class SellerRoutingTest {
  private static final Path DEPLOY_DIRECTORY = Launcher.ROOT_DIRECTORY.resolve("deploy");

  @Test
  void loadBalancerSendsEachSellerToAnOwner() throws IOException {
    ProcessBuilder lookup = new ProcessBuilder("sh", "-c", "command -v haproxy && command -v jq");
    assumeTrue(
        Launcher.runToCompletion(lookup).exitCode() == 0, "haproxy and jq must be on the PATH");
    try (Cluster cluster =
            Cluster.builder("seller-routing").setReplicas("1").addNodes(3).startCluster();
        PortRange ports = PortRange.reserveRange();
        ApiClient client = new ApiClient(ports.getHttpPort(0))) {
      Process haproxy = startLoadBalancer(cluster, ports.getHttpPort(0));
      try {
        Waiting.waitUntil("HAProxy listens", client::isReady);
        for (long sellerId = -2; sellerId < 100; sellerId++) {
          client.queryRollup("seller_daily_revenue?seller_id=" + sellerId).requireStatus(200);
          client
              .queryRollup("seller_daily_revenue?seller_id=" + (sellerId * 0x1_2345_6789_abcdL))
              .requireStatus(200);
        }
      } finally {
        Launcher.killProcessTree(haproxy);
      }
      assertThat(cluster.getNodes())
          .allSatisfy(
              node ->
                  assertThat(
                          node.getClient()
                              .getPath("/metrics")
                              .body()
                              .lines()
                              .filter(line -> line.startsWith("snaproll_remote_reads_total")))
                      .containsExactly("snaproll_remote_reads_total 0.0"));
    }
  }

  private static Process startLoadBalancer(Cluster cluster, int port) throws IOException {
    ProcessBuilder command =
        new ProcessBuilder(
                "haproxy", "-f", DEPLOY_DIRECTORY.resolve("haproxy-seller.cfg").toString())
            .redirectErrorStream(true)
            .redirectOutput(cluster.getDirectory().resolve("haproxy.log").toFile());
    Map<String, String> variables = command.environment();
    variables.put("SNAPROLL_BIND", "127.0.0.1:" + port);
    variables.put("SNAPROLL_OWNERS", writeOwnerMap(cluster).toString());
    for (int index = 0; index < cluster.getNodes().size(); index++) {
      variables.put(
          "SNAPROLL_NODE" + (index + 1),
          URI.create(cluster.getClient(index).getUrl()).getAuthority());
    }
    return command.start();
  }

  private static Path writeOwnerMap(Cluster cluster) throws IOException {
    ApiClient node = cluster.getClient(0);
    Waiting.waitUntil(
        "no shard moves",
        () -> node.getPath("/v1/placement").getField("pending_copy_count").asInt() == 0);
    Path placementFile =
        Files.writeString(
            cluster.getDirectory().resolve("placement.json"), node.getPath("/v1/placement").body());
    Path program = DEPLOY_DIRECTORY.resolve("shard-owners.jq");
    Launcher.Result result =
        Launcher.runToCompletion(
            new ProcessBuilder("jq", "-r", "-f", program.toString(), placementFile.toString()));
    assertThat(result.exitCode()).as(result.getOutput()).isZero();
    return Files.writeString(cluster.getDirectory().resolve("owners.map"), result.standardOutput());
  }
}
