package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.RawPostgresClient.ERROR_PREFIX;
import static io.snaproll.api.postgres.SqlNode.query;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.common.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares sessions in other zones than UTC with PostgreSQL's, around changes of the offset. */
class PostgresTimeZoneTest {
  private static final long SEED = Long.getLong("snaproll.sql.seed", 1);
  private static final int QUERY_COUNT = Integer.getInteger("snaproll.sql.queries", 200);
  private static final int STEP_COUNT = 96;
  private static final Pattern PLACEHOLDER = Pattern.compile("<(\\w+)>");
  private static final String TABLE =
      "CREATE TABLE readings (id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL, instant"
          + " TIMESTAMPTZ NOT NULL, day DATE NOT NULL)";
  private static final String VIEW_SELECT =
      "SELECT instant, instant AT TIME ZONE 'UTC' AS local_time, day, SUM(id) AS total FROM"
          + " readings GROUP BY 1, 2, 3";

  /** Each starts two days of readings, which contain the transitions of the zones below. */
  private static final List<String> START_DAYS =
      List.of(
          "2024-03-09",
          "2024-11-02",
          "2024-04-06",
          "2024-09-07",
          "2024-10-05",
          "2011-12-29",
          "1911-03-10",
          "1883-11-17",
          "2150-03-07");

  private static final Map<String, List<String>> RULES =
      Map.of(
          "statement",
          List.of(
              "SELECT <time>, (<time>)::text",
              "SELECT <column>, <derived> FROM usage WHERE <filter> AND <filter>",
              "SELECT SUM(total) FROM usage WHERE <filter>",
              "SELECT SUM(total), COUNT(*) FROM usage WHERE <filter>",
              "SELECT SUM(total) FROM usage WHERE <filter> OR <filter>",
              "SELECT <derived>, SUM(total) FROM usage WHERE <filter> GROUP BY 1"),
          "filter",
          List.of(
              "<column> <operator> <time>",
              "<column> <operator> <time>",
              "<column> <operator> '<text>'",
              "<column> IN (<time>, <time>)",
              "<column> = ANY('{<text>, <text>}'::<type>[])",
              "<derived> <operator> <time>"),
          "time",
          List.of(
              "<type> '<text>'",
              "<type> '<text>'",
              "timestamptz '<text>+00'",
              "$1",
              "(<time>)::<type>",
              "<time> <sign> INTERVAL '<interval>'",
              "date_trunc('<unit>', <time>)",
              "NULLIF(<time>, <time>)",
              "COALESCE(<time>, <time>)"),
          "derived",
          List.of(
              "<column>::<type>",
              "date_trunc('<unit>', <column>)",
              "<column> <sign> INTERVAL '<interval>'"),
          "column",
          List.of("instant", "local_time", "day"),
          "type",
          List.of("date", "timestamp", "timestamptz", "timestamptz"),
          "operator",
          List.of("=", "<", "<=", ">", ">="),
          "sign",
          List.of("+", "-"),
          "unit",
          List.of("minute", "hour", "hour", "day", "day", "week", "month", "year"),
          "interval",
          List.of(
              "1 day",
              "24 hours",
              "1 day -90 minutes",
              "1 month -30 days",
              "1 week -6 days",
              "30 minutes"));

  @TempDir private static Path lakeDirectory;
  @TempDir private static Path postgresDirectory;
  @AutoClose private static SqlNode node;
  private static ReferencePostgres postgres;

  @BeforeAll
  static void startServers() throws Exception {
    assumeTrue(ReferencePostgres.isInstalled(), "PostgreSQL 18 is not first on the PATH");
    node = new SqlNode(lakeDirectory.resolve("lake"), 60_000, 1);
    node.changeSchema(
        TABLE
            + " WITH (version_column = 'version'); CREATE MATERIALIZED VIEW usage AS "
            + VIEW_SELECT);
    List<String> lines = new ArrayList<>();
    for (String startDay : START_DAYS) {
      for (int step = 0; step < STEP_COUNT; step++) {
        String time = formatTime(startDay, step);
        lines.add(
            Json.MAPPER.writeValueAsString(
                Map.of(
                    "id",
                    lines.size(),
                    "version",
                    1,
                    "instant",
                    time + "Z",
                    "day",
                    time.substring(0, 10))));
      }
    }
    node.commitEvents("readings", String.join("\n", lines));
    postgres = new ReferencePostgres(postgresDirectory);
    try (Connection reference = postgres.connect("")) {
      query(reference, TABLE);
      query(
          reference,
          "INSERT INTO readings SELECT * FROM json_populate_recordset(NULL::readings, ?::json)",
          lines.toString());
      query(reference, "CREATE TABLE usage AS " + VIEW_SELECT);
    }
  }

