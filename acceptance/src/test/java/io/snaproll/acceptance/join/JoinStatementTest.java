package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.join.Table.Column;
import io.snaproll.acceptance.source.PostgresDatabase;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Forms of SQL that {@link RandomView} does not draw, and those that are refused. */
class JoinStatementTest {
  private static final List<Column> COLUMNS =
      List.of(
          new Column("id", ColumnType.INTEGER, false, List.of(0L, 1L, 2L, 3L, 4L, 5L, 6L, 7L)),
          new Column("ref", ColumnType.BIGINT, true, List.of(0L, 1L, 2L, 3L, 4_294_967_297L)),
          new Column("code", ColumnType.CHAR, true, List.of("a", "b", "")),
          new Column("label", ColumnType.TEXT, true, List.of("a", "a ", "b", "", " ")),
          new Column(
              "price", ColumnType.CENTS, true, List.of(BigDecimal.ONE, new BigDecimal("0.01"))),
          new Column("day", ColumnType.DATE, true, List.of("2027-01-01", "2027-01-02")),
          new Column(
              "seen_at",
              ColumnType.TIMESTAMPTZ,
              true,
              List.of("2027-01-01T00:00:00Z", "2027-01-02T03:00:00Z")));
  private static final List<Table> TABLES =
      List.of(createTable("a"), createTable("b"), createTable("c"));

  private static final List<String> ACCEPTED_SELECTS =
      List.of(
          "id AS d, COUNT(*) AS m FROM a JOIN b USING (id) JOIN c USING (id) GROUP BY id",
          "label AS d, COUNT(b.ref) AS m FROM a JOIN b USING (id, label) GROUP BY d",
          "code AS d, SUM(id) AS m FROM a JOIN b USING (code, id) GROUP BY a.code, code",
          "A.LABEL AS d, SUM(\"b\".\"price\") AS m FROM a AS A JOIN b ON A.ref = B.id GROUP BY 1",
          "b.label AS d, SUM(a.price) AS m FROM a b JOIN b a ON b.ref = a.id GROUP BY b.label",
          "c.code AS d, COUNT(*) AS m FROM a, b JOIN c ON c.id = b.id WHERE a.ref = c.id GROUP BY"
              + " 1",
          "b.code AS d, COUNT(*) AS m FROM a CROSS JOIN b WHERE (a.ref = b.id AND TRUE) GROUP BY 1",
          "a.id AS d, COUNT(*) AS m FROM a JOIN b ON a.ref = b.id AND 1 = 0 GROUP BY 1",
          "1 AS d, SUM(2) AS m FROM a JOIN b ON a.ref = b.id GROUP BY 1",
          "a.id AS d, COUNT(*) AS m FROM a JOIN b ON a.ref = b.id AND a.id = b.id GROUP BY 1",
          "a.id AS d, COUNT(*) AS m FROM a JOIN b ON a.ref = b.id AND a.code = b.label GROUP BY 1",
          "a.id AS d, COUNT(*) AS m FROM a JOIN b ON a.ref = b.id AND a.price = b.ref GROUP BY 1",
          "a.id AS d, COUNT(*) AS m FROM a JOIN b ON a.ref = b.id AND a.day = b.day GROUP BY 1",
          "a.id AS d, COUNT(*) AS m FROM a JOIN b ON a.ref = b.id AND date_trunc('day', a.day) ="
              + " date_trunc('day', b.seen_at AT TIME ZONE 'UTC') GROUP BY 1",
          "a.id AS d, COUNT(*) AS m FROM a JOIN b ON a.ref = b.id"
              + " AND (a.ref > 1) = (b.ref > 1) GROUP BY 1",
          "a.id AS d, COUNT(*) AS m FROM a JOIN b ON b.id = ROUND(a.price) GROUP BY 1",
          "a.id AS d, COUNT(*) AS m FROM a JOIN b ON a.id = b.id"
              + " JOIN c ON c.id = COALESCE(a.ref, b.ref) GROUP BY 1",
          "COALESCE(a.code, b.label) AS d, COUNT(*) AS m FROM a JOIN b USING (id) GROUP BY 1",
          "COALESCE(a.label, b.code) AS d, COUNT(*) AS m FROM a JOIN b USING (id) GROUP BY 1",
          "CASE WHEN a.ref > 1 THEN b.code ELSE 'a ' END = b.label AS d, COUNT(*) AS m"
              + " FROM a JOIN b USING (id) GROUP BY 1",
          "CASE a.code WHEN b.label THEN 1 WHEN 'b ' THEN 2 END AS d, COUNT(*) AS m"
              + " FROM a JOIN b USING (id) GROUP BY 1",
          "a.code IN (b.label, 'b ') AS d, COUNT(*) AS m FROM a JOIN b USING (id) GROUP BY 1",
          "a.id AS d, SUM(COALESCE(a.price, b.id)) AS m FROM a JOIN b USING (id) GROUP BY 1",
          "COALESCE(a.day, b.day) < '2027-01-02' AS d, COUNT(*) AS m"
              + " FROM a JOIN b USING (id) GROUP BY 1",
          "ref AS d, COUNT(*) AS m FROM a FULL JOIN b USING (ref) FULL JOIN c USING (ref) GROUP BY"
              + " 1",
          "c.id AS d, COUNT(b.id) AS m FROM c LEFT JOIN (a JOIN b USING (ref)) ON a.id = c.id GROUP"
              + " BY 1",
          "a.id AS d, COUNT(b.id) AS m FROM a LEFT JOIN b ON a.code = b.label GROUP BY 1",
          "a.id AS d, COUNT(b.id) AS m FROM a FULL JOIN b ON a.price = b.ref GROUP BY 1",
          "a.id AS d, COUNT(b.id) AS m FROM a LEFT JOIN b ON a.ref = b.id AND FALSE GROUP BY 1",
          "x AS d, COUNT(*) AS m FROM (SELECT ref FROM a UNION SELECT price FROM b) u (x) GROUP BY"
              + " 1",
          "u.label AS d, COUNT(*) AS m FROM (SELECT DISTINCT * FROM a) u GROUP BY 1",
          "ref AS d, SUM(a.price + b.price) AS m FROM a JOIN b USING (ref) GROUP BY 1",
          "ref AS d, SUM(t.n) AS m FROM a, (SELECT COUNT(*) AS n FROM b WHERE ref = 1) t GROUP BY"
              + " 1",
          "ref AS d, COUNT(*) AS m FROM a WHERE id IN (SELECT ref FROM b) GROUP BY 1",
          "ref AS d, COUNT(*) AS m FROM a WHERE id NOT IN (SELECT id FROM b WHERE ref = 1) GROUP BY"
              + " 1",
          "ref AS d, COUNT(*) AS m FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE id = 1) GROUP BY"
              + " 1",
          "ref + 1 AS d, COUNT(*) AS m FROM a GROUP BY ref + 1 HAVING ref + 1 > 1",
          "ref AS d, SUM(id) AS m FROM (SELECT ref, SUM(id) AS id FROM a GROUP BY ref, code) u"
              + " GROUP BY 1");

