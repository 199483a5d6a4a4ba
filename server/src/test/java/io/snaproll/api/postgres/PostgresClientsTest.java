package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.query;
import static io.snaproll.api.postgres.SqlNode.readRows;
import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.ObjectArrays;
import io.snaproll.access.AccessRole;
import io.snaproll.access.Caller;
import io.snaproll.access.Secrets;
import io.snaproll.access.ServerCertificate;
import io.snaproll.access.TestCredentials;
import io.snaproll.access.TokenAuthenticator;
import io.snaproll.access.Tokens;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** pgJDBC, psql and psycopg, with a token and TLS. The last two are skipped unless installed. */
class PostgresClientsTest {
  private static final long EXPIRY_MILLIS = 1_000_000;
  private static final Caller ANALYST = new Caller(AccessRole.ANALYST, "ana", null);

  @TempDir private static Path directory;
  private static SqlNode node;
  private static Secrets secrets;
  private static Path certificateFile;
  private static int port;

  @BeforeAll
  static void startNode() throws Exception {
    node = new SqlNode(directory.resolve("lake"), 60_000, 3_000);
    secrets = TestCredentials.createSecrets(directory, "sql");
    var files =
        TestCredentials.writeCertificate(
            directory, "localhost", KeyPairGenerator.getInstance("RSA").generateKeyPair());
    certificateFile = files.certificateFile();
    port =
        node.listen(
            new TokenAuthenticator(secrets, "lake", () -> 0),
            new ServerCertificate(files).getContext());
  }

  @AfterAll
  static void stopNode() {
    node.close();
  }

  @Test
  void theTokenIsThePasswordAndNeedsTls() {
    assertConnectionRefused("sslmode=disable&password=" + issueToken(ANALYST), "28000");
    assertConnectionRefused("sslmode=require&password=guess", "28P01");
    assertConnectionRefused(
        "password=" + issueToken(new Caller(AccessRole.METRICS, "m", null)), "42501");
    assertConnectionRefused(
        "options=-c%20timezone_abbreviations=India&password=" + issueToken(ANALYST), "0A000");
  }

  @Test
  void theTokensExpiryEndsTheSession() throws Exception {
    AtomicLong timeMillis = new AtomicLong();
    int plainPort = node.listen(new TokenAuthenticator(secrets, "lake", timeMillis::get), null);
    try (Connection active = SqlNode.connect(plainPort, "password=" + issueToken(ANALYST));
        RawPostgresClient idle = new RawPostgresClient(plainPort)) {
      idle.sendStartup(3 << 16);
      idle.send('p', issueToken(ANALYST));
      assertThat(idle.readUntilReady()).endsWith("Z");
      assertThat(query(active, "SELECT current_user")).containsExactly("analyst/ana");
      timeMillis.set(EXPIRY_MILLIS);
      assertThat(active.isValid(30)).isFalse();
      assertThat(idle.readUntilReady()).isEqualTo("E28P01 closed");
    }
  }

  @Test
  void jdbcGivesTheSameRowsBeforeAndAfterItPreparesOnTheServer() throws SQLException {
    try (Connection connection = connect();
        var statement =
            connection.prepareStatement(
                """
                SELECT * FROM shipments WHERE seller_id = ANY(?) AND ship_time >= ? AND ship_time < ?
                AND tier <= ? AND note = ANY(?) AND gift = ? AND (? IS NULL OR size = 1) LIMIT ?\
                """)) {
      statement.setArray(1, connection.createArrayOf("int8", new Long[] {1L, 2L}));
      statement.setDate(2, java.sql.Date.valueOf(SqlNode.FIRST_DAY.minusDays(1)));
      statement.setObject(3, OffsetDateTime.parse("2027-01-27T00:00+02:00"));
      statement.setBigDecimal(4, new BigDecimal("1.25"));
      statement.setArray(5, connection.createArrayOf("varchar", SqlNode.NOTES.toArray()));
      statement.setBoolean(6, true);
      statement.setNull(7, Types.INTEGER);
      statement.setInt(8, 1_000);
      List<String> expected =
          query(
              connection,
              """
              SELECT * FROM shipments WHERE seller_id IN (1, 2) AND ship_time < '2027-01-26 22:00'
              AND tier <= 1 AND note IS NOT NULL AND gift\
              """);
      assertThat(expected).hasSizeGreaterThan(20);
      for (int i = 0; i < 8; i++) {
        assertThat(readRows(statement.executeQuery())).isEqualTo(expected);
      }
      assertThat(statement.getParameterMetaData().getParameterTypeName(8)).isEqualTo("int4");
      assertThat(statement.getMetaData().getColumnTypeName(2)).isEqualTo("timestamptz");
    }
  }