  @AfterAll
  static void stopPostgres() throws Exception {
    if (postgres != null) {
      postgres.stopServer();
    }
  }

  /** Santiago skips midnight, Lord Howe half an hour, and Apia a day. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          America/New_York | 2024-03-09
          america/new_york | 2024-11-02
          America/New_York | 1883-11-17
          America/New_York | 2150-03-07
          America/Santiago | 2024-04-06
          America/Santiago | 2024-09-07
          America/Havana | 2024-11-02
          Australia/Lord_Howe | 2024-04-06
          Australia/Lord_Howe | 2024-10-05
          Pacific/Apia | 2011-12-29
          Europe/Paris | 1911-03-10
          GMT-09:00 | 2024-03-09
          -20.75 | 2024-03-09
          AAA5BBB | 2024-03-09
          AAA0BBB,J69/1,J69/9 | 2024-03-09
          UTC | 2024-03-09
          """)
  void matchesOnRandomStatements(String zone, String startDay) throws IOException {
    SplittableRandom random = new SplittableRandom(SEED + (zone + startDay).hashCode());
    try (RawPostgresClient client = RawPostgresClient.logIn(node.port, "TimeZone", zone);
        RawPostgresClient reference = RawPostgresClient.logIn(postgres.port, "TimeZone", zone)) {
      for (int i = 0; i < QUERY_COUNT; i++) {
        String sql = expandRule("statement", startDay, random);
        List<Integer> oids = List.of(List.of(1_082, 1_114, 1_184).get(random.nextInt(3)));
        List<String> parameters = List.of(expandRule("text", startDay, random));
        List<String> expected = reference.queryText(sql, oids, parameters);
        assertThat(expected.getFirst()).as(sql).doesNotStartWith(ERROR_PREFIX);
        assertThat(client.queryText(sql, oids, parameters).stream().sorted().toList())
            .as("seed=%d %s %s %s", SEED, sql, oids, parameters)
            .isEqualTo(expected.stream().sorted().toList());
      }
    }
  }

  /** The literals have the zone of Parse, and all else that of Bind. */
  @ParameterizedTest
  @CsvSource({"UTC, America/New_York", "America/New_York, UTC", "Europe/Lisbon, Asia/Kabul"})
  void aPreparedStatementKeepsTheZoneOfItsLiterals(String parseZone, String bindZone)
      throws IOException {
    SplittableRandom random = new SplittableRandom(SEED);
    try (RawPostgresClient client = RawPostgresClient.logIn(node.port);
        RawPostgresClient reference = RawPostgresClient.logIn(postgres.port)) {
      for (int i = 0; i < QUERY_COUNT; i++) {
        String sql =
            expandRule("statement", "2024-03-09", random).replace("$1", "timestamptz '2024-03-10'");
        String text = i % 10 == 0 ? "COPY (" + sql + ") TO STDOUT" : sql;
        List<List<String>> results = new ArrayList<>();
        for (RawPostgresClient server : List.of(client, reference)) {
          server.queryText("SET TIME ZONE '" + parseZone + "'");
          server.sendParse("s" + i, text);
          server.sync();
          server.queryText("SET TIME ZONE '" + bindZone + "'");
          server.sendBind("", "s" + i);
          server.send('E', "", 0);
          server.send('S');
          results.add(server.readText().stream().sorted().toList());
        }
        assertThat(results.getFirst()).as("seed=%d %s", SEED, text).isEqualTo(results.getLast());
      }
    }
  }

