package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.assertRefused;
import static io.snaproll.api.postgres.SqlNode.query;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.access.AccessRole;
import io.snaproll.access.Caller;
import io.snaproll.access.RowFilter;
import io.snaproll.access.Secrets;
import io.snaproll.access.TestCredentials;
import io.snaproll.access.TokenAuthenticator;
import io.snaproll.access.Tokens;
import io.snaproll.cluster.Cluster;
import io.snaproll.node.process.PostgresListener;
import io.snaproll.schema.RowBatch;
import io.snaproll.sql.SqlService;
import io.snaproll.sql.WritePath;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;

/** INSERT, COPY FROM and schema changes. Each test writes rows of its own {@code batch}. */
class SqlWriteTest {
  private static final String COLUMNS =
      """
      batch INT NOT NULL, id INT NOT NULL, version INT NOT NULL, note TEXT, price DECIMAL(8,2) CHECK (price >= -9),
      day DATE, time TIMESTAMPTZ, flag BOOLEAN, PRIMARY KEY (batch, id)\
      """;

  @TempDir private static Path directory;
  @TempDir private static Path referenceDirectory;
  private static SqlNode node;
  private static ReferencePostgres postgres;
  private static int lastBatch;

  private final int batch = ++lastBatch;

  @BeforeAll
  static void startServers() throws Exception {
    assumeTrue(ReferencePostgres.isInstalled(), "PostgreSQL 18 is not on the PATH");
    node = new SqlNode(directory.resolve("lake"), 60_000, 10);
    postgres = new ReferencePostgres(referenceDirectory);
    String view =
        " AS SELECT batch, id, note, price, day, time, flag, COUNT(*) AS n FROM items GROUP BY 1,"
            + " 2, 3, 4, 5, 6, 7";
    try (Connection connection = node.connect();
        Connection reference = postgres.connect("")) {
      query(connection, "CREATE TABLE items (" + COLUMNS + ") WITH (version_column = 'version')");
      query(connection, "CREATE MATERIALIZED VIEW stored" + view);
      query(reference, "CREATE TABLE items (" + COLUMNS + "); CREATE VIEW stored" + view);
    }
  }

  @AfterAll
  static void stopServers() throws Exception {
    if (postgres != null) {
      postgres.stopServer();
      node.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"prepareThreshold=0", "prepareThreshold=-1", "preferQueryMode=simple"})
  void insertsWhatPostgresInserts(String mode) throws SQLException {
    try (Connection actual = SqlNode.connect(node.port, mode);
        Connection expected = postgres.connect(mode)) {
      for (Connection connection : List.of(actual, expected)) {
        query(connection, "SET TimeZone = 'Asia/Kolkata'");
        for (String rows :
            List.of(
                "VALUES (%d, 1, 1, 'it''s \"\\', 1.5, '2027-01-05', '2027-01-05 10:00', 't')",
                "VALUES (%1$d, 2, 1, '', -2, DATE '2027-01-05' + 1, DATE '2027-01-05', NULL),"
                    + " (%1$d, 3.0, 1, 7, '0.10', DEFAULT, '2027-01-05T01:02:03.000004Z', false)",
                "(ID, version, batch, note) VALUES (4, 1, %d, E'a\\tb' || chr(233))",
                "VALUES (%d, 5, 1, true, 1.25::float8)",
                "VALUES (%d, 6, 1, 'x'::varchar, 1.256::numeric(5,2), '2027-01-05 00:00')",
                "(batch, id, version, time, note) SELECT %d, n, 1, '2027-01-05'::date + n *"
                    + " INTERVAL '1 minute', n > 11 FROM generate_series(10, 13) n")) {
          query(connection, "INSERT INTO public.Items " + rows.formatted(batch));
        }
        for (int id = 20; id < 28; id++) {
          query(
              connection,
              "INSERT INTO items VALUES (?, ?, 1, ?, ?, ?, ?, ?)",
              batch,
              (long) id,
              SqlNode.NOTES.get(id - 20),
              id % 2 == 0 ? new BigDecimal("19.9") : (Object) 19.99,
              LocalDate.of(1999, 12, id),
              OffsetDateTime.parse("2027-01-05T10:00:00.5-03:00"),
              id % 3 == 0);
        }
      }
      assertThat(readStored(actual)).hasSize(18).isEqualTo(readStored(expected));
    }
  }