  @Test
  void jdbcFetchesInterleavedResultsInParts() throws SQLException {
    try (Connection connection = connect();
        var first = connection.prepareStatement("SELECT * FROM shipments");
        var second = connection.prepareStatement("SELECT * FROM revenue")) {
      List<String> shipments = readRows(first.executeQuery());
      List<String> revenue = readRows(second.executeQuery());
      connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
      connection.setReadOnly(true);
      connection.setAutoCommit(false);
      first.setFetchSize(1_000);
      second.setFetchSize(7);
      ResultSet suspended = first.executeQuery();
      assertThat(readRows(second.executeQuery())).isEqualTo(revenue);
      first.cancel();
      assertThat(readRows(suspended)).isEqualTo(shipments);
      connection.commit();
      assertThat(connection.isValid(30)).isTrue();
      assertThat(connection.getTransactionIsolation())
          .isEqualTo(Connection.TRANSACTION_REPEATABLE_READ);
    }
  }

  @Test
  void jdbcListsViewsAndColumns() throws SQLException {
    try (Connection connection = connect()) {
      DatabaseMetaData metadata = connection.getMetaData();
      assertThat(connection.getSchema()).isEqualTo("public");
      assertThat(readRows(metadata.getCatalogs())).containsExactly(connection.getCatalog());
      assertThat(readRows(metadata.getSchemas())).contains("public|snaproll");
      assertThat(readRows(metadata.getSchemas(null, "x%"))).isEmpty();
      assertThat(
              readRows(metadata.getTables(null, "public", null, null), "TABLE_NAME", "TABLE_TYPE"))
          .containsExactly("revenue|VIEW", "shipments|VIEW");
      assertThat(
              readRows(
                  metadata.getTables("snaproll", "public", "s%", new String[] {"TABLE", "VIEW"}),
                  "TABLE_NAME"))
          .containsExactly("shipments");
      assertThat(readRows(metadata.getTables(null, null, "%", new String[] {"TABLE"}))).isEmpty();
      assertThat(readRows(metadata.getColumns(null, "public", null, null))).hasSize(16);
      assertThat(readRows(metadata.getPrimaryKeys(null, "public", "revenue"))).isEmpty();
      assertThat(readRows(metadata.getImportedKeys(null, "public", "revenue"))).isEmpty();
      assertThat(readRows(metadata.getIndexInfo(null, "public", "revenue", false, true))).isEmpty();
      assertThat(readRows(metadata.getTypeInfo(), "TYPE_NAME")).contains("numeric");
      assertThat(
              readRows(
                  metadata.getColumns(null, "public", "shipments", "s%e"),
                  "COLUMN_NAME",
                  "TYPE_NAME",
                  "ORDINAL_POSITION",
                  "IS_NULLABLE"))
          .containsExactly("ship_time|timestamptz|2|YES", "size|int2|7|NO");
    }
  }

