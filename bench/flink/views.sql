-- examples/normalized.sql in Flink SQL, which has neither AT TIME ZONE nor ordinals in GROUP BY,
-- and whose AVG of integers truncates. The session's time zone is UTC.

CREATE TABLE sellers (
    seller_id BIGINT NOT NULL,
    version   BIGINT NOT NULL,
    region    STRING NOT NULL,
    tier      STRING NOT NULL,
    PRIMARY KEY (seller_id) NOT ENFORCED
) WITH ('connector' = 'bench');

CREATE TABLE products (
    product_id BIGINT NOT NULL,
    version    BIGINT NOT NULL,
    category   STRING NOT NULL,
    PRIMARY KEY (product_id) NOT ENFORCED
) WITH ('connector' = 'bench');

CREATE TABLE fx_rates (
    currency STRING        NOT NULL,
    `day`    DATE          NOT NULL,
    version  BIGINT        NOT NULL,
    usd_rate DECIMAL(10,6) NOT NULL,
    PRIMARY KEY (currency, `day`) NOT ENFORCED
) WITH ('connector' = 'bench');

CREATE TABLE orders (
    order_id     STRING           NOT NULL,
    version      BIGINT           NOT NULL,
    seller_id    BIGINT           NOT NULL,
    buyer_id     BIGINT           NOT NULL,
    order_time   TIMESTAMP_LTZ(3) NOT NULL,
    currency     STRING           NOT NULL,
    status       STRING           NOT NULL,
    amount_cents BIGINT           NOT NULL,
    PRIMARY KEY (order_id) NOT ENFORCED
) WITH ('connector' = 'bench');

CREATE TABLE order_items (
    order_id     STRING  NOT NULL,
    line_number  INTEGER NOT NULL,
    version      BIGINT  NOT NULL,
    product_id   BIGINT  NOT NULL,
    quantity     INTEGER NOT NULL,
    amount_cents BIGINT  NOT NULL,
    PRIMARY KEY (order_id, line_number) NOT ENFORCED
) WITH ('connector' = 'bench');

CREATE TABLE refunds (
    refund_id    STRING           NOT NULL,
    version      BIGINT           NOT NULL,
    order_id     STRING           NOT NULL,
    refund_time  TIMESTAMP_LTZ(3) NOT NULL,
    reason       STRING,
    amount_cents BIGINT           NOT NULL,
    PRIMARY KEY (refund_id) NOT ENFORCED
) WITH ('connector' = 'bench');

CREATE VIEW seller_daily_revenue AS
SELECT o.seller_id, CAST(o.order_time AS DATE) AS `day`, o.currency,
       COUNT(*)                                          AS order_count,
       SUM(o.amount_cents)                               AS gross_cents,
       SUM(COALESCE(r.refund_cents, 0))                  AS refund_cents,
       SUM(o.amount_cents - COALESCE(r.refund_cents, 0)) AS net_cents
FROM orders o
LEFT JOIN (SELECT order_id, SUM(amount_cents) AS refund_cents FROM refunds GROUP BY order_id) r
  ON r.order_id = o.order_id
WHERE o.status <> 'cancelled'
GROUP BY o.seller_id, CAST(o.order_time AS DATE), o.currency;

CREATE VIEW seller_daily_refunds AS
SELECT o.seller_id, new_york_date(r.refund_time) AS `day`, o.currency, r.reason,
       COUNT(*)            AS refund_count,
       SUM(r.amount_cents) AS refund_cents
FROM refunds r
JOIN orders o ON o.order_id = r.order_id
GROUP BY o.seller_id, new_york_date(r.refund_time), o.currency, r.reason;

CREATE VIEW seller_daily_usd AS
SELECT o.seller_id, CAST(o.order_time AS DATE) AS `day`,
       SUM(ROUND(o.amount_cents * x.usd_rate)) AS gross_usd_cents
FROM orders o
JOIN fx_rates x ON x.currency = o.currency AND x.`day` = CAST(o.order_time AS DATE)
WHERE o.status <> 'cancelled'
GROUP BY o.seller_id, CAST(o.order_time AS DATE);

CREATE VIEW seller_daily_buyers AS
SELECT seller_id, CAST(order_time AS DATE) AS `day`, COUNT(DISTINCT buyer_id) AS buyer_count
FROM orders
WHERE status <> 'cancelled'
GROUP BY seller_id, CAST(order_time AS DATE);

CREATE VIEW seller_daily_order_values AS
SELECT seller_id, CAST(order_time AS DATE) AS `day`, currency,
       AVG(CAST(amount_cents AS DECIMAL(18,0))) AS mean_cents,
       MAX(amount_cents)                        AS max_cents
FROM orders
WHERE status <> 'cancelled'
GROUP BY seller_id, CAST(order_time AS DATE), currency;

CREATE VIEW seller_product_sales AS
SELECT o.seller_id, i.product_id, CAST(o.order_time AS DATE) AS `day`, o.currency,
       SUM(i.quantity)     AS unit_count,
       SUM(i.amount_cents) AS sales_cents
FROM order_items i
JOIN orders o ON o.order_id = i.order_id
WHERE o.status <> 'cancelled'
GROUP BY o.seller_id, i.product_id, CAST(o.order_time AS DATE), o.currency;

CREATE VIEW region_daily_revenue AS
SELECT s.region, s.tier, v.`day`, v.currency,
       SUM(v.order_count) AS order_count,
       SUM(v.net_cents)   AS net_cents
FROM seller_daily_revenue v
JOIN sellers s ON s.seller_id = v.seller_id
GROUP BY s.region, s.tier, v.`day`, v.currency;

CREATE VIEW category_daily_sales AS
SELECT p.category, v.`day`, v.currency,
       SUM(v.unit_count)  AS unit_count,
       SUM(v.sales_cents) AS sales_cents
FROM seller_product_sales v
JOIN products p ON p.product_id = v.product_id
GROUP BY p.category, v.`day`, v.currency;
