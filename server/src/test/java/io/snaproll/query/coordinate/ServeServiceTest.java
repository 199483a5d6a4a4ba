package io.snaproll.query.coordinate;

import static io.snaproll.cluster.LocalCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.snaproll.access.Caller;
import io.snaproll.cluster.StoreGate;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.node.TestNode;
import io.snaproll.query.execute.OrderedRows;
import io.snaproll.query.execute.RowSource;
import io.snaproll.query.execute.Rows;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.runtime.RequestContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ServeServiceTest {
  private TestNode node;
  private ServeService serve;
  private Executor executor;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    node = new TestNode(directory, 60_000);
    serve = node.getNode().getServe();
    executor = node.getNode().getCluster().environment().createExecutor("caller", 1);
  }

  @AfterEach
  void stopNode() {
    node.close();
  }

  @Test
  void refusesAPageWhoseResultsTogetherWouldFillTheHeap() throws Exception {
    node.waitUntilVisible(node.commitRows(5_000, 1));

    assertThat(readPage("totals", 10).join().results()).hasSize(10);
    assertThat(getErrorCode(readPage("totals", 1_000))).isEqualTo(ErrorCode.UNPROCESSABLE);
  }

  @Test
  void refusesASessionThatIsAheadOfTheShardsUntilTheyCatchUp() throws Exception {
    StoreGate gate = new StoreGate("get", "/small/");
    node.setInterceptor(gate);
    long snapshotId = node.commitRows(1, 1);
    String queryText = "totals?group_by=label&min_snapshot=" + snapshotId;

    assertThat(getErrorCode(readPage(queryText, 1))).isEqualTo(ErrorCode.UNAVAILABLE);

    gate.open();
    node.waitUntilVisible(snapshotId);
    assertThat(readResult(queryText).rowCount()).isEqualTo(1);
  }

  @Test
  void reusesAResultOnlyForTheSameQueryAtTheSameSnapshot() throws Exception {
    node.waitUntilVisible(node.commitRows(1, 1));
    String queryText = "totals?group_by=label";
    waitUntil(
        () -> readResult(queryText) == readResult(queryText + "&min_snapshot=1"),
        Duration.ofSeconds(10));
    assertThat(readResult(queryText).rowCount()).isEqualTo(1);
    assertThat(readResult(queryText + "&limit=0").rowCount()).isZero();

    QueryResult before = readResult(queryText);
    node.waitUntilVisible(node.commitRows(2, 2));

    assertThat(formatJson(readResult(queryText))).isNotEqualTo(formatJson(before));
  }

  @Test
  void exportsAQueryWhoseJsonIsCached() throws Exception {
    node.waitUntilVisible(node.commitRows(1, 1));
    String queryText = "totals?group_by=label";
    waitUntil(
        () -> readResult(queryText) == readResult(queryText + "&format=json"),
        Duration.ofSeconds(10));

    ByteBuf csv = Unpooled.buffer();
    readResult(queryText + "&format=csv").createCsvWriter().writeChunk(csv);

    assertThat(csv.toString(UTF_8)).startsWith("label,").hasLineCount(2);
  }

  @Test
  void exportThatFallsBackToPartitionsRepeatsNoStreamedRow() throws Exception {
    node.waitUntilVisible(node.commitRows(1, 1));
    String queryText = "totals?group_by=label&format=csv";
    QueryResult expected = readResult(queryText);
    Rows rows = expected.getOrderedRows().rows();
    Queue<OrderedRows> streamedBatches =
        new ArrayDeque<>(List.of(new OrderedRows(rows, new int[1_000_000])));
    RowSource failingStream =
        () -> {
          if (streamedBatches.isEmpty()) {
            throw RequestException.unavailable("a shard was replaced");
          }
          return streamedBatches.remove();
        };
    Query query = serve.parse(Caller.LOCAL, queryText);
    Queue<QueryResult> results =
        new ArrayDeque<>(List.of(QueryResult.ofSource(query, failingStream), expected));
    QueryResult empty = QueryResult.ofRows(query, new OrderedRows(rows, new int[0]));
    Export.Reader reader =
        (_, _, _) ->
            CompletableFuture.completedFuture(
                new Answer(1, 0, 0, List.of(results.isEmpty() ? empty : results.remove())));

    try (RequestContext context = node.createContext()) {
      Export export =
          new Export(
              query, reader, serve.getScanPool(), new ManualEnvironment(), 4, executor, context);
      RowSource exported = export.start().join().results().getFirst().getSource();

      assertThat(exported.readBatch().order().length).isEqualTo(1);
      assertThat(exported.readBatch()).isNull();
    }
  }

  @Test
  void eachResultOfAnInlinePageIsItsOwn() throws Exception {
    node.waitUntilVisible(node.commitRows(1, 1));
    List<Query> queries =
        List.of(
            serve.parse(Caller.LOCAL, "totals?group_by=label"),
            serve.parse(Caller.LOCAL, "totals?group_by=label&limit=0"));

    List<QueryResult> results =
        CompletableFuture.completedFuture(queries.getFirst().options())
            .thenComposeAsync(
                options -> serve.read(queries, options, executor, node.createContext()), executor)
            .join()
            .results();

    assertThat(formatJson(results.getFirst())).doesNotEndWith("[]");
    assertThat(formatJson(results.getLast())).endsWith("[]");
  }

  @Test
  void answersInTheCallingThreadOnlyAtARecentSnapshot() throws Exception {
    long oldId = node.commitRows(1, 1);
    for (int i = 0; i < 20; i++) {
      node.waitUntilVisible(node.commitRows(1, 1));
    }
    String queryText = "totals?group_by=label&snapshot=";

    waitUntil(
        () -> isAnsweredInline(queryText + node.getNode().getCluster().state().getLatest().id()),
        Duration.ofSeconds(10));
    assertThat(isAnsweredInline(queryText + oldId)).isFalse();
    assertThat(readPage(queryText + oldId, 1).join().snapshotId()).isEqualTo(oldId);
  }

  private boolean isAnsweredInline(String queryText) {
    Query query = serve.parse(Caller.LOCAL, queryText);
    return CompletableFuture.supplyAsync(
            () ->
                serve
                    .read(List.of(query), query.options(), executor, node.createContext())
                    .isDone(),
            executor)
        .join();
  }

  private QueryResult readResult(String queryText) {
    return readPage(queryText, 1).join().results().getFirst();
  }

  private static String formatJson(QueryResult result) {
    ByteBuf json = Unpooled.buffer();
    result.writeJson(json);
    return json.toString(UTF_8);
  }

  private CompletableFuture<Answer> readPage(String queryText, int queryCount) {
    Query query = serve.parse(Caller.LOCAL, queryText);

    List<Query> queries = Collections.nCopies(queryCount, query);
    return CompletableFuture.completedFuture(query.options())
        .thenComposeAsync(
            options -> serve.read(queries, options, executor, node.createContext()), executor);
  }

  private static ErrorCode getErrorCode(CompletableFuture<Answer> answer) {
    Throwable failure = answer.handle((_, cause) -> cause).join();
    assertThat(failure).isNotNull();
    return RequestException.from(failure).code();
  }
}
