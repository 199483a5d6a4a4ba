"""Changes the schema, writes and pages through each driver, as an admin of the node in PG*."""

import asyncio
import datetime
import decimal
import importlib
import io
import os

# These have no complete type stubs.
asyncpg = importlib.import_module("asyncpg")
pandas = importlib.import_module("pandas")
psycopg = importlib.import_module("psycopg")
psycopg2 = importlib.import_module("psycopg2")
psycopg2_extras = importlib.import_module("psycopg2.extras")
sqlalchemy = importlib.import_module("sqlalchemy")

ROW_COUNT = 1500
TIME = datetime.datetime(2027, 1, 5, 10, 15, tzinfo=datetime.UTC)
COLUMNS = ["client", "id", "version", "note", "price", "time"]
INSERT = "INSERT INTO payments VALUES (%s, %s, %s, %s, %s, %s)"
TILE = "SELECT id, note, price, time FROM stored WHERE client = '{}' ORDER BY id"
# Only the engine has this function.
NO_TILE = TILE.replace("WHERE", "WHERE md5(note) <> '' AND")

Row = tuple[object, ...]


def generate_rows(client: str) -> list[Row]:
    return [
        (client, index, 1, f"a\\b\t'{index}\"", decimal.Decimal(index) / 4, TIME)
        for index in range(ROW_COUNT)
    ]


def check_rows(client: str, rows: list[Row]) -> None:
    expected = [(row[1], *row[3:]) for row in generate_rows(client)]
    assert [tuple(row) for row in rows] == expected, client


def check_psycopg() -> None:
    with psycopg.connect() as connection:
        connection.execute(
            """CREATE TABLE payments (client TEXT, id INT, version BIGINT NOT NULL, note TEXT,
            price DECIMAL(9,2), time TIMESTAMPTZ, PRIMARY KEY (client, id))
            WITH (version_column = 'version')"""
        )
        connection.execute(
            """CREATE MATERIALIZED VIEW stored AS SELECT client, id, note, price, time,
            COUNT(*) AS n FROM payments GROUP BY 1, 2, 3, 4, 5"""
        )
        connection.commit()
        connection.cursor().executemany(INSERT, generate_rows("many"))
        for name in ["text", "binary"]:
            with connection.cursor().copy(f"COPY payments FROM STDIN (FORMAT {name})") as copy:
                copy.set_types(["text", "int4", "int8", "text", "numeric", "timestamptz"])
                for row in generate_rows(name):
                    copy.write_row(row)
        connection.commit()
        for client, query in [("many", TILE), ("text", NO_TILE), ("binary", NO_TILE)]:
            with connection.cursor("page", binary=client != "text", scrollable=True) as cursor:
                cursor.execute(query.replace("'{}'", "%s"), [client])
                check_rows(client, list(cursor))
                cursor.scroll(7, mode="absolute")
                assert cursor.fetchone()[0] == 7


def check_psycopg2() -> None:
    with psycopg2.connect("") as connection:
        insert = "INSERT INTO payments VALUES %s"
        psycopg2_extras.execute_values(connection.cursor(), insert, generate_rows("values"))
        connection.cursor().copy_from(io.StringIO("from\t1\t1\n"), "payments", columns=COLUMNS[:3])
        connection.commit()
        with connection.cursor("page", withhold=True) as cursor:
            cursor.execute(TILE.format("values"))
            connection.commit()
            check_rows("values", list(cursor))


def check_sqlalchemy(driver: str) -> None:
    engine = sqlalchemy.create_engine(f"postgresql+{driver}://", pool_pre_ping=True)
    table = sqlalchemy.Table("payments", sqlalchemy.MetaData(), autoload_with=engine)
    assert [column.name for column in table.primary_key] == ["client", "id"]
    with engine.begin() as connection:
        rows = [dict(zip(COLUMNS, row, strict=True)) for row in generate_rows(driver)]
        connection.execute(table.insert(), rows)
    frame = pandas.DataFrame(generate_rows(f"pandas {driver}"), columns=COLUMNS)
    frame.astype({"price": float}).to_sql("payments", engine, if_exists="append", index=False)
    with engine.connect() as connection:
        query = sqlalchemy.text(TILE.format(f"pandas {driver}"))
        check_rows(f"pandas {driver}", list(connection.execute(query)))
    with engine.connect().execution_options(stream_results=True) as connection:
        check_rows(driver, list(connection.execute(sqlalchemy.text(NO_TILE.format(driver)))))
        pages = pandas.read_sql(TILE.format(driver), connection, chunksize=1000)
        assert [len(page) for page in pages] == [1000, 500]


async def check_asyncpg() -> None:
    connection = await asyncpg.connect(port=int(os.environ["PGPORT"]))
    insert = "INSERT INTO payments VALUES ($1, $2, $3, $4, $5, $6)"
    await connection.executemany(insert, generate_rows("asyncpg"))
    lines = "".join(f"copied,{index},1,{'x' * 600}\n" for index in range(ROW_COUNT))
    tag = await connection.copy_to_table(
        "payments", source=io.BytesIO(lines.encode()), columns=COLUMNS[:4], format="csv"
    )
    assert tag == f"COPY {ROW_COUNT}"
    await connection.copy_records_to_table("payments", records=generate_rows("records"))
    check_rows("records", await connection.fetch(TILE.format("records")))
    async with connection.transaction():
        check_rows("asyncpg", [row async for row in connection.cursor(TILE.format("asyncpg"))])
        cursor = await connection.cursor(NO_TILE.format("asyncpg"))
        assert await cursor.forward(10) == 10
        assert (await cursor.fetchrow())[0] == 10
    await connection.close()


check_psycopg()
check_psycopg2()
check_sqlalchemy("psycopg2")
check_sqlalchemy("psycopg")
asyncio.run(check_asyncpg())
print("passed")
