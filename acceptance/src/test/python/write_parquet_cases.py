"""Writes Parquet files of every type, and the rows that pyarrow reads back from them.

Usage: write_parquet_cases.py DIRECTORY SEED. It prints a line for each row of the partitioned data
set in valid/: the id, the label and the one value, all as hexadecimal text. The files in refused/
hold a value that their column cannot take exactly.
"""

import datetime
import random
import sys
import urllib.parse
import uuid
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path
from typing import Any

import pyarrow as pa  # type: ignore[import-untyped]
import pyarrow.parquet as pq  # type: ignore[import-untyped]

ROW_COUNT = 300
LABELS = ["web", "a/b=c 50%+é", '"a,b"', None]
CODECS = ["none", "snappy", "gzip", "zstd", "lz4", "brotli"]
EPOCH = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)
INT96 = {"use_deprecated_int96_timestamps": True}
ENCODINGS = {
    "BOOLEAN": ["RLE"],
    "INT32": ["DELTA_BINARY_PACKED", "BYTE_STREAM_SPLIT"],
    "INT64": ["DELTA_BINARY_PACKED", "BYTE_STREAM_SPLIT"],
    "INT96": [],
    "FLOAT": ["BYTE_STREAM_SPLIT"],
    "DOUBLE": ["BYTE_STREAM_SPLIT"],
    "BYTE_ARRAY": ["DELTA_LENGTH_BYTE_ARRAY", "DELTA_BYTE_ARRAY"],
    "FIXED_LEN_BYTE_ARRAY": ["DELTA_BYTE_ARRAY", "BYTE_STREAM_SPLIT"],
}

Generator = Callable[[], object]
Case = tuple[str, Any, Generator, dict[str, bool]]


def generate_integers(low: int, high: int, factor: float | Decimal = 1) -> Generator:
    """Returns a generator of multiples of factor that prefers the bounds."""
    return lambda: factor * random.choice([low, high, 0] + 5 * [random.randint(low, high)])


def generate_text() -> str:
    return "".join(random.choices('a,;"\\N\r\n\t é😀', k=random.randrange(6)))


def list_cases() -> list[Case]:
    """Returns the table's column, the Arrow type, the values and the writer's options."""
    cent = Decimal("0.01")
    cases: list[Case] = [
        ("flag", pa.bool_(), lambda: random.random() < 0.5, {}),
        ("whole", pa.null(), lambda: None, {}),
        ("whole", pa.float16(), generate_integers(-2047, 2047, 32.0), {}),
        ("whole", pa.float32(), generate_integers(-(2**24), 15432099, 8.0), {}),
        ("whole", pa.float64(), generate_integers(-(2**52), 2**52, 256.0), {}),
        ("amount", pa.float32(), lambda: random.randint(-(10**7), 10**7) / 100, {}),
        ("amount", pa.float64(), lambda: random.randint(-(10**15), 10**15) / 100, {}),
        ("note", pa.float64(), generate_integers(1001, 2**53 - 1, 1.0), {}),
        ("note", pa.uint64(), generate_integers(0, 2**64 - 1), {}),
        ("note", pa.decimal256(76, 0), generate_integers(-(10**75), 10**75), {}),
        ("note", pa.string(), generate_text, {}),
        ("note", pa.binary(), generate_text, {}),
        ("note", pa.binary(3), lambda: random.choice([b"USD", b'"\n,']), {}),
        ("note", pa.json_(), lambda: '{"a": [1, 2]}', {}),
        ("note", pa.uuid(), lambda: random.randbytes(16), {}),
        ("note", pa.time32("ms"), generate_integers(0, 86_399, 10**3), {}),
        ("note", pa.time64("us"), generate_integers(0, 86_399, 10**6), {}),
        ("note", pa.time64("ns"), generate_integers(0, 86_399, 10**9), {}),
        ("day", pa.date32(), generate_integers(-719_162, 2_932_896), {}),
    ]
    for bit_count in [8, 16, 32, 64]:
        limit = 2 ** (bit_count - 1)
        unsigned_values = generate_integers(0, min(2 * limit, 2**63) - 1)
        cases.append(("whole", f"int{bit_count}", generate_integers(-limit, limit - 1), {}))
        cases.append(("whole", f"uint{bit_count}", unsigned_values, {}))
    for precision, scale in [(9, 2), (18, 2), (19, 4), (38, 18), (50, 2), (76, 38)]:
        limit = 10 ** min(18, precision - scale + 2) - 1
        decimal_type = (pa.decimal128 if precision <= 38 else pa.decimal256)(precision, scale)
        for options in [{}, {"store_decimal_as_integer": True}]:
            cases.append(("amount", decimal_type, generate_integers(-limit, limit, cent), options))
    for zone in [None, "UTC", "Asia/Tokyo"]:
        nanoseconds = generate_integers(-(9 * 10**15), 9 * 10**15, 1000)
        cases += [
            ("moment", pa.timestamp("ms", zone), generate_integers(-(10**13), 10**14), {}),
            ("moment", pa.timestamp("us", zone), generate_integers(-(10**16), 10**17), {}),
            ("moment", pa.timestamp("ns", zone), nanoseconds, {}),
            ("moment", pa.timestamp("ns", zone), nanoseconds, INT96),
        ]
    return cases


