package io.snaproll.tool.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.View;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The declared text and its translation each give a view's documented rows. */
class RelationRecomputeTest {
  private static final String DDL =
      """
      CREATE TABLE a (id BIGINT PRIMARY KEY, v BIGINT NOT NULL, k BIGINT, x DECIMAL(9,2))
        WITH (version_column = 'v');
      CREATE TABLE b (id BIGINT PRIMARY KEY, v BIGINT NOT NULL, k BIGINT, y BIGINT)
        WITH (version_column = 'v');
      CREATE MATERIALIZED VIEW parent AS SELECT k, AVG(x) AS mean FROM a GROUP BY 1;
      """;

  @AutoClose private DuckDb database;
  private final StringWriter log = new StringWriter();
  private RelationRecompute recompute;

  @BeforeEach
  void createRows() throws IOException {
    database = new DuckDb();
    database.prepareForViews(SchemaDefinition.capture(DDL).compile());
    database.execute(
        """
        CREATE TABLE _rows_0 (id BIGINT, v BIGINT, k BIGINT, x DECIMAL(9,2));
        INSERT INTO _rows_0 VALUES (1, 1, 1, -0.01), (2, 1, 1, -0.01), (3, 1, 1, 0), (4, 1, NULL, 5);
        CREATE TABLE _rows_1 (id BIGINT, v BIGINT, k BIGINT, y BIGINT);
        INSERT INTO _rows_1 VALUES
          (1, 1, 1, 9223372036854775807), (2, 1, 1, 9223372036854775806), (3, 1, NULL, 1), (4, 1, 2, NULL);
        """);
    recompute = new RelationRecompute(database, new PrintWriter(log));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT k, AVG(x) m FROM a GROUP BY 1 | -,5.00000000 1,-0.00666667
          SELECT k, AVG(y) m FROM b GROUP BY 1 | -,1.000000 1,9223372036854775806.500000 2,-
          SELECT COUNT(*) n, MAX(x) m FROM a WHERE id > 9 | 0,-
          SELECT COUNT(*) n, COUNT(DISTINCT x) m, k FROM a GROUP BY 3 HAVING SUM(x) < 0 | 1,3,2
          SELECT k, COUNT(*) n, COUNT(x) m FROM a FULL JOIN b USING (k) GROUP BY 1 | -,2,1 1,6,6 2,1,0
          SELECT c.one, COUNT(*) n FROM a LEFT JOIN (SELECT k, 1 AS one FROM b) c USING (k) GROUP BY 1 | -,1 1,6
          SELECT k, SUM(x) m FROM (SELECT k, x FROM a UNION ALL SELECT DISTINCT 7, k FROM b) u GROUP BY 1 | -,5.00 1,-0.02 7,3.00
          WITH b AS (SELECT * FROM parent) SELECT b.k, SUM(mean) m FROM b JOIN a USING (k) GROUP BY 1 | 1,-0.02000001
          """)
  void textAndTranslationGiveTheDocumentedRows(String select, String expectedRows)
      throws IOException {
    View view = compileView(select);
    assertThat(view.declaration().isPortable()).isTrue();
    recompute.evaluateView(view);
    assertThat(log.toString()).isEmpty();
    assertThat(listGroups()).containsExactly(expectedRows.split(" ", -1));
    recompute.evaluateRelation(view, view.relation());
    assertThat(listGroups()).containsExactly(expectedRows.split(" ", -1));
  }

  @Test
  void avoidsTheNestedLoopsOfAnOuterJoin() throws IOException {
    recompute.evaluateView(
        compileView(
            "SELECT a.id, COUNT(b.id) n FROM a FULL JOIN b ON a.k = b.k AND (a.x = 0 OR b.id = 2)"
                + " GROUP BY 1"));
    assertThat(log.toString()).contains("in stages", "quadratic");
    assertThat(listGroups()).containsExactly("-,2", "1,1", "2,1", "3,2", "4,0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a, b WHERE a.id = b.id AND NOT EXISTS (SELECT 1 FROM b c WHERE c.k = a.k AND c.y > b.id)",
        "a, b WHERE a.id = b.id AND a.v >= (SELECT COUNT(*) FROM b c WHERE c.id = a.id)",
        "a CROSS JOIN b LEFT JOIN b c ON c.id = a.k WHERE a.id = b.id",
        "(SELECT a.id p, b.id q FROM a, b) s LEFT JOIN b c ON c.id = p WHERE p = q"
      })
  void storesNoCrossProduct(String from, @TempDir Path directory) throws IOException {
    database.limitMemory(256, directory);
    database.execute(
        """
        SET max_temp_directory_size = '1MB';
        DELETE FROM _rows_0; INSERT INTO _rows_0 SELECT range, 1, range, 0 FROM range(50000);
        DELETE FROM _rows_1; INSERT INTO _rows_1 SELECT range, 1, range, 0 FROM range(50000);
        """);
    View view = compileView("SELECT COUNT(*) n FROM " + from);
    recompute.evaluateRelation(view, view.relation());
    assertThat(listGroups()).containsExactly("50000");
  }

  @Test
  void failsOnAnOverflowAndThenEvaluatesTheNextView() throws IOException {
    View view = compileView("SELECT k, SUM(a.id * y) m FROM a JOIN b USING (k) GROUP BY 1");
    assertThatThrownBy(() -> recompute.evaluateView(view)).hasMessageContaining("Overflow");
    recompute.evaluateView(compileView("SELECT COUNT(*) n FROM a JOIN b USING (k)"));
    assertThat(listGroups()).containsExactly("6");
  }

  @Test
  void comparesTotalsByEachMeasuresOwnRule(@TempDir Path directory) throws IOException {
    View view = compileView("SELECT id, AVG(x) p, MIN(x) q, SUM(x) - 1 r FROM a GROUP BY 1");
    Grouping totals = Grouping.listGroupings(view).getLast();
    recompute.evaluateRelation(view, totals.relation());
    AnswerComparator comparator = new AnswerComparator(database);
    for (String row : List.of("1.24500000,-0.01", "4.98000000,-0.01", "1.24500000,4.98")) {
      Path file = Files.writeString(directory.resolve("answer.csv"), "p,q\n" + row + "\n");
      assertThat(comparator.compareAnswer(view, totals, file, 1).differenceCount())
          .isEqualTo(row.equals("1.24500000,-0.01") ? 0 : 1);
    }
  }

  @Test
  void comparesTheTotalAverageOfTheGroupsThatPassHaving() throws IOException {
    View view =
        compileView("SELECT k, x, AVG(id) p FROM a GROUP BY 1, 2 HAVING SUM(id) > 2 AND x <> 0");
    Grouping totals = Grouping.listGroupings(view).getLast();

    assertThat(totals.measures()).hasSize(1);
    assertThat(totals.dimensions()).hasSize(1);
    recompute.evaluateRelation(view, totals.relation());
    assertThat(listGroups()).containsExactly("-,-0.01,1.500000", "-,5.00,4.000000");
  }

  private static View compileView(String select) {
    Schema schema =
        SchemaDefinition.capture(DDL + "CREATE MATERIALIZED VIEW t AS " + select).compile();
    return schema.views().getLast();
  }

  private List<String> listGroups() throws IOException {
    return database.queryStrings(
        "SELECT concat_ws(',', *COLUMNS(*))"
            + " FROM (SELECT coalesce(CAST(COLUMNS(*) AS VARCHAR), '-') FROM _groups) ORDER BY 1");
  }
}
