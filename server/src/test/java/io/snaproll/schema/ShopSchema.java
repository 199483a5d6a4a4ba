package io.snaproll.schema;

/** Tables for the tests of the planner. */
final class ShopSchema {
  static final String TABLES =
      """
      CREATE TABLE orders (
        order_id VARCHAR NOT NULL PRIMARY KEY, version BIGINT NOT NULL, seller_id BIGINT NOT NULL,
        parent_id VARCHAR, currency CHAR(3) NOT NULL, order_time TIMESTAMPTZ NOT NULL,
        cents BIGINT NOT NULL, email VARCHAR
      ) WITH (version_column = 'version');
      CREATE TABLE refunds (
        refund_id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL, order_id VARCHAR NOT NULL,
        cents BIGINT NOT NULL, fee DECIMAL(10,2)
      ) WITH (version_column = 'version');
      CREATE TABLE items (
        order_id VARCHAR NOT NULL, line INTEGER NOT NULL, version BIGINT NOT NULL,
        product_id BIGINT NOT NULL, PRIMARY KEY (order_id, line)
      ) WITH (version_column = 'version');
      CREATE TABLE products (
        product_id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL, category VARCHAR NOT NULL
      ) WITH (version_column = 'version');
      CREATE TABLE rates (
        currency VARCHAR NOT NULL PRIMARY KEY, version BIGINT NOT NULL
      ) WITH (version_column = 'version');
      """;

  private static final PlanNotes NO_NOTES =
      new PlanNotes() {
        @Override
        public String describeArrangement(int arrangementId, int stage) {
          return "";
        }

        @Override
        public String describeCells() {
          return "";
        }
      };

  private ShopSchema() {}

  /** Returns DDL whose last statement creates view {@code v}. */
  static String declareView(String query) {
    return TABLES
        + """
        CREATE MATERIALIZED VIEW daily WITH (unit_column = 'currency') AS
        SELECT seller_id, CAST(order_time AS DATE) AS day, currency, COUNT(*) AS n, SUM(cents) AS cents
        FROM orders GROUP BY 1, 2, 3;
        """
        + "CREATE MATERIALIZED VIEW v AS "
        + query
        + ";";
  }

  static View compileView(String query) {
    return SchemaDefinition.capture(declareView(query)).compile().views().getLast();
  }

  static String formatPlan(String query) {
    SchemaDefinition definition = SchemaDefinition.capture(declareView(query));
    return String.join(
            "\n",
            PlanFormatter.formatPlan(
                definition.plans().get(1), definition.compile().tables(), NO_NOTES))
        + "\n";
  }
}
