package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.common.Json;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.SchemaException;
import io.snaproll.testing.ExpectedFailure;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.core.json.JsonWriteFeature;

/** A view has PostgreSQL's rows and column order for its text, or its DDL is refused. */
class ViewDifferenceTest {
  private static final long SEED = Long.getLong("snaproll.view.seed", 1);
  private static final int VIEW_COUNT = Integer.getInteger("snaproll.view.count", 150);
  private static final int ROW_COUNT = 12;

  /** The tables share the column {@code k}, with different types. */
  private static final Map<String, String> KEY_TYPES_BY_TABLE =
      Map.of("a", "INTEGER", "b", "BIGINT");

  /** Each must be accepted, and once had other rows than in PostgreSQL. */
  private static final List<String> CORRECTED_SELECTS =
      List.of(
          "SELECT id FROM a WHERE i NOT IN (SELECT MAX(b.i) FROM b WHERE b.k = a.k HAVING COUNT(*)"
              + " > 2)",
          "SELECT id, i IN (SELECT MIN(i) FROM b HAVING COUNT(*) > 0) AS x FROM a",
          "SELECT id FROM a WHERE (SELECT TRUE FROM b HAVING COUNT(*) = 0)",
          "SELECT id, (SELECT 1 FROM b WHERE b.k = a.k AND a.i = 1 HAVING COUNT(*) = 0) AS x FROM"
              + " a",
          "SELECT id FROM a WHERE i NOT IN ((SELECT b.i FROM b WHERE b.id = a.k))",
          "SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.k = a.k AND a.c = 'a  ')",
          "SELECT k, SUM(n) AS x, ROW_NUMBER() OVER (ORDER BY k) AS r FROM a GROUP BY k");

  @TempDir private static Path lakeDirectory;
  @TempDir private static Path postgresDirectory;
  @AutoClose private static SqlNode node;
  private static ReferencePostgres postgres;
  private final SplittableRandom random = new SplittableRandom(SEED);

  @BeforeAll
  static void startServers() throws Exception {
    assumeTrue(ReferencePostgres.isInstalled(), "PostgreSQL 18 is not first on the PATH");
    node = new SqlNode(lakeDirectory.resolve("lake"), 60_000, 1);
    postgres = new ReferencePostgres(postgresDirectory);
  }

  @AfterAll
  static void stopPostgres() throws Exception {
    if (postgres != null) {
      postgres.stopServer();
    }
  }

  @Test
  void generatedViewsEqualPostgresOverEmptyAndChangingTables() throws Exception {
    try (Connection connection = node.connect();
        Connection reference = postgres.connect("")) {
      for (String table : List.of("a", "b")) {
        String ddl =
            """
            CREATE TABLE %s (id INTEGER PRIMARY KEY, version BIGINT NOT NULL, k %s, s SMALLINT, i INTEGER,
              n BIGINT, d DECIMAL(6,1), c CHAR(4), v VARCHAR(4), t TEXT)\
            """
                .formatted(table, KEY_TYPES_BY_TABLE.get(table));
        query(reference, ddl);
        node.changeSchema(ddl + " WITH (version_column = 'version')");
      }
      List<String> selects = drawAcceptedSelects(reference);
      StringBuilder ddl = new StringBuilder();
      for (int i = 0; i < selects.size(); i++) {
        ddl.append("CREATE VIEW v%d AS %s;".formatted(i, selects.get(i)));
      }
      node.changeSchema(ddl.toString());

      Set<String> differences = new LinkedHashSet<>();
      List<Map.Entry<String, Integer>> rowCounts =
          List.of(
              Map.entry("b", 0),
              Map.entry("a", ROW_COUNT),
              Map.entry("b", 2),
              Map.entry("b", ROW_COUNT),
              Map.entry("a", ROW_COUNT),
              Map.entry("b", 0),
              Map.entry("a", 0));
      for (int step = 0; step < rowCounts.size(); step++) {
        replaceRows(reference, rowCounts.get(step).getKey(), rowCounts.get(step).getValue(), step);
        for (int i = 0; i < selects.size(); i++) {
          List<String> expected = query(reference, selects.get(i)).stream().sorted().toList();
          List<String> actual = query(connection, "SELECT * FROM v" + i).stream().sorted().toList();
          if (!actual.equals(expected)) {
            differences.add(
                "%s%n  expected %s%n  actual %s%n".formatted(selects.get(i), expected, actual));
          }
        }
      }
      assertThat(differences).as("seed=%d", SEED).isEmpty();
    }
  }

  @Test
  void noKeywordOfPostgresSilentlyHidesAColumn() throws Exception {
    try (Connection connection = node.connect();
        Connection reference = postgres.connect("")) {
      List<String> words =
          query(
              reference,
              "SELECT word FROM pg_get_keywords() WHERE catcode IN ('R', 'T') AND word NOT IN"
                  + " ('true', 'false', 'null', 'all', 'distinct', 'as', 'limit')");
      String columns = String.join(", ", words.stream().map(word -> '"' + word + '"').toList());
      node.changeSchema(
          """
          CREATE TABLE words (id INT PRIMARY KEY, version INT NOT NULL, %s TEXT DEFAULT 'x') WITH (version_column = 'version');
          CREATE VIEW word_counts AS SELECT %s, COUNT(*) AS n FROM words GROUP BY %2$s\
          """
              .formatted(columns.replace(",", " TEXT DEFAULT 'x',"), columns));
      node.commitEvents("words", "{\"id\": 1, \"version\": 1}");

      for (String word : words) {
        String sql = "SELECT %s FROM word_counts GROUP BY 1 HAVING COUNT(*) > 0";
        assertThat(query(connection, sql.formatted('"' + word + '"'))).containsExactly("x");
        assertThat(tryQuery(connection, sql.formatted(word))).as(word).isIn(null, List.of("x"));
        if (tryQuery(reference, "SELECT " + word + " IS NULL") != null) {
          assertThat(isAccepted("SELECT id, %s AS x FROM words".formatted(word)))
              .as(word)
              .isFalse();
          assertThat(isAccepted("SELECT id AS %s FROM words".formatted(word))).as(word).isFalse();
        }
      }
      assertThat(query(connection, "SELECT user = current_user")).containsExactly("true");
      SqlNode.assertRefused(connection, "SELECT user FROM word_counts", "42702", "write \"user\"");
    }
  }

