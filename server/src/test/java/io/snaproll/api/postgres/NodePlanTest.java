package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.assertRefused;
import static io.snaproll.api.postgres.SqlNode.query;
import static io.snaproll.api.postgres.SqlNode.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.node.process.PostgresListener;
import io.snaproll.sql.SqlService;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the statements that run in the node with PostgreSQL, whole and shard by shard. */
class NodePlanTest {
  private static final long SEED = Long.getLong("snaproll.sql.seed", 1);
  private static final int QUERY_COUNT = Integer.getInteger("snaproll.sql.queries", 120);
  private static final int EXECUTION_COUNT = 3;
  private static final List<String> ZONES = List.of("UTC", "Asia/Kathmandu", "America/New_York");

  @TempDir private static Path lakeDirectory;
  @TempDir private static Path postgresDirectory;
  private static SqlNode node;
  private static ReferencePostgres postgres;
  private static SqlService shardedService;
  private static int shardedPort;

  @BeforeAll
  static void startServers() throws Exception {
    assumeTrue(ReferencePostgres.isInstalled(), "PostgreSQL 18 is not first on the PATH");
    node = new SqlNode(lakeDirectory.resolve("lake"), 60_000, 500);
    node.changeSchema(
        "CREATE VIEW numbers AS %s; CREATE VIEW daily AS %s"
            .formatted(
                SqlNode.SELECTS_BY_VIEW.get("shipments"), SqlNode.SELECTS_BY_VIEW.get("revenue")));
    shardedService = node.createShardedService();
    shardedPort = node.listenWithService(shardedService, PostgresListener.TIMEOUT);
    postgres = new ReferencePostgres(postgresDirectory);
    try (Connection reference = postgres.connect("")) {
      ReferencePostgres.copyViews(node, reference);
      query(
          reference, "CREATE VIEW numbers AS TABLE shipments; CREATE VIEW daily AS TABLE revenue");
    }
  }

  @AfterAll
  static void stopServers() throws Exception {
    if (postgres != null) {
      postgres.stopServer();
      node.close();
    }
  }

  /** Each statement runs with several sets of parameters, which meet the plan of the first. */
  @ParameterizedTest
  @ValueSource(strings = {"scalars", "aggregates", "windows", "relations"})
  void answersWhatPostgresAnswers(String rule) throws IOException {
    SplittableRandom random = new SplittableRandom(SEED);
    List<String> differences = new ArrayList<>();
    int answeredCount = 0;
    long firstRunCount = shardedService.getEngineRunCount();
    try (RawPostgresClient whole = RawPostgresClient.logIn(node.port);
        RawPostgresClient sharded = RawPostgresClient.logIn(shardedPort);
        RawPostgresClient reference = RawPostgresClient.logIn(postgres.port)) {
      for (int i = 0; i < QUERY_COUNT; i++) {
        RandomStatement statement = new RandomStatement(random, rule);
        String zone = ZONES.get(random.nextInt(ZONES.size()));
        for (RawPostgresClient client : List.of(whole, sharded, reference)) {
          client.queryText("SET TimeZone = '" + zone + "'");
        }
        for (int run = 0; run < (statement.parameters.isEmpty() ? 1 : EXECUTION_COUNT); run++) {
          statement.drawParameters();
          List<String> expected = readLines(reference, statement);
          if (expected.getFirst().startsWith(RawPostgresClient.ERROR_PREFIX)) {
            continue;
          }
          answeredCount++;
          for (RawPostgresClient client : List.of(whole, sharded)) {
            List<String> actual = readLines(client, statement);
            if (!actual.equals(expected)) {
              differences.add(describeDifference(statement, zone, expected, actual));
            }
          }
        }
      }
    }
    assertThat(differences).as("seed=%d differences=%d", SEED, differences.size()).isEmpty();
    assertThat(answeredCount).isGreaterThan(QUERY_COUNT);
    assertThat(shardedService.getEngineRunCount() - firstRunCount)
        .as("runs in the engine, of %d", answeredCount)
        .isLessThan(answeredCount / 5);
  }

