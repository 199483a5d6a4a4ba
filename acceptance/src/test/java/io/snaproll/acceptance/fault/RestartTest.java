package io.snaproll.acceptance.fault;

import static io.snaproll.acceptance.Fixtures.assertTotal;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.condition.OS.LINUX;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;

/** The shortcuts of a restart on a large lake change no answer. */
@EnabledOnOs(LINUX)
class RestartTest {
  /** With these, no shard is copied to the heap before it is served. */
  private static final int SELLER_COUNT = 150_000;

  private int orderCount = 1;

  @Test
  void restartMapsItsClassesAndShardsAndWarmsUp() throws IOException {
    try (Cluster cluster =
        Cluster.builder("restart")
            .enableFrequentMaintenance()
            .addJavaOptions(List.of("-Xmx1100m", "-Dsnaproll.warm-up.min-rows=" + SELLER_COUNT))
            .addNodes(1)
            .startCluster()) {
      Node node = cluster.getNode(0);
      commitOrders(
          node.getClient(),
          IntStream.rangeClosed(1, SELLER_COUNT)
              .mapToObj(id -> formatOrder("first-" + id, 1, id, 100))
              .toArray(String[]::new));
      Waiting.waitUntil("the classes are archived", () -> node.readLog().contains("Archived"));

      node.killProcess();
      int logOffset = node.readLog().length();
      node.startProcess();
      node.waitUntilReady();
      Path archive = findArchive(node);
      assertThat(readMappings(node)).contains(archive.toString());
      Waiting.waitUntil(
          "the node has warmed up and copied its shards",
          () -> {
            commitAndCheckOrder(node);
            String log = node.readLog().substring(logOffset);
            return log.contains("Copied the mapped shards") && log.contains("Warmed up");
          });
      assertThat(node.readLog()).containsPattern("\"answered_count\":\\d+,\"refused_count\":0");

      node.killProcess();
      try (RandomAccessFile file = new RandomAccessFile(makeWritable(archive).toFile(), "rw")) {
        file.seek(file.length() / 2);
        file.write("corrupt".repeat(10_000).getBytes(UTF_8));
      }
      node.startProcess();
      node.waitUntilReady();
      assertThat(readMappings(node)).doesNotContain(archive.toString());
      commitAndCheckOrder(node);
    }
  }

  private void commitAndCheckOrder(Node node) {
    long snapshotId =
        commitOrders(node.getClient(), formatOrder("later-" + ++orderCount, 1, 1, 100));
    assertTotal(
        querySellerTotal(node.getClient(), 1, "min_snapshot=" + snapshotId),
        orderCount,
        100L * orderCount);
  }

  private static Path findArchive(Node node) throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(node.getDataDirectory().resolve("classes"), "*.jsa")) {
      return files.iterator().next().toRealPath();
    }
  }

  private static Path makeWritable(Path file) {
    assertThat(file.toFile().setWritable(true)).isTrue();
    return file;
  }

  private static String readMappings(Node node) throws IOException {
    return Files.readString(Path.of("/proc/" + node.getProcessId() + "/maps"));
  }
}
