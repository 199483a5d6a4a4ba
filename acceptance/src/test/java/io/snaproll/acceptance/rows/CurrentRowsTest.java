package io.snaproll.acceptance.rows;

import static io.snaproll.acceptance.Fixtures.changeSchema;
import static io.snaproll.acceptance.Fixtures.createSellerToken;
import static io.snaproll.acceptance.Fixtures.createToken;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.acceptance.cli.ValueSearch;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.rows.OrderModel.Order;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A table's current rows, over HTTP, in SQL and in Iceberg, against a model of the events. */
@org.junit.jupiter.api.Order(3)
class CurrentRowsTest {
  private static final String ENABLE_DDL =
      "ALTER TABLE orders SET (time_column = \\u0027order_time\\u0027, sort_columns ="
          + " \\u0027seller_id\\u0027)";
  private static final String COLUMNS = "order_id,version,seller_id,order_time,amount_cents";
  private static final Instant DAY = OrderModel.FIRST_DAY.plus(Duration.ofDays(1));
  private static final Instant NEXT_DAY = DAY.plus(Duration.ofDays(1));
  private static final String DAY_FILTER = "order_time.gte=" + DAY + "&order_time.lt=" + NEXT_DAY;

  private final OrderModel model = new OrderModel();

  @BeforeAll
  static void requirePython() {
    assumeTrue(IcebergScan.PYTHON != null, "PYICEBERG_PYTHON is not set");
  }

  @Test
  void rowsEqualTheModelThroughKillsAndLostFiles() {
    try (Cluster cluster = configureCluster().setReplicas("2").addNodes(3).startCluster()) {
      ApiClient client = cluster.getClient(2);
      IcebergScan iceberg = openIceberg(cluster, "orders");
      model.commitEvents(client, 8_000);
      changeSchema(client, ENABLE_DDL);
      model.commitEvents(client, 4_000);
      waitUntilReadable(client, "orders?limit=1");

      model.commitEvents(client, 4_000);
      List<Order> taggedOrders = model.listOrders();
      client.sendWithRetries("PUT", "/v1/tags/close", "{}").requireStatus(201);
      checkQueries(client, "min_snapshot=" + model.commitEvents(client, 4_000), model.listOrders());

      for (Node node : cluster.getNodes().subList(0, 2)) {
        node.killProcess();
        iceberg.waitUntilPublished(model.commitEvents(client, 2_000));
        Directories.deleteDirectory(node.getDataDirectory());
        node.startProcess();
        node.waitUntilReady();
      }
      long lastId = model.commitEvents(client, 2_000);
      checkQueries(cluster.getClient(0), "min_snapshot=" + lastId, model.listOrders());
      checkQueries(cluster.getClient(1), "tag=close", taggedOrders);

      iceberg.waitUntilPublished(lastId);
      cluster.killAllNodes();
      Directories.deleteDirectory(iceberg.tableDirectory());
      cluster.startAllNodes();
      iceberg.waitUntilPublished(lastId);
      assertThat(iceberg.readLines("main", COLUMNS, "true").stream().sorted())
          .isEqualTo(formatLines(model.listOrders().stream()).stream().sorted().toList());
      String dayFilter =
          "order_time >= '2027-01-05T00:00:00+00:00' AND order_time < '2027-01-06T00:00:00+00:00'";
      assertThat(iceberg.readLines("close", COLUMNS, dayFilter))
          .isEqualTo(formatLines(taggedOrders.stream().filter(CurrentRowsTest::isInDay)));
      checkVerify(cluster, iceberg);
    }
  }

