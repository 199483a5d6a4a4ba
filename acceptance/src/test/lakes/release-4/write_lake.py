"""Writes the lake that README.md describes.

Arguments: release 4's launcher, a new directory, a port.
"""

import http.client
import json
import os
import random
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

LAUNCHER, DIRECTORY, PORT = Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3])
LAKE_OPTION, URL_OPTION = f"--lake={DIRECTORY}/lake", f"--url=http://127.0.0.1:{PORT}"
SCHEMA = """
CREATE TABLE sellers (seller_id BIGINT PRIMARY KEY, version BIGINT NOT NULL,
  region VARCHAR NOT NULL, phone VARCHAR, joined DATE NOT NULL)
WITH (version_column = 'version', time_column = 'joined', sort_columns = 'seller_id');
CREATE TABLE orders (order_id BIGINT PRIMARY KEY, version BIGINT NOT NULL,
  seller_id BIGINT NOT NULL, day DATE NOT NULL, currency CHAR(3) NOT NULL,
  cents INTEGER NOT NULL, email VARCHAR, note VARCHAR) WITH (version_column = 'version');
CREATE TABLE refunds (refund_id BIGINT PRIMARY KEY, version BIGINT NOT NULL,
  order_id BIGINT NOT NULL, cents BIGINT NOT NULL) WITH (version_column = 'version');
CREATE TABLE coupons (code VARCHAR PRIMARY KEY, version BIGINT NOT NULL, cents BIGINT NOT NULL)
WITH (version_column = 'version');
CREATE MATERIALIZED VIEW revenue WITH (unit_column = 'currency') AS
SELECT seller_id, day, currency, COUNT(*) AS order_count, SUM(cents) AS cents
FROM orders GROUP BY 1, 2, 3;
CREATE MATERIALIZED VIEW net WITH (unit_column = 'currency') AS
SELECT o.seller_id, o.currency, SUM(o.cents - COALESCE(r.cents, 0)) AS net_cents
FROM orders o LEFT JOIN (SELECT order_id, SUM(cents) AS cents FROM refunds GROUP BY 1) r
USING (order_id) GROUP BY 1, 2;
CREATE MATERIALIZED VIEW regions AS
SELECT region, currency, SUM(cents) AS cents FROM revenue JOIN sellers USING (seller_id)
GROUP BY 1, 2;
CREATE MATERIALIZED VIEW coupon_totals AS
SELECT code, SUM(cents) AS cents FROM coupons GROUP BY 1;
GRANT SELECT ON revenue TO seller;
GRANT SELECT ON net TO seller;
"""
generator = random.Random(4)
selectors = [""]
view_names = {"sellers", "revenue", "net", "regions", "coupon_totals"}


def send_request(method: str, path: str, body: str = "") -> tuple[int, Any]:
    """Repeats a request until the node neither refuses it for now nor is unreachable."""
    content_type = "application/x-ndjson" if "events" in path else "application/json"
    for _ in range(600):
        connection = http.client.HTTPConnection("127.0.0.1", PORT, timeout=60)
        try:
            connection.request(method, path, body, {"Content-Type": content_type})
            response = connection.getresponse()
            if response.status not in (429, 503):
                return response.status, json.loads(response.read())
        except ConnectionError:
            pass
        time.sleep(0.2)
    raise TimeoutError(path)


def call_api(method: str, path: str, body: str = "") -> Any:
    status, result = send_request(method, path, body)
    assert status < 300, result
    return result


def wait_until_absent(text: str, get_state: Callable[[], Any]) -> None:
    while text in json.dumps(get_state()):
        time.sleep(0.1)


def run_command(*arguments: str) -> None:
    subprocess.run([LAUNCHER, *arguments], check=True)


def start_node(properties: str) -> subprocess.Popen[bytes]:
    return subprocess.Popen(
        [str(LAUNCHER), "node", LAKE_OPTION, f"--port={PORT}", "--node-id=node-0"]
        + [f"--data-dir={DIRECTORY}/node-0"],
        env=os.environ | {"JAVA_OPTS": f"-Xmx1g {properties}"},
    )


def commit_events(table: str, rows: list[dict[str, Any]]) -> int:
    body = "\n".join(json.dumps(row) for row in rows)
    return int(call_api("POST", f"/v1/tables/{table}/events", body)["snapshot_id"])


def commit_round(version: int) -> int:
    """Inserts, moves and deletes 200 of 500 orders and 40 of 100 refunds, and moves 3 sellers."""
    draw = generator.randrange
    sellers = [
        {"seller_id": key, "version": version, "region": f"r{draw(3)}", "joined": "2026-05-01"}
        | {"phone": f"555-{key}"}
        for key in (range(8) if version == 1 else generator.sample(range(1, 8), 3))
    ]
    commit_events("sellers", sellers)
    orders: list[dict[str, Any]] = [
        {"order_id": key, "version": version, "seller_id": draw(8), "cents": draw(9000)}
        | {"day": f"2027-01-0{1 + draw(3)}", "currency": generator.choice(["USD", "JPY"])}
        | {"email": "erased@example.com" if (key, version) == (0, 1) else f"{draw(60)}@example.com"}
        if draw(12) or key == 0
        else {"order_id": key, "version": version, "_deleted": True}
        for key in [0] * (version == 1) + generator.sample(range(1, 500), 200)
    ]
    commit_events("orders", orders)
    refunds = [
        {"refund_id": key, "version": version, "order_id": draw(500), "cents": draw(500)}
        for key in generator.sample(range(100), 40)
    ]
    return commit_events("refunds", refunds)


