package io.snaproll.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A grant shows a row to several sellers only if it shares that row's table. */
class SharedTableGrantTest {
  private static final String SCHEMA =
      """
      CREATE TABLE orders (id INT PRIMARY KEY, v INT NOT NULL, seller_id INT, region INT, sku INT,
        currency TEXT, day DATE) WITH (version_column = 'v');
      CREATE TABLE products (sku INT PRIMARY KEY, v INT NOT NULL, owner INT, cost INT)
        WITH (version_column = 'v');
      CREATE TABLE regions (region INT PRIMARY KEY, v INT NOT NULL, tax INT)
        WITH (version_column = 'v');
      CREATE VIEW costs AS SELECT seller_id, region, SUM(cost) AS cost
        FROM orders JOIN products USING (sku) GROUP BY 1, 2;
      CREATE VIEW counts AS SELECT seller_id, COUNT(*) AS n FROM orders GROUP BY 1;
      CREATE VIEW child AS SELECT seller_id, SUM(n) AS n FROM counts GROUP BY 1;
      """;
  private static final String TAXED_COSTS =
      """
      CREATE OR REPLACE VIEW costs AS SELECT seller_id, region, SUM(cost + tax) AS cost
        FROM orders JOIN products USING (sku) JOIN regions USING (region) GROUP BY 1, 2;
      """;
  private static final String ISOLATED_COSTS =
      """
      VIEW costs AS SELECT seller_id, SUM(cost) AS cost
        FROM orders JOIN products ON products.sku = orders.sku AND owner = seller_id GROUP BY 1;
      """;
  private static final String RATES =
      """
      CREATE TABLE rates (currency TEXT PRIMARY KEY, v INT NOT NULL, rate INT)
        WITH (version_column = 'v');
      """;
  private static final String CONVERTED_COSTS =
      """
      CREATE OR REPLACE VIEW costs AS SELECT seller_id, SUM(%s) AS cost
        FROM orders JOIN rates USING (currency) GROUP BY 1;
      """;
  private static final String GRANT = "GRANT SELECT ON costs TO seller";

  private final List<Schema> versions =
      new ArrayList<>(List.of(SchemaDefinition.capture(SCHEMA).compile()));

