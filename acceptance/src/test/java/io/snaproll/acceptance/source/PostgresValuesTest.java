package io.snaproll.acceptance.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.snaproll.acceptance.source.PostgresFixture.Table;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values, keys and refused tables, with a role whose settings differ from all the defaults. */
@Execution(ExecutionMode.CONCURRENT)
final class PostgresValuesTest {
  private static final String KEY = "id BIGINT NOT NULL PRIMARY KEY";

  /** 9,600 characters that do not compress, so that PostgreSQL stores them out of line. */
  private static final String LARGE_TEXT =
      "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 300) n)";

  @AutoClose private static PostgresFixture fixture;
  @AutoClose private Table table;

  @BeforeAll
  static void startFixture() throws IOException {
    fixture = new PostgresFixture("postgres-values", "-Xmx2g", "-Duser.timezone=Asia/Kathmandu");
    for (String setting :
        List.of(
            "DateStyle = 'German, DMY'",
            "TimeZone = 'America/St_Johns'",
            "IntervalStyle = sql_standard",
            "extra_float_digits = -10",
            "bytea_output = escape",
            "client_encoding = LATIN1",
            "standard_conforming_strings = off",
            "quote_all_identifiers = on",
            "default_transaction_read_only = on",
            "default_transaction_isolation = serializable",
            "idle_in_transaction_session_timeout = 1",
            "search_path = ''")) {
      fixture.database.executeSql("ALTER ROLE snaproll SET " + setting);
    }
  }

