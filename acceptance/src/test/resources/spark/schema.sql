CREATE TABLE sales (
    shop     SMALLINT NOT NULL,
    sale_id  VARCHAR  NOT NULL,
    version  INTEGER  NOT NULL,
    sold_at  TIMESTAMPTZ,
    due_on   DATE,
    zone     VARCHAR,
    label    VARCHAR,
    is_paid  BOOLEAN,
    quantity INTEGER,
    price    DECIMAL(12,2),
    units    BIGINT,
    code     CHAR(3),
    PRIMARY KEY (sale_id, shop)
) WITH (version_column = 'version');

CREATE TABLE empty (id BIGINT NOT NULL PRIMARY KEY, version TIMESTAMPTZ NOT NULL)
WITH (version_column = 'version');

CREATE MATERIALIZED VIEW by_time AS
SELECT shop,
       CAST(sold_at AT TIME ZONE 'America/New_York' AS DATE) AS new_york_day,
       date_trunc('minute', sold_at AT TIME ZONE zone)       AS local_minute,
       date_trunc('week', sold_at)                           AS utc_week,
       date_trunc('quarter', sold_at AT TIME ZONE zone)      AS local_quarter,
       due_on + INTERVAL '1 month 4 hours'                   AS reminder,
       COUNT(*)                                              AS sale_count
FROM sales
GROUP BY 1, 2, 3, 4, 5, 6;

CREATE MATERIALIZED VIEW by_label AS
SELECT UPPER(label)                                          AS upper_label,
       label LIKE '%a_\%%'                                   AS is_match,
       CAST(quantity % 2 AS DECIMAL(5,1))                    AS parity,
       SUM(units)                                            AS unit_sum,
       SUM(price * quantity - 1)                             AS revenue,
       SUM(ROUND(price / quantity, 3))                       AS unit_price_sum,
       SUM(ROUND(price * 0.075, 2))                          AS tax,
       SUM(CASE WHEN units BETWEEN -9 AND 9 THEN units * 3 END) AS guarded_sum,
       SUM(COALESCE(price, quantity)) FILTER (WHERE units > 0.5) AS filtered_sum,
       COUNT(NULLIF(COALESCE(code, COALESCE(label, 'x  ')), 'x')) AS trimmed_count,
       COUNT(is_paid)                                        AS known_count
FROM sales
WHERE is_paid IS NOT FALSE OR label > 'b' OR quantity IN (1, -2)
GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW no_groups AS SELECT id, COUNT(*) AS row_count FROM empty GROUP BY 1;

CREATE MATERIALIZED VIEW first_sales AS
SELECT * FROM (
    SELECT is_paid, sale_id,
           ROW_NUMBER() OVER (PARTITION BY is_paid ORDER BY label DESC, sold_at NULLS FIRST) AS position
    FROM sales) s
WHERE position <= 50;

CREATE MATERIALIZED VIEW label_ranks AS
SELECT label, RANK() OVER (ORDER BY MAX(quantity)) AS by_quantity,
       DENSE_RANK() OVER (ORDER BY label DESC NULLS LAST) AS by_label, COUNT(*) AS sale_count
FROM sales
GROUP BY 1;
