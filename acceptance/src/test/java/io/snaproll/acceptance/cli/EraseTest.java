package io.snaproll.acceptance.cli;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.assertRows;
import static io.snaproll.acceptance.Fixtures.assertTotal;
import static io.snaproll.acceptance.Fixtures.changeSchema;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatDelete;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** An erasure under ingest, with every node killed twice during it, and on a quiet lake. */
@Order(3)
class EraseTest {
  private static final String EMAIL = "ada@example.com";

  @AutoClose
  private final Cluster cluster =
      Cluster.builder("erase")
          .setRetention(Duration.ofSeconds(2))
          .enableFrequentMaintenance()
          .addInitArguments("--shards", 4, "--buckets", 2)
          .addNodes(2)
          .startCluster();

  private final ApiClient client = cluster.getClient(0);
  private final Path backup = cluster.getDirectory().resolve("backup");
  private int otherOrderCount;
  private long lastSnapshotId;

  @Test
  void valueLeavesEveryFileAndNoTotalChanges() throws IOException {
    long firstSnapshotId = commitOrders(client, formatOrder("old", 1, 1, 1));
    changeSchema(client, "ALTER TABLE orders ADD COLUMN email VARCHAR");
    changeSchema(
        client,
        "CREATE MATERIALIZED VIEW overflows_without_email AS SELECT seller_id, SUM(amount_cents *"
            + " CASE WHEN email IS NULL THEN 9223372036854775807 ELSE 1 END) AS n FROM orders"
            + " GROUP BY 1");
    Waiting.waitUntil(
        "the view is ready",
        () -> client.queryRollup("overflows_without_email?seller_id=1").status() == 200);
    long viewSnapshotId =
        commitOrders(client, formatBuyer("old", 2, EMAIL), formatBuyer("deleted", 1, EMAIL));
    changeSchema(client, "DROP MATERIALIZED VIEW overflows_without_email");
    long dropSnapshotId = commitOrders(client, formatOrder("old", 1, 1, 1));
    commitUntil(() -> querySellerTotal(client, 1, "snapshot=" + dropSnapshotId).status() == 410);
    commitOrders(
        client, formatBuyer("changed", 1, EMAIL), formatBuyer("kept", 1, "bo@example.com"));
    client.sendWithRetries("PUT", "/v1/tags/close", "{}").requireStatus(201);
    commitUntil(() -> Files.exists(cluster.getLakeDirectory().resolve("data/_index/1")));
    for (Path directory :
        List.of(
            cluster.getLakeDirectory().resolve("index"), cluster.getNode(1).getDataDirectory())) {
      commitUntil(() -> !listFilesWithEmail(directory).isEmpty());
    }
    commitOrders(client, formatDelete("deleted", 2), formatBuyer("changed", 2, "new@example.com"));
    commitOrders(client, formatBuyer("recent", 1, EMAIL));
    runBackup();
    assertThat(listFilesWithEmail().toString())
        .contains("lake/data/", "lake/index/", "backup/data/", "backup/index/")
        .contains(cluster.getNode(1).getDataDirectory().toString());
    assertThat(Launcher.runCommand(listArguments("currency").toArray()).standardError())
        .contains("view seller_daily_revenue reads it");

    for (Path store : List.of(cluster.getLakeDirectory(), backup)) {
      Files.writeString(store.resolve("tmp/" + UUID.randomUUID() + "-1"), EMAIL);
    }

    // Node 1 misses the rewrite of the index, and returns with the value on its disk.
    cluster.getNode(1).killProcess();
    Process command =
        Launcher.startCommand(
            Launcher.SMALL_JVM_OPTIONS,
            cluster.getDirectory().resolve("erase.log"),
            listArguments("email"));
    commitUntil(() -> !fetchPhase().equals("complete"));
    Launcher.killProcessTree(command);
    restartFirstNode();
    commitUntil(() -> !fetchPhase().equals("key_index"));
    cluster.killAllNodes();
    cluster.startAllNodes();
    commitUntil(() -> fetchPhase().equals("complete"));
    runBackup();
    assertThat(listFilesWithEmail()).isEmpty();

    commitOrders(client, formatBuyer("old", 3, EMAIL));
    assertThat(Launcher.runCommand(listArguments("email").toArray()).standardOutput())
        .isEqualTo("Erased [email] of 1 rows of orders\n");
    assertThat(listFilesWithEmail()).isEmpty();

    cluster.killAllNodes();
    Directories.deleteDirectory(cluster.getLakeDirectory().resolve("index"));
    Directories.deleteDirectory(cluster.getNode(0).getDataDirectory());
    Directories.deleteDirectory(cluster.getNode(1).getDataDirectory());
    cluster.startAllNodes();
    commitUntil(() -> Files.exists(cluster.getLakeDirectory().resolve("index/0/manifests")));
    assertProblem(
        client.sendWithRetries("PUT", "/v1/tags/past", "{\"snapshot_id\":" + viewSnapshotId + "}"),
        409,
        "view overflows_without_email reads the erased column email");
    client
        .sendWithRetries("PUT", "/v1/tags/past", "{\"snapshot_id\":" + firstSnapshotId + "}")
        .requireStatus(201);
    commitUntil(() -> querySellerTotal(client, 1, "tag=past").status() == 200);
    assertTotal(querySellerTotal(client, 1, "tag=past"), 1, 1);

    changeSchema(
        client,
        "CREATE MATERIALIZED VIEW buyers AS SELECT seller_id, email, COUNT(*) AS n FROM orders"
            + " GROUP BY 1, 2");
    assertRows(
        client.queryRollup("buyers?seller_id=1&group_by=email"), "[['bo@example.com',1],[null,3]]");
    assertTotal(querySellerTotal(client, 1, "tag=close"), 4, 400);
    assertTotal(
        querySellerTotal(client, 2, "min_snapshot=" + lastSnapshotId),
        otherOrderCount,
        otherOrderCount);
    Launcher.Result verification = cluster.runVerify();
    assertThat(verification.exitCode()).as("%s", verification).isZero();
  }