  @ParameterizedTest
  @ValueSource(strings = {"", " WITH ROWS BY region"})
  void refusalNamesTheStatementThatSharesTheTable(String option) {
    String sharingGrant = GRANT + option + " SHARING products";
    assertRefused(GRANT + option, "apply " + sharingGrant + ".");
    assertRefused(GRANT + option + " SHARING regions", "one row of products");

    applyChange(sharingGrant);

    assertThat(listOpenDimensions(versions.getLast())).containsExactly("seller_id", "region");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " SHARING products"})
  void sharingNeedsFeatureLevel5(String option) {
    assertThatThrownBy(() -> SchemaDefinition.capture(versions.getLast(), GRANT + option, 3))
        .hasMessageContaining("run snaproll upgrade");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | currency TEXT, day DATE, rate INT            | currency, day
          false | currency TEXT, day DATE, rate INT, owner INT | currency, day
          false | currency TEXT, region INT, rate INT          | currency, region
          false | sku INT, day DATE, rate INT                  | sku, day
          """)
  void onlyExchangeRatesAreSharedImplicitly(boolean isShared, String columns, String key) {
    applyChange(
        """
        CREATE TABLE rates (%s, v INT NOT NULL, PRIMARY KEY (%s)) WITH (version_column = 'v');
        CREATE VIEW usd AS SELECT seller_id, MAX(rate) AS rate
          FROM orders JOIN rates USING (%2$s) GROUP BY 1
        """
            .formatted(columns, key));
    String grant = "GRANT SELECT ON usd TO seller";

    if (isShared) {
      applyChange(grant);
      applyChange("ALTER TABLE rates ADD note TEXT");
      applyChange("REFRESH MATERIALIZED VIEW usd");
      switchReplacements(true);
      Schema schema = versions.getLast();
      assertThat(schema.permitsSellerRead(schema.findView("usd").orElseThrow(), "seller_id"))
          .isTrue();
    } else {
      assertRefused(grant, "SHARING rates");
    }
  }

  @Test
  void dimensionThatNeedsAnUnsharedTableStaysClosed() {
    applyChange(TAXED_COSTS + GRANT + " WITH ROWS BY region SHARING products");
    switchReplacements(true);

    assertThat(listOpenDimensions(versions.getLast())).containsExactly("region");
    assertThat(versions.getLast().listDefects()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementSharesNoFurtherTable(boolean isOfRelease4) {
    if (isOfRelease4) {
      replayChange(GRANT);
    } else {
      applyChange(GRANT + " SHARING products");
    }
    assertRefused(TAXED_COSTS, GRANT + " SHARING products, regions.");

    applyChange("REFRESH MATERIALIZED VIEW costs");
    switchReplacements(true);

    assertThat(listOpenDimensions(versions.getLast())).containsExactly("seller_id", "region");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void grantWithoutSharingClosesEarlierDefinitions(boolean isOfRelease4, boolean isDropped) {
    if (isOfRelease4) {
      replayChange(GRANT);
    } else {
      applyChange(GRANT + " SHARING products");
    }
    if (isDropped) {
      applyChange("DROP VIEW costs; CREATE " + ISOLATED_COSTS);
    } else {
      applyChange("CREATE OR REPLACE " + ISOLATED_COSTS);
      switchReplacements(true);
    }
    applyChange(GRANT + " SHARING products");
    assertThat(listPastOpenDimensions(1)).containsExactly("seller_id", "region");

    applyChange(GRANT);
    assertThat(listPastOpenDimensions(1)).isEmpty();
    assertThat(listOpenDimensions(versions.getLast())).containsExactly("seller_id");

    applyChange(GRANT + " SHARING products");
    assertThat(listPastOpenDimensions(1)).isEmpty();
  }

  @Test
  void grantWithoutSharingBesideAReplacementClosesTheOldDefinition() {
    applyChange(GRANT + " SHARING products");

    applyChange("CREATE OR REPLACE " + ISOLATED_COSTS + GRANT);
    assertThat(listOpenDimensions(versions.getLast())).isEmpty();

    switchReplacements(true);
    assertThat(listPastOpenDimensions(1)).isEmpty();
    assertThat(listOpenDimensions(versions.getLast())).containsExactly("seller_id");
  }

  @Test
  void droppedViewSharesNoMoreThanTheViewThatIsRenamedToItsName() {
    applyChange(GRANT + " SHARING products; GRANT SELECT ON child TO seller");

    applyChange("DROP VIEW costs; ALTER MATERIALIZED VIEW child RENAME TO costs");

    assertThat(listPastOpenDimensions(1)).isEmpty();
  }

  @Test
  void grantWithoutSharingKeepsEarlierDefinitionsWithExchangeRatesOpen() {
    applyChange(RATES + CONVERTED_COSTS.formatted("rate") + GRANT);
    switchReplacements(true);

    applyChange("CREATE OR REPLACE " + ISOLATED_COSTS + GRANT);
    switchReplacements(true);

    assertThat(listPastOpenDimensions(2)).containsExactly("seller_id");
  }

  @Test
  void replacementDoesNotInheritAFormerTableOfExchangeRates() {
    applyChange(RATES + CONVERTED_COSTS.formatted("rate") + GRANT);
    switchReplacements(true);
    applyChange("ALTER TABLE rates ADD owner INT, ADD margin INT");

    assertRefused(CONVERTED_COSTS.formatted("margin"), GRANT + " SHARING rates.");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "orders JOIN products USING (sku) WHERE id = 1",
        "listings JOIN products USING (sku) WHERE seller_id = 1",
        "(SELECT * FROM listings WHERE seller_id = 1) l JOIN products USING (sku)",
        "listings l JOIN orders o ON o.id = 1 AND o.seller_id = l.seller_id AND l.seller_id = 1"
            + " LEFT JOIN products p ON p.sku = l.sku"
      })
  void filterOnAConstantSharesNoTable(String from) {
    applyChange(
        """
        CREATE TABLE listings (seller_id INT, sku INT, v INT NOT NULL, PRIMARY KEY (seller_id, sku))
          WITH (version_column = 'v');
        CREATE VIEW filtered AS SELECT %s, SUM(cost) AS cost FROM %s GROUP BY 1
        """
            .formatted(from.startsWith("listings l") ? "l.seller_id" : "seller_id", from));
    String grant = "GRANT SELECT ON filtered TO seller";

    assertRefused(grant, grant + " SHARING products.");
    applyChange(grant + " SHARING products");
  }

  /** Nothing tells this grant from one that shows only a product's category. */
  @Test
  @ExpectedFailure("the dimensions that show any owner's costs")
  void grantOfRelease4SharesNoTableWithAnOwner() {
    replayChange(GRANT);

    assertThat(listOpenDimensions(versions.getLast()))
        .as("the dimensions that show any owner's costs")
        .isEmpty();
  }

  @Test
  void closedDimensionStaysClosedAfterARenameAndAtEarlierSnapshots() {
    replayChange(GRANT + " WITH ROWS BY region");
    replayChange("ALTER TABLE products RENAME owner TO seller_id");
    replayChange("ALTER TABLE products RENAME seller_id TO vendor");
    assertThat(listOpenDimensions(versions.getLast())).containsExactly("region");

    applyChange(
        "CREATE OR REPLACE VIEW costs AS SELECT seller_id, region, MAX(cost) AS cost FROM orders"
            + " JOIN products USING (sku) GROUP BY 1, 2");
    switchReplacements(true);

    for (Schema version : versions) {
      assertThat(listOpenDimensions(version.withLastGrants(versions))).containsExactly("region");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void grantOfRelease4BesideAReplacementOpensTheQueryThatRemains(boolean isReplaced) {
    replayChange(
        """
        CREATE OR REPLACE VIEW counts AS SELECT seller_id, COUNT(sku) AS n FROM orders GROUP BY 1;
        GRANT SELECT ON child TO seller
        """);
    assertThat(versions.getLast().sellerViews()).isEmpty();

    switchReplacements(isReplaced);

    assertThat(versions.getLast().sellerViews()).hasToString("[child]");
    assertThat(versions.getFirst().withLastGrants(versions).sellerViews())
        .hasSize(isReplaced ? 0 : 1);
  }

  private List<String> listPastOpenDimensions(int version) {
    return listOpenDimensions(versions.get(version).withLastGrants(versions));
  }

  private static List<String> listOpenDimensions(Schema schema) {
    View view = schema.findView("costs").orElseThrow();
    return view.dimensions().stream()
        .map(Column::name)
        .filter(name -> schema.permitsSellerRead(view, name))
        .toList();
  }

  private void applyChange(String ddl) {
    addVersion(SchemaDefinition.capture(versions.getLast(), ddl));
  }

  /** Applies DDL as release 4 has stored it. */
  private void replayChange(String ddl) {
    Map<Integer, ViewPlan> plans =
        ddl.startsWith("CREATE")
            ? SchemaDefinition.capture(versions.getLast(), ddl).plans()
            : Map.of();
    addVersion(new SchemaDefinition(ddl, Map.of(), 3, null, plans));
  }

  private void switchReplacements(boolean succeeds) {
    Schema schema = versions.getLast();
    List<View> replacements =
        schema.views().stream().filter(view -> schema.isReplacement(view.id())).toList();
    List<Integer> newIds = replacements.stream().map(View::id).toList();
    List<Integer> oldIds =
        replacements.stream().map(view -> schema.findView(view.name()).orElseThrow().id()).toList();
    addVersion(
        SchemaDefinition.ofSwitch(
            "",
            succeeds
                ? new ViewSwitch(newIds, oldIds, List.of())
                : new ViewSwitch(List.of(), List.of(), newIds)));
  }

  private void addVersion(SchemaDefinition definition) {
    versions.add(definition.compileChange(versions.getLast()));
  }

  private void assertRefused(String ddl, String message) {
    assertThatThrownBy(() -> applyChange(ddl))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining(message);
  }
}
