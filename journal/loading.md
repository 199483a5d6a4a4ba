# Loading files

## The problem

Between equal versions the later row wins, so a load must commit its rows in file order: with parallel requests, and after a retry. Exports often have one version for all rows, so this is the common case.

## Options

Only the last one was built; the others fail on paper.

| option | why not |
| --- | --- |
| An idempotency key for each chunk | Keys expire one by one. A rerun 15 minutes after the start commits chunk 1 again and skips chunk 2, so the earlier row wins. Parallel requests have no order. |
| Sequential requests, and a rerun that sends everything | Right in the end, but upload, parsing and commit never overlap, and a rerun doubles the lake's rows. |
| A progress file next to the input | It cannot be written atomically with the commit, and a request of the killed process can still commit late. |
| A cursor in the commit log, moved conditionally with the rows | Chosen. Kafka ingest needs the same thing, so the state machine gains one rule for both. |

Each run has a cursor of its own. What a rerun writes is [decided by its rows](load-compares-rows.md).

Three requests are in flight. A node parses them at once and holds each until the cursor reaches it, so only comparing, writing and committing are serial.

## Mistakes

- A CSV file of one data row and no header looked like a header without rows, and succeeded. Such a header is now sent, and refused.
- The `progressbar` library without its JLine dependency drew nothing and reported no error. One format string replaced it.

## Text and Parquet

The client cuts text between rows and parses no value, so files and requests cannot differ. That needs a header rule without the
schema, which a writer's token cannot read. DuckDB, which `verify` already ships, decodes Parquet and renders CSV lines, so there is no second conversion of types.

Of 76 rewritings of a CSV sample and 54 of a JSON Lines sample, as spreadsheets, Windows and people save them, one gave another
result without a message: with every field quoted, an empty cell is the empty string and not NULL. That is PostgreSQL's convention, and it stays.

## Speed

4,000,000 new orders into one new node, from the first commit to the last, alternately. The node, the client and another benchmark shared
6 vCPUs, so the rates are low and noisy. HTTP is 16 writers with 10,000 JSON rows a request.

| events/s | run 1 | run 2 | run 3 | share of HTTP |
| --- | --- | --- | --- | --- |
| HTTP | 324,000 | 380,000 | 308,000 | |
| JSON Lines | 258,000 | 425,000 | 293,000 | 80, 112, 95% |
| CSV | 242,000 | 325,000 | 324,000 | 75, 85, 105% |
| CSV with gzip | 243,000 | 553,000 | 295,000 | 75, 145, 96% |
| Parquet | 187,000 | 273,000 | 244,000 | 58, 72, 79% |

A second series gave 83,000, 242,000 and 311,000 for Parquet against 225,000, 306,000 and 314,000 over HTTP: 37, 79 and 99%.

```sh
./mvnw -pl acceptance test -Dtest=SourcesBenchmark -Dorders=4000000    # the rates are in acceptance/target/surefire-reports
```

### On a node with 4 cores

5,000,000 orders, alternately, on a busy machine: other work shared the node's cores. The client and the broker could use 8 more.

| events/s | run 1 | run 2 | run 3 | share of HTTP | node CPU for an event | `load` of 1,000 rows |
| --- | --- | --- | --- | --- | --- | --- |
| HTTP | 416,000 | 332,000 | 403,000 | | 9-12 us | |
| JSON Lines | 430,000 | 398,000 | 465,000 | 103, 120, 115% | 8-10 us | 1.8 s |
| CSV | 463,000 | 429,000 | 422,000 | 111, 129, 105% | 9 us | 1.7-1.9 s |
| Parquet | 380,000 | 405,000 | 439,000 | 91, 122, 109% | 9-10 us | 2.0-2.3 s |
| Kafka, JSON | 237,000 | 244,000 | 282,000 | 57, 73, 70% | 14-17 us | |
| Kafka, Debezium | 75,000 | 75,000 | 72,000 | 18, 23, 18% | 32-33 us | |

One profiled run of 2,500,000 orders gave Kafka's JSON 117%, so its share is not settled. Debezium misses the target of 70%. One thread decodes
all partitions, and half of its time builds JSON trees. At 32 us, 4 cores cannot exceed 125,000 events/s; the target needs 14 us.

Building the trees ahead on two more threads (f8f87dc) did not help: the decoder alone took 9.8, 7.7 and 10.9 us a record against 9.6, 12.2 and 8.9, with
60% more CPU time, so it was removed. Not tried: a thread for each partition, and scanning an envelope straight into rows, without a tree or a second parse.

```sh
taskset -c 4-11 ./mvnw -q -pl acceptance test -Dtest=SourcesBenchmark -DnodeCpus=0-3 && cat acceptance/target/surefire-reports/*SourcesBenchmark-output.txt
```