  /** Sequelize, Rails, node-postgres and Npgsql's pool send these by themselves. */
  @Test
  void acceptsTheSetupStatementsOfDrivers() throws Exception {
    assumeTrue(canRun("psql", "--version"), "psql is not on the PATH");
    assertThat(
            runPsql(
                """
                SET client_min_messages TO warning; SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE;
                SET intervalstyle = iso_8601; SET SESSION timezone TO 'UTC'; SET NAMES 'utf8'; SET SCHEMA 'public';
                SET lock_timeout = 10000; SET idle_in_transaction_session_timeout = 0; SET ROLE NONE;
                SET SESSION AUTHORIZATION DEFAULT\
                """))
        .isEqualTo("SET\n".repeat(10));
    assertThat(
            runPsql(
                "SHOW server_version_num; SHOW SESSION AUTHORIZATION; RESET ROLE; DISCARD"
                    + " SEQUENCES; DISCARD TEMP"))
        .isEqualTo("180000\nanalyst/ana\nRESET\nDISCARD SEQUENCES\nDISCARD TEMP\n");
    assertThat(runPsql("SET SESSION AUTHORIZATION admin"))
        .contains("ERROR", "session_authorization");
    assertThat(runPsql("SET ROLE admin")).contains("ERROR", "role");
  }

  /** Metabase finds tables by these functions. */
  @Test
  void theCurrentUserIsARoleThatCanOnlyRead() throws SQLException {
    try (Connection connection = connect()) {
      assertThat(
              query(
                  connection,
                  """
                  SELECT has_table_privilege(current_user, 'revenue', 'select'), has_table_privilege(current_user, 'revenue', 'insert'),
                    has_any_column_privilege(current_user, 'public.revenue', 'select'), has_schema_privilege(session_user, 'public', 'usage'),
                    pg_has_role(current_user, 'snaproll', 'member'), rolname, rolsuper
                  FROM pg_roles JOIN pg_user ON usesysid = oid WHERE usename = current_user\
                  """))
          .containsExactly("true|false|true|true|false|analyst/ana|false");
      SqlNode.assertRefused(
          connection,
          "SELECT has_table_privilege('analyst/bob', 'revenue', 'select')",
          "42704",
          "analyst/bob");
    }
  }

  @Test
  void psqlDescribesViewsAndRunsAScript() throws Exception {
    assumeTrue(canRun("psql", "--version"), "psql is not on the PATH");
    assertThat(runPsql("\\d"))
        .isEqualTo("public|revenue|view|snaproll\npublic|shipments|view|snaproll\n");
    assertThat(runPsql("\\dv s*")).isEqualTo("public|shipments|view|snaproll\n");
    assertThat(runPsql("\\dv public.r*")).isEqualTo("public|revenue|view|snaproll\n");
    assertThat(runPsql("\\dn")).isEqualTo("public|pg_database_owner\n");
    assertThat(runPsql("\\dt")).doesNotContain("ERROR", "revenue");
    assertThat(runPsql("\\d revenue"))
        .startsWith("seller_id|bigint||not null|\nday|date|")
        .hasLineCount(6);
    assertThat(runPsql("\\d public.shipments")).hasLineCount(10);
    assertThat(runPsql("\\dm") + runPsql("\\df") + runPsql("\\d+") + runPsql("\\d+ revenue"))
        .doesNotContain("ERROR");
    assertThat(runPsql("\\l")).startsWith("snaproll|snaproll|UTF8|");
    assertThat(
            runPsql(
                "\\copy (SELECT DISTINCT currency FROM revenue ORDER BY 1) TO STDOUT CSV HEADER"))
        .isEqualTo("currency\nEUR\nJPY\nUSD\n");
    assertThat(runPsql("\\copy revenue (day, seller_id) TO STDOUT")).startsWith("2027-01-25\t0\n");
    assertThat(
            runPsql("BEGIN; SELECT COUNT(DISTINCT currency), true FROM revenue; SELECT ';'; END"))
        .isEqualTo("BEGIN\n3|t\n;\nCOMMIT\n");
  }

  @Test
  void psycopgPassesItsChecks() throws Exception {
    assumeTrue(canRun("python3", "-c", "import psycopg"), "python3 on the PATH lacks psycopg");
    assertThat(run("python3", "src/test/python/check_psycopg.py")).isEqualTo("passed\n");
  }

