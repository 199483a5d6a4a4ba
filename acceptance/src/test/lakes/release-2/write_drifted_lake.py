"""Usage: write_drifted_lake.py RELEASE_2_LAUNCHER BASE_PORT. Writes drifted.zip into the working directory.

Two nodes take commits that are slightly too large for their heaps, until a checkpoint that counts a
commit twice has become the ancestor of the newest one. That is a race, and may take minutes.
"""

import itertools
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path
from typing import Any

LAUNCHER, BASE_PORT = sys.argv[1], int(sys.argv[2])
DIRECTORY = Path(tempfile.mkdtemp())
LAKE = DIRECTORY / "lake"
ROW_COUNT = 20_000
ID_RANGES = [range(ROW_COUNT), range(14_000)]
FLAGS = "".join(
    f", SUM(CASE WHEN cents = -{i} THEN 1 ELSE 0 END) AS flag_{i}" for i in range(1, 29)
)
SCHEMA = f"""
CREATE TABLE orders (id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL,
  seller_id BIGINT NOT NULL, day DATE NOT NULL, cents BIGINT NOT NULL) WITH (version_column = 'version');
CREATE MATERIALIZED VIEW revenue AS
SELECT seller_id, day, SUM(cents) AS total_cents{FLAGS} FROM orders GROUP BY 1, 2;
"""
versions = itertools.count(1)


def send_request(method: str, path: str, body: str = "", node_index: int = 0) -> Any:
    content_type = "text/csv" if path.endswith("/events") else "application/json"
    url = f"http://127.0.0.1:{BASE_PORT + 10 * node_index}{path}"
    request = urllib.request.Request(
        url, body.encode() or None, {"Content-Type": content_type}, method=method
    )
    while True:
        try:
            return json.load(urllib.request.urlopen(request))
        except OSError:
            time.sleep(0.2)


def start_node(index: int, java_options: str, roles: str) -> subprocess.Popen[bytes]:
    command = [LAUNCHER, "node", f"--lake={LAKE}", f"--node-id=node-{index}", f"--roles={roles}"]
    command += [f"--port={BASE_PORT + 10 * index}", f"--data-dir={DIRECTORY}/node-{index}"]
    return subprocess.Popen(command, env={**os.environ, "JAVA_OPTS": java_options})


def commit_rows(ids: range, version: int, cents: int) -> None:
    lines = [f"{i},{version},{i % 1000},2027-01-{1 + i // 1000 % 20:02},{cents}\n" for i in ids]
    send_request(
        "POST", "/v1/tables/orders/events", "id,version,seller_id,day,cents\n" + "".join(lines)
    )


def amend_rows(ids: range, max_pause_seconds: float, stop_event: threading.Event) -> None:
    while not stop_event.wait(max_pause_seconds * random.random() ** 2):
        version = next(versions)
        commit_rows(ids, version, version if len(ids) > 1 else 0)


def read_total() -> int:
    return int(send_request("GET", "/v1/rollups/revenue?group_by=")["rows"][0][0])


def run_load(duration_seconds: float) -> None:
    stop_event = threading.Event()
    writers = [(ids, 1.0) for ids in ID_RANGES] + [(range(99_999, 100_000), 0.06)] * 2
    threads = [threading.Thread(target=amend_rows, args=(*w, stop_event)) for w in writers]
    for thread in threads:
        thread.start()
    time.sleep(duration_seconds)
    stop_event.set()
    for thread in threads:
        thread.join()


def set_all_rows(cents: int) -> bool:
    """Returns whether the total is then right. The commits are too small to be spilled."""
    for start in range(0, ROW_COUNT, 1_000):
        commit_rows(range(start, start + 1_000), next(versions), cents)
    time.sleep(2)
    return read_total() == ROW_COUNT * cents


def main() -> None:
    (DIRECTORY / "schema.sql").write_text(SCHEMA)
    options = ["--buckets=2", "--snapshot-retention=2s", "--replaced-file-grace=2s"]
    subprocess.run(
        [LAUNCHER, "init", f"--lake={LAKE}", f"--schema={DIRECTORY}/schema.sql", *options],
        check=True,
    )
    nodes = [
        start_node(0, "-Xmx320m -XX:ActiveProcessorCount=4", "ingest,merge,serve"),
        start_node(1, "-Xmx256m -XX:ActiveProcessorCount=1", "serve"),
    ]
    try:
        run_load(15)
        while set_all_rows(10):
            run_load(15)
        for node in nodes:
            node.terminate()
            node.wait()
        nodes = [start_node(0, "-Xmx1g -Dsnaproll.maintenance.interval=0.5s", "ingest,merge,serve")]
        print("tag:", read_total(), send_request("PUT", "/v1/tags/close", "{}"))
        commit_rows(range(1_000), next(versions), 11)
        time.sleep(2)
        print("pin:", read_total(), send_request("POST", "/v1/pins", '{"ttl_seconds":3600}'))
        for _ in range(30):
            commit_rows(range(1_000), next(versions), 12)
            time.sleep(1)
        print("newest:", read_total())
    finally:
        for node in nodes:
            node.kill()
            node.wait()
    subprocess.run(
        ["jar", "-cMf", "drifted.zip", "-C", DIRECTORY, "lake", "-C", DIRECTORY, "node-0/rollups"],
        check=True,
    )
    shutil.rmtree(DIRECTORY)


main()
