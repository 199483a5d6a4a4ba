package io.snaproll.api.postgres;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.commit;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.snaproll.access.Caller;
import io.snaproll.access.TlsContext;
import io.snaproll.access.TokenAuthenticator;
import io.snaproll.api.http.ApiRouter;
import io.snaproll.api.http.HttpServer;
import io.snaproll.api.http.NodeMetrics;
import io.snaproll.api.http.RawHttpClient;
import io.snaproll.cluster.Cluster;
import io.snaproll.common.Json;
import io.snaproll.lake.Command;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.node.TestNode;
import io.snaproll.node.process.PostgresListener;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.sql.SqlService;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.TreeMap;

/** A node in this process with seeded sales, an HTTP port, and any number of PostgreSQL ports. */
final class SqlNode implements AutoCloseable {
  static final String TABLE_COLUMNS =
      """
      id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL, seller_id BIGINT NOT NULL,
      day DATE NOT NULL, ship_time TIMESTAMPTZ, currency VARCHAR NOT NULL, note VARCHAR,
      tier DECIMAL(4,1), gift BOOLEAN, size SMALLINT NOT NULL, cents BIGINT NOT NULL,
      refund BIGINT NOT NULL, weight DECIMAL(10,3)\
      """;
  static final Map<String, String> SELECTS_BY_VIEW =
      Map.of(
          "revenue",
          """
          SELECT seller_id, day, currency, COUNT(*) AS sale_count, SUM(cents) AS gross_cents,
          SUM(refund) AS refund_cents FROM sales GROUP BY 1, 2, 3\
          """,
          "shipments",
          """
          SELECT seller_id, ship_time, currency, note, tier, gift, size, COUNT(*) AS sale_count,
          SUM(cents) AS gross_cents, SUM(weight) AS weight FROM sales GROUP BY 1, 2, 3, 4, 5, 6, 7\
          """);

  /** Each has a meaning in a URL, in SQL or in an array, or sorts differently in UTF-16. */
  static final List<String> NOTES =
      List.of(
          "",
          "a,b",
          "a&seller_id=2",
          "it's",
          "50%25 +",
          "q\"\\{}",
          "NULL",
          "\uFFFD",
          "\uD83D\uDE00");

  static final LocalDate FIRST_DAY = LocalDate.of(2027, 1, 25);

