package io.snaproll.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Release 1 accepted each of these spellings. */
class Release1StatementsTest {
  private static final String INITIAL_DDL =
      """
      CREATE TABLE t (id BIGINT, v INT NOT NULL, s VARCHAR(8), a INT CHECK (a > 0), PRIMARY KEY (id))
        WITH (version_column = 'v');
      """;
  private static final String CHANGE_DDL =
      """
      ALTER TABLE t ADD COLUMN c VARCHAR(9) NULL;
      CREATE MATERIALIZED VIEW unused AS SELECT s, COUNT(*) AS n FROM t GROUP BY s;
      DROP MATERIALIZED VIEW unused;
      CREATE MATERIALIZED VIEW w WITH (shard_column = 'c') AS
        SELECT s, c, SUM(-(-a) - -1) AS total FROM t WHERE s <> '--' GROUP BY 1, 2;
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT           | SELECT ALL
          VARCHAR(8)       | VARCHAR(8 CHAR)
          VARCHAR(9)       | VARCHAR(9 BYTE)
          v INT            | v INT()
          INT CHECK        | INT CONSTRAINT 'is_positive' CHECK
          INT NOT NULL     | INT CONSTRAINT 1 NOT NULL
          (9) NULL         | (9) CONSTRAINT (a, b) NULL
          shard_column =   | shard_column
          CREATE           | `\u3000CREATE`
          DROP             | `\u2003 DROP`
          1, 2             | `1, 2\u3000`
          """)
  void compilesStoredSpellingLikeTheUsualOne(String usual, String spelling) {
    String initialDdl = INITIAL_DDL.replace(usual, spelling);
    String changeDdl = CHANGE_DDL.replace(usual, spelling);

    assertThat(describeSchema(compileStored(initialDdl, changeDdl)))
        .isEqualTo(describeSchema(compileStored(INITIAL_DDL, CHANGE_DDL)));
    assertThatThrownBy(
            () ->
                SchemaDefinition.capture(SchemaDefinition.capture(initialDdl).compile(), changeDdl))
        .isInstanceOf(SchemaException.class);
  }

  private static Schema compileStored(String initialDdl, String changeDdl) {
    return new SchemaDefinition(changeDdl, Map.of(), 1, null, Map.of())
        .compileChange(new SchemaDefinition(initialDdl, Map.of(), 1, null, Map.of()).compile());
  }

  private static String describeSchema(Schema schema) {
    Table table = schema.tables().getFirst();
    View view = schema.views().getFirst();
    return List.of(
            table.columns(),
            table.keyColumnIndexes(),
            table.constraints().checks().size(),
            schema.sellerViews(),
            view.id(),
            view.dimensions(),
            view.measures(),
            view.shardDimensionIndex(),
            view.selectSql().replaceAll("\\s", ""))
        .toString();
  }
}
