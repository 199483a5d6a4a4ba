"""Writes the lake that README.md describes. Arguments: release 3's launcher, a new directory, a port."""

import json
import subprocess
import sys
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

LAUNCHER, DIRECTORY, PORT = Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3])
LAKE, FILES, URL = DIRECTORY / "lake", DIRECTORY / "files", f"http://127.0.0.1:{PORT}"
CSV_HEADER = "order_id,version,seller_id,order_time,currency,status,amount_cents,refund_cents\n"
nodes = []
selectors = []


def send_request(method, path, body="", headers=None, port=PORT):
    request = urllib.request.Request(
        f"http://127.0.0.1:{port}{path}", body.encode() or None, headers or {}, method=method
    )
    request.add_header("Content-Type", "application/x-ndjson" if "events" in path else "application/json")
    try:
        with urllib.request.urlopen(request, timeout=60) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError as error:
        return 503, str(error)


def call_api(method, path, body="", headers=None):
    while (response := send_request(method, path, body, headers))[0] in (429, 503):
        time.sleep(0.2)
    assert response[0] < 300, response
    return json.loads(response[1])


def wait_until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, "the condition is false after 120 s"
        time.sleep(0.01)


def run_command(*arguments, exit_code=0):
    command = ["env", "JAVA_OPTS=-Xmx1g", LAUNCHER, *arguments]
    assert subprocess.run(command, check=False).returncode == exit_code, arguments


def start_node(index, properties, roles="ingest,merge,serve"):
    options = " ".join(["-Xmx1g", *(f"-Dsnaproll.{text}" for text in properties)])
    port = PORT + 10 * index
    command = ["env", f"JAVA_OPTS={options}", LAUNCHER, "node", f"--lake={LAKE}", f"--port={port}"]
    command += [f"--node-id=node-{index}", f"--data-dir={DIRECTORY}/node-{index}", f"--roles={roles}"]
    with open(DIRECTORY / f"node-{index}.log", "a") as log:
        nodes.append(subprocess.Popen(command, stdout=log, stderr=log))
    wait_until(lambda: send_request("GET", "/health/ready", port=port)[0] == 200)


def format_order(order_id, version, seller_id, cents, **columns):
    order = {"order_id": order_id, "version": version, "seller_id": seller_id, "currency": "USD"}
    order |= {"order_time": "2027-01-05T12:00:00Z", "status": "placed", "amount_cents": cents}
    return json.dumps(order | {"refund_cents": 0} | columns) + "\n"


def format_delete(order_id, version):
    return json.dumps({"order_id": order_id, "version": version, "_deleted": True}) + "\n"


def commit_orders(*lines, headers=None):
    return call_api("POST", "/v1/tables/orders/events", "".join(lines), headers)["snapshot_id"]


