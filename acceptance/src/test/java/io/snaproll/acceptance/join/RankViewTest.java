package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.Fixtures;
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
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** ROW_NUMBER, RANK and DENSE_RANK. PostgreSQL gets the documented order of ties in a comment. */
class RankViewTest {
  private static final List<Column> COLUMNS =
      List.of(
          new Column(
              "id",
              ColumnType.INTEGER,
              false,
              LongStream.range(0, 30).<Object>mapToObj(Long::valueOf).toList()),
          new Column("ref", ColumnType.BIGINT, true, List.of(-1L, 0L, 2L, 4_294_967_297L)),
          new Column("code", ColumnType.CHAR, true, List.of("a", "b", "")),
          new Column("label", ColumnType.TEXT, true, List.of("a", "a ", "ab", "B", "", "é", "😀")),
          new Column(
              "price", ColumnType.CENTS, true, List.of(BigDecimal.ONE, new BigDecimal("-0.01"))),
          new Column("day", ColumnType.DATE, true, List.of("1969-01-01", "2027-01-02")));
  private static final List<Table> TABLES = List.of(createTable("a"), createTable("b"));

  /** Each has the outputs d and k, and then a measure m if it names one. */
  private static final List<String> SELECTS =
      List.of(
          "id AS d, RANK() OVER (PARTITION BY ref ORDER BY label DESC, day) AS k FROM a",
          "label AS d, DENSE_RANK() OVER (ORDER BY label NULLS FIRST, price DESC NULLS LAST) AS k"
              + " FROM a",
          "id AS d, ROW_NUMBER() OVER (PARTITION BY code ORDER BY ref > 0/*!, id*/) AS k FROM a",
          "label AS d, ROW_NUMBER() OVER (/*!ORDER BY label*/) AS k FROM a WHERE ref <> 0",
          "code AS d, RANK() OVER (PARTITION BY code) AS k FROM a",
          "* FROM (SELECT id AS d, ROW_NUMBER() OVER (PARTITION BY ref ORDER BY day DESC, id) AS k"
              + " FROM a) t WHERE k = 1",
          "d, k FROM (SELECT ref, label AS d, RANK() OVER (PARTITION BY ref ORDER BY code, label)"
              + " AS k FROM a) t WHERE k BETWEEN 2 AND 4 AND ref >= 0 AND d <> 'a'",
          "* FROM (SELECT label AS d, DENSE_RANK() OVER (ORDER BY label DESC) AS k FROM a) t"
              + " WHERE k IN (1, 3) AND 4 > k",
          "* FROM (SELECT id AS d, RANK() OVER (ORDER BY ref) AS k FROM a) t WHERE 2 < k AND k <"
              + " 9.5",
          "* FROM (SELECT id AS d, RANK() OVER (ORDER BY ref) AS k FROM a) t WHERE k < 3 OR d = 5",
          "* FROM (SELECT label AS d, ROW_NUMBER() OVER (ORDER BY SUM(price) DESC, label) AS k,"
              + " SUM(price) AS m FROM a GROUP BY label HAVING COUNT(*) > 1) t WHERE k <= 3",
          "ref AS d, RANK() OVER (ORDER BY COUNT(DISTINCT label), MAX(day)) AS k, COUNT(*) AS m"
              + " FROM a GROUP BY ref",
          "d, k, m FROM (SELECT ref AS d, ROW_NUMBER() OVER (PARTITION BY ref ORDER BY COUNT(*)"
              + " DESC/*!, code*/) AS k, COUNT(*) AS m, code FROM a GROUP BY ref, code) t WHERE k <"
              + " 3",
          "a.id AS d, RANK() OVER (PARTITION BY b.code ORDER BY a.price - b.price DESC) AS k"
              + " FROM a LEFT JOIN b ON b.id = a.ref",
          "b.label AS d, k, SUM(t.price) AS m FROM b JOIN (SELECT *, ROW_NUMBER() OVER (PARTITION"
              + " BY ref ORDER BY day/*!, id*/) AS k FROM a) t ON t.ref = b.ref AND k <= 2"
              + " GROUP BY 1, 2",
          "b.id AS d, k FROM b LEFT JOIN (SELECT ref, RANK() OVER (PARTITION BY ref ORDER BY day)"
              + " AS k FROM a) t ON t.ref = b.ref WHERE k IS NULL OR k > 1",
          "RANK() OVER (ORDER BY ref) AS d, ROW_NUMBER() OVER (ORDER BY label/*!, ref*/) * 2 AS k"
              + " FROM a",
          "DISTINCT ref AS d, RANK() OVER (PARTITION BY ref ORDER BY day) AS k FROM (SELECT ref,"
              + " day FROM a UNION ALL SELECT ref, day FROM b) u",
          "id AS d, ref AS k FROM b WHERE id IN (SELECT RANK() OVER (ORDER BY label) FROM a)",
          "id AS d, RANK() OVER (ORDER BY (SELECT COUNT(*) FROM b WHERE b.ref = a.ref)) AS k FROM"
              + " a");