  @Test
  void convertsEachValueToItsColumnWhateverTheOtherRowsHave() throws SQLException {
    try (Connection actual = node.connect();
        Connection expected = postgres.connect("")) {
      for (Connection connection : List.of(actual, expected)) {
        for (String rows :
            List.of(
                "note) VALUES (%1$d, 1, 1, '007'), (%1$d, 2, 1, length('a'))",
                "note) (VALUES (%1$d, 3, 1, '1.50e1'), (%1$d, 4, 1, (ARRAY[1.5, 2])[1]))",
                "note) VALUES (%1$d, 5, 1, 1), (%1$d, 6, 1, md5('a')), (%1$d, 7, 1, NULL)",
                "price) VALUES (%1$d, 8, 1, 999999.99), (%1$d, 9, 1, 2::float4)",
                "time) VALUES (%1$d, 10, 1, '2027-01-05 10:00+05'), (%1$d, 11, 1, make_date(2027,"
                    + " 1, 1))",
                "note) VALUES (%1$d, 12, 1, 'b'), (%1$d, 13, 1, 'a') ORDER BY 4 LIMIT 1",
                "note) VALUES (%d, 14, 1, INTERVAL '1 day')",
                "note) VALUES (%d, 15, 1, 'a'::char(4))")) {
          query(connection, "INSERT INTO items (batch, id, version, " + rows.formatted(batch));
        }
      }
      assertThat(readStored(actual)).hasSize(14).isEqualTo(readStored(expected));
    }
  }

  @Test
  void refusesAParameterThatPostgresWouldTruncate() throws SQLException {
    try (Connection connection = SqlNode.connect(node.port, "stringtype=unspecified")) {
      for (String note : List.of("'a'", "md5('a')")) {
        String insert = "INSERT INTO items VALUES (?, 1, 1, " + note + ", 1, ?, ?)";
        assertThatThrownBy(() -> query(connection, insert, batch, "2027-01-05 10:00", "2027-01-05"))
            .hasMessageContaining("time of day");
        assertThatThrownBy(
                () -> query(connection, insert, batch, "2027-01-05", "2027-01-05 10:00:00.1234567"))
            .hasMessageContaining("1234567");
        assertThat(readIds(connection)).isEmpty();
      }
      query(connection, "INSERT INTO items VALUES (?, 1, 1, 'a', 1, ?)", batch, "2027-01-05 +01");
      assertThat(query(connection, "SELECT day FROM stored WHERE batch = ?", batch))
          .containsExactly("2027-01-05");
    }
  }

