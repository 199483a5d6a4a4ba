package io.snaproll.ingest.source;

import static io.snaproll.cluster.LocalCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.snaproll.access.Caller;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.Json;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.parse.EventFormat;
import io.snaproll.ingest.parse.EventParser;
import io.snaproll.ingest.source.FakeDatabase.Row;
import io.snaproll.ingest.source.FakeDatabase.RowKey;
import io.snaproll.lake.Command;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Member;
import io.snaproll.lake.Outcome;
import io.snaproll.lake.SourceState;
import io.snaproll.lake.SourceStep;
import io.snaproll.node.Node;
import io.snaproll.node.NodeSourceLake;
import io.snaproll.node.TestNode;
import io.snaproll.query.coordinate.Answer;
import io.snaproll.query.coordinate.ServeService;
import io.snaproll.query.plan.Query;
import io.snaproll.runtime.RequestContext;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * A real node, and services that follow a {@link FakeDatabase} through it as if they were other
 * nodes. Only the newest acquires the source, and the others run on like paused owners.
 */
final class SourceFixture implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final String SOURCE_DDL =
      "CREATE SOURCE shop FROM POSTGRES CONNECTION db FOR TABLES (public.t0, other AS t1)";
  static final String PASSWORD = "hunter2";

  private static final String TABLE_DDL =
      """
      CREATE TABLE t%1$d (
        id BIGINT PRIMARY KEY, version BIGINT NOT NULL, amount INTEGER CHECK (amount >= 0),
        note VARCHAR) WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW v%1$d AS
      SELECT id, note, SUM(amount) AS amount FROM t%1$d GROUP BY 1, 2;
      """;

  final FakeDatabase database = new FakeDatabase();
  final TestNode testNode;
  final Node node;

  /** Runs a commit, or fails instead of it or after it. */
  volatile Function<Supplier<CompletableFuture<?>>, CompletableFuture<?>> commitFault =
      Supplier::get;

  private final NodeSourceLake lake;
  private final SourceLimits limits;
  private final List<SourceService> services = new ArrayList<>();
  private final ExecutorService readExecutor = Executors.newSingleThreadExecutor();
  private volatile int newestIncarnation;

  /** The schema has the tables t0 to t2 with their views v0 to v2, and then {@code ddl}. */
  SourceFixture(Path directory, String ddl, SourceLimits limits) throws Exception {
    this.limits = limits;
    String tables = TABLE_DDL.formatted(0) + TABLE_DDL.formatted(1) + TABLE_DDL.formatted(2);
    testNode =
        new TestNode(directory, SchemaDefinition.capture(tables + ddl), 600_000, (_, _) -> {});
    node = testNode.getNode();
    lake = new NodeSourceLake(node);
    waitUntil(node::isReady, TIMEOUT);
  }

  void startOwner() {
    int incarnation = services.size() + 2;
    newestIncarnation = incarnation;
    Member self = new Member("owner", incarnation, "local", 0, List.of(Member.Role.INGEST));
    SourceLake ownLake =
        Reflection.newProxy(
            SourceLake.class,
            (_, method, arguments) -> {
              Supplier<Object> call =
                  () -> {
                    try {
                      return method.invoke(lake, arguments);
                    } catch (InvocationTargetException e) {
                      throw e.getCause() instanceof RuntimeException unchecked
                          ? unchecked
                          : new IllegalStateException(e.getCause());
                    } catch (IllegalAccessException e) {
                      throw new LinkageError(method.getName(), e);
                    }
                  };
              return switch (method.getName()) {
                case "getSelf" -> self;
                case "canOwnSources" -> incarnation == newestIncarnation;
                case "commitRows" -> commitFault.apply(() -> (CompletableFuture<?>) call.get());
                default -> call.get();
              };
            });
    SourceService service =
        new SourceService(
            node.getCluster().environment(),
            ownLake,
            "lake",
            Map.of("db", new ConnectionSettings("jdbc:fake://db", "user", PASSWORD)),
            (_, settings) -> database.createConnector(settings),
            _ -> limits);
    services.add(service);
    service.start();
  }

  SourceState getState() {
    return lake.getState().getSources().listDeclared().getFirst();
  }

  SourceStatus getStatus() {
    return lake.listStatuses().getFirst();
  }

  /** Waits for an entry that is being applied, whose sources are published before its snapshot. */
  long getLatestId() {
    LakeState state = lake.getState();
    synchronized (state) {
      return state.getLatest().id();
    }
  }

  Outcome proposeStep(SourceStep step) {
    return lake.propose(new Command.UpdateSource(getState().sourceId(), step)).join();
  }

  Outcome propose(Command command) {
    return lake.propose(command).join();
  }

  void changeSchema(String ddl) {
    assertThat(proposeChange(ddl)).isInstanceOf(Outcome.Applied.class);
  }

  Outcome proposeChange(String ddl) {
    var base = lake.getSchemas().getLatest();
    Command change = Command.ChangeSchema.create(base, SchemaDefinition.capture(base, ddl), 1);
    return lake.propose(change).join();
  }

  /** Waits until the views have the database's last transaction, and compares their rows. */
  void waitUntilEqual() throws Exception {
    String position = Integer.toString(database.countTransactions());
    waitUntil(
        () ->
            getState().hasStopped()
                || (getState().phase() == SourceState.Phase.STREAMING
                    && position.equals(getState().progress().position())),
        TIMEOUT);
    assertThat(getState().hasStopped()).as("%s", getStatus()).isFalse();
    assertThat(readRows(getLatestId())).contains(database.getRows());
  }

  String waitUntilStopped() throws Exception {
    waitUntil(() -> getState().phase() == SourceState.Phase.STOPPED, TIMEOUT);
    return Objects.requireNonNull(getStatus().error());
  }

  /** Returns the rows of t0 and t1, or nothing if their views refuse the snapshot. */
  Optional<Map<RowKey, Row>> readRows(long snapshotId) throws Exception {
    Map<RowKey, Row> rows = new TreeMap<>();
    for (int tableIndex = 0; tableIndex < 2; tableIndex++) {
      Optional<JsonNode> groups = queryView("v" + tableIndex, snapshotId);
      if (groups.isEmpty()) {
        assertThat(tableIndex).as("v1 is refused at snapshot %d, but not v0", snapshotId).isZero();
        assertThat(queryView("v1", snapshotId)).isEmpty();
        return Optional.empty();
      }
      for (JsonNode group : groups.get()) {
        RowKey key = new RowKey(tableIndex, group.get(0).asLong());
        String note = group.get(1).isNull() ? null : group.get(1).asString();
        assertThat(rows.put(key, new Row(key, group.get(2).asLong(), note))).isNull();
      }
    }
    return Optional.of(rows);
  }

  /** Commits JSON lines to t2, which follows no source. */
  long commitOrdinaryRows(String lines) throws IOException {
    Schema schema = lake.getSchemas().getLatest();
    InputStream body = new ByteArrayInputStream(lines.getBytes(UTF_8));
    List<RowBatch> batches =
        new EventParser(schema).parse(body, EventFormat.JSON_LINES, schema.tables().get(2));
    return node.getIngest().submit(batches, null, 0).join();
  }

  /** Lets {@code commitCount} more commits pass, and blocks all later ones for good. */
  void blockAfterCommits(int commitCount, Runnable trigger) throws Exception {
    AtomicInteger startedCount = new AtomicInteger();
    AtomicInteger finishedCount = new AtomicInteger();
    commitFault =
        commit ->
            startedCount.get() >= commitCount || startedCount.incrementAndGet() > commitCount
                ? new CompletableFuture<>()
                : commit.get().whenComplete((_, _) -> finishedCount.incrementAndGet());
    trigger.run();
    waitUntil(() -> finishedCount.get() == commitCount, TIMEOUT);
  }

  Optional<JsonNode> queryView(String viewName, long snapshotId) throws Exception {
    testNode.waitUntilVisible(snapshotId);
    return queryPage("snapshot=" + snapshotId, viewName);
  }

  /** Returns the rows of the first view, or nothing if the page is refused. */
  Optional<JsonNode> queryPage(String selector, String... viewNames) {
    ServeService serve = node.getServe();
    List<Query> page =
        Stream.of(viewNames)
            .map(name -> serve.parse(Caller.LOCAL, name + "?limit=100000&" + selector))
            .toList();
    try (RequestContext context = testNode.createContext()) {
      Answer answer =
          CompletableFuture.completedFuture(page)
              .thenComposeAsync(
                  queries -> serve.read(queries, page.getFirst().options(), readExecutor, context),
                  readExecutor)
              .join();
      ByteBuf json = Unpooled.buffer();
      answer.results().getFirst().writeJson(json);
      return Optional.of(Json.MAPPER.readTree("{" + json.toString(UTF_8) + "}").path("rows"));
    } catch (CompletionException e) {
      RequestException refusal = RequestException.from(e);
      assertThat(refusal.detail()).contains("source shop");
      assertThat(refusal.code()).isIn(ErrorCode.UNAVAILABLE, ErrorCode.NOT_FOUND);
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    services.forEach(SourceService::close);
    readExecutor.close();
    testNode.close();
  }
}