  @Test
  void refusesAPortalWhoseParametersWereBoundInAnotherZone() throws IOException {
    try (RawPostgresClient client = RawPostgresClient.logIn(node.port)) {
      client.queryText("BEGIN");
      client.sendParse("", "SELECT COUNT(*) FROM usage WHERE instant < $1");
      client.send('B', "p", "", (short) 0, (short) 1, 10, "2024-03-10".getBytes(UTF_8), (short) 0);
      client.sync();
      client.queryText("SET TIME ZONE 'Asia/Tokyo'");
      client.send('E', "p", 0);
      client.send('S');

      assertThat(client.readText().getFirst()).contains("0A000", "TimeZone=UTC", "bind them again");
    }
  }

  /** Each statement is followed by a comparison of the zone's name, its report and its effect. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET TIME ZONE 'asia/KOLKATA'|SET TIME ZONE -7|SET TIME ZONE +5.5|SET timezone = '9'|SET"
            + " TIME ZONE LOCAL",
        "SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE|SET TIME ZONE INTERVAL '9' HOUR|SET TIME"
            + " ZONE INTERVAL '-03:30'|SET TIME ZONE INTERVAL(0) '1 hour 1 second'",
        "SET timezone TO 'gmt+03:30'|SET timezone TO 'utc+3'|SET timezone TO '<+07>-7'|SET timezone"
            + " TO '+02:00'|SET timezone TO est5edt|SET timezone TO \"Japan\"|SET timezone TO"
            + " zulu|SET timezone TO 'etc/utc'|SET timezone TO DEFAULT",
        "SET TIME ZONE 'Mars/Olympus'|SET TIME ZONE 'JST'|SET TIME ZONE ''|SET TIME ZONE 'a'';"
            + " RESET ALL; --'|SET TIME ZONE 1000|SET TIME ZONE INTERVAL '1 day'",
        "BEGIN|SET LOCAL TIME ZONE 2|COMMIT|BEGIN|SET TIME ZONE 3|SAVEPOINT s|SET TIME ZONE"
            + " 4|ROLLBACK TO s|ROLLBACK|BEGIN|SET TIME ZONE 5|SET LOCAL TIME ZONE 6|COMMIT",
        "SET TIME ZONE 1|RESET TIME ZONE|SET TIME ZONE 1|RESET timezone|SET TIME ZONE 1|RESET"
            + " ALL|SET TIME ZONE 1|DISCARD ALL|SET TIME ZONE 1; SELECT 1 / 0",
        "SELECT set_config('TimeZone', 'europe/berlin', false)|SELECT"
            + " pg_catalog.set_config('timezone', '3', true) AS zone|SELECT set_config('timezone',"
            + " '-4'::text, 'f'), set_config('application_name', 'a', false)|SELECT"
            + " set_config('timezone', NULL, false)",
        "SET IntervalStyle = ISO_8601|SELECT INTERVAL '1 day'|SET bytea_output = escape|SELECT"
            + " 'a'::bytea|RESET ALL|SELECT INTERVAL '1 day', 'a'::bytea"
      })
  void followsAssignments(String statements) throws IOException {
    String[] parameters = {"options", "-c TimeZone=Asia/Tokyo"};
    try (RawPostgresClient client = RawPostgresClient.logIn(node.port, parameters);
        RawPostgresClient reference = RawPostgresClient.logIn(postgres.port, parameters)) {
      for (String sql : statements.split("\\|", -1)) {
        assertThat(readOutcome(client, sql)).as(sql).isEqualTo(readOutcome(reference, sql));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "timezone|asia/tokyo",
        "TimeZone|-3.25",
        "options|--timezone=EST5EDT,M3.2.0,M11.1.0",
        "options| -cTimeZone=INTERVAL\\ '2\\ hours'  --application-name=a\\\\b ",
        "TimeZone|Asia/Tokyo|options|-c TimeZone=Europe/Berlin",
        "options| |TimeZone|GMT+05:00|replication|false"
      })
  void followsTheStartupMessage(String parameters) throws IOException {
    try (RawPostgresClient client =
            RawPostgresClient.logIn(node.port, parameters.split("\\|", -1));
        RawPostgresClient reference =
            RawPostgresClient.logIn(postgres.port, parameters.split("\\|", -1))) {
      assertThat(client.getReportedParameters().keySet())
          .isEqualTo(reference.getReportedParameters().keySet());
      assertThat(readOutcome(client, "SHOW application_name"))
          .isEqualTo(readOutcome(reference, "SHOW application_name"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "TimeZone, Mars/Olympus, 22023",
    "options, -c timezone=Mars/Olympus, 22023",
    "DateStyle, German, 22023",
    "IntervalStyle, sql_standard, 22023",
    "client_encoding, LATIN1, 22023",
    "replication, database, 22023",
    "role, admin, 22023",
    "options, -e, 22023",
    "array_nulls, off, 22023",
    "xmlbinary, hex, 0A000"
  })
  void refusesAStartupParameterThatItWouldNotFollow(String name, String value, String sqlState)
      throws IOException {
    try (RawPostgresClient client = new RawPostgresClient(node.port)) {
      client.sendStartup(3 << 16, name, value);
      assertThat(client.readUntilReady()).isEqualTo("E" + sqlState + " closed");
    }
  }

  /**
   * Only a tile can read U+0000. No other test uses these zones, so their offsets are not loaded.
   */
  @Test
  void aTileThatDependsOnTheZoneStaysATile() throws Exception {
    node.addSales(30, List.of("\0"));
    for (String zone : List.of("Asia/Kathmandu", "Pacific/Chatham")) {
      try (RawPostgresClient client = RawPostgresClient.logIn(node.port, "TimeZone", zone)) {
        List<String> lines =
            client.queryText(
                "SELECT note, ship_time, ship_time::date, CURRENT_DATE - now()::date FROM shipments"
                    + " WHERE ship_time > $1",
                List.of(0),
                List.of("2027-01-27 00:00"));
        assertThat(lines)
            .anyMatch(
                line -> line.matches("\0\\|2027-01-27 \\d\\d:45:00\\+\\d\\d:45\\|2027-01-27\\|0"));
      }
    }
  }

