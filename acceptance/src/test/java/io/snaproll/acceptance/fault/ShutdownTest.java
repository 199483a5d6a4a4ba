package io.snaproll.acceptance.fault;

import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ShutdownTest {
  /** A named pipe in place of an event file blocks its reader, as a hung file server does. */
  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void exitsWithCode1AndNamesAThreadThatDoesNotStop() throws IOException {
    try (Cluster cluster =
        Cluster.builder("shutdown").addNode("ingest,serve").addNode("merge").startCluster()) {
      Node mergeNode = cluster.getNode(1);
      assertThat(mergeNode.terminateProcess()).isZero();
      commitOrders(cluster.getClient(0), formatOrder("order", 1, 1, 100));
      Path eventFile = findOnlyFile(cluster.getLakeDirectory().resolve("data"));
      Files.delete(eventFile);
      ProcessBuilder createPipe = new ProcessBuilder("mkfifo", eventFile.toString());
      assertThat(Launcher.runToCompletion(createPipe).exitCode()).isZero();

      mergeNode.startProcess();
      // Opening the pipe waits for its reader.
      try (var _ = Files.newOutputStream(eventFile)) {
        Waiting.waitUntil(
            "the second process listens",
            () ->
                mergeNode.readLog().lines().filter(line -> line.contains("Listening")).count()
                    == 2);
        assertThat(mergeNode.terminateProcess()).isEqualTo(1);
      }
      assertThat(mergeNode.readLog()).containsPattern("A thread did not stop.*DirectoryStore");
    }
  }

  private static Path findOnlyFile(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).collect(MoreCollectors.onlyElement());
    }
  }
}