  @Test
  void psycopgFollowsItsTimeZone() throws Exception {
    assumeTrue(canRun("python3", "-c", "import psycopg"), "python3 on the PATH lacks psycopg");
    assertThat(run("python3", "src/test/python/check_time_zone.py")).isEqualTo("passed\n");
  }

  @Test
  void psqlFollowsPgtz() throws Exception {
    assumeTrue(canRun("psql", "--version"), "psql is not on the PATH");
    String sql =
        "SELECT ship_time FROM shipments WHERE ship_time >= '2027-01-26' ORDER BY 1 LIMIT 1";
    assertThat(run("env", "PGTZ=America/New_York", "psql", "-XAtc", sql))
        .isEqualTo("2027-01-26 01:00:00-05\n");
  }

  /** pgJDBC sends the JVM's default zone, an offset in its POSIX form. */
  @ParameterizedTest
  @ValueSource(strings = {"Asia/Tokyo", "GMT+09:00"})
  void jdbcFollowsTheZoneOfItsJvm(String zone, @TempDir Path programDirectory) throws Exception {
    Path program =
        Files.writeString(
            programDirectory.resolve("Client.java"),
            """
            void main(String[] arguments) throws Exception {
              try (var connection = java.sql.DriverManager.getConnection(arguments[0], "u", System.getenv("PGPASSWORD"))) {
                var rows = connection.createStatement().executeQuery(
                    "SELECT ship_time FROM shipments WHERE ship_time >= '2027-01-26 09:00' ORDER BY 1 LIMIT 1");
                rows.next();
                IO.println(rows.getString(1) + " " + rows.getTimestamp(1).toInstant());
              }
            }
            """);
    assertThat(
            run(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-Duser.timezone=" + zone,
                "--class-path="
                    + DriverManager.getDriver("jdbc:postgresql:snaproll")
                        .getClass()
                        .getProtectionDomain()
                        .getCodeSource()
                        .getLocation()
                        .getPath(),
                program.toString(),
                "jdbc:postgresql://127.0.0.1:%d/snaproll?sslmode=require".formatted(port)))
        .isEqualTo("2027-01-26 09:00:00+09 2027-01-26T00:00:00Z\n");
  }

  @Test
  void sqlAlchemyPandasAndAsyncpgPassTheirChecks() throws Exception {
    assumeTrue(
        canRun("python3", "-c", "import asyncpg, pandas, psycopg, psycopg2, sqlalchemy"),
        "python3 on the PATH lacks asyncpg, pandas, psycopg, psycopg2 or sqlalchemy");
    assertThat(run("python3", "src/test/python/check_drivers.py")).isEqualTo("passed\n");
  }

  @Test
  void pythonDriversWriteAndPage(@TempDir Path lakeDirectory) throws Exception {
    assumeTrue(
        canRun("python3", "-c", "import asyncpg, pandas, psycopg, psycopg2, sqlalchemy"),
        "python3 on the PATH lacks asyncpg, pandas, psycopg, psycopg2 or sqlalchemy");
    assertThat(runAsAdmin(lakeDirectory, "python3", "src/test/python/check_writes.py"))
        .isEqualTo("passed\n");
  }

  @Test
  void psqlChangesTheSchemaAndCopiesAFile(@TempDir Path lakeDirectory) throws Exception {
    assumeTrue(canRun("psql", "--version"), "psql is not on the PATH");
    Path script =
        Files.writeString(
            lakeDirectory.resolve("script.sql"),
            """
            CREATE TABLE visits (id INT PRIMARY KEY, v INT NOT NULL, page TEXT) WITH (version_column = 'v');
            COPY visits FROM STDIN CSV;
            1,1,home
            2,1,cart
            \\.
            CREATE VIEW pages AS SELECT page, COUNT(*) AS n FROM visits GROUP BY 1;
            INSERT INTO visits VALUES (3, 1, 'home') \\; INSERT INTO visits VALUES (4, 1, 1 / 0);
            INSERT INTO visits VALUES (5, 1, 'cart');
            DROP MATERIALIZED VIEW missing;
            \\set FETCH_COUNT 1
            SELECT * FROM pages ORDER BY 1;
            \\dt v*
            TABLE visits;
            """);
    assertThat(runAsAdmin(lakeDirectory, "psql", "-XAtf", script.toString()))
        .matches(
            """
            CREATE TABLE
            COPY 2
            CREATE VIEW
            INSERT 0 1
            .*ERROR: .*division by zero
            INSERT 0 1
            .*ERROR: .*missing.*
            cart\\|2
            home\\|1
            public\\|visits\\|table\\|snaproll
            .*ERROR: .*only as current rows.*
            """);
  }

