package io.snaproll.schema;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.runtime.SmallHeapJvm;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SchemaMemoryTest {
  private static final String VIEW_DDL =
      "CREATE MATERIALIZED VIEW w%1$d AS SELECT id, COUNT(*) AS n FROM \"T7\" GROUP BY 1;";

  static final class ManyVersions {
    public static void main(String[] arguments) {
      List<Schema> versions = new ArrayList<>(List.of(compileStoredTables(2_000, 2)));
      for (int i = 0; i < Integer.parseInt(arguments[0]); i++) {
        String statements = (i == 0 ? "" : "DROP MATERIALIZED VIEW w%1$d;") + VIEW_DDL;
        String ddl =
            IntStream.range(0, Integer.parseInt(arguments[1]))
                .mapToObj(statements::formatted)
                .collect(joining());
        versions.add(new SchemaDefinition(ddl, Map.of()).compileChange(versions.getLast()));
      }
      for (Schema schema : versions) {
        assertThat(schema.findTable("t7")).contains(schema.tables().get(7));
        assertThat(schema.tables().get(7).schemaVersion()).isEqualTo(schema.version());
      }
      assertThat(versions.getLast().views().getLast().tables().getFirst().name()).isEqualTo("t7");
    }
  }

  @ParameterizedTest
  @CsvSource({"1000, 1", "30, 400"})
  void versionsOfManyTablesFitASmallHeap(int changeCount, int viewCount)
      throws IOException, InterruptedException {
    SmallHeapJvm.assertSucceeds(64, ManyVersions.class, changeCount, viewCount);
  }

  @Test
  void limitsTheNumberOfTables() {
    Schema base = compileStoredTables(4_999, 2);
    Schema full = applyChange(base, formatTable("last_table", 2));
    assertThatThrownBy(() -> applyChange(full, formatTable("excess", 2)))
        .hasMessageContaining("limit of 5000 tables");
  }

  @Test
  void limitsTheNumberOfColumns() {
    Schema full = applyChange(compileStoredTables(4_998, 100), formatTable("last_table", 200));
    assertThatThrownBy(() -> applyChange(full, "ALTER TABLE t0 ADD COLUMN excess INT"))
        .hasMessageContaining("limit of 500000 columns");
  }

  @Test
  void lakeAboveTheLimitsCanCreateAView() {
    assertThat(applyChange(compileStoredTables(5_001, 100), VIEW_DDL.formatted(0)).views())
        .hasSize(1);
  }

  private static Schema applyChange(Schema base, String ddl) {
    return SchemaDefinition.capture(base, ddl).compileChange(base);
  }

  private static Schema compileStoredTables(int tableCount, int columnCount) {
    String table = formatTable("t%d", columnCount);
    return new SchemaDefinition(
            IntStream.range(0, tableCount).mapToObj(table::formatted).collect(joining()), Map.of())
        .compile();
  }

  private static String formatTable(String name, int columnCount) {
    return "CREATE TABLE %s (id BIGINT PRIMARY KEY, v INT NOT NULL%s) WITH (version_column = 'v');"
        .formatted(
            name,
            IntStream.range(2, columnCount).mapToObj(", c%d INT"::formatted).collect(joining()));
  }
}
