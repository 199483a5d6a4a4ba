# The reference servers

## Problem

The speed targets are ratios to PostgreSQL and to a fixed-body Netty server, but those figures came from other
data, other clients and another tile mix. A ratio means something only if both sides get the same ones.

All numbers below are from a 32-core AMD EPYC guest with a load average of 16 to 50 from other work, on 6 cores:
4 for the server and 2 for the generator, unless stated. They are single runs, good for choosing a design and
no more. One vCPU's speed varied by about a third with its neighbours' load.

## One generator for every server

A server supplies an `EventSink`, a `TileCodec` and an export for the final check. Sessions, schedule, search,
model and checker are shared. pgbench and wrk were not used: neither can check answers, and pgbench has no pages.

PostgreSQL's tiles use a small codec for its extended query protocol instead of JDBC. A JDBC thread blocks in a
read, so PostgreSQL would pay for waking it while the other servers do not (next section). A one-row table numbers
the commits, which lets the checker compare sampled answers at an exact snapshot.

## The generator

| change | measured by itself |
| --- | --- |
| Poll the sockets and park for 100 µs, instead of waiting in epoll | At 80,000/s against 2 Netty cores, two alternated pairs: server 17.1 and 17.2 to 14.9 and 14.1 µs of CPU per request; generator 23.3 and 23.7 to 20.3 and 18.8. Kept. |
| ZGC instead of G1 | At 20,000/s with 87,000 events/s, tile p99 0.71 and 1.21 ms against 0.65 and 2.33. No difference above the noise. Not kept. |
| A fixed 16 KiB receive buffer | The guess was that the adaptive one costs second reads. The share of `recvfrom` was 7% before and 9% after. Not kept. |
| No leak detection | It was 2% of the event loops' samples. Not timed. Kept. |
| Event loops on all cores but one, instead of three quarters | Not timed: it only lifts a cap. |

72 to 79% of the loops' time is in the kernel, and half or more of it is the `sendto` alone, which over loopback
runs the server's TCP receive path and wakes its thread. Drawing and formatting a tile take 7%. So little is left to
cut, and the remedy is cores. One saturated loop sent 49,000 tiles/s, and held page p99 under 100 ms up to 33,000/s.

## PostgreSQL

Standard tiles with 17,400 events/s:

| setup | result |
| --- | --- |
| 16 readers, up to 32 writers | Passed at 10,000/s and collapsed at 12,000/s, with 8,900 events/s. Writers that wait for row locks hold old snapshots, dead rows cannot be pruned, and updates leave their page. The hot seller's series went to 183 buffers. |
| 8 readers, 2 writers, more free space in the marketplace table | Every update of the daily rollups stays on its page; the same series reads 5 buffers. 248 µs of CPU per tile at 14,000/s, writers included. |
| The same with the measures in the primary key's index | 247 µs, but page p99 1,972 ms against 119 ms. Not kept. |
| Weekly totals indexed by the number of digits of the net amount | With the amount itself in the index, 77 of 297,015 updates stayed on their page. With the digits: 204 µs at 16,000/s, which passed. |
| 8, 16 and 32 readers | Searches gave 16,000 and 15,448/s. 32 readers answered 19,000/s but let only 12,000 to 14,000 events/s through, and about 15,000 at a lower priority. The default is 12. |

After that the profile is flat: no function of PostgreSQL has more than 5%.

| other measure | result | the target's figure | why they differ |
| --- | --- | --- | --- |
| Standard tiles | 16,000/s | 23,900/s | Here a series has up to 120 rows and a total reads up to 1,460. |
| Seller series alone | 50,000/s answered, at 70 to 77 µs | 69,000/s | 30 rows there, one currency per seller. |
| Top 10 over 7 days | 10 ms of CPU | 130 ms | There every seller has a row on every day. Here sellers follow Zipf(1), and a tile reads one currency. |
| Ingest, 350 per request | 67,000/s with 4 writers, 73,000 with 8 | 43,000/s | Not examined. Here `--ingest` maintains no index by day. |
| Ingest, 10,000 per request | 55,000 to 57,000/s with 4 writers, 50,000 with 8 | 77,000/s | See below. |

At 10,000 events per request PostgreSQL uses only 1.2 cores. Each request repeats or amends orders of the requests
in flight, so it waits for their commit, and the transactions run nearly one after another. The time goes to B-tree
descents on random UUIDs. Splitting a request over connections would use more cores but lose its atomicity, so it was
not tried. Where a figure here is below the target's, the higher one is the safer reference.

## Pinot

It took four attempts to start Pinot 1.6.1 from `org.apache.pinot:pinot-tools`:

1. The `io.confluent` libraries are not on Maven Central. Excluded; only unused input formats need them.
2. `pinot-orc` and `pinot-parquet` had no jar there. Excluded. `PinotAdministrator` then fails to load, so the
   services start through `PinotServiceManager`.
