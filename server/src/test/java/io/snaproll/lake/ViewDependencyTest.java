package io.snaproll.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.schema.Grant;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaException;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ViewDependencyTest {
  private static final String SCHEMA =
      """
      CREATE TABLE orders (order_id INT PRIMARY KEY, v INT NOT NULL, seller_id INT NOT NULL,
        sku INT NOT NULL, cents INT NOT NULL, fee INT NOT NULL) WITH (version_column = 'v');
      CREATE TABLE products (sku INT PRIMARY KEY, v INT NOT NULL, owner INT, cost INT)
        WITH (version_column = 'v');
      CREATE TABLE refunds (id INT PRIMARY KEY, v INT NOT NULL, order_id INT, refunded INT)
        WITH (version_column = 'v');
      CREATE VIEW revenue AS SELECT seller_id, SUM(cents - fee) AS cents FROM orders GROUP BY 1;
      """;
  private static final String NEW_REVENUE =
      "CREATE OR REPLACE VIEW revenue AS SELECT seller_id, SUM(cents) AS cents FROM orders GROUP BY"
          + " 1;";
  private static final String TOTAL =
      "CREATE VIEW total AS SELECT SUM(cents) AS cents FROM revenue;";
  private static final String COSTS =
      """
      CREATE VIEW costs AS SELECT seller_id, SUM(cost) AS cost, SUM(refunded) AS refunded
        FROM orders JOIN products USING (sku) JOIN refunds USING (order_id) GROUP BY 1;
      GRANT SELECT ON costs TO seller SHARING products;
      """;
  private static final String OFFERS =
      "CREATE TABLE offers (sku INT PRIMARY KEY, v INT NOT NULL, seller_id INT)"
          + " WITH (version_column = 'v')";

  private SchemaLog log = new SchemaLog(SCHEMA);

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void widensTwoColumnsAndGivesEachViewItsOwnPlan(int featureLevel) {
    log =
        new SchemaLog(
            SCHEMA
                + """
                CREATE VIEW lines AS SELECT order_id, seller_id, cents, fee FROM orders;
                CREATE VIEW gross AS SELECT seller_id, SUM(cents) AS gross_cents
                  FROM lines JOIN refunds USING (order_id) GROUP BY 1;
                CREATE VIEW fees AS SELECT seller_id, SUM(fee) AS fee_cents
                  FROM orders JOIN refunds USING (order_id) WHERE cents > 0 GROUP BY 1;
                """,
            featureLevel);

    applyChange("ALTER TABLE orders ALTER cents TYPE BIGINT, ALTER fee TYPE BIGINT");

    assertThat(log.getView("gross").measures().getFirst().name()).isEqualTo("gross_cents");
    assertThat(log.getView("fees").measures().getFirst().name()).isEqualTo("fee_cents");
    assertThat(log.getSchema().listDefects()).isEmpty();
  }

  @Test
  void refusesANewViewOnAReplacementThatMayFail() {
    assertRefused(NEW_REVENUE + TOTAL, "new view total cannot read view revenue");
    assertRefused(TOTAL + NEW_REVENUE, "new view total cannot read view revenue");

    applyChange("ALTER TABLE orders ALTER cents TYPE BIGINT;" + TOTAL);
    assertThat(log.getSchema().listDefects()).isEmpty();
  }

  @Test
  void refusesToReplaceAParentWhileItsChildIsReplacedSeparately() {
    applyChange(TOTAL);
    log.changeSchema("CREATE OR REPLACE VIEW total AS SELECT SUM(cents) AS cents FROM orders");
    assertRefused(NEW_REVENUE, "while view total, which reads it, is being replaced");

    log.finishBackfills();
    applyChange(NEW_REVENUE);
  }

  @Test
  void refusesAColumnThatAStarWouldAddToAChild() {
    applyChange("CREATE VIEW tile AS SELECT * FROM revenue; GRANT SELECT ON tile TO seller");
    String wider = NEW_REVENUE.replace(" FROM", ", SUM(fee) AS fee FROM");
    assertRefused(wider, "dependent view tile: it would have the columns [seller_id, cents, fee]");

    applyChange(wider + "CREATE OR REPLACE VIEW tile AS SELECT seller_id, cents FROM revenue");
    assertThat(log.getView("tile").measures()).hasSize(1);
  }

  @Test
  void cascadeDropsNoViewForItsFormerDefinition() {
    applyChange(TOTAL);
    String dropColumn = "ALTER TABLE orders DROP fee CASCADE";
    assertRefused(NEW_REVENUE + dropColumn, "view revenue is being replaced, and CASCADE");
    assertRefused(
        "CREATE OR REPLACE VIEW total AS SELECT COUNT(*) AS n FROM orders; DROP VIEW revenue"
            + " CASCADE",
        "view total is being replaced, and CASCADE");

    applyChange(NEW_REVENUE);
    applyChange(dropColumn);
    assertThat(log.getSchema().namedViews()).hasToString("[revenue, total]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          REFRESH MATERIALIZED VIEW revenue          | REVOKE SELECT ON revenue FROM seller                    | NONE
          ALTER TABLE orders ALTER cents TYPE BIGINT | REVOKE SELECT ON revenue FROM seller                    | NONE
          ALTER TABLE orders ADD note TEXT           | REVOKE SELECT ON revenue FROM seller; DROP VIEW revenue | NONE
          REFRESH MATERIALIZED VIEW revenue          | GRANT SELECT ON revenue TO seller                       | OWN_ROWS
          REFRESH MATERIALIZED VIEW revenue          | ALTER TABLE orders ADD note TEXT                        | ALL_ROWS
          """)
  void theGrantOfANewDefinitionReopensNoEarlierOne(String first, String second, Grant expected) {
    String grant = "GRANT SELECT ON revenue TO seller WITH ALL ROWS";
    applyChange(grant);
    long taggedId = log.getSnapshotId();
    applyChange(first);
    applyChange(second);

    applyChange(NEW_REVENUE);
    applyChange(grant);

    assertThat(getGrantAt(taggedId)).isEqualTo(expected);
  }

  @Test
  void aGrantAfterARefreshCoversTheEarlierSnapshots() {
    long taggedId = log.getSnapshotId();
    applyChange("REFRESH MATERIALIZED VIEW revenue");
    applyChange("GRANT SELECT ON revenue TO seller");

    assertThat(getGrantAt(taggedId)).isEqualTo(Grant.OWN_ROWS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "products ADD seller_id INT",
        "products RENAME owner TO seller_id",
        "products ADD order_id INT",
        "refunds ADD seller_id INT"
      })
  void refusesAColumnThatEndsTheIsolationOfAGrantedView(String alteration) {
    applyChange(COSTS);
    applyChange(OFFERS);
    assertRefused("ALTER TABLE " + alteration, "view costs is granted to sellers");

    applyChange("ALTER TABLE products ADD weight INT");
    applyChange("REVOKE SELECT ON costs FROM seller; ALTER TABLE " + alteration);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"REFRESH MATERIALIZED VIEW costs", "ALTER TABLE products ALTER cost TYPE BIGINT"})
  void aTableThatAViewDoesNotReadKeepsItsSellers(String replacement) {
    applyChange(COSTS);
    applyChange(OFFERS);

    applyChange(replacement);

    assertThat(log.getView("costs").isIsolatedBy("seller_id")).isTrue();
    assertThat(log.getSchema().listDefects()).isEmpty();
  }

  @Test
  void aRefreshKeepsAViewThatOnlyItsSecondDimensionIsolates() {
    log =
        new SchemaLog(
            SCHEMA.replace("seller_id", "shop_id")
                + """
                CREATE VIEW shares AS SELECT sku, shop_id, MAX(t.total) AS total FROM orders
                  JOIN (SELECT shop_id, SUM(cents) AS total FROM orders GROUP BY 1) t USING (shop_id)
                  GROUP BY 1, 2;
                GRANT SELECT ON shares TO seller;
                """);

    applyChange("REFRESH MATERIALIZED VIEW shares");

    assertThat(log.getSchema().listDefects()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"seller_id, WITH ROWS BY fee", "shop_id, ''"})
  void refusesAColumnThatEndsTheIsolationByASecondDimension(String column, String option) {
    log =
        new SchemaLog(
            SCHEMA.replace("seller_id", column)
                + """
                CREATE VIEW costs AS SELECT fee, %s, SUM(cost) AS cost
                  FROM orders JOIN products USING (sku) GROUP BY 1, 2;
                GRANT SELECT ON costs TO seller %s SHARING products;
                """
                    .formatted(column, option));

    assertRefused("ALTER TABLE products ADD " + column + " INT", "by its dimension " + column);
  }

  @Test
  void anUnrelatedTableDoesNotHideTheKeyOfASellersTable() {
    applyChange(COSTS);
    applyChange(OFFERS);
    applyChange(OFFERS.replace("offers (sku", "listings (listing_id"));

    assertRefused("ALTER TABLE products ADD listing_id INT", "view costs is granted to sellers");
    applyChange("DROP TABLE offers");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aGrantBesideAParentsReplacementOpensOnlyTheNewQuery(boolean isGrantFirst) {
    String grant = "GRANT SELECT ON total TO seller WITH ALL ROWS;";
    String ddl = isGrantFirst ? grant + NEW_REVENUE : NEW_REVENUE + grant;
    log = new SchemaLog(SCHEMA + TOTAL, 4);
    assertRefused(ddl, "run snaproll upgrade");
    log = new SchemaLog(SCHEMA + TOTAL, 5);
    long taggedId = log.getSnapshotId();

    log.changeSchema(ddl);

    assertThat(log.getSchema().sellerViews()).isEmpty();
    log.finishBackfills();
    assertThat(log.getSchema().sellerViews()).hasToString("[total]");
    assertThat(log.catalog.findReadSchema(taggedId, true).sellerViews()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REFRESH MATERIALIZED VIEW pairs",
        "ALTER TABLE refunds ALTER refunded TYPE BIGINT",
        "CREATE OR REPLACE VIEW revenue AS SELECT COUNT(*) AS n FROM orders a JOIN orders b USING"
            + " (sku)"
      })
  void replacesAJoinThatCanExceedItsPairLimitOnlyFromFeatureLevel5(String replacement) {
    String pairs =
        "CREATE VIEW pairs AS SELECT MAX(refunded + cents) AS most FROM orders JOIN refunds USING"
            + " (v)";
    log = new SchemaLog(SCHEMA + COSTS.substring(0, COSTS.indexOf("GRANT")), 4);
    applyChange(pairs);
    applyChange("REFRESH MATERIALIZED VIEW costs");

    assertRefused(replacement, "run snaproll upgrade");

    log = new SchemaLog(SCHEMA + pairs, 5);
    applyChange(replacement);
  }

  @Test
  void aDroppedTableMakesNoTableASellersOne() {
    applyChange(OFFERS);
    assertRefused(COSTS, "cannot be granted");
    applyChange("DROP TABLE offers");

    applyChange(COSTS);
  }

  @Test
  void aViewFailsWithItsParentAndAReplacementWaitsForIt() {
    applyChange("CREATE VIEW total AS SELECT COUNT(*) AS n FROM orders");
    int oldId = log.getView("total").id();
    int parentId = log.getSchema().nextViewId();
    log.changeSchema(
        """
        CREATE VIEW fees AS SELECT seller_id, SUM(fee) AS fee FROM orders GROUP BY 1;
        CREATE OR REPLACE VIEW total AS SELECT SUM(fee) AS fee FROM fees;
        """);
    log.finishBackfill(parentId + 1);
    assertThat(log.getView("total").id()).isEqualTo(oldId);
    log.changeSchema("CREATE VIEW best AS SELECT MAX(fee) AS fee FROM fees");

    log.applyCommand(new Command.ReportBackfill(parentId, 0, "fails"));

    assertThat(log.getSchema().views()).hasToString("[revenue, total]");
    assertThat(log.getView("total").id()).isEqualTo(oldId);
    assertThat(log.catalog.getVersions().history().backfills().values())
        .extracting(Backfill::failure)
        .contains("the backfill of fees, which it reads, failed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE sales ADD CHECK (cents > 0)",
        "CREATE OR REPLACE VIEW revenue AS SELECT COUNT(*) AS n FROM orders"
      })
  void viewsFollowTheirTableAlthoughAnotherBackfillOfTheChangeFails(String failingDdl) {
    applyChange(
        """
        CREATE TABLE sales (id INT PRIMARY KEY, v INT NOT NULL, day DATE, cents INT NOT NULL, note TEXT)
          WITH (version_column = 'v', time_column = 'day', sort_columns = 'id');
        CREATE VIEW days AS SELECT day, MAX(cents) AS most FROM sales GROUP BY 1;
        """);
    log.changeSchema("ALTER TABLE sales ALTER cents TYPE BIGINT, DROP note;" + failingDdl);

    log.applyCommand(new Command.ReportBackfill(log.getSchema().nextViewId() - 1, 0, "fails"));
    log.finishBackfills();
    log.expireSnapshots();

    Table sales = log.getSchema().findTable("sales").orElseThrow();
    assertThat(log.getView("sales").dimensions()).isEqualTo(sales.listVisibleColumns());
    assertThat(sales.hasViewChecks(log.getSchema())).isFalse();
    assertThat(sales.listCheckConstraints()).isEmpty();
    assertThat(log.getView("revenue").id()).isZero();
  }

  private Grant getGrantAt(long snapshotId) {
    Schema schema = log.catalog.findReadSchema(snapshotId, true);
    View view = schema.findView("revenue").orElseThrow();
    return schema.getGrant(view);
  }

  private void applyChange(String ddl) {
    log.changeSchema(ddl);
    log.finishBackfills();
  }

  private void assertRefused(String ddl, String message) {
    assertThatThrownBy(() -> log.changeSchema(ddl))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining(message);
  }
}
