package io.snaproll.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.schema.SourceDeclaration.MappedTable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
