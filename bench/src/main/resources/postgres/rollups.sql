-- Builds the rollups from the history, then makes commit_events maintain them.
-- :week_first_day is the first day of the precomputed top sellers.

ALTER TABLE orders ADD PRIMARY KEY (order_id);

-- Stored by seller, with free space, and with no measure in an index: a tile reads one or two heap
-- pages, and an update stays on its page without touching the index.
CREATE TABLE seller_daily_revenue WITH (fillfactor = 80) AS
SELECT seller_id, (epoch_second / 86400)::integer AS day, currency, count(*) AS order_count,
       sum(amount_cents)::bigint AS gross_cents, sum(refund_cents)::bigint AS refund_cents
FROM orders WHERE state = 0 GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;
ALTER TABLE seller_daily_revenue ADD PRIMARY KEY (seller_id, day, currency);

CREATE TABLE marketplace_daily_revenue WITH (fillfactor = 20) AS
SELECT day, currency, sum(order_count)::bigint AS order_count,
       sum(gross_cents)::bigint AS gross_cents, sum(refund_cents)::bigint AS refund_cents
FROM seller_daily_revenue GROUP BY 1, 2 ORDER BY 1, 2;
ALTER TABLE marketplace_daily_revenue ADD PRIMARY KEY (day, currency);

CREATE TABLE seller_weekly_revenue WITH (fillfactor = 70) AS
SELECT seller_id, currency, sum(order_count)::bigint AS order_count,
       sum(gross_cents)::bigint AS gross_cents, sum(refund_cents)::bigint AS refund_cents
FROM seller_daily_revenue WHERE day >= :week_first_day GROUP BY 1, 2;
-- An index on the net amount would change with every update. Its length seldom does, and orders
-- the rows well enough that a top 10 sorts only a few. The workload has no negative net amount.
ALTER TABLE seller_weekly_revenue
    ADD PRIMARY KEY (seller_id, currency),
    ADD net_digit_count integer GENERATED ALWAYS AS (length((gross_cents - refund_cents)::text)) STORED;
CREATE INDEX ON seller_weekly_revenue (currency, net_digit_count DESC);

CREATE TABLE seller_daily_refunds (
    seller_id    integer,
    day          integer,
    currency     integer,
    reason       integer,
    refund_count bigint NOT NULL,
    refund_cents bigint NOT NULL,
    PRIMARY KEY (seller_id, day, currency, reason)
) WITH (fillfactor = 80);

-- Every transaction locks the tables in this order, and the rows of each in key order, so none
-- deadlocks. The rows that every batch changes come last, to hold their locks for the least time.
CREATE OR REPLACE FUNCTION commit_events(
    uuid[], bigint[], bigint[], bigint[], integer[], integer[], integer[], integer[],
    uuid[], uuid[], bigint[], bigint[], integer[], integer[], integer[]
) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    revenue_deltas seller_daily_revenue[];
    refund_deltas seller_daily_refunds[];
    new_snapshot_id bigint;
BEGIN
    WITH changes AS (
        INSERT INTO orders
        SELECT DISTINCT ON (1)
               unnest($1), unnest($2), unnest($3), unnest($4), unnest($5), unnest($6), unnest($7), unnest($8)
        ORDER BY 1, 6 DESC
        ON CONFLICT (order_id) DO UPDATE
        SET (epoch_second, amount_cents, refund_cents, seller_id, version, currency, state) =
            (excluded.epoch_second, excluded.amount_cents, excluded.refund_cents, excluded.seller_id,
             excluded.version, excluded.currency, excluded.state)
        WHERE excluded.version > orders.version
        RETURNING new.seller_id, new.epoch_second, new.currency, new.state, new.amount_cents, new.refund_cents,
                  old AS previous
    ), signed_rows AS (
        SELECT seller_id, epoch_second, currency, 1 AS order_count, amount_cents, refund_cents
        FROM changes WHERE state = 0
        UNION ALL
        SELECT (previous).seller_id, (previous).epoch_second, (previous).currency, -1,
               -(previous).amount_cents, -(previous).refund_cents
        FROM changes WHERE (previous).state = 0
    )
    SELECT ARRAY(
        SELECT (seller_id, epoch_second / 86400, currency,
                sum(order_count), sum(amount_cents), sum(refund_cents))::seller_daily_revenue
        FROM signed_rows GROUP BY epoch_second / 86400, seller_id, currency
        ORDER BY epoch_second / 86400, seller_id, currency)
    INTO revenue_deltas;

    WITH new_refunds AS (
        INSERT INTO refunds
        SELECT unnest($9), unnest($10), unnest($11), unnest($12), unnest($13), unnest($14), unnest($15)
        ORDER BY 1
        ON CONFLICT DO NOTHING
        RETURNING seller_id, currency, reason, amount_cents,
                  (to_timestamp(epoch_second) AT TIME ZONE 'America/New_York')::date - DATE '1970-01-01' AS day
    )
    SELECT ARRAY(
        SELECT (seller_id, day, currency, reason, count(*), sum(amount_cents))::seller_daily_refunds
        FROM new_refunds GROUP BY seller_id, day, currency, reason ORDER BY seller_id, day, currency, reason)
    INTO refund_deltas;

    INSERT INTO seller_daily_revenue AS total SELECT * FROM unnest(revenue_deltas)
    ON CONFLICT (seller_id, day, currency) DO UPDATE
    SET order_count = total.order_count + excluded.order_count,
        gross_cents = total.gross_cents + excluded.gross_cents,
        refund_cents = total.refund_cents + excluded.refund_cents;

    INSERT INTO seller_daily_refunds AS total SELECT * FROM unnest(refund_deltas)
    ON CONFLICT (seller_id, day, currency, reason) DO UPDATE
    SET refund_count = total.refund_count + excluded.refund_count,
        refund_cents = total.refund_cents + excluded.refund_cents;

    INSERT INTO seller_weekly_revenue AS total
    SELECT seller_id, currency, sum(order_count), sum(gross_cents), sum(refund_cents)
    FROM unnest(revenue_deltas) WHERE day >= :week_first_day GROUP BY 1, 2 ORDER BY 1, 2
    ON CONFLICT (seller_id, currency) DO UPDATE
    SET order_count = total.order_count + excluded.order_count,
        gross_cents = total.gross_cents + excluded.gross_cents,
        refund_cents = total.refund_cents + excluded.refund_cents;

    INSERT INTO marketplace_daily_revenue AS total
    SELECT day, currency, sum(order_count), sum(gross_cents), sum(refund_cents)
    FROM unnest(revenue_deltas) GROUP BY 1, 2 ORDER BY 1, 2
    ON CONFLICT (day, currency) DO UPDATE
    SET order_count = total.order_count + excluded.order_count,
        gross_cents = total.gross_cents + excluded.gross_cents,
        refund_cents = total.refund_cents + excluded.refund_cents;

    -- The row lock lasts until the commit is visible, so the ids are in commit order.
    UPDATE snapshot SET snapshot_id = snapshot_id + 1 RETURNING snapshot_id INTO new_snapshot_id;
    RETURN new_snapshot_id;
END $$;
