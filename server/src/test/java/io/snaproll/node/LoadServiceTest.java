package io.snaproll.node;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.access.Caller;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.load.ConflictPolicy;
import io.snaproll.ingest.load.LoadChunk;
import io.snaproll.ingest.load.LoadCounts;
import io.snaproll.ingest.load.LoadService.Commit;
import io.snaproll.ingest.parse.EventFormat;
import io.snaproll.ingest.parse.EventParser;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LoadServiceTest {
  private static final int MAX_RETRY_COUNT = 10;

  @AutoClose private TestNode node;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    node = new TestNode(directory, 60_000);
  }

  @Test
  void commitsNoComparisonFromBeforeTheStartOfAnotherLoad() throws Exception {
    submitChunk("a", 0, formatRow(1, "a")).join();
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    CompletableFuture<Commit> delayed = submitDelayedChunk(1, formatRow(2, "b"), resumption);

    submitChunk("rerun", 0, formatRow(2, "b")).join();
    node.commitLines(formatRow(2, "corrected"));
    resumption.complete(null);

    assertThatThrownBy(delayed::join).hasMessageContaining("line 1: table sales has this key");
    assertThat(submitChunk("rerun", 1, formatRow(2, "corrected")).join().counts())
        .isEqualTo(new LoadCounts(0, 1, 0));
  }

  @Test
  void comparesAnEarlyChunkWithItsPredecessors() throws Exception {
    CompletableFuture<Commit> third = submitChunk("a", 2, formatRow(3, "c") + formatRow(2, "x"));
    CompletableFuture<Commit> second = submitChunk("a", 1, formatRow(1, "a") + formatRow(2, "b"));
    submitChunk("a", 0, formatRow(1, "a")).join();

    assertThat(second.join().counts()).isEqualTo(new LoadCounts(1, 1, 0));
    assertThatThrownBy(third::join).hasMessageContaining("line 2: table sales has this key");
  }

  @Test
  void comparesAChunkWithOneThatIsStillCommitting() throws Exception {
    submitChunk("a", 0, formatRow(8, "y")).join();
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    CompletableFuture<Commit> first = submitDelayedChunk(1, formatRow(1, "a"), resumption);
    CompletableFuture<Commit> disjoint = submitWithRetries("a", 2, formatRow(2, "b"));
    CompletableFuture<Commit> overlapping = submitWithRetries("a", 3, formatRow(1, "x"));
    // Its reply follows the first attempts of those requests.
    node.commitLines(formatRow(9, "z"));
    resumption.complete(null);

    assertThat(disjoint.join().counts()).isEqualTo(new LoadCounts(1, 0, 0));
    assertThat(disjoint.join().snapshotId()).isGreaterThan(first.join().snapshotId());
    assertThatThrownBy(overlapping::join).hasMessageContaining("line 1: table sales has this key");
  }

  @Test
  void discardsAnEarlyLookupIfAnotherChunkCommitsAtThePreviousPosition() throws Exception {
    submitChunk("a", 0, formatRow(8, "y")).join();
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    CompletableFuture<Commit> superseded = submitDelayedChunk(1, formatRow(1, "a"), resumption);
    CompletableFuture<Commit> early = submitWithRetries("a", 2, formatRow(2, "b"));
    node.commitLines(formatRow(9, "z"));
    submitChunk("a", 1, formatRow(2, "other")).join();
    resumption.completeExceptionally(RequestException.unavailable("the lake is unreachable"));

    assertThatThrownBy(superseded::join).hasMessageContaining("the lake is unreachable");
    assertThatThrownBy(early::join).hasMessageContaining("line 1: table sales has this key");
  }

  @Test
  void namesTheLineOfAConflictWithinAChunk() {
    String lines = formatRow(1, "a") + "\n" + formatRow(1, "a") + formatRow(1, "\\u0062");
    assertThatThrownBy(() -> submitChunk("a", 0, lines).join())
        .hasMessageContaining("line 4: an earlier row has this key");
  }

  @Test
  void commitsConcurrentLoads() throws Exception {
    CompletableFuture<?>[] commits = new CompletableFuture<?>[8];
    for (int i = 0; i < commits.length; i++) {
      commits[i] = submitChunk("load-" + i, 0, formatRow(i, "a"));
    }
    CompletableFuture.allOf(commits).join();
    assertThat(node.getNode().getCluster().state().getLatest().totalRowCount()).isEqualTo(8);
  }

  private static String formatRow(int id, String label) {
    return "{\"id\":%d,\"version\":1,\"label\":\"%s\"}\n".formatted(id, label);
  }

  private CompletableFuture<Commit> submitChunk(String loadId, int position, String lines)
      throws IOException {
    return IngestPath.submitCompared(
        node.getNode(), Caller.LOCAL, createChunk(loadId, position, lines));
  }

  /** Like a client, since the delayed chunks may outlast the node's timeout on a busy machine. */
  private CompletableFuture<Commit> submitWithRetries(String loadId, int position, String lines)
      throws IOException {
    return submitWithRetries(createChunk(loadId, position, lines), MAX_RETRY_COUNT);
  }

  private CompletableFuture<Commit> submitWithRetries(LoadChunk chunk, int retryCount) {
    return IngestPath.submitCompared(node.getNode(), Caller.LOCAL, chunk)
        .exceptionallyCompose(
            failure ->
                retryCount == 0 || RequestException.from(failure).code() == ErrorCode.UNPROCESSABLE
                    ? CompletableFuture.failedFuture(failure)
                    : submitWithRetries(chunk, retryCount - 1));
  }

  /** Returns once the chunk of load "a" is compared. It commits after {@code resumption}. */
  private CompletableFuture<Commit> submitDelayedChunk(
      int position, String lines, CompletableFuture<Void> resumption) throws Exception {
    AtomicBoolean isCompared = new AtomicBoolean();
    CompletableFuture<Commit> commit =
        node.getNode()
            .getLoads()
            .loadChunk(
                createChunk("a", position, lines),
                (batches, updates) -> {
                  isCompared.set(true);
                  return resumption.thenCompose(
                      _ -> node.getNode().getIngest().submit(batches, updates));
                });
    waitUntil(isCompared::get, TIMEOUT);
    return commit;
  }

  private LoadChunk createChunk(String loadId, int position, String lines) throws IOException {
    Schema schema = node.getNode().getCluster().lake().schema();
    LongList lineNumbers = new LongArrayList();
    RowBatch rows =
        new EventParser(schema)
            .parse(
                new ByteArrayInputStream(lines.getBytes(UTF_8)),
                EventFormat.JSON_LINES,
                schema.tables().getFirst(),
                lineNumbers::add)
            .getFirst();
    return new LoadChunk(
        rows,
        lineNumbers,
        ConflictPolicy.FAIL,
        IngestPath.createLoadUpdate(
            Caller.LOCAL, loadId, position == 0 ? null : "" + (position - 1), "" + position),
        null);
  }
}
