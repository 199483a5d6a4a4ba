# A lake in S3

## Problem

On a directory a listing costs what a read does, and a round trip is free. On S3 a listing has the price of a write, 12.5 times
that of a read, and each request takes tens of milliseconds. A write can also succeed without an answer.

Every figure here is from MinIO (release 2025-01-20) on loopback, on 6 or 10 vCPUs that other jobs kept oversubscribed: the load average was
100 to 280. Counts and CPU times are usable. **Latencies mostly show the wait for a core**: 3 nodes on a directory in memory had a
visibility p99 of 5 s. Recovery on MinIO has not been timed against the directory store.

One node took 17,400 events/s in 50 requests/s for 10 s on each store at the same time, both in memory, twice. The noise exceeds the difference:

| store | commits/s | acknowledgement p50 | p99 | send to visible p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| Directory | 46, 47 | 35, 28 ms | 96, 131 ms | 65, 46 ms | 394, 323 ms |
| MinIO | 48, 38 | 23, 65 ms | 90, 170 ms | 34, 93 ms | 114, 237 ms |

## The HTTP client

1,000 sequential requests of 12 KB after 3,000 to warm up, three alternating runs. The times are the CPU microseconds of the JVM's Java threads for one request.

| client | PUT | GET | added jars |
| --- | --- | --- | --- |
| Apache 5 (kept) | 2,064, 1,808, 1,667 | 1,318, 1,519, 1,440 | 2.4 MB |
| `HttpURLConnection` | 2,036, 1,662, 1,838 | 1,243, 1,446, 1,544 | 0.03 MB |
| Netty, with a blocking wait | 3,460, 2,901, 3,056 | 3,015, 2,755, 3,117 | 0.8 MB |

The first two are equal. Apache's pool is configured for each client, where the JDK's is set by properties of the whole JVM and keeps 5
idle connections by default; a node has dozens of requests in flight, and each new connection is a TLS handshake. The CRT client is native code and was not tried.

## The boundary check

Each commit and each poll listed `boundary/`. With 12 commits a second and the polls of 3 nodes, that is about 35 listings a second, or $450 a month (calculated).

| option | outcome |
| --- | --- |
| Overwrite one object | A paused leader lowers the boundary. |
| Read the marker that was seen last, and delete markers before entries | A delayed retry creates the marker again. |
| One marker for each block of entries, never deleted | The number of objects grows without a bound. |
| Trust a listing for some seconds, and delay deletions for longer | Safety would depend on clocks. |
| A pointer that is replaced with `If-Match` (kept) | One GET. The markers stay, so a lake can be copied between a directory and S3. |

Listings of `boundary/` fell from one for each commit and poll to 0.03 a second, beside 11.7 reads of the pointer.

## Reading a backlog of the log

A node that starts reads the entries after the newest manifest: about 120 at 12 commits a second. With 15..70 ms, in four alternating runs:

| order | seconds for 120 entries |
| --- | --- |
| One at a time | 7.5, 6.2, 6.4, 6.0 |
| As many at once as were found so far, up to 32 (kept) | 1.3, 1.0, 0.8, 1.1 |

A poll that finds nothing still makes one read. The threads are inside the S3 store, so the simulation does not cover them; the contract tests do.

## Small files are the bill

I expected polls and listings to be the largest item. They were second: small event files are 86%. Ingest lets up to 8 groups overlap
once the newest is 10 ms old, so on a slow store nearly every request is a group of its own. One run each, with 17,400 events/s in 50 requests/s and 15..70 ms:

| small groups in flight on a node | PUT/s of small files | GET/s of small files | commits/s | all requests, per month | acknowledgement p50, p99 |
| --- | --- | --- | --- | --- | --- |
| Up to 8 (as built) | 96 | 365 | 5.8 | $1,891 | 401, 1,629 ms |
| The same, on busier cores | 76 | 265 | 4.4 | $1,523 | 547, 1,220 ms |
| The same, on busier cores still | 71 | 220 | 3.6 | $1,445 | 690, 1,551 ms |
| 1 | 21 | 63 | 7.2 | $608 | 463, 793 ms |