  @Test
  void valueLeavesDroppedViewsFailureTextsAndFormerRolesOnAQuietLake() {
    changeSchema(client, "ALTER TABLE orders ADD COLUMN email VARCHAR");
    commitOrders(client, formatBuyer("old", 1, EMAIL));
    changeSchema(
        client,
        "CREATE MATERIALIZED VIEW buyers AS SELECT email, COUNT(*) AS n FROM orders GROUP BY 1;"
            + "CREATE MATERIALIZED VIEW failed AS SELECT seller_id, SUM(amount_cents * CASE WHEN"
            + " email IS NULL THEN 1 ELSE 9223372036854775807 END) AS n FROM orders GROUP BY 1");
    commitUntil(() -> client.getPath("/v1/schema").body().contains(EMAIL));
    Node node = cluster.getNode(1);
    for (Path directory :
        List.of(
            cluster.getLakeDirectory().resolve("rollups"),
            node.getDataDirectory().resolve("rollups"),
            node.getDataDirectory().resolve("index"))) {
      commitUntil(() -> listFilesWithEmail().stream().anyMatch(file -> file.startsWith(directory)));
    }
    node.killProcess();
    changeSchema(client, "DROP MATERIALIZED VIEW buyers");
    long dropSnapshotId = commitOrders(client, formatOrder("last", 1, 1, 1));
    commitUntil(() -> querySellerTotal(client, 1, "snapshot=" + dropSnapshotId).status() == 410);
    node.setRoles("ingest");
    node.startProcess();
    node.waitUntilReady();

    assertThat(Launcher.runCommand(listArguments("email").toArray()).standardOutput())
        .isEqualTo("Erased [email] of 1 rows of orders\n");

    assertThat(client.getPath("/v1/schema").body()).contains("overflows").doesNotContain(EMAIL);
    runBackup();
    Path localSegments = cluster.getNode(0).getDataDirectory().resolve("rollups");
    assertThat(listFilesWithEmail()).filteredOn(file -> !file.startsWith(localSegments)).isEmpty();
    Waiting.waitUntil("the local segments are deleted", () -> listFilesWithEmail().isEmpty());
    assertTotal(querySellerTotal(client, 1, "min_snapshot=" + lastSnapshotId), 2, 101);
  }

