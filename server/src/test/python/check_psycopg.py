"""Checks psycopg 3 against the node that the PG* variables name. PostgresClientsTest runs it."""

from datetime import UTC, date, datetime
from decimal import Decimal

import psycopg
from psycopg.rows import TupleRow

type Connection = psycopg.Connection[TupleRow]

NOTES = ["", "a,b", "it's", 'q"\\{}', "NULL", "\U0001f600"]


def check_parameters(connection: Connection, placeholder: str, binary: bool) -> None:
    rows = connection.execute("SELECT * FROM shipments").fetchall()
    start_time = datetime(2027, 1, 26, tzinfo=UTC)
    expected = [
        row
        for row in rows
        if row[0] in (1, 2)
        and row[1] is not None
        and row[1] >= start_time
        and row[3] in NOTES
        and row[4] == Decimal("0.5")
    ]
    assert expected
    sql = (
        "SELECT * FROM shipments WHERE seller_id = ANY(%s) AND ship_time >= %s"
        " AND note = ANY(%s) AND tier = %s AND ship_time > %s AND currency <> ALL(%s)"
    ).replace("%s", placeholder)
    parameters = [[1, 2], start_time, NOTES, Decimal("0.50"), date(2027, 1, 1), ["GBP"]]
    # psycopg prepares a statement after its fifth execution.
    for _ in range(8):
        assert connection.execute(sql, parameters, binary=binary).fetchall() == expected


def check_numbers(connection: Connection) -> None:
    for text in ["0", "-0.00001", "10000", "123456789012345678901234567890.1200"]:
        row = connection.execute("SELECT %b", [Decimal(text)], binary=True).fetchone()
        assert row is not None and str(row[0]) == text, row
    assert not connection.execute("SELECT * FROM revenue WHERE seller_id = ANY(%s)", [[]]).rowcount
    query = "SELECT SUM(sale_count) FROM revenue WHERE sale_count > %s"
    assert connection.execute(query, [0.1]).fetchall() == [(3000,)]
    connection.rollback()


def check_session(connection: Connection) -> None:
    with connection.pipeline():
        connection.execute("SET snaproll.min_snapshot = %s", [1])
        cursors = [connection.execute("SELECT snapshot_id()") for _ in range(3)]
    reported = connection.info.parameter_status("snaproll.snapshot_id")
    assert [cursor.fetchall() for cursor in cursors] == [[(int(reported or -1),)]] * 3
    streamed = list(connection.cursor().stream("SELECT DISTINCT currency FROM revenue"))
    assert streamed == [("EUR",), ("JPY",), ("USD",)]
    assert psycopg.ClientCursor(connection).execute("SELECT %s", [NOTES[3]]).fetchall() == [
        (NOTES[3],)
    ]


def main() -> None:
    with psycopg.connect() as connection:
        check_parameters(connection, "%s", binary=False)
        check_parameters(connection, "%t", binary=False)
        check_parameters(connection, "%b", binary=True)
        check_numbers(connection)
        check_session(connection)
    print("passed")


if __name__ == "__main__":
    main()
