package io.snaproll.acceptance.limits;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.changeSchema;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The retry of a committed request succeeds where the same body with a new key is refused. */
class CommittedRetryTest {
  private static final String DDL =
      "CREATE TABLE t (id BIGINT PRIMARY KEY, version BIGINT NOT NULL"
          + IntStream.range(0, 20).mapToObj(", c%d BIGINT"::formatted).collect(joining())
          + ") WITH (version_column = 'version');"
          + "CREATE MATERIALIZED VIEW row_counts AS SELECT c0, COUNT(*) AS n FROM t GROUP BY 1";

  private Cluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster =
        Cluster.builder("committed-retry")
            .setSchema(Files.writeString(directory.resolve("schema.sql"), DDL))
            .addNode("ingest,merge,serve", "-Xmx3g")
            .addNode("ingest", "-Xmx512m")
            .startCluster();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void succeedsOnANodeThatCannotHoldItsRows() {
    String body = formatRows(400_000);
    Response first = postRows(0, "key", body).requireStatus(200);

    assertProblem(postRows(1, "new-key", body), 413);
    assertThat(postRows(1, "key", body).body()).isEqualTo(first.body());
    assertProblem(postRows(1, "key", formatRows(400_001)), 413);
  }

  @Test
  void succeedsAfterSchemaChangesThatRefuseItsRow() {
    String body = formatRows(1);
    Response first = postRows(0, "key", body).requireStatus(200);
    changeSchema(
        cluster.getClient(0),
        "CREATE MATERIALIZED VIEW products AS SELECT c1, SUM(c0 * 9223372036854775807) AS n FROM t"
            + " GROUP BY 1");

    assertProblem(postRows(0, "new-key", body), 400);
    assertThat(postRows(0, "key", body).body()).isEqualTo(first.body());

    changeSchema(cluster.getClient(0), "ALTER TABLE t RENAME c0 TO quantity");

    assertProblem(postRows(0, "new-key", body), 400);
    assertThat(postRows(0, "key", body).body()).isEqualTo(first.body());
    assertProblem(postRows(0, "key", formatRows(2)), 400);
  }

  @Test
  void isNotRejectedByANodeThatCannotHoldItsBody() {
    byte[] line = ("{\"id\":1,\"version\":1" + " ".repeat(10_000) + "}\n").getBytes(UTF_8);
    BodyPublisher body = BodyPublishers.ofByteArrays(Collections.nCopies(15_000, line));
    assertThat(postJsonOnce(0, "key", body).status()).isEqualTo(200);
    // This request makes the node read the end of the log.
    cluster.getClient(1).getPath("/v1/schema").requireStatus(200);

    assertProblem(postJsonOnce(1, "new-key", body), 413);
    assertProblem(postJsonOnce(1, "key", body), 503);

    // Without the lake, the node cannot know whether a key has committed.
    Path renamedDirectory = cluster.getLakeDirectory().resolveSibling("renamed-lake");
    Directories.moveDirectory(cluster.getLakeDirectory(), renamedDirectory);
    try {
      assertProblem(postJsonOnce(1, "new-key", body), 503);
    } finally {
      Directories.moveDirectory(renamedDirectory, cluster.getLakeDirectory());
    }
    cluster.waitUntilReady();
  }

  private Response postJsonOnce(int nodeIndex, String idempotencyKey, BodyPublisher body) {
    return cluster
        .getClient(nodeIndex)
        .sendRequest(
            "POST",
            "/v1/tables/t/events",
            body,
            Map.of("Idempotency-Key", idempotencyKey),
            Waiting.DEFAULT_TIMEOUT);
  }

  private static String formatRows(int rowCount) {
    return IntStream.range(0, rowCount)
        .mapToObj(id -> id + ",1,2\n")
        .collect(joining("", "id,version,c0\n", ""));
  }

  private Response postRows(int nodeIndex, String idempotencyKey, String body) {
    return cluster
        .getClient(nodeIndex)
        .postBody(
            "/v1/tables/t/events",
            BodyPublishers.ofString(body),
            Map.of("Content-Type", "text/csv", "Idempotency-Key", idempotencyKey));
  }
}