  @Test
  void tagsStayReadableWhenTheirCheckpointHasALaterViewOfTheColumn() {
    changeSchema(client, "ALTER TABLE orders ADD COLUMN email VARCHAR");
    commitOrders(client, formatBuyer("old", 1, EMAIL));
    // The tags and the view then share the next checkpoint of at least one shard.
    Path checkpoints = cluster.getLakeDirectory().resolve("checkpoints");
    commitUntil(() -> Files.exists(checkpoints));
    List<Path> earlierCheckpoints = Directories.listFiles(checkpoints);
    commitUntil(() -> !earlierCheckpoints.containsAll(Directories.listFiles(checkpoints)));
    int tagCount = 6;
    for (int index = 0; index < tagCount; index++) {
      commitOrders(client, formatOrder("tagged-" + index, 1, 1, 1));
      client.sendWithRetries("PUT", "/v1/tags/t" + index, "{}").requireStatus(201);
    }
    changeSchema(
        client,
        "CREATE MATERIALIZED VIEW buyers AS SELECT email, COUNT(*) AS n FROM orders GROUP BY 1");
    Path segments = cluster.getLakeDirectory().resolve("rollups");
    commitUntil(() -> listFilesWithEmail().stream().anyMatch(file -> file.startsWith(segments)));
    changeSchema(client, "DROP MATERIALIZED VIEW buyers");
    long dropSnapshotId = commitOrders(client, formatOrder("last", 1, 2, 1));
    commitUntil(() -> querySellerTotal(client, 1, "snapshot=" + dropSnapshotId).status() == 410);
    cluster.killAllNodes();
    cluster.startAllNodes();
    Response firstTag = querySellerTotal(client, 1, "tag=t0");
    assertTotal(firstTag, 2, 101);
    long firstTagId = firstTag.getField("snapshot_id").asLong();
    long[] checkpointIds =
        IntStream.range(0, 4).mapToLong(shardId -> findCheckpointId(shardId, firstTagId)).toArray();

    String erasure = "{\"table\":\"orders\",\"columns\":[\"email\"],\"keys\":[[\"old\"]]}";
    client.sendWithRetries("POST", "/v1/erasure", erasure).requireStatus(200);
    Waiting.waitUntil(
        "the erasure is complete",
        () -> {
          for (int shardId = 0; shardId < 4; shardId++) {
            assertThat(findCheckpointId(shardId, firstTagId))
                .as("the first tag's checkpoint of shard %d", shardId)
                .isLessThanOrEqualTo(checkpointIds[shardId]);
          }
          return fetchPhase().equals("complete");
        });

    for (int index = 0; index < tagCount; index++) {
      assertTotal(querySellerTotal(client, 1, "tag=t" + index), index + 2, 101 + index);
    }
    Waiting.waitUntil("the local segments are deleted", () -> listFilesWithEmail().isEmpty());
  }

  @Test
  void secondErasureWaitsForTheRollupsOfTheFirst() {
    changeSchema(
        client,
        "ALTER TABLE orders ADD COLUMN email VARCHAR; ALTER TABLE orders ADD COLUMN phone VARCHAR");
    commitOrders(client, formatBuyer("old", 1, EMAIL));
    changeSchema(
        client,
        "CREATE MATERIALIZED VIEW buyers AS SELECT email, COUNT(*) AS n FROM orders GROUP BY 1");
    Path segments = cluster.getLakeDirectory().resolve("rollups");
    commitUntil(() -> listFilesWithEmail().stream().anyMatch(file -> file.startsWith(segments)));
    // Without a serving node, no checkpoint replaces those that have the view.
    restartNodes("ingest,merge");
    changeSchema(client, "DROP MATERIALIZED VIEW buyers");
    commitUntil(() -> startErasure("email").status() == 200);
    commitUntil(() -> fetchPhase().equals("replaced_files"));

    startErasure("phone").requireStatus(200);
    commitUntil(() -> List.of("replaced_files", "complete").contains(fetchPhase()));
    Stopwatch stopwatch = Stopwatch.createStarted();
    commitUntil(() -> stopwatch.elapsed().toSeconds() >= 20 || fetchPhase().equals("complete"));
    assertThat(fetchPhase()).isEqualTo("replaced_files");

    restartNodes(Cluster.ALL_ROLES);
    commitUntil(() -> fetchPhase().equals("complete"));
    assertThat(listFilesWithEmail()).noneMatch(file -> file.startsWith(segments));
  }

