package io.snaproll.node;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.access.Caller;
import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.LocalCluster;
import io.snaproll.cluster.StoreGate;
import io.snaproll.ingest.load.ConflictPolicy;
import io.snaproll.ingest.load.LoadChunk;
import io.snaproll.ingest.load.LoadCounts;
import io.snaproll.ingest.load.LoadService.Commit;
import io.snaproll.ingest.parse.EventFormat;
import io.snaproll.ingest.parse.EventParser;
import io.snaproll.lake.Command;
import io.snaproll.lake.Outcome;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commits between a chunk's parsing, its comparison and its own commit. */
final class ComparedLoadTest {
  private static final String RECREATION_DDL =
      """
      DROP TABLE sales CASCADE;
      CREATE TABLE sales (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, label VARCHAR NOT NULL)
      WITH (version_column = 'version');
      """;

  @AutoClose private TestNode node;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    node = new TestNode(directory, 60_000);
  }

  @Test
  void keepsACorrectionThatCommitsAfterTheComparison() throws Exception {
    StoreGate gate = new StoreGate("put", "data/");
    CompletableFuture<Commit> commit = submitUntilGate(ConflictPolicy.KEEP, gate);
    node.commitLines(formatRows(1, 2, "corrected"));
    gate.open();

    assertThat(commit.join().counts()).isEqualTo(new LoadCounts(2, 0, 1));
    assertThat(countStoredRows(formatRows(1, 2, "corrected"))).isEqualTo(1);
  }

  @Test
  void failsForACorrectionThatCommitsAfterTheComparison() throws Exception {
    StoreGate gate = new StoreGate("put", "data/");
    CompletableFuture<Commit> commit = submitUntilGate(ConflictPolicy.FAIL, gate);
    node.commitLines(formatRows(1, 2, "corrected"));
    gate.open();

    assertThatThrownBy(commit::join).hasMessageContaining("line 2: table sales has this key");
    assertThat(countStoredRows(formatRows(0, 3, "corrected"))).isEqualTo(1);
  }

  @Test
  void commitsBesideContinuousCorrectionsOfItsKeys() throws Exception {
    int rowCount = 20_000;
    AtomicInteger correctionCount = new AtomicInteger();
    AtomicBoolean isLoaded = new AtomicBoolean();
    FutureTask<Void> corrections =
        new FutureTask<>(
            () -> {
              for (int id = 0; !isLoaded.get(); id = correctionCount.incrementAndGet()) {
                node.commitLines(formatRows(id, id + 1, "corrected"));
              }
              return null;
            });
    Thread.ofPlatform().start(corrections);
    waitUntil(() -> correctionCount.get() > 0, TIMEOUT);
    try {
      submitChunk(createChunk(ConflictPolicy.KEEP, formatRows(0, rowCount, "loaded"))).join();
    } finally {
      isLoaded.set(true);
      corrections.get();
    }

    int count = correctionCount.get();
    assertThat(countStoredRows(formatRows(0, count, "corrected"))).isEqualTo(count);
    assertThat(countStoredRows(formatRows(count, rowCount, "loaded"))).isEqualTo(rowCount - count);
  }

  @Test
  void refusesAChunkThatWasParsedForADroppedTable() throws Exception {
    node.commitLines(formatRows(0, 3, "loaded"));
    LoadChunk chunk = createChunk(ConflictPolicy.FAIL, formatRows(0, 3, "loaded"));
    changeSchema(RECREATION_DDL);

    assertThatThrownBy(submitChunk(chunk)::join).hasMessageContaining("altered or dropped");
  }

  @Test
  void refusesAnUnchangedChunkWhoseTableIsDroppedAfterTheComparison() throws Exception {
    node.commitLines(formatRows(0, 3, "loaded"));
    CompletableFuture<Void> comparison = new CompletableFuture<>();
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    CompletableFuture<Commit> commit =
        node.getNode()
            .getLoads()
            .loadChunk(
                createChunk(ConflictPolicy.FAIL, formatRows(0, 3, "loaded")),
                (rows, updates) -> {
                  comparison.complete(null);
                  return resumption.thenCompose(
                      _ -> node.getNode().getIngest().submit(rows, updates));
                });
    comparison.join();
    changeSchema(RECREATION_DDL);
    resumption.complete(null);

    assertThatThrownBy(commit::join).hasMessageContaining("altered or dropped");
  }

  @Test
  void reportsNoConflictWithTheDefaultOfAnAddedColumn() throws Exception {
    node.commitLines(formatRows(0, 3, "loaded"));
    LoadChunk chunk = createChunk(ConflictPolicy.FAIL, formatRows(0, 3, "loaded"));
    changeSchema("ALTER TABLE sales ADD COLUMN channel VARCHAR DEFAULT 'web'");

    assertThatThrownBy(submitChunk(chunk)::join).hasMessageContaining("altered or dropped");
    assertThat(countStoredRows(formatRows(0, 3, "loaded"))).isEqualTo(3);
  }

  /** Returns once a chunk of three new rows is compared, and the write of its file is paused. */
  private CompletableFuture<Commit> submitUntilGate(ConflictPolicy policy, StoreGate gate)
      throws Exception {
    node.setInterceptor(gate);
    CompletableFuture<Commit> commit = submitChunk(createChunk(policy, formatRows(0, 3, "loaded")));
    waitUntil(gate::isReached, TIMEOUT);
    return commit;
  }

  /** Returns how many of {@code lines} the table has. */
  private long countStoredRows(String lines) throws IOException {
    return submitChunk(createChunk(ConflictPolicy.KEEP, lines)).join().counts().unchangedCount();
  }

  private void changeSchema(String ddl) {
    Cluster cluster = node.getNode().getCluster();
    Schema base = cluster.lake().schema();
    Command change = Command.ChangeSchema.create(base, SchemaDefinition.capture(base, ddl), 1);
    assertThat(LocalCluster.commit(cluster, change)).isEqualTo(new Outcome.Applied());
  }

  private static String formatRows(int startId, int endId, String label) {
    return IntStream.range(startId, endId)
        .mapToObj(id -> "{\"id\":%d,\"version\":1,\"label\":\"%s\"}\n".formatted(id, label))
        .collect(joining());
  }

  private CompletableFuture<Commit> submitChunk(LoadChunk chunk) {
    return IngestPath.submitCompared(node.getNode(), Caller.LOCAL, chunk);
  }

  private LoadChunk createChunk(ConflictPolicy policy, String lines) throws IOException {
    Schema schema = node.getNode().getCluster().lake().schema();
    LongList lineNumbers = new LongArrayList();
    RowBatch rows =
        new EventParser(schema)
            .parse(
                new ByteArrayInputStream(lines.getBytes(UTF_8)),
                EventFormat.JSON_LINES,
                schema.findTable("sales").orElseThrow(),
                lineNumbers::add)
            .getFirst();
    String loadId = UUID.randomUUID().toString();
    return new LoadChunk(
        rows,
        lineNumbers,
        policy,
        IngestPath.createLoadUpdate(Caller.LOCAL, loadId, null, "0"),
        null);
  }
}
