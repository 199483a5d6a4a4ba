package io.snaproll.acceptance.source;

import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.testing.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MySqlUnloggedWriteTest {
  /** Each file of {@code mysqldump} from a server with GTIDs sets {@code sql_log_bin = 0}. */
  @Test
  @ExpectedFailure("the rows of a source that has not stopped.*1,10")
  void sourceFollowsAnUnloggedWriteOrStops() throws IOException {
    try (MySqlDatabase database = MySqlDatabase.createIfInstalled()) {
      database.startServers();
      database.executeSql(
          "CREATE TABLE shop.t (id INT PRIMARY KEY, cents INT); INSERT INTO shop.t VALUES (1, 10)");
      try (SourceCluster cluster =
          new SourceCluster(database, Cluster.builder("mysql-unlogged").addNodes(1))) {
        cluster.createSource("t", "id BIGINT NOT NULL PRIMARY KEY, cents BIGINT");
        cluster.waitUntilEqual("t", "SELECT id, cents FROM shop.t");

        database.executeSql(
            """
            SET sql_log_bin = 0; UPDATE shop.t SET cents = 11;
            SET sql_log_bin = 1; INSERT INTO shop.t VALUES (2, 20)
            """);
        waitUntil(
            "the source has stopped or passed the logged write",
            () ->
                cluster.fetchState("t").equals("stopped")
                    || cluster.readRows("t").orElse(List.of()).contains("2,20"),
            Duration.ofSeconds(90));

        if (!cluster.fetchState("t").equals("stopped")) {
          assertThat(cluster.readRows("t"))
              .as("the rows of a source that has not stopped")
              .contains(List.of("1,11", "2,20"));
        }
      }
    }
  }
}
