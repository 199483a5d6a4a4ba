package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.assertRefused;
import static io.snaproll.api.postgres.SqlNode.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.snaproll.schema.SchemaDefinition;
import io.snaproll.testing.ExpectedFailure;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each column keeps its unit and its declared position, in SQL and in a view on its view. */
class ColumnUnitTest {
  private static final String DDL =
      """
      CREATE TABLE entries (id INT PRIMARY KEY, version INT NOT NULL, seller_id INT NOT NULL, product_id INT,
        currency TEXT, cents BIGINT NOT NULL, rate DECIMAL(4,2) NOT NULL) WITH (version_column = 'version');
      CREATE VIEW lines WITH (unit_column = 'currency') AS SELECT seller_id, id, product_id, currency, cents FROM entries;
      CREATE VIEW items WITH (unit_column = 'currency') AS SELECT id, currency, cents, rate, product_id AS item_id, cents % 5 + 1 AS quantity FROM entries;
      CREATE VIEW partial_totals WITH (unit_column = 'currency') AS SELECT currency,
        SUM(COALESCE(convert_unit(cents, rate, 'USD'), cents)) AS coalesced,
        SUM(CASE WHEN currency = 'EUR' THEN convert_unit(cents, rate, 'USD') ELSE cents END) AS chosen,
        SUM(cents) - SUM(convert_unit(cents, rate, 'USD')) AS difference,
        SUM(CASE WHEN cents > 7 THEN convert_unit(cents, rate, 'USD') ELSE 0 END) AS converted
        FROM entries GROUP BY 1;
      CREATE VIEW united_totals WITH (unit_column = 'currency') AS SELECT currency, SUM(cents) AS cents
        FROM (SELECT currency, cents FROM entries UNION ALL SELECT currency, convert_unit(cents, rate, 'USD') FROM entries) u GROUP BY 1;
      CREATE VIEW large_lines AS SELECT id, currency, cents FROM lines WHERE cents > 0;
      CREATE VIEW line_counts AS SELECT currency, cents, COUNT(*) AS n FROM lines GROUP BY 1, 2;
      CREATE VIEW bare_lines AS SELECT id, cents FROM lines;
      CREATE VIEW prices WITH (unit_column = 'currency') AS SELECT currency, cents, COUNT(*) AS n FROM entries GROUP BY 1, 2;
      CREATE VIEW price_totals WITH (unit_column = 'currency') AS SELECT currency, cents AS price, cents / 2 AS cents_per_count,
        seller_id + version + rate AS year, SUM(cents) AS cents FROM entries GROUP BY 1, 2, 3, 4;
      CREATE VIEW coded_lines WITH (unit_column = 'currency') AS SELECT id, currency, cents AS cent_count FROM entries;
      CREATE VIEW entry_fees WITH (unit_column = 'currency') AS
        SELECT e.id, e.currency, e.cents, SUM(f.cents) AS fee_cents FROM entries e JOIN entries f USING (seller_id) GROUP BY 1;
      CREATE VIEW totals WITH (unit_column = 'currency') AS
        SELECT SUM(cents) AS cents, seller_id, SUM(convert_unit(cents, rate, 'USD')) AS usd_cents, currency
        FROM entries GROUP BY seller_id, currency;
      CREATE VIEW dollars AS SELECT seller_id, SUM(convert_unit(cents, rate, 'USD')) AS cents FROM entries GROUP BY 1;
      """;

  @TempDir private static Path lakeDirectory;
  @AutoClose private static SqlNode node;
  @AutoClose private static Connection connection;

