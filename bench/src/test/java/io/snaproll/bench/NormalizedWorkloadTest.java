package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.bench.NormalizedRows.Order;
import io.snaproll.bench.RowEvent.Table;
import java.io.PrintWriter;
import java.io.Writer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class NormalizedWorkloadTest {
  private static final LocalDate TODAY = LocalDate.of(2027, 1, 5);
  private static final int DRAW_COUNT = 306_000;
  private static final Map<String, String> KEYS_BY_TABLE =
      Map.of(
          "sellers", "seller_id",
          "products", "product_id",
          "fx_rates", "currency, day",
          "orders", "order_id",
          "order_items", "order_id, line_number",
          "refunds", "refund_id");

  private final Marketplace marketplace = new Marketplace(1, 40, 45, TODAY);
  private final NormalizedRows rows = new NormalizedRows(2, marketplace, 300, 2000);
  private final AtomicLong clockNanos = new AtomicLong();
  private final NormalizedGenerator generator =
      new NormalizedGenerator(rows, new SplittableRandom(3), clockNanos::get);

  @Test
  void eventsHaveTheirSharesAndAnOrderSharesARequestWithItsItems() {
    generator.generateHistoryEvents(rows.countDimensionRows());
    Set<Long> sentEvents = new HashSet<>();
    Map<Integer, Integer> highestVersions = new HashMap<>();
    Map<String, Integer> counts = new HashMap<>();
    for (int requestIndex = 0; requestIndex < DRAW_COUNT / 1000; requestIndex++) {
      clockNanos.set(requestIndex / 51 * 1_000_000_000L);
      long[] request = generator.generateLiveEvents(1000);
      for (long event : request) {
        int orderIndex = RowEvent.findOrderIndex(event);
        int version = RowEvent.getVersion(event);
        int highestVersion = highestVersions.merge(orderIndex, version, Math::max);
        String kind = version < highestVersion ? "late" : version > 1 ? "amendment" : "new";
        kind = orderIndex < 0 ? RowEvent.getTable(event).name() : kind;
        kind = sentEvents.add(event) ? kind : "duplicate";
        counts.merge(kind, 1, Integer::sum);
        if (kind.equals("new") && RowEvent.getTable(event) == Table.ORDERS) {
          long lastItem = RowEvent.packItem(orderIndex, rows.countItems(orderIndex), 1);
          assertThat(Arrays.stream(request).anyMatch(other -> other == lastItem)).isTrue();
        }
      }
    }
    assertThat(counts.values().stream().mapToInt(Integer::intValue).sum())
        .isBetween(DRAW_COUNT, DRAW_COUNT + 3);
    assertThat(counts).containsEntry("SELLERS", 6).containsEntry("PRODUCTS", 60);
    Map.of("new", 88, "amendment", 12, "duplicate", 1, "late", 1)
        .forEach((kind, weight) -> assertShare(counts.get(kind), weight / 1.02));
  }

  @Test
  void threeOrdersInTenRepeatABuyerOfTheirSeller() {
    Set<List<Integer>> pairs = new HashSet<>();
    for (int orderIndex = 0; orderIndex < DRAW_COUNT; orderIndex++) {
      Order order = rows.computeOrder(orderIndex, 1);
      pairs.add(List.of(order.sellerId(), order.buyerId()));
    }
    assertShare(DRAW_COUNT - pairs.size(), 30);
  }

  @Test
  void tilesHaveTheirShares() {
    SplittableRandom random = new SplittableRandom(1);
    TileDistribution mix = new NormalizedTileMix(View.ALL);
    Map<View, Integer> counts = new HashMap<>();
    for (int index = 0; index < DRAW_COUNT; index++) {
      counts.merge(mix.drawTile(marketplace, random, 1).type().view, 1, Integer::sum);
    }
    double[] percentByView = {70, 3.75, 3.75, 3.75, 3.75, 10, 2.5, 2.5};
    View.ALL.forEach(view -> assertShare(counts.get(view), percentByView[View.ALL.indexOf(view)]));
  }

  @Test
  void aSubsetOfViewsKeepsOnlyTheirStatementsAndTiles() {
    List<View> views = List.of(View.SELLER_DAILY_USD);
    Dataset dataset =
        Dataset.createNormalized(marketplace, 300, 10, views, new SplittableRandom(1));
    assertThat(dataset.schema().lines().filter(line -> line.matches("CREATE MAT.*|GRANT.*")))
        .containsExactly(
            "CREATE MATERIALIZED VIEW seller_daily_usd",
            "GRANT SELECT ON seller_daily_usd TO seller;");
    assertThat(dataset.tiles().listTypes()).containsExactly(TileType.USD_SERIES);
  }

  /** The requests reach the model in a random order, so items and refunds precede their orders. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void modelEqualsTheViewsOfTheSchemaInPostgres() throws Exception {
    assumeTrue(PostgresProcess.isInstalled(), "PostgreSQL 18 is not on the PATH");
    List<long[]> requests = new ArrayList<>();
    requests.add(generator.generateHistoryEvents(rows.countDimensionRows()));
    for (int index = 0; index < 100; index++) {
      clockNanos.addAndGet(500_000_000);
      requests.add(generator.generateLiveEvents(120));
    }
    Collections.shuffle(requests, new Random(4));
    NormalizedModel model = new NormalizedModel(rows, View.ALL);
    requests.forEach(model::applyEvents);
    long[] events = requests.stream().flatMapToLong(Arrays::stream).toArray();

    try (ProcessGroup processes = new ProcessGroup(new RunMonitor());
        Connection connection = startPostgres(processes)) {
      loadEvents(connection, new String(new NormalizedEncoder(rows).encodeEvents(events), UTF_8));
      String report =
          FinalStateCheck.compareViews(
              slice -> exportView(connection, slice.view()),
              model,
              marketplace.getSellerCount(),
              0);
      assertThat(report).containsPattern("all [1-9],[0-9]{3} groups");
    }
  }

  private static Connection startPostgres(ProcessGroup processes) throws Exception {
    var options = new BenchCluster.Options();
    options.firstPort = ReferenceServerTest.findFreePort();
    options.coresPerNode = 9999;
    var postgres = PostgresProcess.start(options, processes, new PrintWriter(Writer.nullWriter()));
    try (PostgresClient client = new PostgresClient(postgres.url(), 1)) {
      processes.monitor.requireWithin(Duration.ofMinutes(1), "PostgreSQL starts", client::isReady);
    }
    return DriverManager.getConnection(
        "jdbc:postgresql://" + postgres.url().getAuthority() + "/", PostgresProcess.USER, "");
  }

  private static void loadEvents(Connection connection, String jsonLines) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          Dataset.readNormalizedSchema().replaceAll("WITH \\(.*\\)|MATERIALIZED|GRANT .*", ""));
    }
    for (var table : KEYS_BY_TABLE.entrySet()) {
      String insert =
          """
          INSERT INTO %1$s SELECT (jsonb_populate_record(NULL::%1$s, event)).* FROM (
            SELECT DISTINCT ON (%2$s) event
            FROM jsonb_array_elements(?::jsonb) event, jsonb_populate_record(NULL::%1$s, event)
            WHERE event ->> '_table' = '%1$s' ORDER BY %2$s, version DESC)
          WHERE event -> '_deleted' IS NULL
          """
              .formatted(table.getKey(), table.getValue());
      try (PreparedStatement statement = connection.prepareStatement(insert)) {
        statement.setString(1, jsonLines.lines().collect(joining(",", "[", "]")));
        assertThat(statement.executeUpdate()).isPositive();
      }
    }
  }

  private static List<String> exportView(Connection connection, ViewModel view) {
    String header = String.join(",", view.getColumnNames(view.getDimensions()));
    String query =
        "SELECT array_to_string(ARRAY[%s::text], ',', '') FROM %s ORDER BY %s"
            .formatted(
                header.replace(",", "::text,").replace("mean_cents", "round(mean_cents, 6)"),
                view.getName(),
                header);
    List<String> lines = new ArrayList<>(List.of(header));
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(query)) {
      while (result.next()) {
        lines.add(result.getString(1));
      }
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
    return lines;
  }

  private static void assertShare(int count, double expectedPercent) {
    assertThat(100.0 * count / DRAW_COUNT).isCloseTo(expectedPercent, withinPercentage(4));
  }
}
