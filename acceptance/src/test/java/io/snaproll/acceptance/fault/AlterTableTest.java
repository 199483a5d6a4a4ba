package io.snaproll.acceptance.fault;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.assertRows;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.queryDuckDb;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.s3.SparkSubmit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Columns and tables are altered and dropped under amendments and reads, with kills and a lost
 * disk. Seller 0 has only the rows that the test spells out.
 */
@Order(2)
class AlterTableTest {
  private static final String SCHEMA_DDL =
      """
      CREATE TABLE items (id INT PRIMARY KEY, v BIGINT NOT NULL, seller_id INT NOT NULL,
        cents INT NOT NULL CHECK (cents >= 0), price DECIMAL(9,2), first TEXT, second TEXT,
        secret TEXT NOT NULL DEFAULT 'hidden', phone TEXT DEFAULT 'unlisted') WITH (version_column = 'v');
      CREATE TABLE drafts (id INT PRIMARY KEY, v BIGINT NOT NULL) WITH (version_column = 'v');
      CREATE MATERIALIZED VIEW totals AS
        SELECT seller_id, first, COUNT(cents) AS n, SUM(cents) AS cents, SUM(price) AS price
        FROM items GROUP BY 1, 2;
      CREATE MATERIALIZED VIEW peaks AS SELECT seller_id, MAX(cents) AS peak FROM totals GROUP BY 1;
      CREATE MATERIALIZED VIEW drafted AS
        SELECT seller_id, COUNT(*) AS n FROM items JOIN drafts USING (id) GROUP BY 1;
      """;
  private static final String ITEMS_PATH = "/v1/tables/items/events";
  private static final String OLD_TOTALS = "[[0,'a',2,5,1.50]]";

  @TempDir Path directory;
  private final AtomicBoolean isStopping = new AtomicBoolean();
  private Cluster cluster;
  private ApiClient client;

  @Test
  void everyReaderStaysExact() throws IOException, SQLException {
    try (Cluster started =
        createBuilder()
            .setSchema(Files.writeString(directory.resolve("schema.sql"), SCHEMA_DDL))
            .setReplicas("2")
            .addNodes(3)
            .startCluster()) {
      cluster = started;
      Node leader = cluster.findLeader().orElseThrow();
      client = cluster.getClient((cluster.getNodes().indexOf(leader) + 1) % 3);
      postEvent(ITEMS_PATH, "{'id':1,'v':1,'seller_id':0,'cents':0,'first':'a','second':'b'}");
      postEvent("/v1/tables/drafts/events", "{'id':1,'v':1}");
      long oldId =
          postEvent(ITEMS_PATH, "{'id':2,'v':1,'seller_id':0,'cents':5,'price':1.5,'first':'a'}");
      client.sendWithRetries("PUT", "/v1/tags/old", "{}").requireStatus(201);
      CompletableFuture<Void> traffic =
          CompletableFuture.runAsync(this::amendAndRead, Thread::startVirtualThread);
      try {
        widenThroughAFailover(leader);
        renameDropAndAddColumns();
        addChecks();
        applyDdl(
            "DROP TABLE drafts CASCADE; CREATE TABLE drafts (id INT PRIMARY KEY, v INT NOT NULL,"
                + " name TEXT) WITH (version_column = 'v')");
        assertRows(client.getPath("/v1/tables/drafts/rows?id=1"), "[]");
        runCommand(
            "erase",
            "--lake",
            cluster.getLakeDirectory(),
            "--url",
            client.getUrl(),
            "--table",
            "items",
            "--where",
            "id=1",
            "--where",
            "phone=unlisted",
            "--columns",
            "secret,email,phone");
      } finally {
        isStopping.set(true);
      }
      traffic.join();
      checkTagAndFiles();
      checkPurge(oldId);
      checkRestoredBackup();
    }
  }

  private static Cluster.Builder createBuilder() {
    return Cluster.builder("alter-table")
        .setRetention(Duration.ofSeconds(3))
        .addInitArguments("--replaced-file-grace", "5s")
        .addJavaOptions(List.of("-Dsnaproll.maintenance.interval=0.5s"));
  }

