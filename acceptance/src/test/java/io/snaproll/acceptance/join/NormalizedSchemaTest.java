package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.join.Shop.createColumn;
import static io.snaproll.acceptance.join.Shop.createForeignKey;
import static io.snaproll.acceptance.join.Shop.createKey;
import static io.snaproll.acceptance.join.Shop.createTable;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.join.Table.Column;
import io.snaproll.acceptance.join.View.Query;
import io.snaproll.acceptance.workload.FaultInjector;
import io.snaproll.acceptance.workload.FaultInjector.Kind;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The views of {@code examples/normalized.sql} equal PostgreSQL while nodes fail under load. */
class NormalizedSchemaTest {
  private static final Path SCHEMA_FILE =
      Launcher.ROOT_DIRECTORY.resolve("examples/normalized.sql");
  private static final Pattern VIEW =
      Pattern.compile("(?s)CREATE MATERIALIZED VIEW (\\w+)\\s+(WITH \\(.*?\\)) AS\\s+(.*?);");
  private static final String EXACT_MEAN = "/*!ROUND(*/AVG(amount_cents/*! + 0e-40*/)/*!, 6)*/";

  private static final Column CURRENCY = createColumn("currency", ColumnType.TEXT, "USD", "EUR");
  private static final Column AMOUNT =
      createValueColumn("amount_cents", ColumnType.BIGINT, 999, i -> i);

  @Test
  void viewsEqualPostgresThroughAKillAPauseAndAWipedDisk() throws IOException, SQLException {
    Map<String, View> viewsByName = readViews();
    assertThat(viewsByName).hasSize(8);
    List<Query> queries = new ArrayList<>(listCoarserQueries());
    viewsByName.values().forEach(view -> queries.add(selectAllGroups(view)));
    View region = Objects.requireNonNull(viewsByName.get("region_daily_revenue"));
    View added = new View("added", region.options(), region.select(), List.of(), List.of());
    List<Table> tables = listTables();
    JoinHistory history = new JoinHistory(tables);
    try (var postgres = ReferenceServer.startServer()) {
      try (Cluster cluster =
          Cluster.builder("normalized")
              .setSchema(SCHEMA_FILE)
              .setRetention(Duration.ofSeconds(3))
              .enableFrequentMaintenance()
              .setReplicas("2")
              .addInitArguments("--shards", 8, "--buckets", 3)
              .addNodes(3)
              .startCluster()) {
        JoinClient client = new JoinClient(cluster, history);
        FaultInjector injector = new FaultInjector(cluster, System.out::println, 1);
        try (ShopLoad load = new ShopLoad(client, tables, queries)) {
          load.waitForProgress();
          client.applyDdl(added.formatDdl());
          injector.injectFault(Kind.KILL, cluster.findLeader().orElseThrow(), 500);
          client.readLatest(selectAllGroups(added));
          injector.injectFault(Kind.PAUSE, cluster.getNode(1), 3_000);
          injector.injectFault(Kind.EMPTY_DISK, cluster.getNode(2), 500);
          load.waitForProgress();
        }
        queries.forEach(client::readLatest);
        client.readLatest(selectAllGroups(added));
        Launcher.Result verification = cluster.runVerify();
        assertThat(verification.exitCode()).as("%s", verification).isZero();
        assertThat(viewsByName.keySet())
            .allMatch(name -> verification.getOutput().contains(name + ": comparing"));
        cluster.requireRunning();
      }
      JoinHistory.Counts counts = history.assertAnswers(postgres);
      System.out.println(counts);
      assertThat(counts.nonEmptyAnswerCount()).isEqualTo(counts.answerCount());
    }
  }

  private static Map<String, View> readViews() throws IOException {
    Map<String, View> viewsByName = new LinkedHashMap<>();
    for (MatchResult match : VIEW.matcher(Files.readString(SCHEMA_FILE)).results().toList()) {
      String select = match.group(3).replace("AVG(amount_cents)", EXACT_MEAN);
      for (View parent : viewsByName.values()) {
        select = select.contains(parent.name()) ? parent.addDefinition(select) : select;
      }
      viewsByName.put(
          match.group(1), new View(match.group(1), match.group(2), select, List.of(), List.of()));
    }
    return viewsByName;
  }

