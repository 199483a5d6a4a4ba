package io.snaproll.tool.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No option of a load gives a column a value that neither the file nor the node has chosen. */
final class AbsentValuesTest {
  private static final int FEE_INDEX = 2;

  private Schema schema =
      SchemaDefinition.capture(
              "CREATE TABLE t (id INT PRIMARY KEY, v INT NOT NULL, fee INT DEFAULT 10,"
                  + " currency VARCHAR DEFAULT 'USD') WITH (version_column = 'v')")
          .compile();

  @TempDir Path directory;
  private @Nullable String requiredColumn;
  private boolean skipsUnknown;
  private List<String> skippedNames = List.of();
  private Map<String, String> minorUnits = Map.of();

  @Test
  void skipsARowThatOmitsTheRequiredColumnDespiteItsDefault() throws IOException {
    requiredColumn = "fee";
    RowBatch rows = loadText("a.json", "{\"id\":1,\"v\":1}\n{\"id\":2,\"v\":1,\"fee\":5}");

    assertThat(rows.rowCount()).isOne();
    assertThat(rows.getLong(FEE_INDEX, 0)).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,v\n1,1\n", "{\"id\":1,\"v\":1}"})
  void nullPartitionIsNullDespiteTheDefault(String text) throws IOException {
    assertThat(loadText("fee=__HIVE_DEFAULT_PARTITION__/a", text).isNull(FEE_INDEX, 0)).isTrue();
  }

  @Test
  void scalesNoAmountByADefaultThatMayChange() {
    minorUnits = Map.of("fee", "currency");

    assertThatThrownBy(() -> loadText("a.csv", "id,v,fee\n1,1,2.50\n"))
        .hasMessageContainingAll("line 2", "no currency", "--set");
  }

  @Test
  void skipsAFormerNameOnlyIfItIsNamed() throws IOException {
    schema =
        SchemaDefinition.capture(schema, "ALTER TABLE t RENAME fee TO cost").compileChange(schema);
    skipsUnknown = true;

    assertThatThrownBy(() -> loadText("a.csv", "id,v,Fee\n1,1,5\n"))
        .hasMessageContainingAll("former name of column cost", "--rename");
    assertThatThrownBy(() -> loadText("fee=5/a.csv", "id,v\n1,1\n"))
        .hasMessageContaining("former name of column cost");
    skippedNames = List.of("fee");
    assertThat(loadText("a.csv", "id,v,fee\n1,1,5\n").getLong(FEE_INDEX, 0)).isEqualTo(10);
  }

  @Test
  void sendsARowWhoseOnlyValuesAreSkippedToBeRefused() {
    skipsUnknown = true;

    assertThatThrownBy(() -> loadText("a.csv", "id,v,other\n,,x\n"))
        .hasMessageContaining("column id is NOT NULL");
  }

  private RowBatch loadText(String name, String text) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.resolveSibling(""));
    LoadOptions.Columns columns =
        new LoadOptions.Columns(
            List.of(),
            skippedNames,
            skipsUnknown,
            Map.of(),
            Map.of(),
            minorUnits,
            requiredColumn,
            null);
    return LoadFixture.loadFile(Files.writeString(file, text), columns, schema, schema).getFirst();
  }
}
