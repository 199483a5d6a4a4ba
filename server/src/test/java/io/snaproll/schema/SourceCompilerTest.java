package io.snaproll.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.snaproll.schema.SourceDeclaration.MappedTable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class SourceCompilerTest {
  private static final Schema BASE =
      SchemaDefinition.capture(
              """
              CREATE TABLE a (id BIGINT PRIMARY KEY, v BIGINT NOT NULL) WITH (version_column = 'v');
              CREATE TABLE b (id BIGINT PRIMARY KEY, v BIGINT NOT NULL) WITH (version_column = 'v');
              CREATE TABLE c (id BIGINT PRIMARY KEY, v INTEGER NOT NULL) WITH (version_column = 'v');
              CREATE SOURCE shop FROM POSTGRES CONNECTION db FOR TABLES (Public."Items" AS a)
              """)
          .compile();

  @Test
  void namesFollowTheirDatabaseAndARecreatedSourceHasANewId() {
    String ddl =
        "DROP SOURCE SHOP; CREATE SOURCE shop FROM MYSQL CONNECTION db FOR TABLES (Db.Items AS a,"
            + " b)";
    SourceDeclaration first = BASE.sources().getFirst();
    SourceDeclaration second =
        SchemaDefinition.capture(BASE, ddl).compileChange(BASE).sources().getFirst();

    assertThat(first.tables()).containsExactly(new MappedTable("public", "Items", 0));
    assertThat(second.tables())
        .containsExactly(new MappedTable("Db", "Items", 0), new MappedTable("", "b", 1));
    assertThat(second.formatId()).isNotEqualTo(first.formatId());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE SOURCE s FROM MYSQL CONNECTION db FOR TABLES (t) / ALTER TABLE t DROP note",
        "CREATE SOURCE s FROM MYSQL CONNECTION db FOR TABLES (t) / ALTER TABLE t DROP note, ADD"
            + " note INT",
        "ALTER TABLE t DROP note / CREATE SOURCE s FROM MYSQL CONNECTION db FOR TABLES (t)"
      })
  void noCurrentRowsHaveAColumnThatTheSourceNoLongerFills(String changes) {
    Schema first =
        changeSchema(
            BASE,
            """
            CREATE TABLE t (id INT PRIMARY KEY, v BIGINT NOT NULL, day DATE, note TEXT)
            WITH (version_column = 'v', time_column = 'day', sort_columns = 'id');
            GRANT SELECT ON t TO seller
            """);
    Schema schema = first;
    for (String ddl : Splitter.on('/').split(changes)) {
      schema = changeSchema(schema, ddl);
    }

    assertThat(schema.listRowViewIds(3))
        .isNotEmpty()
        .doesNotContainAnyElementsOf(first.listRowViewIds(3));
    assertThat(schema.sellerViews()).containsExactly(schema.findView("t").orElseThrow());
    assertThat(changeSchema(schema, "DROP TABLE b").listRowViewIds(3))
        .isEqualTo(schema.listRowViewIds(3));
  }

  private static Schema changeSchema(Schema base, String ddl) {
    return SchemaDefinition.capture(base, ddl).compileChange(base);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          shop FROM MYSQL CONNECTION db FOR TABLES (b) | source shop already exists
          s FROM ORACLE CONNECTION db FOR TABLES (b) | expected POSTGRES or MYSQL
          s FROM MYSQL CONNECTION db FOR TABLES (a) | table a already follows source shop
          s FROM MYSQL CONNECTION db FOR TABLES (c) | a source needs a BIGINT
          s FROM MYSQL CONNECTION db FOR TABLES (d) | table d does not exist
          s FROM MYSQL CONNECTION db FOR TABLES (b, x AS b) | x AS b repeats a table
          s FROM MYSQL CONNECTION db FOR TABLES (b) WITH (dropped_partitions = 'x') | must be 'stop'
          """)
  void refusesAnInvalidSource(String definition, String expectedMessage) {
    assertThatThrownBy(() -> SchemaDefinition.capture(BASE, "CREATE SOURCE " + definition))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining(expectedMessage);
  }
}