def commit_other_sellers(first_event):
    """Inserts, amends, moves and deletes orders of sellers 100 to 119 with 1,000 events."""
    for start in range(first_event, first_event + 1000, 20):
        lines = []
        for event in range(start, start + 20):
            order_id = f"o{event * 7 % 1000}"
            columns = {"order_time": f"2027-01-0{1 + event % 3}T12:00:00Z", "refund_cents": event % 13}
            columns["currency"] = "USD" if event % 7 else "EUR"
            order = format_order(order_id, event, 100 + event // 3 % 20, event, **columns)
            lines.append(order if event % 11 else format_delete(order_id, event))
        commit_orders(*lines)
        time.sleep(0.05)


def format_view(column):
    return (
        f"CREATE MATERIALIZED VIEW seller_{column}_orders AS"
        f" SELECT seller_id, {column}, COUNT(*) AS order_count FROM orders GROUP BY 1, 2;"
    )


def submit_ddl(ddl):
    version = call_api("GET", "/v1/schema")["version"]
    call_api("POST", "/v1/schema", json.dumps({"base_version": version, "ddl": ddl}))


def apply_ddl(ddl):
    submit_ddl(ddl)
    wait_until(lambda: "backfilling" not in json.dumps(call_api("GET", "/v1/schema")))


def create_tag(name, **fields):
    print(call_api("PUT", f"/v1/tags/{name}", json.dumps(fields)))
    wait_until(lambda: "rebuilding" not in json.dumps(call_api("GET", "/v1/tags")))
    selectors.append(f"?tag={name}")


def load_files(name, seller_id):
    """Loads 11,111 cents with three kinds of load, and corrects the first order from 1 to 7."""

    def format_row(key, cents):
        return f"{name}-{key},1,{seller_id},2027-01-05T12:00:00Z,USD,placed,{cents},0\n"

    def write_file(path, *rows):
        (FILES / name / path).parent.mkdir(parents=True, exist_ok=True)
        (FILES / name / path).write_text(CSV_HEADER + "".join(rows))

    def run_load(path, exit_code=0):
        run_command("load", f"--url={URL}", "--table=orders", FILES / name / path, exit_code=exit_code)

    write_file("complete/1.csv", format_row("a", 1))
    write_file("complete/2.csv", format_row("b", 10))
    run_load("complete")
    write_file("grown.csv", format_row("c", 100))
    run_load("grown.csv")
    with open(FILES / name / "grown.csv", "a") as file:
        file.write(format_row("d", 1000))
    run_load("grown.csv")
    write_file("interrupted/1.csv", format_row("e", 10_000))
    write_file("interrupted/2.csv", format_row("f", "invalid"))
    run_load("interrupted", exit_code=2)
    commit_orders(format_order(f"{name}-a", 1, seller_id, 7))


def commit_load_chunk(order_id, cents, headers, port=PORT):
    order = format_order(order_id, 1, 5, cents)
    return send_request("POST", "/v1/tables/orders/events", order, headers, port)[0]


def race_requests(winner_headers, loser_headers, order_id, cents):
    """The second request passes its node's check, because the first one's entry is not yet written."""
    with ThreadPoolExecutor() as executor:
        winner = executor.submit(commit_load_chunk, order_id, cents, winner_headers)
        time.sleep(0.15)
        loser = executor.submit(commit_load_chunk, f"refused-{order_id}", 9000, loser_headers, PORT + 10)
        assert (winner.result(), loser.result()) == (200, 409), (winner.result(), loser.result())


def format_load_headers(load_id, previous_position, position):
    headers = {"Load-Id": load_id, "Load-Position": position}
    return headers | ({"Load-Previous-Position": previous_position} if previous_position else {})


def count_in_log(text):
    return sum(path.read_bytes().count(text.encode()) for path in (LAKE / "log").iterdir())


def write_answers(snapshot_id):
    views = ["seller_currency_orders"] + [view["name"] for view in call_api("GET", "/v1/schema")["views"]]
    call_api("GET", f"/v1/rollups/seller_daily_revenue?min_snapshot={snapshot_id}")
    with open(DIRECTORY / "answers.tsv", "w") as file:
        for query in [view + selector for view in views for selector in ["", *selectors]]:
            status, body = send_request("GET", f"/v1/rollups/{query}")
            assert status in (200, 404, 409, 410), (query, body)
            if status == 200:
                print(query, json.dumps(json.loads(body)["rows"], separators=(",", ":")), sep="\t", file=file)


def write_checkpointed_history():
    start_node(0, ["maintenance.interval=0.3s", "bucket.max.bytes=15000"])
    commit_orders(format_order("a", 1, 1, 100), format_order("b", 1, 1, 20), format_order("c", 1, 1, 3))
    refund = {"_table": "refunds", "refund_id": "r1", "version": 1, "order_id": "a", "seller_id": 1}
    refund |= {"refund_time": "2027-01-05T12:00:00Z", "currency": "USD", "amount_cents": 40}
    call_api("POST", "/v1/events", json.dumps(refund | {"reason": "damaged"}))
    commit_other_sellers(0)
    for _ in range(10):
        commit_orders(format_order("a", 0, 1, 1) * 10_000)
    create_tag("first")

    commit_orders(format_order("a", 5, 1, 500), format_delete("b", 7), format_delete("z", 9))
    apply_ddl(
        "ALTER TABLE orders ADD COLUMN channel VARCHAR; ALTER TABLE orders ADD COLUMN email VARCHAR;"
        + format_view("channel")
        + "GRANT SELECT ON seller_channel_orders TO seller;"
        + "REVOKE SELECT ON seller_daily_refunds FROM seller;"
    )
    order = format_order("d", 1, 1, 4000, channel="web", email="d@example.com")
    past_snapshot_id = commit_orders(order)
    apply_ddl(format_view("currency"))
    commit_other_sellers(1000)
    create_tag("second")
    apply_ddl("DROP MATERIALIZED VIEW seller_currency_orders;")
    commit_other_sellers(2000)
    assert send_request("GET", f"/v1/rollups/seller_daily_revenue?snapshot={past_snapshot_id}")[0] == 410
    create_tag("past", snapshot_id=past_snapshot_id)
    erasure = ["--table=orders", "--where=email=d@example.com", "--columns=email"]
    run_command("erase", f"--lake={LAKE}", f"--url={URL}", *erasure)

    load_files("manifest", 3)
    print("key:", commit_orders(format_order("d", 2, 1, 4400), headers={"Idempotency-Key": "in-manifest"}))
    pin = call_api("POST", "/v1/pins", '{"ttl_seconds":604800}')
    print("pin:", pin)
    selectors.append(f"?snapshot={pin['snapshot_id']}")
    wait_until(lambda: int(max((LAKE / "manifests").iterdir()).name) >= pin["snapshot_id"])
    time.sleep(5)
    assert (LAKE / "index/1").exists(), "no bucket has split"
    nodes[0].terminate()
    nodes[0].wait()


def write_log_tail():
    """Without maintenance, these commits stay in small files and after the last manifest."""
    properties = ["maintenance.interval=600s", "store.latency=200..200"]
    start_node(0, properties)
    print("key:", commit_orders(format_order("e", 1, 1, 50_000), headers={"Idempotency-Key": "release-3"}))
    commit_orders(format_delete("c", 2))
    create_tag("third")
    run_command("backup", f"--lake={LAKE}", f"--to={DIRECTORY}/backup")
    load_files("log", 4)

    start_node(1, properties, roles="ingest")
    assert commit_load_chunk("g", 1, format_load_headers("raced", None, "1"), PORT + 10) == 200
    race_requests(format_load_headers("raced", "1", "2"), format_load_headers("raced", "1", "lost"), "h", 10)
    call_api("POST", "/v1/tables/orders/events", "", format_load_headers("writer", None, "0-start"))
    assert commit_load_chunk("i", 100, format_load_headers("writer", "0-start", "1")) == 200
    only_writer = {"Load-Only-Writer": "writer"}
    assert commit_load_chunk("j", 1000, format_load_headers("successor", None, "1") | only_writer) == 200
    race_requests({}, format_load_headers("successor", "1", "lost") | only_writer, "k", 10_000)
    for load_id in ("raced", "successor"):
        assert count_in_log(f'{load_id}","expected_position":"1","position":"lost"') > 0, load_id
    nodes[-1].terminate()
    nodes[-1].wait()

    write_answers(commit_orders(format_order("f", 1, 1, 600_000)))
    earlier_step_count = count_in_log("advance_backfill")
    submit_ddl(format_view("status"))
    wait_until(lambda: count_in_log("advance_backfill") >= earlier_step_count + 2)


DIRECTORY.mkdir()
try:
    schema_file = LAUNCHER.parent.parent / "examples/marketplace.sql"
    settings = ["--shards=4", "--buckets=1", "--snapshot-retention=2s", "--replaced-file-grace=2s"]
    run_command("init", f"--lake={LAKE}", f"--schema={schema_file}", *settings)
    write_checkpointed_history()
    write_log_tail()
finally:
    for node in nodes:
        node.kill()
