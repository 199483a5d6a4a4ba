package io.snaproll.acceptance.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.acceptance.harness.Cluster;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/** One server and one node, which concurrent tests share. Each has its own table and source. */
final class PostgresFixture implements AutoCloseable {
  final PostgresDatabase database;
  final SourceCluster cluster;
  private final AtomicInteger tableCount = new AtomicInteger();

  /** A lake has at most 16 sources. */
  private final Semaphore sourcePermits = new Semaphore(8);

  PostgresFixture(String name, String... nodeJavaOptions) throws IOException {
    this(createDatabase(), name, nodeJavaOptions);
  }

  PostgresFixture(PostgresDatabase database, String name, String... nodeJavaOptions)
      throws IOException {
    this.database = database;
    database.startPrimary();
    cluster =
        new SourceCluster(
            database, Cluster.builder(name).addNode(Cluster.ALL_ROLES, nodeJavaOptions));
  }

  /** Skips the test if PostgreSQL is missing. */
  static PostgresDatabase createDatabase() throws IOException {
    assumeTrue(SourceDatabase.isInstalled("initdb", "(PostgreSQL) 18"), "needs PostgreSQL 18");
    return new PostgresDatabase();
  }

  /** Runs {@code sql}, which creates a new table. */
  Table createTable(String sql) {
    Table table = new Table("t" + tableCount.incrementAndGet());
    table.executeSql(sql);
    return table;
  }

  /** A table, its source and the lake's table, all of one name. In SQL, {@code @} stands for it. */
  final class Table implements AutoCloseable {
    final String name;
    private String query = "";
    private boolean hasSource;

    private Table(String name) {
      this.name = name;
    }

    String expandNames(String sql) {
      return sql.replace("@", "shop." + name);
    }

    /** Runs the statements of {@code sql} in one transaction. */
    String executeSql(String sql) {
      return database.executeSql(expandNames(sql));
    }

    /** Declares the source; {@code options} follow its tables. */
    void declareSource(String columns, String options) {
      query = "SELECT %s FROM @".formatted(SourceCluster.listColumnNames(columns));
      declareSource(
          SourceCluster.formatTable(name, columns) + cluster.formatSource(name, name) + options);
    }

    void declareSource(String ddl) {
      sourcePermits.acquireUninterruptibly();
      hasSource = true;
      cluster.changeSchema(ddl).requireStatus(200);
    }

    /** Drops the source. */
    @Override
    public void close() {
      if (hasSource) {
        hasSource = false;
        sourcePermits.release();
        cluster.changeSchema("DROP SOURCE " + name).requireStatus(200);
      }
    }

    void createSource(String columns) {
      declareSource(columns, "");
      cluster.waitUntilStreaming(name);
      cluster.waitUnlessStopped(name, () -> cluster.readRows(name).isPresent(), () -> true);
    }

    List<String> readLakeRows() {
      return cluster.readRows(name).orElseThrow();
    }

    void waitUntilEqual() {
      cluster.waitUntilEqual(name, expandNames(query));
    }

    void waitForRows(List<String> rows) {
      cluster.waitUnlessStopped(name, () -> cluster.readRows(name).orElse(null), () -> rows);
    }

    /** Waits for the stop, and asserts that its error has {@code expectedText}. */
    void assertStops(String expectedText) {
      assertThat(cluster.waitUntilStopped(name)).contains(expandNames(expectedText));
    }

    /** Returns the name of the slot and the publication, which is another after each copy. */
    String fetchSlotName() {
      String prefix = cluster.fetchStatus(name).path("resource_prefix").asString();
      return database.executeSql(
          "SELECT slot_name FROM pg_replication_slots WHERE slot_name ~ '^%s_[0-9]+$'"
              .formatted(prefix));
    }
  }

  @Override
  public void close() throws IOException {
    cluster.close();
    database.close();
  }
}
