package io.snaproll.acceptance.cli;

import static io.snaproll.acceptance.Fixtures.ORDERS_PATH;
import static io.snaproll.acceptance.Fixtures.allocateSellerId;
import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.assertRows;
import static io.snaproll.acceptance.Fixtures.changeSchema;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.fetchSchemaVersion;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Erasures beside reused column names, tags that are being read, and earlier erasures. */
@Order(3)
class EraseAfterChangesTest {
  private static final String EMAIL = "Hj5Rb8NcY2dL@example.com";

  @AutoClose
  private final Cluster cluster =
      Cluster.builder("erase-after-changes")
          .setRetention(Duration.ofSeconds(1))
          .addJavaOptions(List.of("-Dsnaproll.maintenance.interval=0.5s"))
          .addInitArguments("--shards", 1, "--buckets", 1, "--replaced-file-grace", "2s")
          .addNodes(1)
          .startCluster();

  private final ApiClient client = cluster.getClient(0);

  @Test
  void conditionMatchesEveryColumnThatHadItsName() {
    changeSchema(client, "ALTER TABLE orders ADD COLUMN email VARCHAR");
    int firstVersion = fetchSchemaVersion(client);
    commitBuyer("first", EMAIL);
    replaceEmailColumn("BIGINT");
    replaceEmailColumn("VARCHAR");
    commitBuyer("second", EMAIL);
    replaceEmailColumn("VARCHAR");
    commitBuyer("kept", "other@example.com");

    assertThat(eraseEmail()).isEqualTo("Erased [email] of 2 rows of orders\n");
    assertThat(ValueSearch.listFilesWithText(cluster.getLakeDirectory(), EMAIL)).isEmpty();
    String outdatedRequest =
        formatJson(
            "{'table':'orders','columns':['email'],'keys':[['kept']],'base_version':%d}",
            firstVersion);
    assertProblem(client.sendWithRetries("POST", "/v1/erasure", outdatedRequest), 409, "replaced");
  }

  @Test
  void valueLeavesTheDiskOfANodeThatReadsAnEarlierTag() {
    enableCurrentRows();
    commitBuyer("first", EMAIL);
    long tagId = client.sendWithRetries("PUT", "/v1/tags/close", "{}").getSnapshotId();
    Path checkpoint = cluster.getLakeDirectory().resolve("checkpoints/0/%016d".formatted(tagId));
    commitUntil(() -> Files.exists(checkpoint) && isExpired(tagId + 5));
    // A restored shard lacks the tag, so the node reads the tag's checkpoint in place.
    cluster.killAllNodes();
    cluster.startAllNodes();
    querySellerTotal(client, 1, "tag=close").requireStatus(200);
    assertThat(listLocalFilesWithEmail()).isNotEmpty();

    eraseEmail();

    waitUntil(
        "no local file has the value",
        () -> {
          querySellerTotal(client, 1, "tag=close").requireStatus(200);
          return listLocalFilesWithEmail().isEmpty();
        },
        Duration.ofMinutes(2));
  }

  @Test
  void snapshotOfAViewThatFollowsAnErasureCanBeTaggedAfterAnother() {
    changeSchema(
        client,
        "ALTER TABLE orders ADD COLUMN email VARCHAR; ALTER TABLE orders ADD COLUMN phone VARCHAR");
    commitBuyer("first", EMAIL);
    eraseEmail();
    changeSchema(
        client,
        "CREATE MATERIALIZED VIEW buyers AS"
            + " SELECT seller_id, COUNT(DISTINCT email) AS buyer_count FROM orders GROUP BY 1");
    waitUntil("the view is ready", () -> client.queryRollup("buyers").status() == 200);
    long snapshotId = commitBuyer("second", "other@example.com");
    String erasure = formatJson("{'table':'orders','columns':['phone'],'keys':[['second']]}");
    client.sendWithRetries("POST", "/v1/erasure", erasure).requireStatus(200);
    commitUntil(
        () -> client.getPath("/v1/erasure").body().contains("complete") && isExpired(snapshotId));

    client
        .sendWithRetries("PUT", "/v1/tags/past", formatJson("{'snapshot_id':%d}", snapshotId))
        .requireStatus(201);

    assertRows(client.queryRollup("buyers?tag=past&seller_id=1"), "[[1,1]]");
  }

  @Test
  void tagKeepsItsCurrentRowsWithoutTheErasedValue() {
    enableCurrentRows();
    String otherEmail = "Tq7Lm2XvB9sK@example.com";
    commitBuyer("first", EMAIL);
    commitBuyer("second", otherEmail);
    client.sendWithRetries("PUT", "/v1/tags/close", "{}").requireStatus(201);
    commitBuyer("later", "later@example.com");

    eraseEmail();

    assertThat(readTaggedEmails())
        .as("the current rows at the tag")
        .isEqualTo(formatJson("[['first',null],['second','%s']]", otherEmail));
    String batch =
        formatJson(
            "{'tag':'close','queries':['%1$s=currency','orders?group_by=order_id','%1$s=seller_id,currency']}",
            "seller_daily_revenue?seller_id=1&group_by");
    assertThat(client.sendWithRetries("POST", "/v1/queries", batch).body())
        .containsSubsequence("[[\"USD\",", formatJson("[['first'],['second']]"), "[[1,");
    assertThat(cluster.runVerify("--tag=close", "--view=orders").exitCode()).isZero();

    String erasure = formatJson("{'table':'orders','columns':['email'],'keys':[['second']]}");
    client.sendWithRetries("POST", "/v1/erasure", erasure).requireStatus(200);

    assertThat(readTaggedEmails()).isEqualTo(formatJson("[['first',null],['second',null]]"));
    commitUntil(
        () ->
            ValueSearch.listFilesWithText(cluster.getNode(0).getDataDirectory(), otherEmail)
                .isEmpty());
  }

