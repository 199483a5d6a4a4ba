package io.snaproll.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.schema.ViewPlan.Distribution;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JoinOptionsTest {
  private static final String TABLES =
      """
      CREATE TABLE orders (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, seller_id BIGINT,
        currency VARCHAR, day DATE, cents BIGINT) WITH (version_column = 'version');
      CREATE TABLE sellers (seller_id BIGINT PRIMARY KEY, version BIGINT NOT NULL)
        WITH (version_column = 'version');
      CREATE TABLE rates (currency VARCHAR, day DATE, version BIGINT NOT NULL,
        PRIMARY KEY (currency, day)) WITH (version_column = 'version');
      CREATE TABLE targets (seller_id BIGINT, day DATE, version BIGINT NOT NULL,
        PRIMARY KEY (seller_id, day)) WITH (version_column = 'version');
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          true  |                                      | JOIN rates USING (currency, day)
          true  |                                      | LEFT JOIN rates USING (currency, day)
          false |                                      | RIGHT JOIN rates USING (currency, day)
          false |                                      | FULL JOIN rates USING (currency, day)
          false | WITH (replicated_tables = '')        | JOIN rates USING (currency, day)
          false |                                      | JOIN targets USING (seller_id, day)
          false |                                      | JOIN sellers USING (seller_id)
          true  | WITH (replicated_tables = 'Sellers') | JOIN sellers USING (seller_id)
          true  |                                      | WHERE cents > (SELECT AVG(cents) FROM orders)
          """)
  void replicatesTheSmallSide(boolean isReplicated, String options, String join) {
    List<Distribution> distributions =
        SchemaDefinition.capture(declareView(options, join)).plans().get(0).arrangements().stream()
            .map(ViewPlan.Arrangement::distribution)
            .filter(distribution -> distribution != Distribution.BY_KEY)
            .sorted()
            .toList();

    assertThat(distributions)
        .isEqualTo(
            isReplicated ? List.of(Distribution.SPREAD, Distribution.REPLICATED) : List.of());
  }

  @Test
  void sharesTheJoinsOfAParentWithOptions() {
    String options = "WITH (replicated_tables = 'sellers', restatement_budget = '9')";
    SchemaDefinition definition =
        SchemaDefinition.capture(
            declareView(options, "JOIN sellers USING (seller_id)")
                + "CREATE MATERIALIZED VIEW child AS SELECT MAX(n) AS n FROM v;");

    assertThat(definition.plans().get(1).arrangements())
        .containsAll(definition.plans().get(0).arrangements())
        .flatMap(ViewPlan.Arrangement::flows)
        .map(ViewPlan.Flow::source)
        .contains(definition.plans().get(0).output().flows().getFirst().source());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          restatement_budget = '0'      | JOIN sellers USING (seller_id)      | must be an integer
          restatement_budget = '1e6'    | JOIN sellers USING (seller_id)      | must be an integer
          restatement_budget = '9'      | WHERE cents > 0                     | needs a view with a join
          replicated_tables = 'rates'   | JOIN sellers USING (seller_id)      | not a table that the view joins
          replicated_tables = 'orders'  | LEFT JOIN sellers USING (seller_id) | cannot be replicated
          """)
  void refusesAnInvalidOption(String option, String join, String expectedMessage) {
    assertThatThrownBy(() -> SchemaDefinition.capture(declareView("WITH (" + option + ")", join)))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static String declareView(String options, String join) {
    return TABLES
        + "CREATE MATERIALIZED VIEW v %s AS SELECT cents, COUNT(*) AS n FROM orders %s GROUP BY 1;"
            .formatted(options == null ? "" : options, join);
  }
}