The last row is one more condition in `IngestService.canStartGroup`. Its saving is overstated, since slow commits make larger groups: on an idle
machine I calculate 33 files a second, about $950, and 90 ms more for the mean acknowledgement. It is not adopted, because that latency could not be measured here.

Five more runs fell behind or came close to it, with 0.5 to 3 commits a second. They show one more cost: while merging lags by over 500 ms, every serving node lists the change log
of each bucket, which made 10 to 18 listings a second.

## Examined and left alone

| use | reason |
| --- | --- |
| Batch deletes | A DELETE is free, and 16 threads at 42 ms delete 380 objects a second, where 120 expire. |
| Listing `data/` | 360,000 keys in an hour of grace are 360 requests, four times an hour, in the background. |
| Listing index checkpoints every 10 s | 3.6 listings a second. Once in each checkpoint interval would save $31 a month. |
| Reads by merge, packing and restores | They have 8 to 16 threads already. |
| Keeping a node's own small files in memory | It would save a quarter of their reads, $104 a month. |
| The boundary check after each append | It halves the commit rate. Overlapping it with the next append would shorten acknowledgements, and add $156. |

## verify

DuckDB's `httpfs` is not in the JDBC driver, and `verify` must not download code. It also scans each file three times, so it downloads the files
once with the SDK. conda-forge has `httpfs` for DuckDB 1.5.1, but that build is unsigned and DuckDB refuses to load it, so the output of
`duckdb-view` is tested on downloaded copies.

## What the tests found

- MinIO closes the connection after a 412, so the next request fails once. In a race of four writers the client stopped retrying after 117 and 147 rounds; it passes
  with the SDK's retry quota off and 6 attempts instead of 4.
- The SDK retries a truncated body when it reads into memory, but not when a transformer of ours throws an `IOException`.
- An endpoint without a scheme is a `NullPointerException` in the SDK.

## Details and measurements

The state on 2027-01-08, in more detail than the manual gives.

### Failures

| event | behaviour |
| --- | --- |
| 5xx, `SlowDown`, 409 `ConditionalRequestConflict`, a broken connection | Up to 6 attempts, with random delays of up to 1 s, within [a budget](throttled-store.md). After that the operation fails, as on an [unreachable lake](../docs/failures.md). |
| No response | An attempt ends after 2 s without a connection or 10 s without data. An upload has 5 s, plus 4 s for each MiB. |
| A conditional write whose response was lost | The retry gets 412, finds its own write id in the object's metadata, and succeeds. |
| A missing bucket, wrong credentials or a wrong region | An error of one line that names the setting. It is never taken for a missing object. |

### Live traffic first

Commits and the merge's reads have precedence over restores, checkpoints and packing. Nothing needs configuring.

