package io.snaproll.node;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.LocalTransport;
import io.snaproll.ingest.parse.EventFormat;
import io.snaproll.ingest.parse.EventParser;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfig;
import io.snaproll.lake.Member;
import io.snaproll.merge.index.MemoryKeyIndexFactory;
import io.snaproll.rollup.replica.RollupStorage;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import io.snaproll.runtime.SystemEnvironment;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.store.DirectoryStore;
import io.snaproll.store.InterceptedStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** A node with every role in this process. Closing it fails if any of its tasks threw. */
public final class TestNode implements AutoCloseable {
  private static final SchemaDefinition SCHEMA =
      SchemaDefinition.capture(
          """
          CREATE TABLE sales (
            id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL, label VARCHAR NOT NULL
          ) WITH (version_column = 'version');
          CREATE MATERIALIZED VIEW totals WITH (shard_column = 'id') AS
          SELECT id, label, COUNT(*) AS row_count FROM sales GROUP BY 1, 2;
          GRANT SELECT ON totals TO seller;
          """);

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final SystemEnvironment environment = new SystemEnvironment(failures::add);
  private final Node node;
  private volatile InterceptedStore.Interceptor interceptor;
  private long nextRowId;

  /** Creates a lake in {@code directory}, and returns once the node is ready. */
  public TestNode(Path directory, long snapshotRetentionMillis) throws Exception {
    this(directory, snapshotRetentionMillis, (_, _) -> {});
    waitUntil(node::isReady, TIMEOUT);
  }

  /** Creates a lake in {@code directory}, and returns once the node has started. */
  public TestNode(
      Path directory, long snapshotRetentionMillis, InterceptedStore.Interceptor initialInterceptor)
      throws IOException {
    this(directory, SCHEMA, snapshotRetentionMillis, initialInterceptor);
  }

  public TestNode(
      Path directory,
      SchemaDefinition schema,
      long snapshotRetentionMillis,
      InterceptedStore.Interceptor initialInterceptor)
      throws IOException {
    this(
        directory,
        new LakeConfig("lake", 0, schema, 2, 1, 2, snapshotRetentionMillis, 600_000, "UTC", 0),
        initialInterceptor);
  }

  TestNode(Path directory, LakeConfig config, InterceptedStore.Interceptor initialInterceptor)
      throws IOException {
    interceptor = initialInterceptor;
    Lake lake =
        Lake.create(
            new InterceptedStore(
                DirectoryStore.create(directory),
                (operation, key) -> interceptor.intercept(operation, key)),
            config);
    Member self = new Member("node", 1, "local", 0, List.of(Member.Role.values()));
    node =
        new Node(
            new Cluster(environment, new LocalTransport.Network().connect(self), lake, self),
            new MemoryKeyIndexFactory(new MemoryKeyIndexFactory.Disk(), lake),
            RollupStorage.create(directory.resolve("node"), environment.heapBytes()),
            new MaintenanceSchedule(600_000, 600_000));
    node.start();
  }

  public Node getNode() {
    return node;
  }

  public RequestContext createContext() {
    return new RequestContext(environment, node.getCluster().memory(), MemoryPool.QUERIES, "test");
  }

  /** Takes all memory of {@code pool} until the result is closed. */
  public MemoryAccount.Reservation fillPool(MemoryPool pool) {
    MemoryAccount memory = node.getCluster().memory();
    MemoryAccount.Reservation reservation = memory.openReservation(pool, this);
    reservation.setSizeBytes(memory.getLimitBytes(pool));
    return reservation;
  }

  /** Returns the memory that requests hold. */
  public long getReservedBytes() {
    return Arrays.stream(MemoryPool.values())
        .filter(pool -> pool != MemoryPool.ROLLUPS && pool != MemoryPool.CACHES)
        .mapToLong(node.getCluster().memory()::getReservedBytes)
        .sum();
  }

  public void setInterceptor(InterceptedStore.Interceptor interceptor) {
    this.interceptor = interceptor;
  }

  /** Returns new rows as JSON lines, each of which adds a group to the view. */
  public String formatRows(int rowCount, int labelLength) {
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < rowCount; i++) {
      lines.append(
          "{\"id\":%d,\"version\":1,\"label\":\"%s\"}\n"
              .formatted(nextRowId++, "x".repeat(labelLength)));
    }
    return lines.toString();
  }

  /** Commits new rows and returns their snapshot id, which may not be visible yet. */
  public long commitRows(int rowCount, int labelLength) throws IOException {
    return commitLines(formatRows(rowCount, labelLength));
  }

  /** Commits JSON lines to the first table. */
  public long commitLines(String lines) throws IOException {
    return submitLines(lines).join();
  }

  public CompletableFuture<Long> submitLines(String lines) throws IOException {
    Schema schema = node.getCluster().lake().schema();
    InputStream body = new ByteArrayInputStream(lines.getBytes(UTF_8));
    List<RowBatch> batches =
        new EventParser(schema).parse(body, EventFormat.JSON_LINES, schema.tables().getFirst());
    return node.getIngest().submit(batches, null, 0);
  }

  public void waitUntilVisible(long snapshotId) throws Exception {
    waitUntil(() -> node.getShardLocator().getVisibleSnapshotId() >= snapshotId, TIMEOUT);
  }

  @Override
  public void close() {
    environment.close();
    if (!failures.isEmpty()) {
      throw new AssertionError("a task failed", failures.getFirst());
    }
  }
}
