package io.snaproll.tool.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.ZoneDefinition;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StoredZonesTest {
  private static final SchemaDefinition NEW_YORK =
      SchemaDefinition.capture(
          """
          CREATE TABLE t (id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL, seen TIMESTAMPTZ)
          WITH (version_column = 'version');
          CREATE MATERIALIZED VIEW v AS
          SELECT CAST(seen AT TIME ZONE 'America/New_York' AS DATE) AS day, COUNT(*) AS row_count
          FROM t GROUP BY 1;
          """);

  @Test
  void equalsDuckDbsOwnRulesForAnUnchangedZoneInAnyYear() throws IOException {
    assertThat(Recompute.checkViews(NEW_YORK.compile())).isEmpty();
    try (DuckDb database = new DuckDb()) {
      database.prepareForViews(NEW_YORK.compile());
      assertThat(
              database.countRows(
                  """
                  FROM range(TIMESTAMPTZ '1900-01-01', TIMESTAMPTZ '9999-12-31', INTERVAL 997 HOUR)
                  WHERE range AT TIME ZONE 'America/New_York'
                        IS DISTINCT FROM system.main.timezone('America/New_York', range)
                  """))
          .isZero();
    }
  }

  @Test
  void followsTheStoredRulesWhereDuckDbHasOthers() throws IOException {
    var zones = Map.of("America/New_York", new ZoneDefinition(3_600, List.of(), List.of()));
    try (DuckDb database = new DuckDb()) {
      database.prepareForViews(
          new SchemaDefinition(
                  "CREATE TABLE t (k INT PRIMARY KEY, v INT NOT NULL) WITH (version_column = 'v')",
                  zones)
              .compile());
      assertThat(
              database.queryStrings(
                  """
                  SELECT CAST(seen AT TIME ZONE 'America/New_York' AS VARCHAR)
                  FROM (VALUES (TIMESTAMPTZ '2027-01-05 23:30:00Z'), (NULL)) t(seen) ORDER BY seen
                  """))
          .containsExactly("2027-01-06 00:30:00", null);
    }
    assertThat(Recompute.checkViews(new SchemaDefinition(NEW_YORK.ddl(), zones).compile()))
        .singleElement()
        .asString()
        .contains("America/New_York");
  }
}
