-- The tables while the history loads: no index and no rollup yet. Times are seconds and days are
-- days since 1970-01-01. Currencies, states and reasons are the indexes that the generator uses.

CREATE TABLE orders (
    order_id     uuid     NOT NULL,
    epoch_second bigint   NOT NULL,
    amount_cents bigint   NOT NULL,
    refund_cents bigint   NOT NULL,
    seller_id    integer  NOT NULL,
    version      integer  NOT NULL,
    currency     integer  NOT NULL,
    state        integer  NOT NULL -- 0 placed, 1 cancelled, 2 deleted
) WITH (fillfactor = 90);

CREATE TABLE refunds (
    refund_id    uuid     PRIMARY KEY,
    order_id     uuid     NOT NULL,
    epoch_second bigint   NOT NULL,
    amount_cents bigint   NOT NULL,
    seller_id    integer  NOT NULL,
    currency     integer  NOT NULL,
    reason       integer  NOT NULL
);

-- One row that numbers the commits, so that an answer can be compared with the model.
CREATE TABLE snapshot (snapshot_id bigint NOT NULL) WITH (fillfactor = 10);
INSERT INTO snapshot VALUES (0);

-- A batch is one array for each column. The history holds only new orders.
CREATE FUNCTION commit_events(
    uuid[], bigint[], bigint[], bigint[], integer[], integer[], integer[], integer[],
    uuid[], uuid[], bigint[], bigint[], integer[], integer[], integer[]
) RETURNS bigint LANGUAGE sql AS $$
    INSERT INTO orders
    SELECT unnest($1), unnest($2), unnest($3), unnest($4), unnest($5), unnest($6), unnest($7), unnest($8);
    UPDATE snapshot SET snapshot_id = snapshot_id + 1 RETURNING snapshot_id;
$$;
