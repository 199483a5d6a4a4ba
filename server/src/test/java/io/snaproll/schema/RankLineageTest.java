package io.snaproll.schema;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A partition with too many ranked rows may spare only the cells that it cannot reach. */
class RankLineageTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
           0 | g, id, k FROM r
           1 | h, id, k FROM r
          -1 | id, g, k FROM r
          -1 | g + h AS d, id, k FROM r
           0 | g, MAX(k), COUNT(DISTINCT k), SUM(k) FROM r GROUP BY 1
          -1 | k, COUNT(*) FROM r GROUP BY 1
           0 | r.g, SUM(k) FROM r JOIN t ON t.id = r.id GROUP BY 1
          -1 | t.g, SUM(k) FROM r JOIN t ON t.id = r.id GROUP BY 1
           0 | r.g, SUM(k) FROM r LEFT JOIN t ON t.id = r.id GROUP BY 1
          -1 | r.g, SUM(k) FROM t LEFT JOIN r ON t.id = r.id GROUP BY 1
           0 | t.id, SUM(k) FROM t LEFT JOIN r ON t.id = r.g GROUP BY 1
          -1 | r.g, SUM(k) FROM r FULL JOIN t ON t.id = r.id GROUP BY 1
           0 | a.g, SUM(a.k + b.k) FROM r a JOIN r b ON a.g = b.g AND a.k = b.k GROUP BY 1
          -1 | a.g, SUM(a.k + b.k) FROM r a JOIN r b ON a.k = b.k GROUP BY 1
           0 | g, k FROM r UNION ALL SELECT id, h FROM t
          -1 | g, k FROM r UNION ALL SELECT h, k FROM r
           0 | g, RANK() OVER (PARTITION BY g ORDER BY k) AS n FROM r
          -1 | g, RANK() OVER (ORDER BY k) AS n FROM r
          """)
  void findsThePartitionColumnThatIsTheShardDimension(int expectedIndex, String select) {
    String ddl =
        """
        CREATE TABLE t (id INT PRIMARY KEY, v INT NOT NULL, g INT, h INT) WITH (version_column = 'v');
        CREATE VIEW ranked AS
        WITH r AS (SELECT id, g, h, RANK() OVER (PARTITION BY g, h ORDER BY id) AS k FROM t)
        SELECT %s
        """
            .formatted(select);

    View view = SchemaDefinition.capture(ddl).compile().views().getFirst();

    assertThat(view.operators())
        .filteredOn(operator -> operator.source() instanceof ViewPlan.Rank && operator.stage() == 1)
        .isNotEmpty()
        .allSatisfy(operator -> assertThat(operator.shardKeyIndex()).isEqualTo(expectedIndex));
  }
}