  private static Query selectAllGroups(View view) {
    return new Query(view.name() + "?limit=10000", view.select());
  }

  private static List<Query> listCoarserQueries() {
    return List.of(
        new Query(
            "seller_daily_buyers?group_by=seller_id&day.gte=2027-01-02&day.lte=2027-01-04",
            """
            SELECT seller_id, COUNT(DISTINCT buyer_id) FROM orders WHERE status <> 'cancelled'
            AND order_time >= '2027-01-02' AND order_time < '2027-01-05' GROUP BY 1
            """),
        new Query(
            "seller_daily_order_values?group_by=currency",
            "SELECT currency, %s, MAX(amount_cents) FROM orders WHERE status <> 'cancelled' GROUP BY 1"
                .formatted(EXACT_MEAN)));
  }

  private static List<Table> listTables() {
    Table sellers =
        createTable(
            "sellers",
            createKey("seller_id", ColumnType.BIGINT, 12, i -> i),
            List.of(),
            createColumn("region", ColumnType.TEXT, "east", "west", "north"),
            createColumn("tier", ColumnType.TEXT, "basic", "plus"));
    Table products =
        createTable(
            "products",
            createKey("product_id", ColumnType.BIGINT, 8, i -> i),
            List.of(),
            createColumn("category", ColumnType.TEXT, "books", "toys", "tools"));
    Column day =
        createValueColumn(
            "day", ColumnType.DATE, 5, i -> LocalDate.of(2027, 1, 1).plusDays(i).toString());
    Table rates =
        createTable(
            "fx_rates",
            combineKeys(CURRENCY, day),
            List.of(),
            createValueColumn(
                "usd_rate", ColumnType.RATE, 9, i -> BigDecimal.valueOf(i * 250_001, 6)));
    Table orders =
        createTable(
            "orders",
            createKey("order_id", ColumnType.TEXT, 600, i -> "order-" + i),
            List.of(createForeignKey(sellers)),
            createValueColumn("buyer_id", ColumnType.BIGINT, 40, i -> i),
            createTimeColumn("order_time"),
            CURRENCY,
            createColumn("status", ColumnType.TEXT, "paid", "shipped", "paid", "cancelled"),
            AMOUNT);
    Table items =
        createTable(
            "order_items",
            combineKeys(
                createValueColumn("order_id", ColumnType.TEXT, 600, i -> "order-" + i),
                createValueColumn("line_number", ColumnType.INTEGER, 2, i -> i)),
            List.of(createForeignKey(products)),
            createValueColumn("quantity", ColumnType.INTEGER, 5, i -> i),
            AMOUNT);
    Table refunds =
        createTable(
            "refunds",
            createKey("refund_id", ColumnType.TEXT, 400, i -> "refund-" + i),
            List.of(createForeignKey(orders)),
            createTimeColumn("refund_time"),
            new Column("reason", ColumnType.TEXT, true, List.of("damaged", "late")),
            AMOUNT);
    return List.of(sellers, products, rates, orders, items, refunds);
  }

  /** The last day has no exchange rate. */
  private static Column createTimeColumn(String name) {
    Instant start = Instant.parse("2027-01-01T00:00:00Z");
    return createValueColumn(
        name, ColumnType.TIMESTAMPTZ, 48, i -> start.plusSeconds(i * 10_800).toString());
  }

  private static Column createValueColumn(
      String name, ColumnType type, int valueCount, LongFunction<Object> valuesByIndex) {
    return createColumn(
        name, type, LongStream.range(0, valueCount).mapToObj(valuesByIndex).toArray());
  }

  private static Table.Key combineKeys(Column first, Column second) {
    return new Table.Key(
        List.of(first, second), Lists.cartesianProduct(first.values(), second.values()));
  }
}
