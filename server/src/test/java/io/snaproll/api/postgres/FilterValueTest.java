package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.api.http.RawHttpClient;
import io.snaproll.common.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A value selects the rows that were written with it. */
class FilterValueTest {
  @TempDir private static Path directory;
  @AutoClose private static SqlNode node;
  @AutoClose private static Connection connection;
  private static long snapshotId;

  @BeforeAll
  static void startNode() throws Exception {
    node = new SqlNode(directory, 60_000, 1);
    node.changeSchema(
        """
        CREATE TABLE shops (city CHAR(6) PRIMARY KEY, version INT NOT NULL) WITH (version_column = 'version');
        CREATE MATERIALIZED VIEW cities AS SELECT city, COUNT(*) FILTER (WHERE city = 'Köln  ') AS match_count FROM shops GROUP BY 1;
        """);
    String event = "{\"city\":\"K\\u00f6ln  \",\"version\":1}";
    snapshotId = node.commitEvents("shops", event);
    connection = SqlNode.connect(node.port, "options=-c%20snaproll.min_snapshot=" + snapshotId);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rollups/cities?city=Köln",
        "tables/shops/rows?city=Köln",
        "rollups/cities?city=K%C3%B6ln++",
        "rollups/cities?city.gte=Köln%20",
        "tables/shops/rows?city=K%C3%B6ln++"
      })
  void findsUnencodedAndPaddedText(String path) throws IOException {
    assertThat(
            sendRequest(RawHttpClient.formatGet("/v1/" + path + "&min_snapshot=" + snapshotId))
                .required("rows")
                .size())
        .isOne();
  }

  @Test
  void refusesAZoneThatPostgresReadsAsAFixedOffset() {
    assertThatThrownBy(
            () ->
                node.changeSchema(
                    "CREATE MATERIALIZED VIEW days AS SELECT CAST(ship_time AT TIME ZONE 'CET' AS"
                        + " DATE) AS d, COUNT(*) AS n FROM sales GROUP BY 1"))
        .hasMessageContaining("fixed offset");
  }

  @Test
  void sqlIgnoresThePaddingOfALiteral() throws SQLException {
    assertThat(query(connection, "SELECT city FROM cities WHERE city = 'Köln  '"))
        .as("padded literal")
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT city FROM cities", "SELECT city FROM cities ORDER BY length(city)"})
  void aCharHasItsTypeAndNoPadding(String sql) throws SQLException {
    try (var statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      assertThat(rows.getMetaData().getColumnTypeName(1)).isEqualTo("bpchar");
      assertThat(rows.getMetaData().getPrecision(1)).isEqualTo(6);
      assertThat(SqlNode.readRows(rows)).containsExactly("Köln");
    }
  }

  @Test
  void aViewIgnoresThePaddingOfALiteral() throws SQLException {
    assertThat(query(connection, "SELECT match_count FROM cities"))
        .as("padded literal")
        .containsExactly("1");
  }

  @Test
  void anOptionalFilterSelectsOneUnit() throws SQLException {
    assertThat(
            query(
                connection,
                "SELECT SUM(gross_cents) FROM revenue WHERE 'USD' = 'All' OR currency = 'USD'"))
        .hasSize(1);
  }

  private static JsonNode sendRequest(String request) throws IOException {
    try (RawHttpClient client = new RawHttpClient(node.httpPort)) {
      client.send(request);
      return Json.MAPPER.readTree(client.readResponse().body());
    }
  }
}
