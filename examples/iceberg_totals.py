"""Prints the revenue of each seller and currency from a lake's Iceberg metadata.

Usage: iceberg_totals.py LAKE [TAG]. The first line is the snapshot id.
"""

import sys

import duckdb
from pyiceberg.table import StaticTable

TOTALS_SQL = """
WITH orders AS (
  SELECT * FROM (
    SELECT *, row_number() OVER (
      PARTITION BY order_id
      ORDER BY version DESC, _is_delete DESC, _snapshot_id DESC, _ordinal DESC) AS _rank
    FROM order_events WHERE _snapshot_id <= $snapshot_id) AS ranked
  WHERE _rank = 1 AND NOT _is_delete)
SELECT seller_id, currency, count(*), sum(amount_cents), sum(refund_cents),
  sum(amount_cents - refund_cents)
FROM orders WHERE status <> 'cancelled' GROUP BY 1, 2 ORDER BY 1, 2
"""


def print_totals(lake_uri: str, reference: str = "main") -> None:
    table = StaticTable.from_metadata(f"{lake_uri}/iceberg/orders")
    snapshot_id = table.refs()[reference].snapshot_id
    connection = duckdb.connect(config={"autoinstall_known_extensions": False})
    connection.register("order_events", table.scan(snapshot_id=snapshot_id).to_arrow())
    print(snapshot_id)
    for row in connection.execute(TOTALS_SQL, {"snapshot_id": snapshot_id}).fetchall():
        print(*row, sep=",")


if __name__ == "__main__":
    print_totals(*sys.argv[1:])