  @Test
  void copyAndStreamGiveTheSameValues() {
    // The database's type, a literal, the lake's type and its text.
    List<List<String>> cases =
        List.of(
            List.of("boolean", "true", "BOOLEAN", "true"),
            List.of("smallint", "-32768", "SMALLINT", "-32768"),
            List.of("bigint", "-9223372036854775807", "BIGINT", "-9223372036854775807"),
            List.of("numeric", "-1234567890123456.7800", "DECIMAL(18,2)", "-1234567890123456.78"),
            List.of("@_cents", "12.5", "DECIMAL(12,2)", "12.50"),
            List.of("date", "'0001-02-03'", "DATE", "0001-02-03"),
            List.of(
                "timestamp", "'2027-03-14 02:30:00.25'", "TIMESTAMPTZ", "2027-03-14T02:30:00.250Z"),
            List.of("timestamptz", "'1880-01-01 05:00+05'", "TIMESTAMPTZ", "1880-01-01T00:00:00Z"),
            List.of("timestamptz", "'2027-01-01 05:00+05'", "VARCHAR", "2027-01-01 00:00:00+00"),
            List.of(
                "uuid",
                "'A0EEBC999C0B4EF8BB6D6BB9BD380A11'",
                "VARCHAR(36)",
                "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"),
            List.of("@_state", "'paid'", "VARCHAR", "paid"),
            List.of(
                "jsonb",
                "'{\"b\":1.50,\"a\":\"\\n\"}'",
                "VARCHAR",
                "{\"a\": \"\\n\", \"b\": 1.50}"),
            List.of("text", "E'\\\\N\\t\\n\\r\\b\\f\\013é😀'", "VARCHAR", "\\N\t\n\r\b\f\013é😀"),
            List.of("text", "''", "VARCHAR", ""),
            List.of("text", "NULL", "VARCHAR", "null"),
            List.of("char(4)", "'ab'", "CHAR(4)", "ab"),
            List.of("float8", "0.1234567890123456", "VARCHAR", "0.1234567890123456"),
            List.of("interval", "'1 day 2 hours'", "VARCHAR", "1 day 02:00:00"),
            List.of("bytea", "'\\x00ff'", "VARCHAR", "\\x00ff"));
    StringBuilder databaseColumns = new StringBuilder();
    StringBuilder literals = new StringBuilder();
    StringBuilder lakeColumns = new StringBuilder(KEY);
    for (int i = 0; i < cases.size(); i++) {
      databaseColumns.append(", c%d %s".formatted(i, cases.get(i).get(0)));
      literals.append(", ").append(cases.get(i).get(1));
      lakeColumns.append(", c%d %s".formatted(i, cases.get(i).get(2)));
    }
    table =
        fixture.createTable(
            """
            CREATE DOMAIN @_money AS numeric(12, 2); CREATE DOMAIN @_cents AS @_money;
            CREATE TYPE @_status AS ENUM ('paid'); CREATE DOMAIN @_state AS @_status;
            CREATE TABLE @ (id bigint PRIMARY KEY, ignored point[] %s);
            INSERT INTO @ VALUES (1, '{"(1,2)"}' %s)
            """
                .formatted(databaseColumns, literals));
    // A view has at most 16 dimensions, so there is one for each column.
    StringBuilder ddl = new StringBuilder();
    for (int i = 0; i < cases.size(); i++) {
      ddl.append(
          ("CREATE MATERIALIZED VIEW %1$s_c%2$d_rows AS"
                  + " SELECT id, c%2$d, COUNT(*) AS row_count FROM %1$s GROUP BY id, c%2$d;")
              .formatted(table.name, i));
    }
    table.declareSource(
        "CREATE TABLE %s (version BIGINT NOT NULL, %s) WITH (version_column = 'version'); %s"
                .formatted(table.name, lakeColumns, ddl)
            + fixture.cluster.formatSource(table.name, table.name));
    fixture.cluster.waitUntilStreaming(table.name);
    table.executeSql("INSERT INTO @ VALUES (2, NULL %s)".formatted(literals));

    for (int i = 0; i < cases.size(); i++) {
      String viewPrefix = table.name + "_c" + i;
      String value = cases.get(i).get(3);
      fixture.cluster.waitUnlessStopped(
          table.name, () -> fixture.cluster.readRows(viewPrefix).orElse(List.of()).size(), () -> 2);
      assertThat(fixture.cluster.readRows(viewPrefix))
          .contains(List.of("1," + value, "2," + value));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "numeric|NaN|DECIMAL(18,2)",
        "numeric|Infinity|DECIMAL(18,2)",
        "numeric|1.005|DECIMAL(18,2)",
        "bigint|2147483648|INTEGER",
        "date|infinity|DATE",
        "date|0044-03-15 BC|DATE",
        "date|10000-01-01|DATE",
        "timestamp|-infinity|TIMESTAMPTZ",
        "timestamp|0044-03-15 12:00:00 BC|TIMESTAMPTZ",
        "timestamptz|0044-03-15 12:00:00+00 BC|TIMESTAMPTZ"
      })
  void stopsAtValueThatTheLakeCannotHold(String databaseType, String value, String lakeType) {
    table = fixture.createTable("CREATE TABLE @ (%s, c %s)".formatted(KEY, databaseType));
    table.createSource(KEY + ", c " + lakeType);
    table.executeSql("INSERT INTO @ VALUES (1, NULL), (2, '%s')".formatted(value));
    table.assertStops(value);
    assertThat(table.readLakeRows()).isEmpty();
    assertThat(fixture.cluster.runResync(table.name).getOutput()).contains(value);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DEFAULT", "FULL"})
  void keepsUnchangedLargeValues(String replicaIdentity) {
    table =
        fixture.createTable(
            """
            CREATE TABLE @ (%s, amount bigint, note text); ALTER TABLE @ REPLICA IDENTITY %s;
            INSERT INTO @ VALUES (1, 1, %s)
            """
                .formatted(KEY, replicaIdentity, LARGE_TEXT));
    table.createSource(KEY + ", amount BIGINT, note VARCHAR");
    for (String sql :
        List.of(
            "UPDATE @ SET amount = 2",
            "INSERT INTO @ VALUES (2, 1, reverse(%s)); UPDATE @ SET amount = 3"
                .formatted(LARGE_TEXT),
            "UPDATE @ SET note = note || 'x'; UPDATE @ SET amount = 4; UPDATE @ SET amount = 5",
            "UPDATE @ SET id = id + 10")) {
      table.executeSql(sql);
      table.waitUntilEqual();
    }
  }

  @Test
  void followsKeyThatIsStoredOutOfLineAndWidened() {
    table =
        fixture.createTable(
            """
            CREATE TABLE @ (id varchar(2400) PRIMARY KEY, c bigint);
            INSERT INTO @ VALUES (left(%s, 2400), 1)
            """
                .formatted(LARGE_TEXT));
    table.createSource("id VARCHAR NOT NULL PRIMARY KEY, c BIGINT");
    for (String sql : List.of("", "ALTER TABLE @ ALTER id TYPE varchar(2500);")) {
      table.executeSql(sql + "UPDATE @ SET c = c + 1");
      table.waitUntilEqual();
    }
  }

  @Test
  void followsDeferrableKeys() {
    table =
        fixture.createTable(
            """
            CREATE TABLE @ (id bigint PRIMARY KEY DEFERRABLE INITIALLY DEFERRED, amount bigint);
            ALTER TABLE @ REPLICA IDENTITY FULL;
            INSERT INTO @ SELECT id, id % 7 FROM generate_series(1, 200) id
            """);
    table.createSource(KEY + ", amount BIGINT");
    for (String sql :
        List.of(
            "UPDATE @ SET id = id + 100",
            "UPDATE @ SET id = 401 - id",
            "INSERT INTO @ VALUES (101, -1); DELETE FROM @ WHERE id = 101 AND amount >= 0",
            "INSERT INTO @ VALUES (102, -1), (1, 1); DELETE FROM @ WHERE id = 102 AND amount <"
                + " 0")) {
      table.executeSql(sql);
      table.waitUntilEqual();
    }
  }

  @Test
  void followsStoredGeneratedColumnUntilItsExpressionChanges() {
    table =
        fixture.createTable(
            """
            CREATE TABLE @ (id bigint PRIMARY KEY, ignored bigint GENERATED ALWAYS AS (id) VIRTUAL,
              net bigint, "Gross" bigint GENERATED ALWAYS AS (net * 2) STORED);
            INSERT INTO @ (id, net) VALUES (1, 1)
            """);
    table.createSource(KEY + ", gross BIGINT");
    table.executeSql("UPDATE @ SET net = 5");
    table.waitForRows(List.of("1,10"));
    table.executeSql("ALTER TABLE @ ALTER \"Gross\" SET EXPRESSION AS (net * 3)");
    table.assertStops("rewritten");
  }

  @Test
  void stopsWhenOnePartitionGetsAnotherExpression() {
    table =
        fixture.createTable(
            """
            CREATE TABLE @ (id bigint PRIMARY KEY, c bigint GENERATED ALWAYS AS (id) STORED)
              PARTITION BY LIST (id);
            CREATE TABLE @_a PARTITION OF @ DEFAULT; INSERT INTO @ VALUES (1)
            """);
    table.createSource(KEY + ", c BIGINT");
    table.executeSql(
        "ALTER TABLE @ ADD ignored bigint GENERATED ALWAYS AS (0) STORED; INSERT INTO @ VALUES"
            + " (2)");
    table.waitUntilEqual();
    table.executeSql("ALTER TABLE @_a ALTER c SET EXPRESSION AS (-id); INSERT INTO @ VALUES (3)");
    table.assertStops("partition @_a");
    assertThat(table.readLakeRows()).containsExactly("1,1", "2,2");
  }

  @Test
  void ignoresRolledBackChanges() {
    table = fixture.createTable("CREATE TABLE @ (%s, c bigint)".formatted(KEY));
    table.createSource(KEY + ", c BIGINT");
    table.executeSql("BEGIN; INSERT INTO @ VALUES (1, 1); ROLLBACK");
    table.executeSql(
        """
        BEGIN; INSERT INTO @ VALUES (2, 2); SAVEPOINT s; TRUNCATE @; ROLLBACK TO s;
        SELECT pg_logical_emit_message(false, 'other', 'B'); INSERT INTO @ VALUES (3, 3); COMMIT
        """);
    table.waitForRows(List.of("2,2", "3,3"));
  }

  @Test
  void stopsAtRowThatCouldExhaustTheHeap() {
    table = fixture.createTable("CREATE TABLE @ (%s, ignored text)".formatted(KEY));
    table.createSource(KEY);
    table.executeSql("INSERT INTO @ VALUES (1, repeat('x', 280000000))");
    table.assertStops("raise -Xmx");
    fixture.cluster.resync(table.name);
    table.waitUntilEqual();
  }

  static List<Arguments> listRefusedTables() {
    String create = "CREATE TABLE @ (id bigint PRIMARY KEY, c bigint);";
    return List.of(
        arguments("SELECT 1", "@ does not exist"),
        arguments("CREATE TABLE @ (id bigint, c bigint)", "primary key"),
        arguments("CREATE TABLE @ (id bigint PRIMARY KEY)", "no column c"),
        arguments("CREATE TABLE @ (id bigint PRIMARY KEY, c money)", "type money"),
        arguments("CREATE TABLE @ (id bigint PRIMARY KEY, c float8)", "type double precision"),
        arguments("CREATE TABLE @ (id bigint PRIMARY KEY, c bigint[])", "type bigint[]"),
        arguments("CREATE VIEW @ AS SELECT 1 AS id, 1 AS c", "is not an ordinary table"),
        arguments(create + "ALTER TABLE @ SET UNLOGGED", "SET LOGGED"),
        arguments(create + "CREATE TABLE @_child () INHERITS (@)", "INHERITS"),
        arguments(create + "ALTER TABLE @ OWNER TO postgres", "GRANT postgres TO snaproll"),
        arguments(create + "ALTER TABLE @ REPLICA IDENTITY NOTHING", "REPLICA IDENTITY FULL"),
        arguments(
            create + "ALTER TABLE @ ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
            "BYPASSRLS"),
        arguments(
            "CREATE TABLE @ (id bigint PRIMARY KEY DEFERRABLE, c bigint)", "REPLICA IDENTITY FULL"),
        arguments(
            "CREATE TABLE @ (id bigint PRIMARY KEY, c bigint GENERATED ALWAYS AS (id) VIRTUAL)",
            "generated column c"),
        arguments(
            create
                + "ALTER TABLE @ ADD d bigint GENERATED ALWAYS AS (id) VIRTUAL, REPLICA IDENTITY"
                + " FULL",
            "REPLICA IDENTITY DEFAULT"));
  }

  @ParameterizedTest
  @MethodSource("listRefusedTables")
  void refusesTableWithoutPublishingIt(String sql, String expectedError) {
    table = fixture.createTable(sql);
    table.declareSource(KEY + ", c BIGINT", "");
    table.assertStops(expectedError);
    assertThat(
            table.executeSql("SELECT 1 FROM pg_publication_rel WHERE prrelid = to_regclass('@')"))
        .isEmpty();
  }
}