  @Test
  void checksUnitsForTheParametersOfEachExecution() throws SQLException {
    try (Connection connection = SqlNode.connect(node.port, "prepareThreshold=1")) {
      for (String sql :
          List.of(
              "SELECT SUM(gross_cents), COUNT(*) FROM revenue WHERE currency = ? OR currency = ?",
              "SELECT a.gross_cents + b.gross_cents FROM revenue a JOIN revenue b USING (seller_id,"
                  + " day) WHERE a.currency = ? AND b.currency = ?",
              "SELECT gross_cents + convert_unit(refund_cents, 2, ?) FROM revenue WHERE currency ="
                  + " ?",
              "SELECT SUM(a.gross_cents + b.gross_cents) FROM revenue a JOIN shipments b ON b.note"
                  + " = b.currency WHERE a.currency = ? AND b.note = ?")) {
        assertThat(query(connection, sql, "USD", "USD")).as(sql).isNotEmpty();
        assertThatThrownBy(() -> query(connection, sql, "USD", "EUR"), sql)
            .isInstanceOfSatisfying(
                SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("42803"));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT day, AVG(sale_count) FROM daily WHERE seller_id=%d AND day >= '%s' GROUP BY 1",
        "SELECT COUNT(*) FROM daily WHERE seller_id < %d OR day BETWEEN DATE '2027-01-26' AND '%s'",
        "SELECT (seller_id = %1$d), COUNT(*) FROM daily WHERE day < DATE '%2$s' GROUP BY seller_id"
            + " = %1$d",
        "SELECT seller_id = %1$d, COUNT(*) FROM daily WHERE day < '%2$s' GROUP BY seller_id = %1$d",
        "SELECT COUNT(*) FROM daily a, (SELECT day + TIME '08:00' AS day FROM daily) h WHERE"
            + " a.seller_id > %1$d AND a.day >= '%2$sT10:00' AND h.day >= '%2$sT10:00'",
        "SELECT COUNT(*) FROM numbers WHERE seller_id = '%d' AND ship_time > '%s'",
        "SELECT COUNT(*) FROM daily WHERE 1 + seller_id = %d AND day::text > '%s' AND day > 'epoch'"
      })
  void queriesThatDifferInALiteralKeepTheirOwnAnswers(String template) throws IOException {
    try (RawPostgresClient actual = RawPostgresClient.logIn(node.port);
        RawPostgresClient expected = RawPostgresClient.logIn(postgres.port)) {
      actual.queryText("SET TimeZone = 'America/New_York'");
      expected.queryText("SET TimeZone = 'America/New_York'");
      for (long seller : List.of(0L, 1L, 2L, 3L, 1L << 40)) {
        String sql = template.formatted(seller, SqlNode.FIRST_DAY.plusDays(seller % 7));
        assertThat(actual.queryText(sql))
            .as(sql)
            .containsExactlyInAnyOrderElementsOf(expected.queryText(sql));
      }
    }
  }

  @Test
  void theEngineDecidesWhetherAnErrorIsPostgresOwn() throws SQLException {
    try (Connection connection = SqlNode.connect(shardedPort, "")) {
      assertRefused(connection, "SELECT 1 / size FROM numbers WHERE weight > 0", "22012", "zero");
      assertRefused(
          connection, "SELECT CASE WHEN weight < -9 THEN 1 / 0 END FROM numbers", "22012", "zero");
      assertThat(
              query(connection, "SELECT MAX(day + 3000000)::text FROM daily WHERE sale_count > 0"))
          .containsExactly("10240-10-26");
    }
  }

  /** PostgreSQL takes the direction of a step from years of 360 days. */
  @Test
  void theEngineDecidesTheDirectionOfAStepWithBothSigns() throws SQLException {
    String series = "generate_series(TIMESTAMP '2027-01-01', '2027-01-20', '1 year -362 days')";
    try (Connection connection = node.connect()) {
      assertThat(query(connection, "SELECT COUNT(*) FROM " + series)).containsExactly("0");
    }
  }

  /** This fails once the JDK and PostgreSQL have versions of Unicode that differ in a case. */
  @Test
  void mapsTheCaseOfEveryCodePointAsPostgresDoes() throws SQLException {
    String sql = "SELECT upper(t), lower(t) FROM (SELECT ?::text AS t) c";
    try (Connection actual = SqlNode.connect(shardedPort, "");
        Connection expected = postgres.connect("")) {
      long firstRunCount = shardedService.getEngineRunCount();
      for (int start = 1; start < 0x20000; start += 0x4000) {
        int[] codePoints =
            IntStream.range(start, start + 0x4000)
                .filter(point -> Character.getType(point) != Character.SURROGATE)
                .toArray();
        String text = new String(codePoints, 0, codePoints.length);
        assertThat(query(actual, sql, text)).isEqualTo(query(expected, sql, text));
      }
      assertThat(shardedService.getEngineRunCount()).isEqualTo(firstRunCount);
    }
  }

  @Test
  void sendsBinaryValues() throws SQLException {
    String sql =
        "SELECT currency, gift, MAX(ship_time), MIN(size), COUNT(*), AVG(weight),"
            + " percentile_cont(0.3) WITHIN GROUP (ORDER BY size) FROM numbers GROUP BY 1, 2 ORDER"
            + " BY 1, 2";
    try (Connection actual = SqlNode.connect(node.port, "prepareThreshold=-1");
        Connection expected = postgres.connect("prepareThreshold=-1")) {
      assertThat(query(actual, "EXPLAIN " + sql)).contains("Evaluation: node");
      assertThat(query(actual, sql)).isEqualTo(query(expected, sql));
    }
  }

  /** A division by zero shows whether the shard of a seller has been read. */
  @Test
  void aFirstPageDoesNotWaitForTheLastShard() throws SQLException {
    try (Connection connection = SqlNode.connect(shardedPort, "")) {
      List<String> sellers = query(connection, "SELECT seller_id FROM daily");
      String sql =
          "SELECT seller_id + 0 / (seller_id - %s) FROM daily".formatted(sellers.getLast());
      assertRefused(connection, sql, "22012", "zero");
      assertThat(query(connection, sql + " LIMIT 3 OFFSET 2")).isEqualTo(sellers.subList(2, 5));
      try (var statement = connection.prepareStatement(sql)) {
        statement.setMaxRows(5);
        assertThat(readRows(statement.executeQuery())).isEqualTo(sellers.subList(0, 5));
      }
      query(connection, "BEGIN; DECLARE c CURSOR FOR " + sql);
      assertThat(query(connection, "FETCH 5 c")).isEqualTo(sellers.subList(0, 5));
      assertRefused(connection, "FETCH ALL c", "22012", "zero");
    }
  }

  /** Only the engine prints a floating-point number with an exponent. */
  @ParameterizedTest
  @ValueSource(strings = {"prepareThreshold=0", "prepareThreshold=-1"})
  void theEngineAnswersALaterShardThatTheNodeCannot(String mode) throws SQLException {
    try (Connection actual = SqlNode.connect(shardedPort, mode);
        Connection reference = postgres.connect(mode)) {
      List<String> sellers =
          query(actual, "SELECT seller_id FROM daily").stream().distinct().toList();
      String sql =
          "SELECT seller_id, day, (sale_count * CASE WHEN seller_id = %s THEN 1e20 ELSE 1 END)::float8 FROM daily"
              .formatted(sellers.getLast());
      List<String> expected = query(reference, sql);
      long firstRunCount = shardedService.getEngineRunCount();
      actual.setAutoCommit(false);
      try (var statement = actual.prepareStatement(sql)) {
        statement.setFetchSize(2);
        List<String> rows = readRows(statement.executeQuery());
        assertThat(rows).containsExactlyInAnyOrderElementsOf(expected);
        // The engine alone would list the sellers in ascending order.
        assertThat(rows.stream().map(row -> row.substring(0, 1)).distinct().toList())
            .isEqualTo(sellers)
            .isNotEqualTo(sellers.stream().sorted().toList());
      }
      assertThat(shardedService.getEngineRunCount() - firstRunCount).isOne();
      query(actual, "DECLARE c CURSOR FOR " + sql);
      List<String> fetched = new ArrayList<>(query(actual, "FETCH 2 c"));
      fetched.addAll(query(actual, "FETCH ALL c"));
      assertThat(fetched).containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  @Test
  void laterPagesHaveTheSnapshotOfTheFirst(@TempDir Path directory) throws Exception {
    try (SqlNode other = new SqlNode(directory.resolve("lake"), 60_000, 200);
        Connection connection =
            SqlNode.connect(
                other.listenWithService(other.createShardedService(), PostgresListener.TIMEOUT),
                "");
        var statement = connection.prepareStatement("SELECT * FROM revenue")) {
      List<String> expected = readRows(statement.executeQuery());
      connection.setAutoCommit(false);
      statement.setFetchSize(1);
      ResultSet rows = statement.executeQuery();
      query(connection, "DECLARE c CURSOR FOR SELECT * FROM revenue");
      other.addSales(200);
      assertThat(readRows(rows)).isEqualTo(expected);
      assertThat(query(connection, "FETCH ABSOLUTE 70 c")).containsExactly(expected.get(69));
      assertThat(query(connection, "FETCH LAST c")).containsExactly(expected.getLast());
    }
  }

  /** Rows stay in their order if the statement ends with one. */
  private static List<String> readLines(RawPostgresClient client, RandomStatement statement)
      throws IOException {
    List<String> lines =
        client.queryText(statement.sql, statement.parameterOids, statement.parameters);
    if (!statement.sql.matches(".*ORDER BY \\d[^()]*")) {
      lines.subList(1, lines.size()).sort(null);
    }
    return lines;
  }

  private static String describeDifference(
      RandomStatement statement, String zone, List<String> expected, List<String> actual) {
    int index = 0;
    while (index < Math.min(expected.size(), actual.size()) - 1
        && expected.get(index).equals(actual.get(index))) {
      index++;
    }
    return "%s %s in %s%n  line %d of %d: %s%n  actual, of %d: %s%n"
        .formatted(
            statement.sql,
            statement.parameters,
            zone,
            index,
            expected.size(),
            expected.get(index),
            actual.size(),
            actual.get(index));
  }
}