| mechanism | behaviour |
| --- | --- |
| Connections | Live and background requests have separate pools, without a limit. |
| Hedging | A live read, event file or log entry of up to 1 MiB is sent again after four times the median, and at least 50 ms. That adds at most 5% of requests. |
| Pacing | Large objects move in parts. The bytes in flight halve, down to 2 MiB or one part, while most live reads are delayed. A node without live traffic is not limited. |
| Packing | A `merge` node other than the leader [packs](event-files-and-packing.md#maintenance). |
| Cache | A node keeps the newest event files in 1/64 of its heap, up to 128 MiB. A writer sends files of up to 2 MiB to the other `merge` nodes of its region, if those are at most 7, so merging and packing rarely read them. |

When one of three nodes is removed at 87,000 events/s, the others stay [under 0.25 s stale](live-traffic-first.md) while they restore its buckets.

### Speed

Three nodes of 4 cores at 87,000 events/s in 50 requests/s and 20,000 queries/s, with MinIO on the same machine. Each figure is the
range of [three alternating runs](speed-results.md#minio-against-the-directory-store) of `bench --query-rate 20000` or of the [drills](../docs/failures.md).

| measure | directory | MinIO |
| --- | --- | --- |
| Acknowledgement p50; p99, ms | 12; 25 to 31 | 20 to 22; 42 to 53 |
| Send to visible p99, ms | [Benchmark](../docs/benchmark.md#results) | 54 to 63 |
| `empty-disk` with a history of 6M orders: ready, s | 11.4 to 13.7 | 14.4 to 16.1 |
| `kill-all`: ready, s | 13.3 to 14.5 | 16.4 to 17.8 |

On MinIO, the nodes together made 107 to 108 `put`, 51 `put_if_absent`, 372 to 443 `get`, 53 `find_last_marker`, 31 to 35 `delete`, 4 `list`
and about 4 other operations a second. That is in the first minute, before most objects expire.

### Requests and cost

At 17,400 events/s in 50 requests/s, S3 requests cost about **$2,500 a month** on 3 nodes. This is calculated; the rows that one run measured came to $1,890.
Prices are those of S3 Standard in us-east-1: $0.005 for 1,000 PUT, POST or LIST requests, $0.0004 for 1,000 GET requests, and nothing for
DELETE. A month has 30 days.

The measured run had 17,400 events/s in 50 requests/s, MinIO with 15..70 ms added to each request, and 30 s of counting at a proxy. Its
10 vCPUs were oversubscribed, which halved the rates of commits and polls. The calculated column has those of an idle machine.

| requests | calculated from | measured, per s | calculated, per s | calculated, per month |
| --- | --- | --- | --- | --- |
| PUT of a small event file | One for each table in a group of requests | 96 | 100 | $1,296 |
| GET of a small event file | One by each merge node, and one for packing | 365 | 400 | $415 |
| PUT of a log entry | One commit in two round trips | 6.6 | 12 | $156 |
| PUT of a checkpoint, index file, pack or manifest | Timers of 10 and 30 s | 4.1 | 5 | $65 |
| PUT of a rollup segment | One or two for each shard checkpoint | | 3.7 | $48 |
| PUT of a change log segment | 24 bucket replicas, every 5 s | 4.8 | 4.8 | $62 |
| GET of a log entry, the boundary or a manifest | Two in each node's poll, 10 times a second; one for each commit | 29 | 60 | $62 |
| HEAD and GET that [identify the store](store-identity.md) | Two for each PUT and poll | | 285 | $295 |
| PUT of a sentinel | One a second on each node | | 3 | $39 |
| LIST | Cleanup, every 10 s | 3.1 | 4.5 | $58 |
| DELETE | One for each object above, once it has expired | 1.8 | 120 | $0 |

The bill follows the number of ingest requests, not of events: each group of requests a second costs $38 a month. So the peak of
87,000 events/s in the same 50 requests/s adds only the parts of larger packs and index files: [its counts](#speed) of event
files are close to those above. **To pay less, send fewer and larger requests**: 10 a second would cost about $920. Each further node adds about $20
for its polls and sentinels, and $104 if it has the `merge` role.

The table is an upper bound. On three nodes the [cache](#live-traffic-first) removes nearly all GETs of small files, which saves about $400, and the files of a commit can share one identity check.

A store as fast as MinIO on loopback takes up to one commit for each request, which would add $500 at these prices.

To count the operations of a running cluster, use `snaproll_store_request_duration_seconds_count` ([Monitoring](../docs/monitoring.md)). The run was:

```sh
bin/snaproll bench --lake s3://lakes/cost --event-rate 17400 --query-rate 100 --history-events 100000 --duration 41s \
  --node-java-options "-Xmx2g -Dsnaproll.store.latency=15..70"
```

[The journal](s3.md) has the other runs, and the options that would cut the cost further.