  @Test
  void refusesAValueThatItsColumnCannotHoldExactly() throws SQLException {
    try (Connection connection = node.connect()) {
      String prefix =
          "INSERT INTO items VALUES (%1$d, 1, 1, 'a', 1, NULL), (%1$d, ".formatted(batch);
      assertRefused(connection, prefix + "2, 1, 'a', 1.005, NULL)", "22023", "row 2: column price");
      assertRefused(connection, prefix + "2.5, 1, 'a', 1, NULL)", "22023", "column id");
      assertRefused(
          connection, prefix + "123456792::float4, 1, 'a', 1, NULL)", "22P02", "exponent");
      assertRefused(connection, prefix + "2, 1, 'a', '1,000', NULL)", "22P02", "column price");
      assertRefused(connection, prefix + "2, 1, 'a', 0.1::float8 + 0.2, NULL)", "22023", "price");
      assertRefused(
          connection, prefix + "2, 1, 'a', 1, '2027-01-05 10:00')", "22007", "time of day");
      assertRefused(connection, prefix + "2, 1, 'a', true, NULL)", "42804", "boolean");
      assertRefused(connection, prefix + "2, NULL, 'a', 1, NULL)", "22023", "version");
      assertRefused(connection, prefix + "2, 1, 'a', -10, NULL)", "22023", "CHECK");
      assertRefused(connection, prefix + "2)", "42601", "same length");
      assertRefused(connection, prefix + "2, 1, 'a', 1, NULL) RETURNING id", "0A000", "RETURNING");
      assertRefused(
          connection, prefix + "2, 1, 'a', 1, NULL) ON CONFLICT DO NOTHING", "0A000", "version");
      assertRefused(connection, "INSERT INTO items (id, ID) VALUES (1, 1)", "42701", "id");
      assertRefused(connection, "INSERT INTO items (id, cost) VALUES (1, 1)", "42703", "cost");
      assertRefused(connection, "INSERT INTO items (id) VALUES (1, 1)", "42601", "2 values");
      assertRefused(connection, "INSERT INTO revenue VALUES (1)", "42P01", "the tables are");
      assertThat(readIds(connection)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE %1$s RENAME a TO c, RENAME b TO a, RENAME c TO b",
        "DROP TABLE %1$s; CREATE TABLE %1$s %2$s"
      })
  void refusesACommitWhoseNamesHaveAnotherMeaning(String change) throws SQLException {
    String table = "pairs" + batch;
    String columns =
        "(id INT PRIMARY KEY, v INT NOT NULL, a INT, b INT) WITH (version_column = 'v')";
    try (Connection writer = node.connect();
        Connection admin = node.connect()) {
      query(writer, "CREATE TABLE %s %s".formatted(table, columns));
      query(writer, "BEGIN");
      query(writer, "INSERT INTO %s VALUES (1, 1, 10, 20)".formatted(table));

      query(admin, change.formatted(table, columns));

      assertRefused(writer, "COMMIT", "40001", table);
    }
  }

  @Test
  void theHighestVersionWinsAndAnEventCanDelete() throws SQLException {
    try (Connection connection = node.connect()) {
      String insert =
          "INSERT INTO items (batch, id, version, note, _deleted) VALUES (?, ?, ?, ?, ?)";
      query(connection, insert, batch, 1, 2, "second", false);
      query(connection, insert, batch, 1, 1, "first", false);
      query(connection, insert, batch, 2, 1, "deleted", false);
      query(connection, insert, batch, 2, 2, null, true);
      assertThat(query(connection, "SELECT note FROM stored WHERE batch = ?", batch))
          .containsExactly("second");
    }
  }

  @Test
  void andChainBeginsATransactionOfTheSameAccessMode() throws SQLException {
    try (Connection connection = node.connect();
        Connection observer = node.connect()) {
      assertRefused(connection, "COMMIT AND CHAIN", "25P01", "BEGIN");
      assertRefused(connection, formatInsert(1) + "; ROLLBACK AND CHAIN", "25P01", "BEGIN");
      query(connection, "BEGIN; SET LOCAL app.x = 'y';" + formatInsert(2) + "; COMMIT AND CHAIN");
      assertThat(readIds(connection)).containsExactly("2");
      assertThat(query(connection, "SELECT current_setting('app.x', true)")).doesNotContain("y");
      query(connection, formatInsert(3) + "; ROLLBACK WORK AND CHAIN;" + formatInsert(4));
      assertRefused(connection, "SELECT 1 / 0", "22012", "zero");
      query(connection, "END AND CHAIN;" + formatInsert(5));
      query(connection, "ROLLBACK; BEGIN READ ONLY");
      assertThat(readIds(connection)).containsExactly("2");

      query(observer, formatInsert(6));
      String snapshotId = query(observer, "SHOW snaproll.snapshot_id").getFirst();
      query(connection, "COMMIT AND CHAIN; SET snaproll.min_snapshot = " + snapshotId);
      assertThat(readIds(connection)).containsExactly("2", "6");
      assertRefused(connection, formatInsert(7), "25006", "read-only");
      query(connection, "ABORT AND CHAIN");
      assertRefused(connection, formatInsert(8), "25006", "read-only");
      query(connection, "ROLLBACK AND NO CHAIN;" + formatInsert(9));
      assertThat(readIds(connection)).containsExactly("2", "6", "9");
    }
  }

  @Test
  void aTransactionCommitsItsRowsTogetherOrNotAtAll() throws SQLException {
    try (Connection connection = node.connect();
        Connection observer = node.connect()) {
      query(connection, "BEGIN;" + formatInsert(1) + "; ROLLBACK");
      assertRefused(connection, formatInsert(2) + "; SELECT 1 / 0", "22012", "zero");
      assertRefused(connection, formatInsert(3) + "; TABLE stored", "25001", "COMMIT first");
      assertRefused(
          connection, formatInsert(4) + "; DROP MATERIALIZED VIEW stored", "0A000", "both");
      assertRefused(connection, "BEGIN READ ONLY;" + formatInsert(5), "25006", "read-only");
      query(connection, "ROLLBACK; SET default_transaction_read_only = on");
      assertRefused(connection, formatInsert(6), "25006", "read-only");
      query(connection, "BEGIN READ WRITE;" + formatInsert(7) + "; SAVEPOINT s;" + formatInsert(8));
      query(connection, "ROLLBACK TO s;" + formatInsert(9) + "; SELECT 1");
      assertThat(readIds(observer)).isEmpty();
      query(connection, "COMMIT");
      long snapshotId =
          Long.parseLong(
              connection.unwrap(PGConnection.class).getParameterStatus("snaproll.snapshot_id"));
      assertThat(readIds(connection)).containsExactly("7", "9");
      query(observer, "SET snaproll.snapshot = " + (snapshotId - 1));
      assertThat(readIds(observer)).isEmpty();
    }
  }

  @Test
  void aBatchIsOneCommit() throws SQLException {
    try (Connection connection = node.connect();
        var statement = connection.prepareStatement("INSERT INTO items VALUES (?, ?, 1, 'a', ?)")) {
      for (int price : List.of(-10, 1)) {
        for (int id = 0; id < 100; id++) {
          statement.setInt(1, batch);
          statement.setInt(2, id);
          statement.setInt(3, id == 99 ? price : 0);
          statement.addBatch();
        }
        if (price < 0) {
          assertThatThrownBy(statement::executeBatch).hasMessageContaining("CHECK");
          assertThat(readIds(connection)).isEmpty();
        }
      }
      assertThat(statement.executeBatch()).hasSize(100).containsOnly(1);
      assertThat(readIds(connection)).hasSize(100);
    }
  }

  /** The input is a random sequence of the characters that have a meaning in either format. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "WITH DELIMITER AS E'\\t' NULL AS 'N'",
        "CSV",
        "(FORMAT csv, ESCAPE '\\', NULL 'N', FORCE_NULL (note))",
        "WITH CSV QUOTE 'x' FORCE NOT NULL note"
      })
  void copyReadsTextAsPostgresDoes(String options) throws Exception {
    List<String> pieces =
        List.of(
            "\\", "\\\\", "\"", "\"\"", "N", "\\N", "n", "x", "x41", "101", ",", "\t", " ", "é",
            "\\n", "\r", "\"\n\"");
    String delimiter = options.contains("CSV") || options.contains("csv") ? "," : "\t";
    SplittableRandom random = new SplittableRandom(batch);
    try (Connection actual = node.connect();
        Connection expected = postgres.connect("")) {
      query(actual, "BEGIN");
      for (int id = 0; id < 400; id++) {
        StringBuilder line =
            new StringBuilder(String.join(delimiter, "" + batch, "" + id, "1", ""));
        for (int count = random.nextInt(4); count > 0; count--) {
          line.append(pieces.get(random.nextInt(pieces.size())));
        }
        line.append(id % 2 == 0 ? "\n" : "\r\n");
        String sql = "COPY items (batch, id, version, note) FROM STDIN " + options;
        query(actual, "SAVEPOINT s");
        long rowCount = tryCopy(actual, sql, line.toString());
        query(actual, rowCount < 0 ? "ROLLBACK TO s; RELEASE s" : "RELEASE s");
        assertThat(rowCount).as("%s", line).isEqualTo(tryCopy(expected, sql, line.toString()));
      }
      query(actual, "COMMIT");
      assertThat(readStored(actual)).hasSizeGreaterThan(100).isEqualTo(readStored(expected));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "(FORMAT binary)", "(FORMAT csv, HEADER, DELIMITER ';')"})
  void copyReadsWhatPostgresWrites(String options) throws Exception {
    try (Connection actual = node.connect();
        Connection expected = postgres.connect("")) {
      query(
          expected,
          """
          INSERT INTO items SELECT ?, n, 1, NULLIF(repeat(E'\\\\.\\n"é;', n % 4), E'\\\\.\\n"é;'), NULLIF(n / 4.0, 1) - 5,
            DATE '1999-12-01' + n, to_timestamp(n * 1000.25), NULLIF(n % 3, 2) = 0 FROM generate_series(1, 9000) n\
          """,
          batch);
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      getCopyManager(expected)
          .copyOut(
              "COPY (SELECT * FROM items WHERE batch = %d) TO STDOUT %s".formatted(batch, options),
              output);
      assertThat(output.size())
          .as("one CopyData beyond the limit of a message")
          .isGreaterThan(300_000);
      CopyIn copy = getCopyManager(actual).copyIn("COPY items FROM STDIN " + options);
      copy.writeToCopy(output.toByteArray(), 0, output.size());
      assertThat(copy.endCopy()).isEqualTo(9_000);
      node.node.waitUntilVisible(node.getCluster().log().getState().getLatest().id());
      assertThat(readStored(actual)).isEqualTo(readStored(expected));
    }
  }

  @Test
  void aCopyThatFailsWritesNothing() throws Exception {
    try (Connection connection = node.connect()) {
      String sql = "COPY items (batch, id, version) FROM STDIN";
      String row = batch + "\t1\t1\n";
      CopyIn copy = getCopyManager(connection).copyIn(sql);
      copy.writeToCopy(row.getBytes(UTF_8), 0, row.length());
      copy.cancelCopy();
      assertThat(tryCopy(connection, sql, row + batch + "\t2\n")).isNegative();
      assertThat(tryCopy(connection, sql, row + "\\.\n" + row)).isNegative();
      assertThat(tryCopy(connection, sql + " (HEADER match)", "id\tbatch\tversion\n" + row))
          .isNegative();
      assertRefused(connection, sql + " (ON_ERROR ignore)", "0A000", "on_error");
      assertRefused(connection, sql + " WHERE id > 1", "0A000", "WHERE");
      assertRefused(connection, "COPY items FROM '/tmp/items.csv'", "0A000", "STDIN");
      assertThat(readIds(connection)).isEmpty();
      assertThat(tryCopy(connection, sql, row + "\\.\n")).isEqualTo(1);
    }
  }

  @Test
  void aTransactionOfDefinitionsIsOneSchemaChange() throws SQLException {
    try (Connection connection = node.connect()) {
      int version = node.getCluster().lake().schema().version();
      String create = "CREATE VIEW sizes AS SELECT size, COUNT(*) AS n FROM sales GROUP BY 1";
      query(connection, "BEGIN; " + create + "; ROLLBACK");
      assertRefused(connection, create + "; DROP MATERIALIZED VIEW missing", "22023", "missing");
      query(connection, "BEGIN; " + create + "; ALTER TABLE sales ADD COLUMN color TEXT; COMMIT");
      assertThat(node.getCluster().lake().schema().version()).isEqualTo(version + 1);
      assertThat(query(connection, "SELECT SUM(n) FROM sizes")).containsExactly("10");
      assertRefused(
          connection,
          "CREATE MATERIALIZED VIEW large AS SELECT size, SUM((refund + 9) * 9000000000000000000)"
              + " AS n FROM sales GROUP BY 1",
          "54000",
          "view large has failed");
      query(
          connection,
          "CREATE OR REPLACE VIEW sizes AS SELECT size, 2 * COUNT(*) AS n FROM sales GROUP BY 1");
      assertThat(query(connection, "SELECT SUM(n) FROM sizes")).containsExactly("20");
      query(connection, "ALTER VIEW sizes RENAME TO doubled");
      query(connection, "DROP VIEW doubled");
      assertRefused(connection, "TABLE doubled", "42P01", "doubled");
    }
  }

  @Test
  void aReadWaitsUntilTheSessionsCommitIsVisible() throws Exception {
    Cluster cluster = node.getCluster();
    long commitId = cluster.log().getState().getLatest().id() + 100;
    WritePath delayedPath =
        new WritePath() {
          @Override
          public CompletableFuture<Long> commitEvents(Caller caller, List<RowBatch> batches) {
            return CompletableFuture.completedFuture(commitId);
          }

          @Override
          public CompletableFuture<SchemaChange> changeSchema(Caller caller, String ddl) {
            throw new UnsupportedOperationException();
          }
        };
    SqlService service = new SqlService(cluster, node.node.getNode()::getServe, delayedPath);
    int port = node.listenWithService(service, PostgresListener.TIMEOUT);
    try (Connection connection = SqlNode.connect(port, "");
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      query(connection, formatInsert(1) + "; SET statement_timeout = 1500");
      String select = "SELECT snapshot_id()";
      assertRefused(connection, select, "57014", "statement timeout");

      query(connection, "RESET statement_timeout");
      Future<List<String>> rows = executor.submit(() -> query(connection, select));
      while (cluster.log().getState().getLatest().id() < commitId) {
        node.commitEvents("items", "{\"batch\":-1,\"id\":1,\"version\":1}\n");
      }
      assertThat(Long.parseLong(rows.get().getFirst())).isGreaterThanOrEqualTo(commitId);
    }
  }

  @Test
  void concurrentSchemaChangesAreAllApplied() throws Exception {
    List<Callable<List<String>>> changes = new ArrayList<>();
    for (String name : List.of("first_count", "second_count", "third_count", "fourth_count")) {
      changes.add(
          () -> {
            try (Connection connection = node.connect()) {
              query(connection, "CREATE VIEW " + name + " AS SELECT COUNT(*) AS n FROM items");
              return query(connection, "TABLE " + name);
            }
          });
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<List<String>> rows : executor.invokeAll(changes)) {
        assertThat(rows.get()).hasSize(1);
      }
    }
  }

  @Test
  void aDefinitionMayNameTheSchemaPublic() throws SQLException {
    try (Connection connection = node.connect()) {
      query(
          connection,
          """
          CREATE TABLE public.notes (id INT PRIMARY KEY, v INT NOT NULL) WITH (version_column = 'v');
          ALTER TABLE"public"."notes" ADD COLUMN label TEXT DEFAULT 'public.x';
          CREATE VIEW public.labels AS SELECT public.notes.label FROM PUBLIC . notes;
          CREATE VIEW aliased AS SELECT public.id FROM notes AS public\
          """);
      query(connection, "INSERT INTO public.notes VALUES (7, 1)");
      assertThat(query(connection, "SELECT label || id FROM labels, aliased"))
          .containsExactly("public.x7");
      assertRefused(connection, "DROP VIEW other.labels", "22023", "cannot have a schema");
    }
  }

  @Test
  void eachRoleHasThePermissionsOfTheHttpApi() throws Exception {
    Secrets secrets = TestCredentials.createSecrets(directory, "write");
    int port = node.listen(new TokenAuthenticator(secrets, "lake", () -> 0), null);
    for (AccessRole role : List.of(AccessRole.WRITER, AccessRole.ANALYST, AccessRole.SELLER)) {
      Caller caller =
          new Caller(role, "s", role == AccessRole.SELLER ? RowFilter.parse("seller_id=1") : null);
      String token = new Tokens(secrets).issue(caller, null, Instant.ofEpochSecond(1_000));
      try (Connection connection = SqlNode.connect(port, "password=" + token)) {
        assertRefused(connection, "DROP MATERIALIZED VIEW stored", "42501", "administer");
        assertThat(query(connection, "SHOW transaction_read_only"))
            .containsExactly(role == AccessRole.WRITER ? "off" : "on");
        query(connection, "SET default_transaction_read_only = off");
        if (role == AccessRole.WRITER) {
          query(connection, formatInsert(1));
          assertThat(query(connection, "SELECT current_user")).containsExactly("writer/s");
          assertRefused(connection, "SELECT * FROM revenue", "42P01", "revenue");
          assertRefused(
              connection, "INSERT INTO items SELECT seller_id FROM revenue", "42P01", "revenue");
        } else {
          assertRefused(connection, formatInsert(2), "42501", "write events");
          assertRefused(connection, "INSERT INTO missing VALUES (1)", "42501", "write events");
          assertRefused(connection, "COPY items FROM STDIN", "42501", "write events");
        }
      }
    }
  }

  private String formatInsert(int id) {
    return "INSERT INTO items VALUES (%d, %d, 1)".formatted(batch, id);
  }

  private List<String> readStored(Connection connection) throws SQLException {
    return query(
        connection, "SELECT *, note IS NULL FROM stored WHERE batch = ? ORDER BY id", batch);
  }

  private List<String> readIds(Connection connection) throws SQLException {
    return query(connection, "SELECT id FROM stored WHERE batch = ? ORDER BY id", batch);
  }

  private static CopyManager getCopyManager(Connection connection) throws SQLException {
    return connection.unwrap(PGConnection.class).getCopyAPI();
  }

  /** Returns the number of rows, or -1 if the data is refused. */
  private static long tryCopy(Connection connection, String sql, String data) throws IOException {
    try {
      return getCopyManager(connection).copyIn(sql, new ByteArrayInputStream(data.getBytes(UTF_8)));
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as("%s", e).startsWith("22");
      return -1;
    }
  }
}