  /** Of these two zones, at least one has another date than UTC at any time. */
  @ParameterizedTest
  @ValueSource(strings = {"Pacific/Kiritimati", "Etc/GMT+12"})
  void theCurrentDateIsTheZones(String zone) throws IOException {
    try (RawPostgresClient client = RawPostgresClient.logIn(node.port, "TimeZone", zone)) {
      client.queryText("BEGIN");
      String expected =
          client.queryText("SELECT (now() AT TIME ZONE '" + zone + "')::date").getLast();
      assertThat(client.queryText("SELECT CURRENT_DATE")).endsWith(expected);
      assertThat(client.queryText("SELECT CURRENT_DATE, localtimestamp::date"))
          .endsWith(expected + "|" + expected);
    }
  }

  private static List<String> readOutcome(RawPostgresClient client, String sql) throws IOException {
    List<String> outcome = new ArrayList<>(client.queryText(sql));
    outcome.replaceAll(
        line ->
            line.startsWith(ERROR_PREFIX) ? line.substring(0, ERROR_PREFIX.length() + 5) : line);
    outcome.add(client.getReportedParameters().get("TimeZone"));
    outcome.add(client.getReportedParameters().get("IntervalStyle"));
    outcome.addAll(client.queryText("SHOW TIME ZONE"));
    outcome.addAll(
        client.queryText(
            "SELECT instant, total FROM usage WHERE instant >= '2024-03-10' ORDER BY 1 LIMIT 1"));
    outcome.addAll(
        client.queryText(
            "SELECT current_setting('TimeZone'), MIN(instant) FROM usage WHERE instant >="
                + " '2024-03-10'"));
    return outcome;
  }

  private static String expandRule(String rule, String startDay, SplittableRandom random) {
    if (rule.equals("text")) {
      // Half of the times are in the hours of most transitions, in UTC or in local time.
      return formatTime(
          startDay, random.nextBoolean() ? random.nextInt(STEP_COUNT) : random.nextInt(44, 64));
    }
    List<String> choices = RULES.get(rule);
    return PLACEHOLDER
        .matcher(choices.get(random.nextInt(choices.size())))
        .replaceAll(match -> expandRule(match.group(1), startDay, random).replace("$", "\\$"));
  }

  private static String formatTime(String startDay, int step) {
    return LocalDateTime.parse(startDay + "T00:00")
        .plusMinutes(30L * step)
        .format(DateTimeFormatter.ISO_LOCAL_DATE_TIME);
  }
}