  @Test
  void laterErasureKeepsATaggedViewOfAnEarlierErasuresColumn() {
    changeSchema(
        client,
        "ALTER TABLE orders ADD COLUMN email VARCHAR; ALTER TABLE orders ADD COLUMN phone VARCHAR");
    commitOrders(client, formatBuyer("old", 1, EMAIL));
    startErasure("email").requireStatus(200);
    Waiting.waitUntil("the erasure is complete", () -> fetchPhase().equals("complete"));
    changeSchema(
        client,
        "CREATE MATERIALIZED VIEW buyers AS SELECT email, COUNT(*) AS n FROM orders GROUP BY 1");
    Waiting.waitUntil("the view is ready", () -> client.queryRollup("buyers").status() == 200);
    commitOrders(client, formatBuyer("new", 1, EMAIL));
    client.sendWithRetries("PUT", "/v1/tags/close", "{}").requireStatus(201);
    Path segments = cluster.getLakeDirectory().resolve("rollups");
    commitUntil(() -> listFilesWithEmail().stream().anyMatch(file -> file.startsWith(segments)));
    changeSchema(client, "DROP MATERIALIZED VIEW buyers");

    startErasure("phone").requireStatus(200);
    commitUntil(() -> fetchPhase().equals("complete"));

    assertThat(client.queryRollup("buyers?tag=close").getRows()).contains(EMAIL);
  }

  private Response startErasure(String column) {
    String erasure =
        "{\"table\":\"orders\",\"columns\":[\"%s\"],\"keys\":[[\"old\"]]}".formatted(column);
    return client.sendWithRetries("POST", "/v1/erasure", erasure);
  }

  private void restartNodes(String roles) {
    cluster.killAllNodes();
    cluster.getNodes().forEach(node -> node.setRoles(roles));
    cluster.startAllNodes();
  }

  @Test
  void commandSplitsKeysThatExceedOneRequest() {
    changeSchema(client, "ALTER TABLE orders ADD COLUMN email VARCHAR");
    commitOrders(
        client,
        IntStream.range(0, 10_000)
            .mapToObj(index -> formatBuyer("k".repeat(110) + index, 1, EMAIL))
            .toArray(String[]::new));

    assertThat(Launcher.runCommand(listArguments("email").toArray()).standardOutput())
        .isEqualTo("Erased [email] of 10,000 rows of orders\n");
    assertThat(listFilesWithEmail()).isEmpty();
  }

  @Test
  void commandRefusesAnUnknownColumnAlthoughNoRowMatches() {
    changeSchema(client, "ALTER TABLE orders ADD COLUMN email VARCHAR");

    assertThat(Launcher.runCommand(listArguments("typo").toArray()).standardError())
        .contains("has no column 'typo'");
  }

  private long findCheckpointId(int shardId, long minSnapshotId) {
    return Directories.listFiles(cluster.getLakeDirectory().resolve("checkpoints/" + shardId))
        .stream()
        .mapToLong(file -> Long.parseLong(file.getFileName().toString()))
        .filter(id -> id >= minSnapshotId)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private void restartFirstNode() {
    cluster.getNode(0).killProcess();
    cluster.getNode(0).startProcess();
    cluster.getNode(0).waitUntilReady();
  }

  private void commitUntil(BooleanSupplier condition) {
    Waiting.waitUntil(
        "the condition holds under ingest",
        () -> {
          lastSnapshotId = commitOrders(client, formatOrder("other-" + ++otherOrderCount, 1, 2, 1));
          return condition.getAsBoolean();
        });
  }

  private String fetchPhase() {
    return client.sendWithRetries("GET", "/v1/erasure", "").getField("phase").asString();
  }

  private List<?> listArguments(String column) {
    return List.of(
        "erase",
        "--lake=" + cluster.getLakeDirectory(),
        "--url=" + client.getUrl(),
        "--table=orders",
        "--where=email=" + EMAIL,
        "--columns=" + column);
  }

  private void runBackup() {
    Launcher.Result result =
        Launcher.runCommand("backup", "--lake", cluster.getLakeDirectory(), "--to", backup);
    assertThat(result.exitCode()).as("%s", result).isZero();
  }

  /** Searches the lake, the backup, and the nodes' disks and logs. */
  private List<Path> listFilesWithEmail() {
    return listFilesWithEmail(cluster.getDirectory());
  }

  private static List<Path> listFilesWithEmail(Path directory) {
    return ValueSearch.listFilesWithText(directory, EMAIL);
  }

  private static String formatBuyer(String orderId, long version, String email) {
    return formatOrder(orderId, version, 1, 100).replace("}", ",\"email\":\"" + email + "\"}");
  }
}