  private static void checkQueries(ApiClient client, String readOption, List<Order> orders) {
    assertThat(readLines(client, "orders?" + readOption)).isEqualTo(formatLines(orders.stream()));
    List<Order> sellerOrders = orders.stream().filter(order -> order.sellerId() == 0).toList();
    List<Order> dayOrders = sellerOrders.stream().filter(CurrentRowsTest::isInDay).toList();

    List<String> pages = new ArrayList<>();
    for (int offset = 0; offset <= dayOrders.size(); offset += 500) {
      pages.addAll(
          readLines(
              client,
              "orders?seller_id=0&%s&limit=500&offset=%d&%s"
                  .formatted(DAY_FILTER, offset, readOption)));
    }
    assertThat(pages).hasSizeGreaterThan(1_000).isEqualTo(formatLines(dayOrders.stream()));
    assertThat(
            readLines(client, "orders?seller_id=0&order_by=-order_time&limit=1025&" + readOption))
        .isEqualTo(
            formatLines(
                sellerOrders.stream()
                    .sorted(Comparator.comparing(Order::time).reversed())
                    .limit(1_025)));

    long cents = dayOrders.stream().mapToLong(Order::cents).sum();
    assertThat(
            client
                .sendWithRetries(
                    "GET",
                    "/v1/rollups/seller_daily_revenue?seller_id=0&day=2027-01-05&group_by=currency&"
                        + readOption,
                    "")
                .getRows())
        .isEqualTo(formatJson("[['USD',%d,%d,0,%d]]", dayOrders.size(), cents, cents));
    String[] option = readOption.split("=", 2);
    String sql =
        "SELECT COUNT(*), SUM(amount_cents) FROM orders WHERE seller_id = 0"
            + " AND order_time >= '%s' AND order_time < '%s'".formatted(DAY, NEXT_DAY);
    String value = option[0].equals("tag") ? '"' + option[1] + '"' : option[1];
    assertThat(
            client
                .sendWithRetries(
                    "POST",
                    "/v1/sql",
                    "{\"query\":\"%s\",\"%s\":%s}".formatted(sql, option[0], value))
                .getRows())
        .isEqualTo("[[%d,%d]]".formatted(dayOrders.size(), cents));
  }

