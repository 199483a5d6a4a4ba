"""Writes the same three orders with each exporter's default settings.

The output is committed under acceptance/src/test/resources/exports, so the tests need
none of the exporters. Requires pandas 2, polars, pyarrow, DuckDB, PySpark and zstandard,
and psql with a server that the PG* environment variables name.
"""

import importlib
import os
import shutil
import subprocess
import sys
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path
from typing import Any

COLUMNS: dict[str, list[Any]] = {
    "id": ["o-1", "o-2", "o-3"],
    "v": [1, 1, 1],
    "placed": [
        datetime(2027, 1, 5, 15, 15, tzinfo=UTC),
        datetime(2027, 7, 6, 8, 0, 1, 250_000, tzinfo=UTC),
        datetime(2027, 1, 7, tzinfo=UTC),
    ],
    "due": [date(2027, 2, 1), None, date(2027, 2, 13)],
    "paid": [True, False, True],
    "amount": [Decimal("19.99"), Decimal("-1234.50"), Decimal("12345.90")],
    "cents": [1999, None, 123456789012],
    "note": ['a "b", c\\d', None, "é\tx 'y'"],
}


def write_pandas() -> None:
    frame = importlib.import_module("pandas").DataFrame(COLUMNS)
    frame["amount"] = frame["amount"].astype(float)
    frame["due"] = frame["due"].astype("datetime64[ns]")
    for suffix in ["", ".zip", ".zst"]:
        frame.to_csv(f"pandas.csv{suffix}")
    frame.to_parquet("pandas.parquet")
    frame.iloc[[2, 0, 1]].to_parquet("pandas-filtered.parquet")
    frame.to_json("pandas.json")
    frame.to_json("pandas-records.json", orient="records")
    frame.to_json("pandas.jsonl", orient="records", lines=True)


def write_polars() -> None:
    frame = importlib.import_module("polars").DataFrame(COLUMNS)
    frame.write_csv("polars.csv")
    frame.write_json("polars.json")
    frame.write_ndjson("polars.jsonl")
    frame.write_parquet("polars.parquet")


def write_pyarrow() -> None:
    table = importlib.import_module("pyarrow").table(COLUMNS)
    importlib.import_module("pyarrow.csv").write_csv(table, "pyarrow.csv")
    importlib.import_module("pyarrow.parquet").write_table(table, "pyarrow.parquet")


def write_duckdb() -> None:
    config = {"autoinstall_known_extensions": False}
    connection = importlib.import_module("duckdb").connect(config=config)
    for suffix in ["csv", "json", "parquet"]:
        connection.execute(f"COPY (FROM 'pyarrow.parquet') TO 'duckdb.{suffix}'")


def write_spark() -> None:
    builder = importlib.import_module("pyspark.sql").SparkSession.builder
    settings = {"spark.ui.enabled": "false", "spark.driver.host": "127.0.0.1"}
    session = builder.master("local[1]").config(map=settings).getOrCreate()
    for suffix in ["csv", "json", "parquet"]:
        session.read.parquet("pyarrow.parquet").write.format(suffix).save("spark")
        next(Path("spark").glob("part-*")).rename(f"spark.{suffix}")
        shutil.rmtree("spark")


def write_postgres() -> None:
    script = r"""
        CREATE TEMP TABLE t (id text, v bigint, placed timestamptz, due date,
          paid boolean, amount numeric(12,2), cents bigint, note text);
        SET TIME ZONE 'America/New_York';
        \copy t FROM 'pyarrow.csv' CSV HEADER
        \copy t TO 'postgres.txt'
        \copy t TO 'postgres.csv' CSV
        \copy t TO 'postgres-header.csv' CSV HEADER
        """
    subprocess.run(["psql", "-Xqv", "ON_ERROR_STOP=1"], input=script, text=True, check=True)


if __name__ == "__main__":
    os.chdir(sys.argv[1])
    write_pandas()
    write_polars()
    write_pyarrow()
    write_duckdb()
    write_postgres()
    write_spark()
