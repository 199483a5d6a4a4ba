package io.snaproll.acceptance.limits;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.assertRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Response;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The text dimensions of a group have at most 262,144 bytes together. */
class GroupSizeTest {
  private static final String DDL =
      """
      CREATE TABLE t (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, a TEXT, b TEXT, c TEXT)
      WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW texts AS
      SELECT a, UPPER(a) AS upper_a, b, UPPER(b) AS upper_b, c, COUNT(*) AS n
      FROM t WHERE id > 0 GROUP BY 1, 2, 3, 4, 5;
      """;

  @TempDir private Path directory;
  private Cluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster =
        Cluster.builder("group-size")
            .setSchema(Files.writeString(directory.resolve("schema.sql"), DDL))
            .addNode("ingest,merge,serve", "-Xmx512m")
            .startCluster();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesAnEventAboveTheLimit() {
    assertProblem(postRow(1, "12345"), 400, "view texts", "262145 bytes");
    long snapshotId = postRow(2, "1234").requireStatus(200).getSnapshotId();
    assertRows(
        cluster.getClient(0).queryRollup("texts?group_by=&min_snapshot=" + snapshotId), "[[1]]");
  }

  @Test
  void failsTheBackfillOfARowAboveTheLimit() throws IOException {
    postRow(0, "12345").requireStatus(200);
    Path change =
        Files.writeString(
            directory.resolve("change.sql"),
            """
            CREATE MATERIALIZED VIEW all_texts AS
            SELECT a, UPPER(a) AS upper_a, b, UPPER(b) AS upper_b, c, COUNT(*) AS n
            FROM t GROUP BY 1, 2, 3, 4, 5
            """);
    Launcher.Result result =
        Launcher.runCommand(
            "schema", "--url", cluster.getClient(0).getUrl(), "--apply", change.toString());
    assertThat(result.getOutput()).contains("view all_texts failed", "262145 bytes");
  }

  private Response postRow(int id, String shortText) {
    String longText = "x".repeat(65_535);
    String body = "id,version,a,b,c\n%d,1,%s,%s,%s\n".formatted(id, longText, longText, shortText);
    return cluster
        .getClient(0)
        .postBody(
            "/v1/tables/t/events",
            BodyPublishers.ofString(body),
            Map.of("Content-Type", "text/csv"));
  }
}