def format_value(column: str, value: object) -> str:
    match value:
        case None:
            return "null"
        case datetime.datetime():
            instant = value if value.tzinfo else value.replace(tzinfo=datetime.UTC)
            value = (instant - EPOCH) // datetime.timedelta(microseconds=1)
        case float() | Decimal():
            value = f"{value:z.{2 if column == 'amount' else 0}f}"
        case bool() | uuid.UUID():
            value = str(value).lower()
        case bytes():
            value = value.decode()
    return str(value).encode().hex().upper()


def write_file(path: Path, column: str, values: Any, **options: object) -> None:
    ids = [f"{path.stem}-{index}" for index in range(len(values))]
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table({"id": ids, "v": [1] * len(ids), column: values}), path, **options)


def write_valid_case(directory: Path, case_index: int, case: Case) -> None:
    column, arrow_type, generate_value, options = case
    values = pa.array(
        [None if random.random() < 0.1 else generate_value() for _ in range(ROW_COUNT)], arrow_type
    )
    probe = directory / "_probe"
    write_file(probe, column, values, **options)
    for encoding in [None, "PLAIN", *ENCODINGS[pq.read_metadata(probe).schema[2].physical_type]]:
        label = random.choice(LABELS)
        name = urllib.parse.quote(label, safe="+") if label else "__HIVE_DEFAULT_PARTITION__"
        path = directory / "year=2027" / f"label={name}" / f"{case_index}-{encoding}.parquet"
        write_file(
            path,
            column,
            values,
            use_dictionary=encoding is None,
            column_encoding=encoding and {column: encoding},
            compression=random.choice(CODECS),
            data_page_version=random.choice(["1.0", "2.0"]),
            data_page_size=random.choice([64, 1 << 20]),
            write_batch_size=random.choice([7, 1024]),
            row_group_size=random.choice([77, ROW_COUNT]),
            write_page_checksum=random.random() < 0.5,
            write_page_index=random.random() < 0.5,
            **options,
        )
        for row in pq.ParquetFile(path).read().to_pylist():
            print(row["id"], format_value("", label), format_value(column, row[column]), sep=",")


def write_refused_cases(directory: Path) -> None:
    cases = [
        ("amount", pa.array([Decimal("19.999")], pa.decimal256(50, 3))),
        ("amount", pa.array([Decimal(2**64)], pa.decimal256(50, 2))),
        ("amount", pa.array([200000.09], pa.float32())),
        ("amount", pa.array([0.1 + 0.2])),
        ("whole", pa.array([2**63], pa.uint64())),
        ("whole", pa.array([float("nan")])),
        ("id", pa.array([2.0**60])),
        ("id", pa.array([Decimal("1001.00")])),
        ("note", pa.array([b"\xff"])),
        ("note", pa.array([[1]])),
        ("day", pa.array([3_000_000], pa.date32())),
        ("moment", pa.array([2**63 - 1], pa.timestamp("ms", "UTC"))),
        ("moment", pa.array([900], pa.timestamp("ns", "UTC"))),
        ("moment", pa.array(["2027-10-31 02:30:00"]).cast(pa.timestamp("us"))),
        ("moment", pa.array(["2027-03-28 02:30:00"]).cast(pa.timestamp("us"))),
    ]
    for index, (column, values) in enumerate(cases):
        write_file(directory / f"{column}-{index}.parquet", column, values)
    values = pa.array([900, 100], pa.timestamp("ns"))
    write_file(directory / "moment-int96.parquet", "moment", values, **INT96)


def main() -> None:
    directory = Path(sys.argv[1])
    random.seed(int(sys.argv[2]))
    for index, case in enumerate(list_cases()):
        write_valid_case(directory / "valid", index, case)
    write_file(directory / "valid" / "empty.parquet", "whole", pa.array([], pa.int64()))
    write_refused_cases(directory / "refused")


if __name__ == "__main__":
    main()
