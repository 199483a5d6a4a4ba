package io.snaproll.schema;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A coarser query can combine an average only if the view stores its sum and count. */
class AverageRuleTest {
  @Test
  void combinesTheGroupsThatPassHaving() {
    assertThat(findRule("COUNT(*) > 1")).isEqualTo(Measure.Rule.AVERAGE);
  }

  @Test
  void combinesTheGroupsThatPassHavingWithASubquery() {
    assertThat(findRule("COUNT(*) > (SELECT MIN(x) FROM t)")).isEqualTo(Measure.Rule.AVERAGE);
  }

  private static Measure.Rule findRule(String condition) {
    String ddl =
        """
        CREATE TABLE t (id INT PRIMARY KEY, v INT NOT NULL, g INT, x INT) WITH (version_column = 'v');
        CREATE VIEW means AS SELECT g, AVG(x) AS mean FROM t GROUP BY 1 HAVING %s
        """
            .formatted(condition);
    return SchemaDefinition.capture(ddl).compile().views().getFirst().measures().getFirst().rule();
  }
}