  @BeforeAll
  static void startNode() throws Exception {
    node = new SqlNode(lakeDirectory, 60_000, 1);
    node.changeSchema(DDL);
    node.commitEvents(
        "entries",
        """
        {"id": 1, "version": 1, "seller_id": 1, "product_id": 5, "currency": "JPY", "cents": 1000, "rate": 0.5}
        {"id": 2, "version": 1, "seller_id": 1, "product_id": 6, "currency": "USD", "cents": 7, "rate": 1}
        """);
    connection = node.connect();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT seller_id, SUM(cents) AS x FROM lines GROUP BY 1",
        "SELECT SUM(cents) AS x FROM large_lines",
        "SELECT SUM(coalesced) AS x FROM partial_totals",
        "SELECT SUM(chosen) AS x FROM partial_totals",
        "SELECT SUM(difference) AS x FROM partial_totals",
        "SELECT SUM(cents) AS x FROM united_totals",
        "SELECT SUM(scale_amount(0.1, cents)) AS x FROM totals",
        "SELECT SUM(scale_amount(0.1, cents)) AS x FROM lines",
        "SELECT SUM(ROUND(cents * convert_unit(1, 1, 'USD') / convert_unit(2, 1, 'USD'), 2)) AS x"
            + " FROM items",
        "SELECT SUM(cents) AS x FROM bare_lines",
        "SELECT SUM(cents * n) AS x FROM prices",
        "SELECT SUM(cents) AS x FROM entry_fees",
        "SELECT SUM(price) AS x FROM price_totals",
        "SELECT SUM(cents_per_count) AS x FROM price_totals",
        "SELECT currency, SUM(cents - usd_cents) AS x FROM totals GROUP BY 1",
        "SELECT seller_id, currency, cents - usd_cents AS x FROM totals",
        "SELECT seller_id, currency, t.cents + d.cents AS x FROM totals t JOIN dollars d USING"
            + " (seller_id)"
      })
  void refusesToMixUnits(String select) {
    assertRefused(connection, select, "42803", "unit");
    assertThatThrownBy(
            () ->
                SchemaDefinition.capture(
                    node.getCluster().lake().schema(), "CREATE VIEW x AS " + select))
        .hasMessageContaining("different units");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FULL JOIN totals f ON s.currency = f.currency",
        "LEFT JOIN totals f ON s.currency IS NOT DISTINCT FROM f.currency"
      })
  void refusesAWindowWhosePartitionHasTheNullUnitAndUnmatchedRows(String join) {
    assertRefused(
        connection,
        "SELECT s.cents + SUM(f.cents) OVER (PARTITION BY f.currency) FROM totals s " + join,
        "42803",
        "unit");
  }

  @Test
  void acceptsARateWithinOneUnit() {
    assertAcceptsView("SELECT seller_id, currency, ROUND(usd_cents / cents, 4) AS x FROM totals");
  }

  @Test
  @ExpectedFailure("the refusal of the sum")
  void refusesToMixAmountsThatAreNamedLikeACount() {
    assertThat(catchThrowable(() -> query(connection, "SELECT SUM(cent_count) FROM coded_lines")))
        .as("the refusal of the sum")
        .isNotNull();
  }

  private static void assertAcceptsView(String select) {
    assertThatCode(
            () ->
                SchemaDefinition.capture(
                    node.getCluster().lake().schema(), "CREATE VIEW x AS " + select))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT currency, SUM(cents) AS x FROM large_lines GROUP BY 1 ; JPY|1000 USD|7
          SELECT currency, SUM(cents) AS x FROM line_counts GROUP BY 1 ; JPY|1000 USD|7
          SELECT SUM(cents) AS x FROM lines WHERE currency = 'JPY' ; 1000
          SELECT MAX(id) AS x, MAX(product_id) AS y, COUNT(cents) AS z FROM lines ; 2|6|2
          SELECT SUM(quantity) AS x FROM items ; 4
          SELECT MAX(year) AS x FROM price_totals ; 3
          SELECT currency, SUM(price) AS x FROM price_totals GROUP BY 1 ; JPY|1000 USD|7
          SELECT SUM(usd_cents) AS x FROM totals ; 507
          SELECT SUM(converted) AS x FROM partial_totals ; 500
          SELECT SUM(convert_unit(cents, rate, 'USD') * quantity) AS x FROM items ; 521
          SELECT SUM(scale_amount(convert_unit(cents, rate, 'USD'), quantity)) AS x FROM items ; 521
          SELECT SUM(cents - usd_cents) AS x FROM totals WHERE currency = 'USD' ; 0
          SELECT * FROM totals ; 1000|1|500|JPY 7|1|7|USD
          SELECT * FROM totals WHERE cents > 7 AND seller_id = 1 ; 1000|1|500|JPY
          SELECT d, SUM(a) AS x FROM totals t(a, b, c, d) WHERE b = 1 GROUP BY 1 ; JPY|1000 USD|7
          SELECT * FROM totals t WHERE EXISTS (SELECT 1 FROM lines l WHERE l.currency = t.currency AND id = 2) ; 7|1|7|USD
          """)
  void answersWithinOneUnitInTheDeclaredOrder(String select, String expectedRows) throws Exception {
    assertThat(query(connection, select)).containsExactlyInAnyOrder(expectedRows.split(" ", -1));

    node.changeSchema("DROP VIEW IF EXISTS child; CREATE VIEW child AS " + select);
    assertThat(query(connection, "SELECT * FROM child"))
        .containsExactlyInAnyOrder(expectedRows.split(" ", -1));
  }
}
