package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.query;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Names and values that have several spellings. */
class SqlSpellingTest {
  @TempDir private static Path directory;
  @AutoClose private static SqlNode node;
  @AutoClose private static Connection connection;

  @BeforeAll
  static void startNode() throws Exception {
    node = new SqlNode(directory, 60_000, 1);
    node.changeSchema(
        """
        CREATE MATERIALIZED VIEW totals AS SELECT version AS "Day", COUNT(*) AS "RowCount"
        FROM sales GROUP BY 1;
        CREATE MATERIALIZED VIEW later AS SELECT version + 1 AS day, COUNT(*) AS n FROM sales GROUP BY 1;
        """);
    connection = node.connect();
  }

  static Stream<String> listTrueStatements() {
    return """
    SELECT NOT EXISTS (SELECT FROM totals WHERE "Day" = k."Day") AS day FROM (VALUES (2)) k("Day")
    SELECT COUNT(*) = 0 FROM totals NATURAL JOIN (SELECT extract(day FROM DATE '2027-01-02') AS "Day") k
    SELECT COUNT(*) = 1 FROM totals JOIN (SELECT 1 AS "Day", INTERVAL '1' DAY) k USING ("Day")
    SELECT to_jsonb(t) ->> 'RowCount' = '1' FROM totals t
    SELECT (to_jsonb(t) ->> 'Day')::int = extract(day FROM INTERVAL '1' DAY) FROM totals t
    SELECT to_jsonb(t) = '{"RowCount":1}' FROM (SELECT SUM("RowCount") AS "RowCount" FROM totals) t
    SELECT COUNT(*) = 1 FROM totals JOIN json_to_recordset('[{"Day":1}]') r("Day" int) USING ("Day")
    SELECT COUNT(*) = 1 FROM information_schema.columns WHERE column_name = 'RowCount'
    SELECT COUNT(*) = 1 FROM totals t WHERE "Day" = t.day AND "DAY" = rowcount
    SELECT NOT EXISTS (SELECT FROM later WHERE day = "Day") FROM totals
    SELECT COUNT(*) = 1 FROM totals NATURAL JOIN later
    SELECT t.day + 1 = l."Day" AND t."DAY" + 1 = l."DAY" FROM totals t, later l
    """
        .lines();
  }

  @ParameterizedTest
  @MethodSource("listTrueStatements")
  void aColumnKeepsItsDeclaredSpelling(String sql) throws SQLException {
    assertThat(query(connection, sql)).as(sql).containsExactly("true");
  }
}