  /** docs/testing.md has the command that installs the packages. */
  @Test
  @EnabledIfEnvironmentVariable(named = "NODE_PATH", matches = ".+")
  void nodeDriversWriteAndPage(@TempDir Path lakeDirectory) throws Exception {
    assertThat(runAsAdmin(lakeDirectory, "node", "src/test/javascript/check_drivers.cjs"))
        .isEqualTo("passed\n");
  }

  /** The file has what Superset 4.1.2 sent in the next test; its last statement is a chart. */
  @Test
  void answersTheRecordedStatementsOfSuperset() throws Exception {
    try (Connection connection = connect()) {
      List<String> rows = List.of();
      for (String sql : Files.readAllLines(Path.of("src/test/python/superset_statements.sql"))) {
        rows = query(connection, sql);
      }
      assertThat(rows).containsExactly("2027-01-01T00:00:00Z|3000");
    }
  }

  /** Superset takes minutes to install; docs/sql.md has the command. */
  @Test
  @EnabledIfEnvironmentVariable(named = "SUPERSET_PYTHON", matches = ".+")
  void supersetListsViewsAndDrawsCharts() throws Exception {
    assertThat(run(System.getenv("SUPERSET_PYTHON"), "src/test/python/check_superset.py"))
        .endsWith("passed\n");
  }

  private static Connection connect() throws SQLException {
    return SqlNode.connect(
        port,
        "sslmode=verify-ca&sslrootcert=" + certificateFile + "&password=" + issueToken(ANALYST));
  }

  private static String issueToken(Caller caller) {
    return new Tokens(secrets).issue(caller, null, Instant.ofEpochMilli(EXPIRY_MILLIS));
  }

  private static void assertConnectionRefused(String parameters, String sqlState) {
    assertThatThrownBy(() -> SqlNode.connect(port, parameters).close())
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(sqlState));
  }

  private static boolean canRun(String... command) throws InterruptedException {
    try {
      return new ProcessBuilder(command).start().waitFor() == 0;
    } catch (IOException e) {
      return false;
    }
  }

  private static String runPsql(String command) throws Exception {
    return run("psql", "--no-psqlrc", "--no-align", "--tuples-only", "--command", command);
  }

  /** Runs {@code command} against a node of its own, which needs no token. */
  private static String runAsAdmin(Path lakeDirectory, String... command) throws Exception {
    try (SqlNode other = new SqlNode(lakeDirectory.resolve("lake"), 60_000, 300)) {
      return run(
          ObjectArrays.concat(
              new String[] {
                "env", "PGHOST=127.0.0.1", "PGUSER=u", "PGPORT=" + other.port, "PGSSLMODE=disable"
              },
              command,
              String.class));
    }
  }

  private static String run(String... command) throws Exception {
    Path output = Files.createTempFile(directory, "output", "");
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
    builder
        .environment()
        .putAll(
            Map.of(
                "PGHOST",
                "localhost",
                "PGHOSTADDR",
                "127.0.0.1",
                "PGPORT",
                Integer.toString(port),
                "PGSSLMODE",
                "verify-full",
                "PGGSSENCMODE",
                "disable",
                "PGSSLROOTCERT",
                certificateFile.toString(),
                "PGPASSWORD",
                issueToken(ANALYST)));
    Process process = builder.start();
    try {
      waitUntil(() -> !process.isAlive(), TIMEOUT.multipliedBy(4));
    } finally {
      process.destroyForcibly();
    }
    return Files.readString(output);
  }
}