def submit_ddl(ddl: str) -> None:
    version = call_api("GET", "/v1/schema")["version"]
    call_api("POST", "/v1/schema", json.dumps({"base_version": version, "ddl": ddl}))


def apply_ddl(ddl: str) -> None:
    (DIRECTORY / "change.sql").write_text(ddl)
    run_command("schema", URL_OPTION, f"--apply={DIRECTORY}/change.sql")
    (DIRECTORY / "change.sql").unlink()
    view_names.update(view["name"] for view in call_api("GET", "/v1/schema")["views"])


def create_tag(name: str, **fields: int) -> None:
    print(call_api("PUT", f"/v1/tags/{name}", json.dumps(fields)))
    wait_until_absent("rebuilding", lambda: call_api("GET", "/v1/tags"))
    selectors.append(f"?tag={name}")
    time.sleep(4)


def write_checkpointed_history() -> None:
    commit_events("coupons", [{"code": "first", "version": 1, "cents": 500}])
    commit_round(1)
    create_tag("first")
    erasure = ["--table=orders", "--where=email=erased@example.com", "--columns=email"]
    run_command("erase", LAKE_OPTION, URL_OPTION, *erasure)

    apply_ddl(
        "CREATE MATERIALIZED VIEW buyers AS SELECT seller_id, COUNT(DISTINCT email) AS buyer_count,"
        " MAX(order_id) AS last_order_id FROM orders GROUP BY 1;"
        "CREATE MATERIALIZED VIEW top_days AS SELECT * FROM (SELECT seller_id, COUNT(*) AS n, day,"
        " RANK() OVER (PARTITION BY seller_id ORDER BY COUNT(*) DESC) AS position"
        " FROM orders GROUP BY 1, 3) ranked WHERE position <= 2;"
    )
    commit_round(2)
    create_tag("between_erasures")
    apply_ddl("DROP MATERIALIZED VIEW buyers; REVOKE SELECT ON net FROM seller;")
    past_snapshot_id = commit_round(3)
    commit_round(4)
    time.sleep(10)
    create_tag("past", snapshot_id=past_snapshot_id)

    apply_ddl("ALTER TABLE orders ALTER COLUMN cents TYPE BIGINT, DROP COLUMN note;")
    apply_ddl(
        "CREATE OR REPLACE MATERIALIZED VIEW revenue WITH (unit_column = 'currency') AS"
        " SELECT seller_id, day, currency, COUNT(*) AS order_count, SUM(cents) AS cents"
        " FROM orders WHERE cents >= 100 GROUP BY 1, 2, 3;"
    )
    apply_ddl(
        "ALTER MATERIALIZED VIEW regions RENAME TO region_revenue;"
        "ALTER TABLE orders ADD COLUMN channel VARCHAR NOT NULL DEFAULT 'web',"
        " ADD CHECK (cents >= 0); DROP TABLE coupons CASCADE;"
    )
    apply_ddl(
        "CREATE TABLE coupons (code VARCHAR PRIMARY KEY, version BIGINT NOT NULL,"
        " cents BIGINT NOT NULL) WITH (version_column = 'version');"
        "CREATE MATERIALIZED VIEW coupon_totals AS SELECT code, SUM(cents) AS cents"
        " FROM coupons GROUP BY 1;"
    )
    commit_events("coupons", [{"code": "second", "version": 1, "cents": 70}])
    commit_round(5)
    create_tag("replaced")
    erasure = ["--table=sellers", "--where=seller_id=0", "--columns=phone"]
    run_command("erase", LAKE_OPTION, URL_OPTION, *erasure)
    run_command("rebuild", URL_OPTION)
    commit_round(6)
    pin = call_api("POST", "/v1/pins", '{"ttl_seconds":604800}')
    print(pin)
    selectors.append(f"?snapshot={pin['snapshot_id']}")
    time.sleep(8)


def write_log_tail() -> None:
    """Without maintenance, these commits stay in small files and after the last manifest."""
    commit_round(7)
    create_tag("last")
    run_command("backup", LAKE_OPTION, f"--to={DIRECTORY}/backup")
    snapshot_id = commit_round(8)
    print("last events:", snapshot_id)
    call_api("GET", f"/v1/rollups/net?min_snapshot={snapshot_id}")
    with open(DIRECTORY / "answers.tsv", "w") as answers:
        for query in [view + selector for view in sorted(view_names) for selector in selectors]:
            status, result = send_request("GET", f"/v1/rollups/{query}")
            assert status in (200, 404), (query, result)
            if status == 200:
                fields = [
                    json.dumps(result[key], separators=(",", ":")) for key in ("columns", "rows")
                ]
                print(query, *fields, sep="\t", file=answers)
    submit_ddl("REFRESH MATERIALIZED VIEW net;")


DIRECTORY.mkdir()
(DIRECTORY / "schema.sql").write_text(SCHEMA)
SETTINGS = ["--shards=2", "--buckets=2", "--snapshot-retention=2s", "--replaced-file-grace=2s"]
run_command("init", LAKE_OPTION, f"--schema={DIRECTORY}/schema.sql", *SETTINGS)
node = start_node("-Dsnaproll.maintenance.interval=0.5s")
try:
    write_checkpointed_history()
    node.terminate()
    node.wait()
    node = start_node("-Dsnaproll.maintenance.interval=600s -Dsnaproll.store.latency=100..100")
    write_log_tail()
finally:
    node.kill()
