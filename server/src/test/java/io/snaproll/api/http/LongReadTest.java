package io.snaproll.api.http;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.commit;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.snaproll.access.Caller;
import io.snaproll.access.Principal;
import io.snaproll.cluster.Cluster;
import io.snaproll.lake.Command;
import io.snaproll.lake.Hold;
import io.snaproll.node.TestNode;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.sql.Prepared;
import io.snaproll.sql.Result;
import io.snaproll.sql.Session;
import io.snaproll.sql.SqlService;
import io.snaproll.testing.ExpectedFailure;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests of several reads, each step of which outlasts the retention. */
class LongReadTest {
  private static final String SQL = "SELECT (SELECT COUNT(*) FROM labels), COUNT(*) FROM totals";

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  @AutoClose private TestNode node;
  @AutoClose private RequestContext context;
  private Cluster cluster;
  private SqlService sql;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    SchemaDefinition schema =
        SchemaDefinition.capture(
            """
            CREATE TABLE sales (
              id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL, label VARCHAR NOT NULL
            ) WITH (version_column = 'version');
            CREATE MATERIALIZED VIEW totals WITH (shard_column = 'id') AS
            SELECT id, label, COUNT(*) AS row_count FROM sales GROUP BY 1, 2;
            CREATE MATERIALIZED VIEW labels AS
            SELECT label, COUNT(*) AS row_count FROM sales GROUP BY 1;
            """);
    node = new TestNode(directory, schema, 400, (_, _) -> {});
    waitUntil(node.getNode()::isReady, TIMEOUT);
    cluster = node.getNode().getCluster();
    sql = new SqlService(cluster, node.getNode()::getServe, null);
    context = node.createContext();
    node.waitUntilVisible(node.commitRows(3, 1));
  }

  @Test
  void aStatementOverHttpKeepsItsSnapshotBetweenItsViews() throws Exception {
    ApiRequest request = createRequest("{\"query\":\"" + SQL + "\"}");

    ApiResponse response =
        runWithExpiries(
            new SqlEndpoint(
                    sql,
                    cluster.environment(),
                    cluster.lake(),
                    cluster.log(),
                    cluster.proposer(),
                    cluster.peers())
                .postSql(request));

    assertThat(readBody(response)).contains("\"rows\":[[1,3]]");
    waitUntilCallerHasNoPin();
  }

  @Test
  void aStatementOfASessionKeepsItsSnapshotBetweenItsViews() throws Exception {
    Session session = createSession();
    Prepared statement = runWithExpiries(session.prepare(SQL, List.of())).getFirst();

    Result result =
        runWithExpiries(
            session.execute(statement, List.of(), new boolean[0], session.getZone(), false));

    assertThat(List.of(result.rows().getValue(0, 0), result.rows().getValue(0, 1)))
        .containsExactly(1L, 3L);
  }

  /** The small memory account makes the export read partitions. */
  @Test
  void anExportKeepsItsSnapshotBetweenItsPartitions() throws Exception {
    node.waitUntilVisible(node.commitRows(20_000, 1));
    // After a slow apply, that snapshot is about to expire, and its pin would need the executor.
    node.waitUntilVisible(cluster.state().getLatest().id());
    context =
        new RequestContext(
            cluster.environment(), new MemoryAccount(16 << 20), MemoryPool.QUERIES, "test");
    CompletableFuture<ApiResponse> response =
        new QueryEndpoints(
                node.getNode(),
                node.getNode().getCluster().environment(),
                node.getNode().getCluster().lake(),
                node.getNode().getCluster().log(),
                node.getNode().getCluster().proposer(),
                node.getNode().getCluster().peers(),
                null)
            .getRollup(createRequest(""), "totals?format=csv&order_by=-row_count");

    // These steps split the export and read its first partition.
    for (int step = 0; step < 4; step++) {
      expireNewestSnapshot();
      runQueuedTasks();
    }
    runTasksUntil(response::isDone);

    assertThat(readBody(response.get()).lines().count()).isEqualTo(1 + 20_003);
    waitUntilCallerHasNoPin();
  }

  @Test
  @ExpectedFailure("snapshot=[0-9]+ expired")
  void aTransactionKeepsItsSnapshotIfAnotherPinEndsAfterItsFirstSelect() throws Exception {
    Principal owner = Caller.LOCAL.getPrincipal();
    commit(cluster, new Command.CreatePin("other", null, 600_000, owner));
    long snapshotId = cluster.state().getRetention().listHeldSnapshotIds()[0];
    expireNewestSnapshot();
    Session session = createSession();
    runScript(session, "SET snaproll.snapshot = " + snapshotId + "; BEGIN; SELECT 1");

    commit(cluster, new Command.DeletePin("other", owner));
    runScript(session, "SELECT 1");

    assertThat(session.lastSnapshotId()).isEqualTo(snapshotId);
  }

  private void runScript(Session session, String script) throws Exception {
    for (String text : Splitter.on(';').split(script)) {
      CompletableFuture<Result> result =
          session
              .prepare(text, List.of())
              .thenCompose(
                  prepared ->
                      session.execute(
                          prepared.getFirst(),
                          List.of(),
                          new boolean[0],
                          session.getZone(),
                          false));
      runTasksUntil(result::isDone);
      result.get().release();
    }
  }

  private Session createSession() {
    Session.Listener listener =
        new Session.Listener() {
          @Override
          public void deallocate(String name) {}

          @Override
          public void handleTransactionEnd() {}
        };
    return new Session(sql, Caller.LOCAL, "test", tasks::add, listener);
  }

  private ApiRequest createRequest(String body) {
    return new ApiRequest(
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"),
        Caller.LOCAL,
        new ArrayList<>(List.of(body.getBytes(UTF_8))),
        tasks::add,
        UnpooledByteBufAllocator.DEFAULT,
        () -> context);
  }

  private static String readBody(ApiResponse response) {
    ByteBuf body = Unpooled.buffer().writeBytes(response.body());
    response.body().release();
    boolean hasMore = response.stream() != null;
    while (hasMore) {
      ByteBuf chunk = Unpooled.buffer();
      hasMore = response.stream().writeChunk(chunk);
      body.writeBytes(chunk);
    }
    return body.toString(UTF_8);
  }

  /** Ends the retention of the newest snapshot before each step on the request's executor. */
  private <T> T runWithExpiries(CompletableFuture<T> result) throws Exception {
    while (!result.isDone()) {
      waitUntil(() -> result.isDone() || !tasks.isEmpty(), TIMEOUT);
      expireNewestSnapshot();
      runQueuedTasks();
    }
    return result.get();
  }

  private void runQueuedTasks() {
    List<Runnable> queuedTasks = new ArrayList<>();
    tasks.drainTo(queuedTasks);
    queuedTasks.forEach(Runnable::run);
  }

  private void expireNewestSnapshot() throws Exception {
    long snapshotId = cluster.state().getLatest().id();
    commit(cluster, new Command.Barrier());
    waitUntil(() -> cluster.state().getOldestRetainedSnapshotId() > snapshotId, TIMEOUT);
    node.waitUntilVisible(cluster.state().getLatest().id());
  }

  private void runTasksUntil(BooleanSupplier condition) throws Exception {
    waitUntil(
        () -> {
          runQueuedTasks();
          return condition.getAsBoolean();
        },
        TIMEOUT);
  }

  private void waitUntilCallerHasNoPin() throws Exception {
    runTasksUntil(
        () ->
            cluster.state().getRetention().pins().stream()
                .map(Hold::owner)
                .noneMatch(Caller.LOCAL.getPrincipal()::equals));
  }
}