  @AutoClose private static Cluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        Cluster.builder("join-statement")
            .setSchema(JoinClient.writeSchemaFile(TABLES, List.of()))
            .setRetention(Duration.ofMinutes(10))
            .addInitArguments("--shards", 2, "--buckets", 2)
            .addNodes(1)
            .startCluster();
  }

  @Test
  void acceptedViewsEqualPostgres() throws SQLException {
    try (PostgresDatabase postgres = ReferenceServer.startServer()) {
      JoinHistory history = new JoinHistory(TABLES);
      JoinClient client = new JoinClient(cluster, history);
      List<View> views = new ArrayList<>();
      for (String select : ACCEPTED_SELECTS) {
        views.add(new View("v" + views.size(), "", "SELECT " + select, List.of("d"), List.of("m")));
      }
      client.applyDdl(views.stream().map(View::formatDdl).collect(joining()));
      views.forEach(client::waitUntilReadable);
      RandomEvents events = new RandomEvents(new Random(1), TABLES, 0);
      for (int index = 0; index < 40; index++) {
        long snapshotId = client.commitEvents(events.drawRequest(20));
        views.forEach(view -> client.readSnapshot(view.selectAllGroups(), snapshotId));
      }
      assertThat(history.assertAnswers(postgres).nonEmptyAnswerCount()).isGreaterThan(500);
      Launcher.Result verification = cluster.runVerify();
      assertThat(verification.exitCode()).as("%s", verification).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          COUNT(*)              | a NATURAL JOIN b                              | NATURAL JOIN
          COUNT(*)              | a CROSS JOIN b                                | cross join
          COUNT(*)              | a JOIN b ON a.ref < b.id                      | cross join
          COUNT(*)              | a JOIN b ON a.ref = b.id OR a.id = b.id       | cross join
          COUNT(*)              | a JOIN a USING (id)                           | used twice
          COUNT(*)              | a JOIN b ON b.id = c.id JOIN c ON c.id = a.id | c.id
          COUNT(ref)            | a JOIN b USING (id)                           | ambiguous
          MAX(b.label)          | a JOIN b USING (id)                           | MAX
          SUM(DISTINCT b.ref)   | a JOIN b USING (id)                           | DISTINCT
          """)
  void refusesByName(String measure, String from, String expectedDetail) {
    String ddl =
        "CREATE MATERIALIZED VIEW refused AS SELECT a.label, %s AS m FROM %s GROUP BY 1"
            .formatted(measure, from);
    assertProblem(JoinClient.changeSchema(cluster.getClient(0), ddl), 400, expectedDetail);
  }

  @Test
  void refusesAnOverflowOfARowThatPassesItsOwnConditionsAlthoughItJoinsNothing() {
    ApiClient admin = cluster.getClient(0);
    String ddl =
        createTable("facts").formatDdl()
            + "CREATE MATERIALIZED VIEW doubled AS SELECT a.label, SUM(f.ref * 2) AS m"
            + " FROM facts f JOIN a USING (id) WHERE f.label = 'counted' GROUP BY 1";
    JoinClient.changeSchema(admin, ddl).requireStatus(200);
    String path = "/v1/tables/facts/events";
    String line = formatJson("{'id':99,'version':1,'ref':%d,'label':'counted'}", Long.MAX_VALUE);

    assertProblem(admin.postEvents(path, line), 400, "doubled", "overflow");
    admin.postEvents(path, line.replace("counted", "other")).requireStatus(200);
  }

  private static Table createTable(String name) {
    Column id = COLUMNS.getFirst();
    List<List<Object>> keys = id.values().stream().map(List::<Object>of).toList();
    return new Table(name, new Table.Key(List.of(id), keys), COLUMNS, List.of());
  }
}
