# Loading files

## The problem

Between equal versions the later row wins, so a load must commit its rows in file order: with parallel requests, after a retry, and
after a rerun on another day. Exports often have one version for all rows, so this is the common case.

## Options

Only the last one was built; the others fail on paper.

| option | why not |
| --- | --- |
| An idempotency key for each chunk | Keys expire one by one. A rerun 15 minutes after the start commits chunk 1 again and skips chunk 2, so the earlier row wins. Parallel requests have no order. |
| Sequential requests, and a rerun that sends everything | Right in the end, but upload, parsing and commit never overlap, and a rerun doubles the lake's rows. |
| A progress file next to the input | It cannot be written atomically with the commit, and a request of the killed process can still commit late. |
| A cursor in the commit log, moved conditionally with the rows | Chosen. Kafka ingest needs the same thing, so the state machine gains one rule for both. |

One cursor covers the whole command, not one file. With a cursor for each file, correcting the first of two loaded files would
load it again and skip the second, whose rows should win. The position is a hash of all chunks so far, so a changed file is noticed.

Three requests are in flight. A node parses them at once and holds each until the cursor reaches it, so only writing and committing are serial.

## Mistakes

- Starting over directly from the old position was wrong: if that position is the one after chunk 1, chunk 2 matches it too and can
  overtake chunk 1. A load that starts over now first moves the cursor to a random position.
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
