package io.snaproll.ingest;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.access.Caller;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.parse.EventFormat;
import io.snaproll.ingest.parse.EventParser;
import io.snaproll.node.IngestPath;
import io.snaproll.node.TestNode;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Large requests to a table of 200 views. */
class ExpensiveRequestTest {
  private TestNode node;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    StringBuilder ddl =
        new StringBuilder(
            """
            CREATE TABLE sales (
              id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL, label VARCHAR NOT NULL
            ) WITH (version_column = 'version');
            """);
    for (int i = 0; i < 200; i++) {
      ddl.append(
          "CREATE MATERIALIZED VIEW v%d AS SELECT label, COUNT(*) AS n FROM sales GROUP BY 1;"
              .formatted(i));
    }
    node = new TestNode(directory, SchemaDefinition.capture(ddl.toString()), 60_000, (_, _) -> {});
    waitUntil(node.getNode()::isReady, TIMEOUT);
  }

  @AfterEach
  void stopNode() {
    node.close();
  }

  @Test
  void isAcknowledgedOnlyOnceItIsVisible() throws Exception {
    long snapshotId = node.commitRows(16_000, 1);

    assertThat(node.getNode().getShardLocator().getVisibleSnapshotId())
        .isGreaterThanOrEqualTo(snapshotId);
  }

  @Test
  void isRefusedIfItsMergeWouldOutlastTheStalenessLimit() {
    assertThatThrownBy(() -> submit(parseRows(200_001), null))
        .cause()
        .isInstanceOfSatisfying(
            RequestException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_LARGE))
        .hasMessageContaining("views");
  }

  /** A view that was created since the first attempt can put a retry over the limit. */
  @Test
  void isNotRefusedIfItsKeyIsCommitted() throws Exception {
    long snapshotId = submit(parseRows(1), "key");

    assertThat(submit(parseRows(200_001), "key")).isEqualTo(snapshotId);
  }

  @Test
  void largeChunkOfALoadIsAcknowledgedOnlyOnceItIsVisible() throws Exception {
    long snapshotId = submitChunk(parseRows(40_001));

    assertThat(node.getNode().getShardLocator().getVisibleSnapshotId())
        .isGreaterThanOrEqualTo(snapshotId);
  }

  @Test
  void chunkOfALoadIsRefusedUnlessItsPositionHasPassed() throws Exception {
    List<RowBatch> batches = parseRows(200_001);
    assertThatThrownBy(() -> submitChunk(batches)).hasMessageContaining("views");

    submitChunk(parseRows(1));

    assertThatThrownBy(() -> submitChunk(batches))
        .cause()
        .isInstanceOfSatisfying(
            RequestException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CONFLICT));
  }

  private long submitChunk(List<RowBatch> batches) {
    return IngestPath.submitOrdered(
            node.getNode(),
            Caller.LOCAL,
            batches,
            IngestPath.createLoadUpdate(Caller.LOCAL, "load", null, "1"))
        .join();
  }

  private List<RowBatch> parseRows(int rowCount) throws IOException {
    Schema schema = node.getNode().getCluster().lake().schema();
    InputStream body = new ByteArrayInputStream(node.formatRows(rowCount, 1).getBytes(UTF_8));
    return new EventParser(schema).parse(body, EventFormat.JSON_LINES, schema.tables().getFirst());
  }

  private long submit(List<RowBatch> batches, String idempotencyKey) {
    return CompletableFuture.completedFuture(batches)
        .thenCompose(
            _ -> IngestPath.submit(node.getNode(), Caller.LOCAL, batches, idempotencyKey, 1))
        .join();
  }
}
