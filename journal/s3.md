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
