-- The normalized marketplace: tables as a shop's database has them, and the views of its dashboards.
-- `bench` and `demo` use it with --workload normalized. Each SELECT is also valid in PostgreSQL 18.

CREATE TABLE sellers (
    seller_id BIGINT       NOT NULL PRIMARY KEY,
    version   BIGINT       NOT NULL,
    region    VARCHAR      NOT NULL,
    tier      VARCHAR      NOT NULL
) WITH (version_column = 'version');

CREATE TABLE products (
    product_id BIGINT  NOT NULL PRIMARY KEY,
    version    BIGINT  NOT NULL,
    category   VARCHAR NOT NULL
) WITH (version_column = 'version');

CREATE TABLE fx_rates (
    currency VARCHAR       NOT NULL,
    day      DATE          NOT NULL,
    version  BIGINT        NOT NULL,
    usd_rate DECIMAL(10,6) NOT NULL,
    PRIMARY KEY (currency, day)
) WITH (version_column = 'version');

CREATE TABLE orders (
    order_id     VARCHAR     NOT NULL PRIMARY KEY,
    version      BIGINT      NOT NULL,
    seller_id    BIGINT      NOT NULL,
    buyer_id     BIGINT      NOT NULL,
    order_time   TIMESTAMPTZ NOT NULL,
    currency     VARCHAR     NOT NULL,
    status       VARCHAR     NOT NULL,
    amount_cents BIGINT      NOT NULL
) WITH (version_column = 'version');

CREATE TABLE order_items (
    order_id     VARCHAR NOT NULL,
    line_number  INTEGER NOT NULL,
    version      BIGINT  NOT NULL,
    product_id   BIGINT  NOT NULL,
    quantity     INTEGER NOT NULL,
    amount_cents BIGINT  NOT NULL,
    PRIMARY KEY (order_id, line_number)
) WITH (version_column = 'version');

-- A refund names only its order. Its seller and currency are the order's.
CREATE TABLE refunds (
    refund_id    VARCHAR     NOT NULL PRIMARY KEY,
    version      BIGINT      NOT NULL,
    order_id     VARCHAR     NOT NULL,
    refund_time  TIMESTAMPTZ NOT NULL,
    reason       VARCHAR,
    amount_cents BIGINT      NOT NULL
) WITH (version_column = 'version');

-- The columns of the same view in marketplace.sql, but no producer has to copy refunds into orders.
CREATE MATERIALIZED VIEW seller_daily_revenue
WITH (shard_column = 'seller_id', unit_column = 'currency') AS
SELECT o.seller_id,
       CAST(o.order_time AT TIME ZONE 'UTC' AS DATE)     AS day,
       o.currency,
       COUNT(*)                                          AS order_count,
       SUM(o.amount_cents)                               AS gross_cents,
       SUM(COALESCE(r.refund_cents, 0))                  AS refund_cents,
       SUM(o.amount_cents - COALESCE(r.refund_cents, 0)) AS net_cents
FROM orders o
LEFT JOIN (SELECT order_id, SUM(amount_cents) AS refund_cents FROM refunds GROUP BY order_id) r
  ON r.order_id = o.order_id
WHERE o.status <> 'cancelled'
GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW seller_daily_refunds
WITH (shard_column = 'seller_id', unit_column = 'currency') AS
SELECT o.seller_id,
       CAST(r.refund_time AT TIME ZONE 'America/New_York' AS DATE) AS day,
       o.currency,
       r.reason,
       COUNT(*)            AS refund_count,
       SUM(r.amount_cents) AS refund_cents
FROM refunds r
JOIN orders o ON o.order_id = r.order_id
GROUP BY 1, 2, 3, 4;

-- Each order is converted and rounded by itself, so a corrected rate changes every order of its day.
CREATE MATERIALIZED VIEW seller_daily_usd
WITH (shard_column = 'seller_id') AS
SELECT o.seller_id,
       CAST(o.order_time AT TIME ZONE 'UTC' AS DATE) AS day,
       SUM(ROUND(o.amount_cents * x.usd_rate))       AS gross_usd_cents
FROM orders o
JOIN fx_rates x ON x.currency = o.currency AND x.day = CAST(o.order_time AT TIME ZONE 'UTC' AS DATE)
WHERE o.status <> 'cancelled'
GROUP BY 1, 2;

CREATE MATERIALIZED VIEW seller_daily_buyers
WITH (shard_column = 'seller_id') AS
SELECT seller_id,
       CAST(order_time AT TIME ZONE 'UTC' AS DATE) AS day,
       COUNT(DISTINCT buyer_id)                    AS buyer_count
FROM orders
WHERE status <> 'cancelled'
GROUP BY 1, 2;

CREATE MATERIALIZED VIEW seller_daily_order_values
WITH (shard_column = 'seller_id', unit_column = 'currency') AS
SELECT seller_id,
       CAST(order_time AT TIME ZONE 'UTC' AS DATE) AS day,
       currency,
       AVG(amount_cents) AS mean_cents,
       MAX(amount_cents) AS max_cents
FROM orders
WHERE status <> 'cancelled'
GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW seller_product_sales
WITH (shard_column = 'seller_id', unit_column = 'currency') AS
SELECT o.seller_id,
       i.product_id,
       CAST(o.order_time AT TIME ZONE 'UTC' AS DATE) AS day,
       o.currency,
       SUM(i.quantity)     AS unit_count,
       SUM(i.amount_cents) AS sales_cents
FROM order_items i
JOIN orders o ON o.order_id = i.order_id
WHERE o.status <> 'cancelled'
GROUP BY 1, 2, 3, 4;

-- Views on views. A seller's new region, or a product's new category, restates its whole history.
CREATE MATERIALIZED VIEW region_daily_revenue
WITH (shard_column = 'region', unit_column = 'currency') AS
SELECT s.region, s.tier, v.day, v.currency,
       SUM(v.order_count) AS order_count,
       SUM(v.net_cents)   AS net_cents
FROM seller_daily_revenue v
JOIN sellers s ON s.seller_id = v.seller_id
GROUP BY 1, 2, 3, 4;

CREATE MATERIALIZED VIEW category_daily_sales
WITH (shard_column = 'category', unit_column = 'currency') AS
SELECT p.category, v.day, v.currency,
       SUM(v.unit_count)  AS unit_count,
       SUM(v.sales_cents) AS sales_cents
FROM seller_product_sales v
JOIN products p ON p.product_id = v.product_id
GROUP BY 1, 2, 3;

-- A seller's token reads its own rows of these views, and sees no other view.
GRANT SELECT ON seller_daily_revenue TO seller;
GRANT SELECT ON seller_daily_refunds TO seller;
GRANT SELECT ON seller_daily_usd TO seller;
GRANT SELECT ON seller_daily_buyers TO seller;
GRANT SELECT ON seller_daily_order_values TO seller;
GRANT SELECT ON seller_product_sales TO seller;
