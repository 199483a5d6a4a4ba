package io.snaproll.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.api.postgres.ReferencePostgres;
import io.snaproll.schema.syntax.SyntaxException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the inferred type of each operator and function with {@code pg_typeof}. */
class PostgresTypesTest {
  private static final String TABLE_DDL =
      """
      CREATE TABLE r (id INT PRIMARY KEY, version INT NOT NULL, s SMALLINT, i INTEGER, n BIGINT,
        w DECIMAL(6,0), d DECIMAL(6,1), c CHAR(4), v VARCHAR(4), t TEXT, b BOOLEAN, day DATE, ts TIMESTAMPTZ)\
      """;
  private static final String OPERANDS =
      "s;i;n;w;d;c;v;t;b;day;ts;2;2.0;3000000000;-2147483648;'a';'a'::varchar;NULL;FLOOR(i)";

  /** A form has up to two operands, {@code $1} and {@code $2}. */
  private static final String FORMS =
      """
      $1 + $2;$1 - $2;$1 * $2;$1 / $2;$1 % $2;$1 || $2;$1 = $2;$1 IS DISTINCT FROM $2;$1 IN ($2, $2)
      ROUND($1 / $2);TRUNC($1 / $2, 1);COALESCE($1, $2);NULLIF($1, $2);GREATEST($1, $2);LEAST($1, $2)
      CASE WHEN b THEN $1 ELSE $2 END;concat($1, $2);strpos($1, $2);left($1, $2);right($1, $2)
      substr($1, $2);replace($1, $2, $2);split_part($1, t, $2);-($1);ABS($1);ROUND($1);ROUND($1, 1);TRUNC($1)
      FLOOR($1);CEIL($1);CEILING($1);length($1);char_length($1);upper($1);lower($1);trim($1);ltrim($1);rtrim($1)
      ($1)::smallint;($1)::int;($1)::bigint;($1)::numeric;($1)::numeric(12,2);($1)::text;($1)::varchar;($1)::date
      EXTRACT(year FROM $1);EXTRACT(epoch FROM $1);EXTRACT(epoch FROM $1 - $2);date($1);date_trunc('day', $1)
      $1 - INTERVAL '1 day';$1 + INTERVAL '1 day';$1 AT TIME ZONE 'UTC';$1 LIKE 'a%'
      SUM($1);AVG($1);MIN($1);MAX($1);COUNT($1);COUNT(DISTINCT $1);RANK() OVER (ORDER BY $1)\
      """;

  private static final Map<String, PostgresTypes.Type> TYPES_BY_NAME =
      Map.of(
          "smallint", PostgresTypes.Type.INTEGER,
          "integer", PostgresTypes.Type.INTEGER,
          "bigint", PostgresTypes.Type.BIGINT,
          "numeric", PostgresTypes.Type.NUMERIC,
          "double precision", PostgresTypes.Type.FLOAT,
          "character", PostgresTypes.Type.CHAR,
          "character varying", PostgresTypes.Type.VARCHAR);

  private static final Schema SCHEMA =
      SchemaDefinition.capture(TABLE_DDL + " WITH (version_column = 'version')").compile();

  @Test
  void infersPostgresTypeOfEveryAcceptedOperation(@TempDir Path directory) throws Exception {
    assumeTrue(ReferencePostgres.isInstalled(), "PostgreSQL 18 is not first on the PATH");
    ReferencePostgres postgres = new ReferencePostgres(directory);
    List<String> differences = new ArrayList<>();
    int comparedCount = 0;
    try (Connection connection = postgres.connect("");
        Statement statement = connection.createStatement()) {
      statement.execute(TABLE_DDL + "; INSERT INTO r (id, version) VALUES (1, 1)");
      for (String expression : listExpressions()) {
        PostgresTypes.Type inferred = tryInferType(expression);
        PostgresTypes.Type expected = inferred == null ? null : tryReadType(statement, expression);
        comparedCount += expected == null ? 0 : 1;
        if (expected != null && inferred != expected) {
          differences.add("%s is %s, not %s%n".formatted(expression, expected, inferred));
        }
      }
    } finally {
      postgres.stopServer();
    }
    assertThat(differences).isEmpty();
    assertThat(comparedCount).isGreaterThan(1_500);
  }

  private static Set<String> listExpressions() {
    Set<String> expressions = new LinkedHashSet<>();
    for (String form : FORMS.split("[;\n]", -1)) {
      for (String first : OPERANDS.split(";", -1)) {
        for (String second : OPERANDS.split(";", -1)) {
          expressions.add(form.replace("$1", first).replace("$2", second));
        }
      }
    }
    return expressions;
  }

  /** Returns null if no view can have the expression. */
  private static PostgresTypes.Type tryInferType(String expression) {
    String sql = "CREATE VIEW x AS SELECT %s AS x FROM r".formatted(expression);
    ViewSource source =
        new ViewSource(
            sql,
            SchemaDefinition.CURRENT_DDL_VERSION,
            new ZoneResolver(SCHEMA, null),
            ViewInputs.find(sql, SCHEMA.declaredTables(), List.of()),
            null,
            null);
    Relation relation;
    try {
      relation = source.bindDeclaration("x").relation();
    } catch (SchemaException | SyntaxException _) {
      return null;
    }
    return new PostgresTypes(source.createTermCompiler()).inferTypes(relation).getFirst();
  }

  /** Returns null if PostgreSQL refuses the expression. */
  private static PostgresTypes.Type tryReadType(Statement statement, String expression) {
    try (ResultSet rows =
        statement.executeQuery("SELECT pg_typeof(%s) FROM r".formatted(expression))) {
      assertThat(rows.next()).isTrue();
      return TYPES_BY_NAME.getOrDefault(rows.getString(1), PostgresTypes.Type.OTHER);
    } catch (SQLException _) {
      return null;
    }
  }
}