  private static void checkVerify(Cluster cluster, IcebergScan iceberg) {
    Launcher.Result clean = cluster.runVerify();
    assertThat(clean.exitCode()).as(clean.getOutput()).isZero();
    assertThat(clean.standardError()).contains("orders: comparing the Iceberg table");

    Path dataDirectory = iceberg.tableDirectory().resolve("data");
    List<Path> files = Directories.listFiles(dataDirectory);
    try {
      byte[] content = Files.readAllBytes(files.getFirst());
      for (Path file : files) {
        Files.write(file, content);
      }
      Launcher.Result corrupt = cluster.runVerify();
      assertThat(corrupt.standardOutput()).contains("iceberg-current/orders", "MISMATCH");

      // The remedy: the files are written again.
      for (Path file : files) {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new AssertionError(e);
    }
    waitUntil("verify finds the files equal", () -> cluster.runVerify().exitCode() == 0);
  }

  @Test
  void erasureRemovesAValueFromAllCurrentRowsAndKeepsTheTagsViews(@TempDir Path directory)
      throws IOException {
    Path schemaFile =
        Files.writeString(
            directory.resolve("schema.sql"),
            """
            CREATE TABLE notes (
              id BIGINT PRIMARY KEY, version BIGINT NOT NULL, seller_id BIGINT NOT NULL, due DATE,
              price DECIMAL(6,2), tag VARCHAR
            ) WITH (version_column = 'version', time_column = 'due', sort_columns = 'seller_id');
            CREATE MATERIALIZED VIEW totals AS SELECT seller_id, SUM(price) AS price FROM notes GROUP BY 1;
            """);
    try (Cluster cluster = configureCluster().setSchema(schemaFile).addNodes(1).startCluster()) {
      ApiClient client = cluster.getClient(0);
      IcebergScan iceberg = openIceberg(cluster, "notes");
      commitNotes(
          client,
          """
          {'id':1,'version':1,'seller_id':7,'due':'1969-12-31','price':1.25,'tag':'secret-value'}
          {'id':2,'version':1,'seller_id':7,'price':-2.50,'tag':'nörd'}
          """);
      client.sendWithRetries("PUT", "/v1/tags/before", "{}").requireStatus(201);
      Path changeFile =
          Files.writeString(
              directory.resolve("add.sql"),
              "ALTER TABLE notes ADD COLUMN extra INT DEFAULT 9; ALTER TABLE notes RENAME price TO"
                  + " cost");
      Launcher.Result change =
          Launcher.runCommand("schema", "--url", client.getUrl(), "--apply", changeFile);
      assertThat(change.exitCode()).as(change.getOutput()).isZero();
      assertThat(change.getOutput()).contains("notes").doesNotContain("$days");
      waitUntilReadable(client, "notes?extra=9");
      iceberg.waitUntilPublished(
          commitNotes(client, "{'id':3,'version':1,'seller_id':8,'due':'2027-01-05','extra':4}\n"));
      iceberg.waitForMetadata(
          "the added column", metadata -> metadata.toString().contains("extra"));
      assertThat(iceberg.listColumnNames("before"))
          .containsExactly("id", "version", "seller_id", "due", "price", "tag");
      assertThat(iceberg.readLines("before", "id,due,price,tag", "true"))
          .containsExactlyInAnyOrder("1,1969-12-31,1.25,secret-value", "2,None,-2.50,nörd");
      assertThat(client.queryRollup("notes?tag=before&tag.eq=secret-value").getRows())
          .isEqualTo(formatJson("[[1,1,7,'1969-12-31',1.25,'secret-value']]"));

      Launcher.Result erase =
          Launcher.runCommand(
              "erase",
              "--lake=" + cluster.getLakeDirectory(),
              "--url=" + client.getUrl(),
              "--table=notes",
              "--where=id=1",
              "--columns=tag");

      assertThat(erase.exitCode()).as(erase.getOutput()).isZero();
      assertThat(ValueSearch.listFilesWithText(cluster.getLakeDirectory(), "secret-value"))
          .isEmpty();
      assertThat(iceberg.readLines("main", "id,cost,tag,extra", "true"))
          .containsExactlyInAnyOrder("1,1.25,None,9", "2,-2.50,nörd,9", "3,None,None,4");
      assertThat(client.queryRollup("notes?seller_id=7&group_by=id,tag").getRows())
          .isEqualTo(formatJson("[[1,null],[2,'nörd']]"));
      assertThat(client.sendWithRetries("GET", "/v1/rollups/notes?tag=before", "").getRows())
          .isEqualTo(formatJson("[[1,1,7,'1969-12-31',1.25,null],[2,1,7,null,-2.50,'nörd']]"));
      iceberg.waitForMetadata("the tag", metadata -> metadata.path("refs").has("before"));
      assertThat(iceberg.readLines("before", "id,due,price,tag", "true"))
          .containsExactlyInAnyOrder("1,1969-12-31,1.25,None", "2,None,-2.50,nörd");
      Launcher.Result verify = cluster.runVerify("--tag=before");
      assertThat(verify.exitCode()).as(verify.getOutput()).isZero();
      cluster.killAllNodes();
      Directories.deleteDirectory(cluster.getNode(0).getDataDirectory());
      cluster.startAllNodes();
      assertThat(client.sendWithRetries("GET", "/v1/rollups/totals?tag=before", "").getRows())
          .isEqualTo("[[7,-1.25]]");
      iceberg.waitUntilPublished(commitNotes(client, "{'id':4,'version':1,'seller_id':8}\n"));
      assertThat(iceberg.readLines("before", "id", "true")).hasSize(2);
      assertThat(ValueSearch.listFilesWithText(cluster.getLakeDirectory(), "nörd")).isNotEmpty();

      String erasure = formatJson("{'table':'notes','columns':['tag'],'keys':[['2']]}");
      client.sendWithRetries("POST", "/v1/erasure", erasure).requireStatus(200);
      waitUntil(
          "the erasure is complete",
          () -> client.getPath("/v1/erasure").body().contains("complete"));
      assertThat(ValueSearch.listFilesWithText(cluster.getLakeDirectory(), "nörd")).isEmpty();
      iceberg.waitForMetadata("the tag", metadata -> metadata.path("refs").has("before"));
      assertThat(iceberg.readLines("before", "tag", "true")).containsExactly("None", "None");

      changeSchema(client, "ALTER TABLE notes RESET (time_column, sort_columns)");
      client.queryRollup("notes").requireStatus(404);
      waitUntil(
          "the Iceberg table is deleted",
          () -> Directories.listFiles(iceberg.tableDirectory()).isEmpty());
    }
  }

  @Test
  void sellerReadsOnlyItsRowsOfAGrantedTable(@TempDir Path directory) throws IOException {
    Path secretFile = Files.writeString(directory.resolve("secret"), "0123456789abcdef".repeat(4));
    try (Cluster cluster = configureCluster().setSecretFile(secretFile).addNodes(1).startCluster();
        ApiClient admin =
            new ApiClient(cluster.getClient(0).getUrl(), createToken(secretFile, "--role=admin"));
        ApiClient seller = new ApiClient(admin.getUrl(), createSellerToken(secretFile, 3))) {
      changeSchema(admin, ENABLE_DDL);
      long snapshotId = model.commitEvents(admin, 500);
      waitUntilReadable(admin, "orders?limit=1");
      seller.queryRollup("orders").requireStatus(404);

      changeSchema(admin, "GRANT SELECT ON orders TO seller");

      List<Order> ownOrders = model.listOrders().stream().filter(o -> o.sellerId() == 3).toList();
      assertThat(readLines(seller, "orders?min_snapshot=" + snapshotId))
          .isNotEmpty()
          .isEqualTo(formatLines(ownOrders.stream()));
      assertThat(
              seller
                  .sendWithRetries("POST", "/v1/sql", "{\"query\":\"SELECT COUNT(*) FROM orders\"}")
                  .getRows())
          .isEqualTo("[[%d]]".formatted(ownOrders.size()));
      seller.queryRollup("orders?seller_id=2").requireStatus(403);
      seller.queryRollup("orders$days").requireStatus(404);
    }
  }

  private static Cluster.Builder configureCluster() {
    return Cluster.builder("rows")
        .setRetention(Duration.ofSeconds(3))
        .addInitArguments("--shards", 4, "--buckets", 2, "--replaced-file-grace", "5s")
        .addJavaOptions(List.of("-Dsnaproll.maintenance.interval=0.3s"));
  }

  private static IcebergScan openIceberg(Cluster cluster, String tableName) {
    return new IcebergScan(cluster.getLakeDirectory().resolve("iceberg-current/" + tableName));
  }

  private static long commitNotes(ApiClient client, String lines) {
    return client.postEvents("/v1/tables/notes/events", lines.replace('\'', '"')).getSnapshotId();
  }

  private static void waitUntilReadable(ApiClient client, String query) {
    waitUntil(query + " is answered", () -> client.queryRollup(query).status() == 200);
  }

  private static boolean isInDay(Order order) {
    return !order.time().isBefore(DAY) && order.time().isBefore(NEXT_DAY);
  }

  private static List<String> formatLines(Stream<Order> orders) {
    return orders.map(Order::formatLine).toList();
  }

  private static List<String> readLines(ApiClient client, String query) {
    Response answer = client.sendWithRetries("GET", "/v1/rollups/" + query, "").requireStatus(200);
    JsonNode body = answer.parseJson();
    List<String> names = body.path("columns").valueStream().map(JsonNode::asString).toList();
    return body.path("rows")
        .valueStream()
        .map(
            row ->
                Stream.of(COLUMNS.split(","))
                    .map(name -> row.get(names.indexOf(name)).asString())
                    .collect(Collectors.joining(",")))
        .toList();
  }
}