  private String readTaggedEmails() {
    String query = "orders?tag=close&group_by=order_id,email";
    waitUntil("the rows are computed", () -> client.queryRollup(query).status() != 503);
    return client.queryRollup(query).requireStatus(200).getRows();
  }

  @Test
  void valueThatIsWrittenDuringAnErasureStays() {
    changeSchema(client, "ALTER TABLE orders ADD COLUMN email VARCHAR");
    commitBuyer("first", EMAIL);
    commitBuyer("of-part", EMAIL);
    commitBuyer("unchanged", EMAIL);
    // Without a merge node, the erasure stays in its first phase.
    restartNode("ingest,serve");
    String part = formatJson("{'table':'orders','keys':[['of-part'],['unchanged']]}");
    String partId =
        client.sendWithRetries("POST", "/v1/erasure/parts", part).getField("part_id").asString();
    String erasure =
        formatJson(
            "{'table':'orders','columns':['email'],'keys':[['first']],'part_ids':['%s']}", partId);
    client.sendWithRetries("POST", "/v1/erasure", erasure).requireStatus(200);
    // The versions equal those of the erased rows.
    commitBuyer("first", "new@example.com");
    commitBuyer("of-part", "new@example.com");
    restartNode(Cluster.ALL_ROLES);
    waitUntil(
        "the erasure is complete", () -> client.getPath("/v1/erasure").body().contains("complete"));

    assertThat(List.of("first", "of-part"))
        .as("the value that was written after the request")
        .allSatisfy(orderId -> assertThat(lookUpOrder(orderId)).contains("new@example.com"));
    assertThat(lookUpOrder("unchanged")).doesNotContain(EMAIL);
    assertThat(ValueSearch.listFilesWithText(cluster.getLakeDirectory(), EMAIL)).isEmpty();
    Launcher.Result keys =
        Launcher.runCommand(
            "erase",
            "--lake=" + cluster.getLakeDirectory(),
            "--url=" + client.getUrl(),
            "--table=orders",
            "--where=email=new@example.com",
            "--columns=email",
            "--dry-run");
    assertThat(keys.standardOutput().lines())
        .as("the keys whose events have the later value")
        .containsExactlyInAnyOrder("[\"first\"]", "[\"of-part\"]");
  }

  private String lookUpOrder(String orderId) {
    return client.getPath("/v1/tables/orders/rows?order_id=" + orderId).requireStatus(200).body();
  }

  private void restartNode(String roles) {
    Node node = cluster.getNode(0);
    node.terminateProcess();
    node.setRoles(roles);
    node.startProcess();
  }

  private void enableCurrentRows() {
    changeSchema(
        client,
        "ALTER TABLE orders ADD COLUMN email VARCHAR; ALTER TABLE orders SET (time_column ="
            + " \\u0027order_time\\u0027, sort_columns = \\u0027seller_id\\u0027)");
    waitUntil("the rows are ready", () -> client.queryRollup("orders").status() == 200);
  }

  private boolean isExpired(long snapshotId) {
    return client.getPath("/v1/status").getField("oldest_retained_snapshot_id").longValue()
        > snapshotId;
  }

  private List<Path> listLocalFilesWithEmail() {
    return ValueSearch.listFilesWithText(cluster.getNode(0).getDataDirectory(), EMAIL);
  }

  private void commitUntil(BooleanSupplier condition) {
    long sellerId = allocateSellerId();
    waitUntil(
        "the lake has advanced",
        () ->
            commitOrders(client, formatOrder("other", 1, sellerId, 1)) > 0
                && condition.getAsBoolean());
  }

  private long commitBuyer(String orderId, String email) {
    String order =
        formatOrder(orderId, 1, 1, 100).replace("}", formatJson(",'email':'%s'}", email));
    return client.postEvents(ORDERS_PATH, order).getSnapshotId();
  }

  private void replaceEmailColumn(String type) {
    changeSchema(client, "ALTER TABLE orders DROP COLUMN email");
    changeSchema(client, "ALTER TABLE orders ADD COLUMN email " + type);
  }

  private String eraseEmail() {
    Launcher.Result result =
        Launcher.runCommand(
            "erase",
            "--lake=" + cluster.getLakeDirectory(),
            "--url=" + client.getUrl(),
            "--table=orders",
            "--where=email=" + EMAIL,
            "--columns=email");
    assertThat(result.exitCode()).as("%s", result).isZero();
    return result.standardOutput();
  }
}