  private void widenThroughAFailover(Node leader) throws IOException {
    int baseVersion = client.getPath("/v1/schema").getField("version").intValue();
    String ddl =
        "ALTER TABLE items ALTER id TYPE BIGINT, ALTER cents TYPE BIGINT,"
            + " ALTER cents DROP NOT NULL, ALTER price TYPE DECIMAL(12,2)";
    client
        .sendWithRetries(
            "POST", "/v1/schema", formatJson("{'base_version':%d,'ddl':'%s'}", baseVersion, ddl))
        .requireStatus(200);
    leader.killProcess();
    Directories.deleteDirectory(leader.getDataDirectory());
    leader.startProcess();
    waitUntil(
        "the views are replaced",
        () -> client.getPath("/v1/schema").getField("version").intValue() > baseVersion + 1);
    leader.waitUntilReady();
    postEvent(ITEMS_PATH, "{'id':5000000000,'v':1,'seller_id':0,'first':'a','price':1000000000}");
    long snapshotId =
        postEvent(ITEMS_PATH, "{'id':2,'v':2,'seller_id':0,'cents':5000000000,'first':'a'}");
    assertRows(readSeller("totals", snapshotId), "[[0,'a',2,5000000000,1000000000.00]]");
  }

  private void renameDropAndAddColumns() throws IOException {
    applyDdl(
        """
        ALTER TABLE items RENAME first TO other;
        ALTER TABLE items RENAME second TO first;
        ALTER TABLE items RENAME other TO second;
        ALTER TABLE items DROP secret, DROP phone, ADD secret INT, ADD fee INT NOT NULL DEFAULT 3,
          ADD email TEXT DEFAULT 'none';
        ALTER TABLE items ALTER fee SET DEFAULT 4;
        CREATE MATERIALIZED VIEW fees AS SELECT seller_id, first, SUM(fee) AS fee FROM items GROUP BY 1, 2;
        CREATE OR REPLACE MATERIALIZED VIEW peaks AS
          SELECT seller_id, MAX(t.cents + i.fee) AS peak FROM totals t JOIN items i USING (seller_id)
          WHERE i.first = 'b' GROUP BY 1
        """);
    Path file =
        Files.writeString(
            directory.resolve("items.csv"), "key,v,seller_id,first,cents\n1,1,0,b,0\n3,1,0,b,1\n");
    runCommand(
        "load",
        "--url",
        client.getUrl(),
        "--table",
        "items",
        "--rename",
        "key=id",
        "--on-conflict",
        "keep",
        file);
    long snapshotId =
        postEvent(ITEMS_PATH, "{'id':4,'v':1,'seller_id':0,'second':'a','email':null}");
    assertRows(readSeller("fees", snapshotId), "[[0,'b',7],[0,null,10]]");
    assertRows(readSeller("peaks", snapshotId), "[[0,5000000004]]");
    assertRows(
        client.getPath("/v1/tables/items/rows?id=1"), "[[1,1,0,0,null,'a','b',null,3,'none']]");
  }

  private void addChecks() throws IOException {
    applyDdl("ALTER TABLE items ADD CHECK (fee > 0), DROP CONSTRAINT items_cents_check");
    assertProblem(
        client.postEvents(ITEMS_PATH, formatJson("{'id':9,'v':1,'seller_id':0,'fee':0}")),
        400,
        "CHECK (fee > 0) fails");
    Launcher.Result failed = tryApplyDdl("ALTER TABLE items ADD CHECK (id < 100000)");
    assertThat(failed.exitCode()).isNotZero();
    assertThat(failed.getOutput())
        .contains("items_id_check of table items failed and was dropped", "for id=5000000000");
    postEvent(ITEMS_PATH, "{'id':6000000000,'v':1,'seller_id':1,'cents':-1}");
  }

  private void checkTagAndFiles() throws SQLException {
    assertRows(client.queryRollup("totals?seller_id=0&tag=old"), OLD_TOTALS);
    assertRows(client.queryRollup("drafted?tag=old"), "[[0,1]]");
    assertSucceeded(cluster.runVerify("--tag", "old"));
    assertSucceeded(cluster.runVerify());
    assertSucceeded(
        Launcher.runToCompletion(
            SparkSubmit.buildCommand(directory, cluster.getLakeDirectory().toString(), client)));
    assertThat(readFirstItem("--tag=old")).containsExactly("1,1,0,0,null,a,b,,null");
    assertThat(readFirstItem("--table=items")).containsExactly("1,1,0,0,null,a,b,null,3,none");
  }