3. Maven chose Jackson 2.12, and the controller failed. Importing Pinot's parent POM fixed the versions.
4. It ran, and 300 of 300 tiles and the whole final state equalled the model.

| 6,000,000 orders | result |
| --- | --- |
| Loading the history | 109,000 events/s, through a Kafka that does not fsync |
| Standard tiles without events, 12 clients in a closed loop (a prototype) | 114 rising to 160/s over 32 s |
| Seller series alone, the same | 466 and 508/s |
| Standard tiles with 17,400 events/s | 70 to 83/s, with all 4 cores busy; send to visible p99 477 ms |

Only one configuration was tried, so these say what query-time
aggregation costs on this workload and not what Pinot can do at best.

## Details and measurements

The state on 2027-01-08, in more detail than the manual gives.

### Commands

Each command runs one server on 4 cores. The generator needs 12 more for the highest rates, and 4 otherwise.

| measure | `bin/snaproll bench ...` | reference: add |
| --- | --- | --- |
| Standard tiles with 17,400 events/s | `--nodes 1 --event-rate 17400 --start-rate 100000` | `--server postgres`, with `--start-rate 18000` |
| | `--nodes 1 --event-rate 17400 --query-rate 400` | `--server pinot` |
| Seller series alone | `--nodes 1 --tiles seller-series --event-rate 0 --start-rate 200000` | `--server netty`; or `--server postgres`, with `--start-rate 50000` |
| The ceiling of a protocol, on three nodes | `--nodes 3 --workload production --protocol pages --start-rate 500000`; or `http`, `http2` | `--server netty` |
| CPU time of a top 10 over 7 days | `--nodes 1 --tiles weekly-top-sellers --event-rate 0 --query-rate 5000` | `--server postgres`, with `--query-rate 200` |
| Durable ingest | `--nodes 1 --ingest 350,10000` | `--server postgres` |

The CPU time of a tile is at the end of the report's `cores` line. It includes the server's background
work, and snaproll may answer a repeated tile from its cache.

These measure the default cluster of 3 nodes, and have no reference:

| measure | `bin/snaproll bench ...` | line of the report |
| --- | --- | --- |
| Tile latency, and freshness, at peak ingest | `--query-rate 20000 --duration 60s` | `any tile`, `send to visible` |
| The same with a slow store | add `--node-java-options='-Xmx8g -Dsnaproll.store.latency=15..70'` | `send to visible` |
| A 200,000-row commit, and an export | add `--bulk commit,export` | `commit:`, `export:` |

### PostgreSQL

```sh
micromamba create --yes --prefix /tmp/postgres-18 --channel conda-forge postgresql=18
PATH=/tmp/postgres-18/bin:$PATH bin/snaproll bench --server postgres --ingest 350,10000
```

The benchmark creates a database in its temporary directory. Under root it runs the server as `nobody`,
who must be able to read the installation. The settings and the SQL are in
[bench/src/main/resources/postgres](../bench/src/main/resources/postgres).

| part | setup |
| --- | --- |
| Durability | `fsync` and `synchronous_commit` are on. No checkpoint falls into a run. |
| Writes | A request is one transaction: it upserts the orders by version, inserts the refunds, and applies the differences to the rollups by seller and for the marketplace. The events arrive as typed arrays, so the server parses no JSON. 4 writers for `--ingest`, and 2 beside tiles. |
| Tiles | Prepared statements with binary values, one round trip each. 12 connections, or 36 without events. |
| Top sellers | In the standard mix, each is answered from precomputed totals of the last 7 days, whatever range it drew. `weekly-top-sellers` scans a covering index. `--ingest` maintains neither. |
| Checks | Those of snaproll, without `verify`. A one-row table numbers the commits, and only sampled tiles read it. |

### Pinot

ZooKeeper and Pinot's controller, broker and server run in one process on the server's cores. Kafka runs
on the generator's, and does not fsync. Orders and refunds share one table, which is sorted by seller and
has a range index on the day. It has no pre-aggregation, so every tile aggregates orders. Read its
throughput from the progress lines of a held rate above its capacity.

Pinot's answers name no snapshot. Sampled answers are therefore checked only with `--event-rate 0`; the
final state always is. `send to visible` polls the table's row count every 200 ms.

Pinot listens on all interfaces without authentication, so run it only on a trusted network. Its test is not part
of the default suite: `bin/test --projects bench -Dsnaproll.pinot=true`.

### Netty

The handler uses `HttpServerCodec` and one epoll loop for each core, and gets the same requests over the
same 6,000 connections. Its body has the mean length of the model's answers for the chosen `--tiles`;
every report prints the `mean body` to compare. Events are discarded, and nothing is checked.

With `--protocol pages` a body is six such answers long, and with `http2` the handler uses Netty's HTTP/2 codec. The production
workload adds TLS; tokens are sent but not checked. `--nodes` starts that many servers, and
[`bench fixed-body`](../docs/benchmark.md#several-machines) starts one alone.
