package io.snaproll.acceptance.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.Fixtures;
import io.snaproll.acceptance.cli.TamperingProxy;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

/** A view without a measure is a multiset of rows on every path. */
class ViewWithoutMeasureTest {
  /** Its square exceeds the rows of a JSON answer. */
  private static final int PAIRED_ROW_COUNT = 1_001;

  private static final String SCHEMA =
      """
      CREATE TABLE visits (id INTEGER NOT NULL PRIMARY KEY, version BIGINT NOT NULL,
        shop INTEGER NOT NULL, day DATE, page VARCHAR) WITH (version_column = 'version');
      CREATE TABLE members (id INTEGER NOT NULL PRIMARY KEY, version BIGINT NOT NULL,
        team INTEGER NOT NULL) WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW visit_rows AS SELECT shop, day, page FROM visits;
      CREATE MATERIALIZED VIEW pages AS SELECT page FROM visits;
      CREATE MATERIALIZED VIEW visits_by_id AS SELECT id, page FROM visits;
      CREATE MATERIALIZED VIEW shops AS SELECT shop FROM visits GROUP BY shop;
      CREATE MATERIALIZED VIEW shop_pages AS SELECT shop FROM visits GROUP BY shop, page;
      CREATE MATERIALIZED VIEW shop_counts AS SELECT shop, COUNT(*) FROM visit_rows GROUP BY 1;
      CREATE MATERIALIZED VIEW page_counts AS SELECT page, COUNT(*) FROM visits GROUP BY 1;
      CREATE MATERIALIZED VIEW pairs AS SELECT team FROM members a JOIN members b USING (team);
      """;

  private static Cluster cluster;
  private static long snapshotId;

  @BeforeAll
  static void startCluster() {
    cluster =
        Cluster.builder("view-without-measure")
            .setSchema(JoinClient.writeSchemaFile(SCHEMA))
            .setReplicas("1")
            .setRetention(Duration.ofMinutes(10))
            .addInitArguments("--shards", 4, "--buckets", 2)
            .addNodes(2)
            .startCluster();
    commitLines(
        "visits",
        """
        {'id':1,'version':1,'shop':1,'day':'2027-01-01','page':'a'}
        {'id':2,'version':1,'shop':1,'day':'2027-01-01','page':'a'}
        {'id':3,'version':1,'shop':1,'day':'2027-01-01','page':'a'}
        {'id':4,'version':1,'shop':1,'day':'2027-01-02','page':'b'}
        {'id':5,'version':1,'shop':2}
        {'id':6,'version':1,'shop':3,'page':'c'}
        """);
    commitLines(
        "visits",
        """
        {'id':3,'version':2,'_deleted':true}
        {'id':6,'version':2,'shop':2}
        """);
    commitLines(
        "members",
        IntStream.range(0, PAIRED_ROW_COUNT)
            .mapToObj("{'id':%d,'version':1,'team':7}\n"::formatted)
            .collect(Collectors.joining()));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          visit_rows?                          | [[1,'2027-01-01','a'],[1,'2027-01-01','a'],[1,'2027-01-02','b'],[2,null,null],[2,null,null]]
          visit_rows?shop=2                    | [[2,null,null],[2,null,null]]
          visit_rows?shop=1&day.lte=2027-01-01 | [[1,'2027-01-01','a'],[1,'2027-01-01','a']]
          visit_rows?order_by=-page&limit=2    | [[1,'2027-01-02','b'],[1,'2027-01-01','a']]
          visit_rows?group_by=shop,day,page    | [[1,'2027-01-01','a'],[1,'2027-01-02','b'],[2,null,null]]
          visit_rows?group_by=day              | [['2027-01-01'],['2027-01-02'],[null]]
          pages?                               | [['a'],['a'],['b'],[null],[null]]
          visits_by_id?id=2,3,4                | [[2,'a'],[4,'b']]
          shops?                               | [[1],[2]]
          shop_pages?                          | [[1],[1],[2]]
          shop_counts?order_by=count           | [[2,2],[1,3]]
          pairs?limit=3                        | [[7],[7],[7]]
          """)
  void repeatsRowsUnlessTheQueryGroupsThem(String query, String expectedRows) {
    for (int node = 0; node < 2; node++) {
      Fixtures.assertRows(queryRollup(node, query), expectedRows);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT page FROM visit_rows WHERE shop = 1 ORDER BY page           | [['a'],['a'],['b']]
          SELECT page FROM pages ORDER BY page LIMIT 2 OFFSET 1              | [['a'],['b']]
          SELECT DISTINCT page FROM pages ORDER BY page                      | [['a'],['b'],[null]]
          SELECT page FROM pages GROUP BY page ORDER BY page                 | [['a'],['b'],[null]]
          SELECT COUNT(*), SUM(shop), COUNT(page) FROM visit_rows            | [[5,7,3]]
          SELECT COUNT(DISTINCT page), MAX(shop) FROM visit_rows             | [[2,2]]
          SELECT COUNT(*) FROM pages JOIN visit_rows USING (page)            | [[5]]
          SELECT upper(page) FROM pages WHERE page < 'b'                     | [['A'],['A']]
          SELECT COUNT(*) FROM shops                                         | [[2]]
          SELECT COUNT(*) FROM pairs                                         | [[1002001]]
          """)
  void givesSqlEveryRow(String sql, String expectedRows) {
    String body =
        JsonMapper.shared().writeValueAsString(Map.of("query", sql, "snapshot", snapshotId));

    Fixtures.assertRows(
        cluster.getClient(0).sendWithRetries("POST", "/v1/sql", body), expectedRows);
  }

  @Test
  void exportsMoreRowsThanJsonHolds() {
    assertThat(queryRollup(0, "pages?format=csv").body()).isEqualTo("page\na\na\nb\n\n\n");
    assertThat(queryRollup(1, "pairs?format=csv&limit=5000").body().lines()).hasSize(5_001);
    assertThat(queryRollup(0, "pairs?format=csv").body().lines().count())
        .isEqualTo(1 + PAIRED_ROW_COUNT * PAIRED_ROW_COUNT);
    Fixtures.assertProblem(queryRollup(0, "pairs?"), 422, "use format=csv");
    Fixtures.assertProblem(queryRollup(0, "pages?group_by="), 400, "no column");
  }

  @Test
  void verifyCountsEachCopyOfARow() throws IOException {
    Launcher.Result unaltered = cluster.runVerify();
    assertThat(unaltered.exitCode()).as("%s", unaltered).isZero();

    try (var proxy =
        new TamperingProxy(
            cluster.getClient(0), "pages", csv -> csv.replace("\na\na\n", "\na\n"))) {
      Launcher.Result altered =
          Launcher.runCommand(
              "verify",
              "--lake",
              cluster.getLakeDirectory(),
              "--url",
              proxy.getUrl(),
              "--view",
              "pages");
      assertThat(altered.exitCode()).as("%s", altered).isEqualTo(1);
      assertThat(altered.standardOutput()).contains("'page': a").doesNotContain("NULL");
    }
  }

  private static void commitLines(String table, String lines) {
    snapshotId =
        cluster
            .getClient(0)
            .postEvents("/v1/tables/" + table + "/events", lines.replace('\'', '"'))
            .getSnapshotId();
  }

  private static Response queryRollup(int node, String query) {
    return cluster.getClient(node).queryRollup(query + "&snapshot=" + snapshotId);
  }
}
