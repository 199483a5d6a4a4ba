package io.snaproll.acceptance.cli;

import static io.snaproll.acceptance.Fixtures.changeSchema;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadOfDroppedTableTest {
  private static final String DDL =
      "CREATE TABLE items (id INT PRIMARY KEY, v INT NOT NULL)"
          + " WITH (version_column = \\u0027v\\u0027);";

  @Test
  void failsIfTheTableIsCreatedAgainBetweenItsChunks(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("a.csv"), "id,v\n1,1\n");
    Files.writeString(directory.resolve("b.csv"), "id,v\n2,1\n");
    try (Cluster cluster = Cluster.builder("load-dropped-table").addNodes(1).startCluster();
        LoadProxy proxy = new LoadProxy(List.of(cluster.getClient(0)), 1, Integer.MAX_VALUE)) {
      ApiClient client = cluster.getClient(0);
      changeSchema(client, DDL);
      CompletableFuture<Launcher.Result> load =
          CompletableFuture.supplyAsync(
              () ->
                  Launcher.runCommand("load", "--url", proxy.getUrl(), "--table=items", directory),
              Thread::startVirtualThread);
      waitUntil("the first file is committed", proxy::hasCommittedLastPosition);
      changeSchema(client, "DROP TABLE items CASCADE;" + DDL);
      proxy.acceptAllPositions();

      assertThat(load.join().getOutput()).contains("was dropped and created again");
      assertThat(load.join().exitCode()).isEqualTo(2);
    }
  }
}
