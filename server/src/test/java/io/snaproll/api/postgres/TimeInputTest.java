package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.query;
import static io.snaproll.cluster.LocalCluster.commit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.snaproll.api.http.RawHttpClient;
import io.snaproll.lake.Command;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.ZoneDefinition;
import io.snaproll.testing.ExpectedFailure;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Offsets in filters, and the rules of time zones. */
class TimeInputTest {
  private static final String HOURS_DDL =
      """
      CREATE MATERIALIZED VIEW %s AS
      SELECT date_trunc('hour', visit_time AT TIME ZONE '%s') AS local_hour, COUNT(*) AS visit_count
      FROM visits GROUP BY 1
      """;

  @TempDir private static Path directory;
  @AutoClose private static SqlNode node;

  @BeforeAll
  static void startNode() throws Exception {
    node = new SqlNode(directory, 600_000, 1);
    node.changeSchema(
        """
        CREATE TABLE visits (id BIGINT PRIMARY KEY, version BIGINT NOT NULL,
          visit_time TIMESTAMPTZ NOT NULL) WITH (version_column = 'version');
        """
            + HOURS_DDL.formatted("berlin_hours", "Europe/Berlin"));
    node.commitEvents("visits", "{\"id\":1,\"version\":1,\"visit_time\":\"2027-01-05T10:00:00Z\"}");
  }

  @Test
  @ExpectedFailure("the refusal of the offset")
  void sqlRefusesAnOffsetThatPostgresRefuses() throws SQLException {
    String sql = "SELECT sale_count FROM shipments WHERE ship_time >= '2027-01-05 10:00:00+%d'";
    try (Connection connection = node.connect()) {
      query(connection, sql.formatted(15));

      assertThat(catchThrowable(() -> query(connection, sql.formatted(16))))
          .as("the refusal of the offset")
          .isInstanceOf(SQLException.class);
    }
  }

  @Test
  void httpRefusesAUtcTimeInAFilterOnALocalTime() throws Exception {
    String path = "/v1/rollups/berlin_hours?local_hour.gte=2027-01-05T10:30:00";
    try (RawHttpClient client = new RawHttpClient(node.httpPort)) {
      client.send(RawHttpClient.formatGet(path));
      assertThat(client.readResponse().status()).isEqualTo(200);

      client.send(RawHttpClient.formatGet(path + "Z"));
      assertThat(client.readResponse().status()).as("the status of a filter in UTC").isEqualTo(400);
    }
  }

  /** Almaty changed from UTC+6 to UTC+5 in 2024. */
  @Test
  @ExpectedFailure("the hour after the refresh.*\"16\"")
  void refreshedViewFollowsTheCurrentRulesOfItsZone() throws Exception {
    Schema base = node.getCluster().lake().schema();
    SchemaDefinition current =
        SchemaDefinition.capture(base, HOURS_DDL.formatted("almaty_hours", "Asia/Almaty"));
    SchemaDefinition outdated =
        new SchemaDefinition(
            current.ddl(),
            Map.of("Asia/Almaty", new ZoneDefinition(6 * 3_600, List.of(), List.of())),
            current.ddlVersion(),
            "2023c",
            current.plans(),
            null,
            current.dependencies());
    commit(node.getCluster(), Command.ChangeSchema.create(base, outdated, 3));
    // This waits for the view's backfill.
    node.changeSchema("REVOKE SELECT ON revenue FROM seller");

    node.changeSchema("REFRESH MATERIALIZED VIEW almaty_hours");
    node.addSales(1);

    try (Connection connection = node.connect()) {
      assertThat(query(connection, "SELECT EXTRACT(HOUR FROM local_hour) FROM almaty_hours"))
          .as("the hour after the refresh")
          .containsExactly("15");
    }
  }
}
