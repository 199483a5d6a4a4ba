package io.snaproll.ingest.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.ingest.source.SourceColumn.Kind;
import io.snaproll.schema.RowText;
import io.snaproll.schema.SchemaDefinition;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The conversion of a database's columns and values. */
final class SourceRowTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DECIMAL(6,2) | 12.500 | 12.50
          BIGINT | -9223372036854775808 | -9223372036854775808
          BOOLEAN | t | true
          BOOLEAN | 0 | false
          TIMESTAMPTZ | 2027-01-05 10:15:00.000001-05:30 | 2027-01-05T15:45:00.000001Z
          TIMESTAMPTZ | 2027-01-05 10:15:00 | 2027-01-05T10:15:00Z
          CHAR(4) | 'é  ' | é
          """)
  void convertsAnExactValue(String type, String text, String expected) {
    SourceRow row = new SourceRow(createMapping("id BIGINT PRIMARY KEY, item " + type));
    row.setText(2, text);

    assertThat(RowText.formatValue(row.getValues(), 2, 0)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DECIMAL(6,2) | 12.505
          DECIMAL(6,2) | 10000
          DECIMAL(6,2) | NaN
          SMALLINT | 32768
          BIGINT | 18446744073709551615
          BOOLEAN | 2
          DATE | 0000-00-00
          DATE | 0044-03-15 BC
          TIMESTAMPTZ | infinity
          TIMESTAMPTZ | 0044-03-15 10:00:00 BC
          """)
  void stopsAtAValueThatWouldChange(String type, String text) {
    SourceRow row = new SourceRow(createMapping("id BIGINT PRIMARY KEY, item " + type));

    assertThatThrownBy(() -> row.setText(2, text))
        .isInstanceOf(SourceStoppedException.class)
        .hasMessageContaining("shop.items has item='" + text + "'");
  }

  @Test
  void mapsColumnsByNameAndNeverTheVersion() {
    List<SourceColumn> columns =
        List.of(
            new SourceColumn("image", "bytea", Kind.UNSUPPORTED),
            new SourceColumn("version", "integer", Kind.INTEGER),
            new SourceColumn("ID", "text", Kind.TEXT));

    assertThat(createMapping("id VARCHAR PRIMARY KEY").mapColumns(columns))
        .containsExactly(TableMapping.IGNORED, TableMapping.IGNORED, 1);
    assertThatThrownBy(() -> createMapping("id BIGINT PRIMARY KEY").mapColumns(columns))
        .hasMessageContaining("has type text, which cannot be stored in the BIGINT");
    assertThatThrownBy(() -> createMapping("other BIGINT PRIMARY KEY").mapColumns(columns))
        .hasMessageContaining("has no column other");
  }

  @Test
  void refusesAKeyColumnThatCouldMergeRows() {
    TableMapping mapping = createMapping("id CHAR(9) PRIMARY KEY");
    SourceColumn padded = new SourceColumn("id", "character(9)", Kind.TEXT);
    SourceColumn domain = new SourceColumn("id", "shop.code", Kind.TEXT);
    SourceColumn upperCase = new SourceColumn("ID", "character(9)", Kind.TEXT);

    assertThat(mapping.mapCatalogColumns(List.of(padded))).containsExactly(1);
    assertThatThrownBy(() -> mapping.mapCatalogColumns(List.of(domain)))
        .hasMessageContaining("whose trailing spaces count");
    assertThatThrownBy(() -> mapping.mapCatalogColumns(List.of(upperCase, padded)))
        .hasMessageContaining("only in case");
  }

  private static TableMapping createMapping(String columns) {
    String ddl =
        "CREATE TABLE t (version BIGINT NOT NULL, %s) WITH (version_column = 'version')"
            .formatted(columns);
    return new TableMapping(
        "shop", "items", SchemaDefinition.capture(ddl).compile().tables().getFirst());
  }
}
