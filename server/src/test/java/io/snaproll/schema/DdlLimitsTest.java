package io.snaproll.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.snaproll.tool.verify.Recompute;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DdlLimitsTest {
  private static final String TABLE_DDL =
      "CREATE TABLE t (a BIGINT PRIMARY KEY, v INT NOT NULL, b BOOLEAN) WITH (version_column ="
          + " 'v');";
  private static final Schema BASE = SchemaDefinition.capture(TABLE_DDL).compile();

  /** An expression is {@code leaf} inside any number of {@code prefix} and {@code suffix}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                         | b | ' OR a = 1'                | 2000 | AND and OR
          ''                         | b | ' AND (b OR b)'            | 1000 | AND and OR
          ''                         | a | ' + a'                     | 199  | levels
          ''                         | a | '::BIGINT'                 | 199  | levels
          '('                        | a | ')'                        | 199  | levels
          '(b AND '                  | b | ')'                        | 199  | levels
          '('                        | a | ' * 1 - 1)'                | 66   | levels
          'NOT ('                    | b | ')'                        | 99   | levels
          'COALESCE(a, '             | a | ')'                        | 199  | levels
          'CAST('                    | a | ' AS BIGINT)'              | 199  | levels
          'CASE WHEN b THEN 1 ELSE ' | a | ' END'                     | 199  | levels
          '('                        | b | ' IN (b, b, b, b, b))'     | 6    | operations
          '('                        | b | ' BETWEEN b AND b)'        | 5    | operations
          'CASE '                    | a | ' WHEN 1 THEN 2 WHEN 2 THEN 1 END' | 10 | operations
          """)
  void acceptsAnExpressionUpToTheLimitAndRefusesEveryLargerOne(
      String prefix, String leaf, String suffix, int maxCount, String message) throws IOException {
    String ddl = createView(prefix.repeat(maxCount) + leaf + suffix.repeat(maxCount));
    Schema schema = SchemaDefinition.capture(BASE, ddl).compileChange(BASE);
    assertThat(Recompute.checkViews(schema)).isEmpty();

    for (int count : new int[] {maxCount + 1, 5_000}) {
      assertRefused(
          createView(prefix.repeat(count) + leaf + suffix.repeat(count)),
          count == 5_000 ? "exceeds the limit" : message);
    }
  }

  @Test
  void limitsTheSizeOfAStatementAChangeAndTheHistory() {
    assertRefused(createView("'" + "x".repeat(DdlLimits.MAX_STATEMENT_LENGTH) + "'"), "262144");
    assertRefused(createView("a") + " ".repeat(DdlLimits.MAX_SCRIPT_LENGTH), "1048576");
    assertRefused(createView("a").repeat(DdlLimits.MAX_STATEMENT_COUNT + 1), "1000 statements");
    assertRefused(
        TABLE_DDL.replace("BOOLEAN", "BOOLEAN CHECK (b" + " OR b".repeat(5_000) + ")"),
        "AND and OR");
    assertThatExceptionOfType(SchemaException.class)
        .isThrownBy(() -> DdlLimits.checkHistory(16 << 20, " ".repeat(1_001)));
    DdlLimits.checkHistory(16 << 20, "DROP MATERIALIZED VIEW counts");
  }

  @Test
  void compilesStoredDdlBeyondTheLimitsForACallerWithASmallStack() {
    String ddl =
        TABLE_DDL.replace("BOOLEAN", "BOOLEAN CHECK (b" + " OR b".repeat(3_000) + ")")
            + createView("a" + " + a".repeat(950));
    Thread.Builder thread = Thread.ofPlatform().stackSize(200 << 10);

    assertThat(
            CompletableFuture.supplyAsync(
                    () -> new SchemaDefinition(ddl, Map.of()).compile().views(), thread::start)
                .join())
        .hasSize(1);
  }

  @Test
  void doesNotParseADroppedView() {
    Schema created =
        new SchemaDefinition(createView("not SQL at all"), Map.of()).compileChange(BASE);
    String ddl = "DROP MATERIALIZED VIEW counts; " + createView("a");

    assertThat(SchemaDefinition.capture(created, ddl).compileChange(created).views())
        .extracting(View::id)
        .containsExactly(1);
    assertThatExceptionOfType(SchemaException.class).isThrownBy(created::views);
  }

  private static String createView(String expression) {
    return "CREATE MATERIALIZED VIEW counts AS SELECT a, COUNT(%s) AS n FROM t GROUP BY 1;"
        .formatted(expression);
  }

  private static void assertRefused(String ddl, String message) {
    assertThatExceptionOfType(SchemaException.class)
        .isThrownBy(() -> SchemaDefinition.capture(BASE, ddl))
        .withMessageContaining(message);
  }
}
