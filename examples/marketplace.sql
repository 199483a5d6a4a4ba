-- The marketplace schema: orders and refunds, rolled up by seller and day.

CREATE TABLE orders (
    order_id     VARCHAR     NOT NULL PRIMARY KEY,
    version      BIGINT      NOT NULL,
    seller_id    BIGINT      NOT NULL,
    order_time   TIMESTAMPTZ NOT NULL,
    currency     VARCHAR     NOT NULL,
    status       VARCHAR     NOT NULL CHECK (status IN ('placed', 'cancelled')),
    amount_cents BIGINT      NOT NULL,
    refund_cents BIGINT      NOT NULL
) WITH (version_column = 'version');

-- One row for each refund payment. The producer also amends orders.refund_cents, in the same request.
CREATE TABLE refunds (
    refund_id    VARCHAR     NOT NULL PRIMARY KEY,
    version      BIGINT      NOT NULL,
    order_id     VARCHAR     NOT NULL,
    seller_id    BIGINT      NOT NULL,
    refund_time  TIMESTAMPTZ NOT NULL,
    currency     VARCHAR     NOT NULL,
    reason       VARCHAR,
    amount_cents BIGINT      NOT NULL
) WITH (version_column = 'version');

-- Revenue by the day of the order: a refund lowers the day on which the order was placed.
CREATE MATERIALIZED VIEW seller_daily_revenue
WITH (shard_column = 'seller_id', unit_column = 'currency') AS
SELECT seller_id,
       CAST(order_time AT TIME ZONE 'UTC' AS DATE) AS day,
       currency,
       COUNT(*)                         AS order_count,
       SUM(amount_cents)                AS gross_cents,
       SUM(refund_cents)                AS refund_cents,
       SUM(amount_cents - refund_cents) AS net_cents
FROM orders
WHERE status <> 'cancelled'
GROUP BY 1, 2, 3;

-- Refunds by the day on which they were paid, in the finance department's time zone.
CREATE MATERIALIZED VIEW seller_daily_refunds
WITH (shard_column = 'seller_id', unit_column = 'currency') AS
SELECT seller_id,
       CAST(refund_time AT TIME ZONE 'America/New_York' AS DATE) AS day,
       currency,
       reason,
       COUNT(*)          AS refund_count,
       SUM(amount_cents) AS refund_cents
FROM refunds
GROUP BY 1, 2, 3, 4;

-- A seller's token reads its own rows of these views, and sees no other view.
GRANT SELECT ON seller_daily_revenue TO seller;
GRANT SELECT ON seller_daily_refunds TO seller;