  private List<String> readFirstItem(String option) throws SQLException {
    Launcher.Result view =
        option.startsWith("--tag")
            ? runCommand(
                "duckdb-view", "--lake", cluster.getLakeDirectory(), "--table=items", option)
            : runCommand("duckdb-view", "--lake", cluster.getLakeDirectory(), option);
    return queryDuckDb(view.standardOutput(), "FROM items WHERE id = 1");
  }

  private void checkPurge(long oldId) {
    Path drafts = cluster.getLakeDirectory().resolve("data/drafts");
    assertThat(Directories.listFiles(drafts)).isNotEmpty();
    client.sendWithRetries("DELETE", "/v1/tags/old", "").requireStatus(204);
    waitUntil(
        "the dropped table's files are deleted", () -> Directories.listFiles(drafts).isEmpty());
    assertProblem(
        client.sendWithRetries("PUT", "/v1/tags/late", formatJson("{'snapshot_id':%d}", oldId)),
        409,
        "a view of a dropped table");
  }

  /** The restored lake has no derived file, so its node replays every schema from the events. */
  private void checkRestoredBackup() {
    List<String> queries = List.of("totals?group_by=seller_id", "peaks", "fees?group_by=first");
    List<String> expected = queries.stream().map(q -> client.queryRollup(q).getRows()).toList();
    Path backup = directory.resolve("backup");
    Path restored = directory.resolve("restored");
    runCommand("backup", "--lake", cluster.getLakeDirectory(), "--to", backup);
    runCommand("restore", "--from", backup, "--lake", restored);
    for (String name : List.of("changelog", "index", "checkpoints")) {
      Directories.deleteDirectory(restored.resolve(name));
    }
    try (Cluster copy =
        Cluster.builder("alter-restored")
            .useExistingLake(restored.toString())
            .addNodes(1)
            .startCluster()) {
      assertThat(queries.stream().map(q -> copy.getClient(0).queryRollup(q).getRows()))
          .isEqualTo(expected);
    }
  }

  /** Sends only the columns that keep their names. No read may be refused for its view. */
  private void amendAndRead() {
    SplittableRandom random = new SplittableRandom(1);
    for (long version = 1; !isStopping.get(); version++) {
      StringBuilder lines = new StringBuilder();
      for (int i = 0; i < 100; i++) {
        int id = random.nextInt(100, 20_000);
        lines.append(
            i % 10 == 0
                ? formatJson("{'id':%d,'v':%d,'_deleted':true}\n", id, version)
                : formatJson(
                    "{'id':%d,'v':%d,'seller_id':%d,'cents':%d,'price':0.25}\n",
                    id, version, random.nextInt(1, 50), random.nextInt(3)));
      }
      long snapshotId = client.postEvents(ITEMS_PATH, lines.toString()).getSnapshotId();
      client.queryRollup("peaks?min_snapshot=" + snapshotId).requireStatus(200);
    }
  }

  private long postEvent(String path, String json) {
    return client.postEvents(path, json.replace('\'', '"')).getSnapshotId();
  }

  private Response readSeller(String viewName, long minSnapshotId) {
    return client.queryRollup(viewName + "?seller_id=0&min_snapshot=" + minSnapshotId);
  }

  private void applyDdl(String ddl) throws IOException {
    assertSucceeded(tryApplyDdl(ddl));
  }

  private Launcher.Result tryApplyDdl(String ddl) throws IOException {
    Path file = Files.writeString(directory.resolve("change.sql"), ddl);
    return Launcher.runCommand("schema", "--url", client.getUrl(), "--apply", file);
  }

  private static Launcher.Result runCommand(Object... arguments) {
    Launcher.Result result = Launcher.runCommand(arguments);
    assertSucceeded(result);
    return result;
  }

  private static void assertSucceeded(Launcher.Result result) {
    assertThat(result.exitCode()).as(result.getOutput()).isZero();
  }
}