  @Test
  void viewsMapTheCaseOfEveryCharacterAsPostgres() throws Exception {
    String ddl = "CREATE TABLE texts (id INT PRIMARY KEY, version INT NOT NULL, t TEXT)";
    String values = "id, UPPER(t) AS u, LOWER(t) AS l, t ILIKE '%Ⴀ%' AS has_letter, COUNT(*) AS n";
    List<String> selects =
        List.of(
            "SELECT " + values + " FROM texts GROUP BY 1, 2, 3, 4",
            "SELECT " + values + " FROM (SELECT DISTINCT id, t FROM texts) d GROUP BY 1, 2, 3, 4");
    node.changeSchema(
        "%s WITH (version_column = 'version'); CREATE VIEW cases0 AS %s; CREATE VIEW cases1 AS %s"
            .formatted(ddl, selects.getFirst(), selects.getLast()));
    try (Connection reference = postgres.connect("")) {
      query(reference, ddl);
      query(
          reference,
          """
          INSERT INTO texts SELECT c / 4096, 1, string_agg(chr(c), '' ORDER BY c)
          FROM generate_series(32, 131071) c WHERE c NOT BETWEEN 55296 AND 57343 GROUP BY 1\
          """);
      var asciiWriter = Json.MAPPER.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII);
      node.commitEvents(
          "texts",
          query(reference, "SELECT to_json(texts.*) FROM texts").stream()
              .map(row -> asciiWriter.writeValueAsString(Json.MAPPER.readTree(row)))
              .collect(Collectors.joining("\n")));

      try (Connection connection = node.connect()) {
        for (int i = 0; i < selects.size(); i++) {
          assertThat(query(connection, "SELECT * FROM cases" + i))
              .containsExactlyInAnyOrderElementsOf(query(reference, selects.get(i)));
        }
      }
    }
  }

  @Test
  @ExpectedFailure("the comparison of adjacent quotients")
  void floorOfAQuotientBeyond53BitsEqualsPostgres() throws Exception {
    String select = "SELECT FLOOR(n / 2) > FLOOR((n - 2) / 2) AS is_greater FROM numbers";
    String row = "18014398509481986";
    node.changeSchema(
        "CREATE TABLE numbers (n BIGINT PRIMARY KEY, version INT NOT NULL) WITH (version_column ="
            + " 'version'); CREATE VIEW halves AS "
            + select);
    node.commitEvents("numbers", "{\"n\": %s, \"version\": 1}".formatted(row));

    try (Connection connection = node.connect();
        Connection reference = postgres.connect("")) {
      assertThat(query(connection, "SELECT * FROM halves"))
          .as("the comparison of adjacent quotients")
          .isEqualTo(
              query(reference, "WITH numbers(n) AS (VALUES (%s)) %s".formatted(row, select)));
    }
  }

  private List<String> drawAcceptedSelects(Connection reference) {
    Set<String> selects = new LinkedHashSet<>(CORRECTED_SELECTS);
    RandomViewSelect generator = new RandomViewSelect(random);
    for (int attempt = 0; selects.size() < VIEW_COUNT; attempt++) {
      assertThat(attempt).as("attempts to draw accepted views").isLessThan(3 * VIEW_COUNT);
      String select = generator.drawSelect();
      if (tryQuery(reference, select) != null && isAccepted(select)) {
        selects.add(select);
      }
    }
    return List.copyOf(selects);
  }

  private static boolean isAccepted(String select) {
    try {
      var _ =
          SchemaDefinition.capture(node.getCluster().lake().schema(), "CREATE VIEW x AS " + select);
      return true;
    } catch (SchemaException _) {
      return false;
    }
  }

  /** Returns null if the statement is refused. */
  private static List<String> tryQuery(Connection connection, String sql) {
    try {
      return query(connection, sql);
    } catch (SQLException _) {
      return null;
    }
  }

  private void replaceRows(Connection reference, String table, int rowCount, int version)
      throws Exception {
    List<String> lines = new ArrayList<>();
    for (int id = 0; id < ROW_COUNT; id++) {
      Map<String, Object> row = new HashMap<>(Map.of("id", id, "version", version));
      if (id < rowCount) {
        row.put("k", drawValue(0, 1, 1, 2, 3));
        List.of("s", "i", "n").forEach(name -> row.put(name, drawValue(-3, 0, 1, 1, 2, 5)));
        row.put("d", drawValue("-2.5", "0.0", "1.0", "0.5", "5.0"));
        List.of("c", "v", "t")
            .forEach(name -> row.put(name, drawValue("", "a", "a ", "ab", "abcd")));
      } else {
        row.put("_deleted", true);
      }
      lines.add(Json.MAPPER.writeValueAsString(row));
    }
    node.commitEvents(table, String.join("\n", lines));
    query(reference, "TRUNCATE " + table);
    query(
        reference,
        "INSERT INTO %1$s SELECT * FROM json_populate_recordset(NULL::%1$s, ?::json)"
            .formatted(table),
        lines.subList(0, rowCount).toString());
  }

  private Object drawValue(Object... values) {
    return Arrays.copyOf(values, values.length + 1)[random.nextInt(values.length + 1)];
  }
}