  final TestNode node;
  final int httpPort;
  final int port;
  private final ApiRouter router;
  private final HttpServer server;
  private final List<Map<String, Object>> sales = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);

  SqlNode(Path directory, long retentionMillis, int saleCount) throws Exception {
    StringBuilder schema =
        new StringBuilder(
            "CREATE TABLE sales (" + TABLE_COLUMNS + ") WITH (version_column = 'version');");
    new TreeMap<>(SELECTS_BY_VIEW)
        .forEach(
            (name, select) ->
                schema.append(
                    "CREATE MATERIALIZED VIEW %s WITH (unit_column = 'currency') AS %s;"
                        .formatted(name, select)));
    schema.append("GRANT SELECT ON revenue, shipments TO seller");
    node =
        new TestNode(
            directory, SchemaDefinition.capture(schema.toString()), retentionMillis, (_, _) -> {});
    waitUntil(node.getNode()::isReady, TIMEOUT);
    NodeMetrics metrics = new NodeMetrics(node.getNode(), directory, new PrometheusRegistry());
    router = new ApiRouter(node.getNode(), metrics, _ -> Caller.LOCAL);
    server = new HttpServer(router, createAddress(), null, getCluster().environment());
    httpPort = server.getPort();
    port = listen(null, null);
    addSales(saleCount);
  }

  Cluster getCluster() {
    return node.getNode().getCluster();
  }

  List<Map<String, Object>> getSales() {
    return sales;
  }

  int listen(TokenAuthenticator tokens, TlsContext tls) throws IOException {
    return PostgresListener.start(
        server,
        router.getSqlService(),
        router.getRequestMetrics(),
        createAddress(),
        tokens,
        tls,
        PostgresListener.TIMEOUT);
  }

  int listenWithLimits(MemoryAccount memory, Duration timeout) throws IOException {
    return listenWithService(
        new SqlService(getCluster(), node.getNode()::getServe, null, memory, Long.MAX_VALUE),
        timeout);
  }

  /** Returns a service for which every view is large, and so is read shard by shard. */
  SqlService createShardedService() {
    return new SqlService(getCluster(), node.getNode()::getServe, null, getCluster().memory(), 0);
  }

  int listenWithService(SqlService sql, Duration timeout) throws IOException {
    return PostgresListener.start(
        server, sql, router.getRequestMetrics(), createAddress(), null, null, timeout);
  }

  /** {@code parameters} are those of a pgJDBC URL. */
  static Connection connect(int port, String parameters) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/snaproll?user=u&socketTimeout=60&%s"
            .formatted(port, parameters));
  }

  Connection connect() throws SQLException {
    return connect(port, "");
  }

  /** Returns the rows, with numbers in their shortest form and times as instants. */
  static List<String> query(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (var statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < parameters.length; i++) {
        statement.setObject(i + 1, parameters[i]);
      }
      return statement.execute() ? readRows(statement.getResultSet()) : List.of();
    }
  }

  static List<String> readRows(ResultSet results, String... columnNames) throws SQLException {
    List<String> rows = new ArrayList<>();
    while (results.next()) {
      StringJoiner row = new StringJoiner("|");
      int count =
          columnNames.length > 0 ? columnNames.length : results.getMetaData().getColumnCount();
      for (int i = 0; i < count; i++) {
        row.add(
            formatValue(
                columnNames.length > 0
                    ? results.getObject(columnNames[i])
                    : results.getObject(i + 1)));
      }
      rows.add(row.toString());
    }
    return rows;
  }

  /** Returns a SELECT that keeps an engine busy for {@code durationSeconds} on any machine. */
  static String formatSlowQuery(int durationSeconds) {
    return """
    WITH RECURSIVE steps(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM steps
      WHERE clock_timestamp() < statement_timestamp() + INTERVAL '%d seconds'
      AND md5(repeat(n::text, 50000)) <> '')
    SELECT COUNT(*) > 0 FROM steps\
    """
        .formatted(durationSeconds);
  }

  static void assertRefused(Connection connection, String sql, String sqlState, String fragment) {
    assertThatThrownBy(() -> query(connection, sql), sql.replace("%", "%%"))
        .hasMessageContaining(fragment)
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).as(sql).isEqualTo(sqlState));
  }

  /** Commits random sales, and returns their snapshot once it is visible. */
  long addSales(int count) throws Exception {
    return addSales(count, NOTES);
  }

  long addSales(int count, List<String> notes) throws Exception {
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < count; i++) {
      sales.add(generateSale(notes));
      lines.append(Json.MAPPER.writeValueAsString(sales.getLast())).append('\n');
    }
    long snapshotId = node.commitLines(lines.toString());
    node.waitUntilVisible(snapshotId);
    return snapshotId;
  }

  /** Commits JSON lines over HTTP, and returns their snapshot once it is visible. */
  long commitEvents(String table, String lines) throws Exception {
    try (RawHttpClient client = new RawHttpClient(httpPort)) {
      client.send(RawHttpClient.formatPost("/v1/tables/" + table + "/events", lines));
      long snapshotId =
          Json.MAPPER.readTree(client.readResponse().body()).required("snapshot_id").asLong();
      node.waitUntilVisible(snapshotId);
      return snapshotId;
    }
  }

  /** Applies {@code ddl}, and waits for its backfills. */
  void changeSchema(String ddl) throws Exception {
    Schema base = getCluster().lake().schema();
    commit(getCluster(), Command.ChangeSchema.create(base, SchemaDefinition.capture(base, ddl), 3));
    SchemaCatalog catalog = getCluster().lake().catalog();
    waitUntil(() -> catalog.getVersions().listActiveBackfills().isEmpty(), TIMEOUT);
  }

  @Override
  public void close() {
    server.close();
    node.close();
  }

  private Map<String, Object> generateSale(List<String> notes) {
    Map<String, Object> sale = new LinkedHashMap<>();
    sale.put("id", sales.size());
    sale.put("version", 1);
    sale.put("seller_id", random.nextInt(6));
    sale.put("day", FIRST_DAY.plusDays(random.nextInt(12)).toString());
    sale.put(
        "ship_time",
        nullify(FIRST_DAY.plusDays(random.nextInt(3)) + "T0" + 6 * random.nextInt(2) + ":00:00Z"));
    sale.put("currency", List.of("EUR", "JPY", "USD").get(random.nextInt(3)));
    sale.put("note", nullify(notes.get(random.nextInt(notes.size()))));
    sale.put("tier", nullify(BigDecimal.valueOf(5L * random.nextInt(-1, 4), 1).toString()));
    sale.put("gift", nullify(random.nextBoolean()));
    sale.put("size", random.nextInt(-1, 2));
    sale.put(
        "cents",
        random.nextInt(30) == 0
            ? random.nextLong(Long.MIN_VALUE / 2, Long.MAX_VALUE)
            : 500L * random.nextInt(-5, 40));
    sale.put("refund", random.nextInt(300));
    sale.put("weight", nullify(BigDecimal.valueOf(random.nextInt(-50, 20_000), 3).toString()));
    return sale;
  }

  private Object nullify(Object value) {
    return random.nextInt(4) == 0 ? null : value;
  }

  private static String formatValue(Object value) {
    return switch (value) {
      case null -> "null";
      case Number number -> new BigDecimal(number.toString()).stripTrailingZeros().toPlainString();
      case Timestamp time -> time.toInstant().toString();
      case OffsetDateTime time -> time.toInstant().toString();
      default -> value.toString();
    };
  }

  private static InetSocketAddress createAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }
}