  @AutoClose private static Cluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        Cluster.builder("rank-view")
            .setSchema(JoinClient.writeSchemaFile(TABLES, List.of()))
            .setRetention(Duration.ofMinutes(10))
            .addInitArguments("--shards", 2, "--buckets", 2)
            .addNodes(1)
            .startCluster();
  }

  @Test
  void viewsEqualPostgresAfterABackfillAndARestart() throws SQLException {
    try (PostgresDatabase postgres = ReferenceServer.startServer()) {
      JoinHistory history = new JoinHistory(TABLES);
      JoinClient client = new JoinClient(cluster, history);
      RandomEvents events = new RandomEvents(new Random(1), TABLES, 0);
      client.commitEvents(events.drawRequest(40));
      List<View> views = new ArrayList<>();
      for (String select : SELECTS) {
        List<String> measures = select.contains(" AS m") ? List.of("m") : List.of();
        views.add(
            new View("v" + views.size(), "", "SELECT " + select, List.of("d", "k"), measures));
      }
      client.applyDdl(views.stream().map(View::formatDdl).collect(joining()));
      views.forEach(client::waitUntilReadable);

      for (int index = 0; index < 30; index++) {
        if (index == 15) {
          cluster.getNode(0).killProcess();
          cluster.getNode(0).startProcess();
          cluster.getNode(0).waitUntilReady();
        }
        long snapshotId = client.commitEvents(events.drawRequest(15));
        for (View view : views) {
          client.readSnapshot(
              new View.Query(view.name() + "?limit=9999", view.select()), snapshotId);
        }
      }

      assertThat(history.assertAnswers(postgres).nonEmptyAnswerCount()).isGreaterThan(500);
      Launcher.Result verification = cluster.runVerify();
      assertThat(verification.exitCode()).as("%s", verification).isZero();
    }
  }

  @Test
  void ranksTheFirstRowsOfALargePartitionAndRefusesAllOfThemUntilItShrinks() {
    ApiClient admin = cluster.getClient(0);
    String ddl =
        """
        CREATE TABLE scores (id BIGINT PRIMARY KEY, version BIGINT NOT NULL)
          WITH (version_column = 'version');
        CREATE MATERIALIZED VIEW all_scores AS SELECT id, RANK() OVER (ORDER BY id DESC) FROM scores;
        CREATE MATERIALIZED VIEW top_scores AS SELECT * FROM all_scores WHERE rank <= 2
        """;
    JoinClient.changeSchema(admin, ddl).requireStatus(200);
    JoinClient client = new JoinClient(cluster, new JoinHistory(List.of()));
    client.waitUntilReadable(new View("top_scores", "", "", List.of("id", "rank"), List.of()));
    String path = "/v1/tables/scores/events";
    String lines =
        IntStream.rangeClosed(1, 10_001)
            .mapToObj("{\"id\":%d,\"version\":1}\n"::formatted)
            .collect(joining());

    String large = "&snapshot=" + admin.postEvents(path, lines).getSnapshotId();
    String small =
        "&snapshot="
            + admin
                .postEvents(path, "{\"id\":10001,\"version\":2,\"_deleted\":true}")
                .getSnapshotId();

    Fixtures.assertRows(admin.queryRollup("top_scores?" + large), "[[10000,2],[10001,1]]");
    assertThat(admin.queryRollup("all_scores?id=1" + large).requireStatus(409).body())
        .contains("view_overflow", "over 10000 ranked rows");
    Fixtures.assertRows(admin.queryRollup("top_scores?" + small), "[[9999,2],[10000,1]]");
    Fixtures.assertRows(admin.queryRollup("all_scores?id=1" + small), "[[1,10000]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id FROM a WHERE RANK() OVER (ORDER BY id) = 1                      | enclosing query
          ref, SUM(RANK() OVER (ORDER BY id)) AS m FROM a GROUP BY 1         | a rank belongs in SELECT
          RANK() OVER (ORDER BY id) AS k, COUNT(*) FROM a GROUP BY 1         | a rank belongs in SELECT
          RANK() OVER (ORDER BY RANK() OVER (ORDER BY id)) FROM a            | a rank belongs in SELECT
          ref, RANK() OVER (ORDER BY id) FROM a GROUP BY ref                 | missing from GROUP BY
          id, RANK() OVER w FROM a WINDOW w AS (ORDER BY id)                 | named window
          id, RANK() OVER (ORDER BY id ROWS 1 PRECEDING) FROM a              | frame of a window
          id, NTILE(4) OVER (ORDER BY id) FROM a                             | other than ROW_NUMBER
          id, SUM(ref) OVER (ORDER BY id) FROM a                             | other than ROW_NUMBER
          id FROM a WHERE 1 IN (SELECT RANK() OVER () FROM b WHERE id = a.id) | column of the enclosing
          """)
  void refusesByName(String select, String expectedDetail) {
    String ddl = "CREATE MATERIALIZED VIEW refused AS SELECT " + select;
    assertProblem(JoinClient.changeSchema(cluster.getClient(0), ddl), 400, expectedDetail);
  }

  private static Table createTable(String name) {
    Column id = COLUMNS.getFirst();
    List<List<Object>> keys = id.values().stream().map(List::<Object>of).toList();
    return new Table(name, new Table.Key(List.of(id), keys), COLUMNS, List.of());
  }
}
