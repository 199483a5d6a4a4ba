"""Uses SQLAlchemy, pandas and asyncpg with their defaults on the node that PG* variables name."""

import asyncio
import datetime
import importlib
import os

# These have no complete type stubs.
asyncpg = importlib.import_module("asyncpg")
pandas = importlib.import_module("pandas")
sqlalchemy = importlib.import_module("sqlalchemy")


def check_sqlalchemy(driver: str) -> None:
    engine = sqlalchemy.create_engine(f"postgresql+{driver}://")
    inspector = sqlalchemy.inspect(engine)
    assert "public" in inspector.get_schema_names()
    assert sorted(inspector.get_view_names()) == ["revenue", "shipments"]
    revenue = sqlalchemy.Table("revenue", sqlalchemy.MetaData(), autoload_with=engine)
    assert [str(column.type) for column in revenue.c][:4] == [
        "BIGINT",
        "DATE",
        "VARCHAR",
        "NUMERIC",
    ]
    assert pandas.read_sql("SELECT * FROM revenue", engine).sale_count.sum() == 3000
    assert pandas.read_sql("revenue", engine).sale_count.sum() == 3000
    query = sqlalchemy.select(revenue).where(revenue.c.sale_count > 0.5)
    assert pandas.read_sql(query, engine).sale_count.sum() == 3000


async def check_asyncpg() -> None:
    async with asyncpg.create_pool(port=int(os.environ["PGPORT"])) as pool:
        day = datetime.date(2027, 1, 26)
        tile = "SELECT DISTINCT seller_id, day FROM revenue WHERE seller_id = ANY($1) AND day = $2"
        assert [tuple(row) for row in await pool.fetch(tile, [1, 2], day)] == [(1, day), (2, day)]
        async with pool.acquire() as connection, connection.transaction(), connection.transaction():
            total = "SELECT SUM(sale_count) * $1::float8, array_agg(DISTINCT currency) FROM revenue"
            assert tuple(await connection.fetchrow(total, 0.5)) == (1500, ["EUR", "JPY", "USD"])


check_sqlalchemy("psycopg2")
check_sqlalchemy("psycopg")
asyncio.run(check_asyncpg())
print("passed")
