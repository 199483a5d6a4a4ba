# `load` compares rows, and forgets files

## The problem

Between equal versions the later event wins, and exports often have one version for all rows. So a row that is sent again reverts the corrections since, and a file that is wrongly skipped loses its rows.

Releases 1 to 3 tried to recognize files. Each tester's finding added a kind of identity: the command, path, size and time; hashes of the bytes, of the parsed values, and of the first 1, 2, 4 and so on rows; the inode; a record of the table's only writer;
a Bloom filter of forgotten loads; and the ids of two earlier releases. That came to fifteen classes, seven cursors for each file, twelve cases in the manual and twenty-five entries in this journal.
They covered files that were grown, moved, rotated, converted, concatenated, restored, reloaded under other options, or changed during the run. A newest-first export still reverted a correction, with exit code 0.

The wrong guess was that the cases were finite. Two intents can give the same bytes, and an export that overlaps another needs a memory of every row. The key index is that memory.

## Options

| option | result |
| --- | --- |
| More kinds of identity | Cannot converge, as above. |
| Let a file's rows lose ties in the merge | No lookup, and no race. But `--set version=1` would stop updating rows without an error, and the event files, the recompute and Iceberg's readers would all need a new rule. Not built. |
| Refuse a commit if the table had any write since its comparison | Serializable, but a load would never commit beside a stream of events. Not built. |
| Compare each row with the key index, and let the user decide conflicts | Chosen. |
| Also refuse a CSV without a final line break, unless an option allows it | RFC 4180 allows such a file, and many programs write one. Not built. |

## Design

A key's version never decreases, and a delete keeps its version forever. So once a row is committed, each later copy meets an equal or higher version, and only `--on-conflict replace` writes it. No row is skipped unread.

- **Snapshot.** The ingest node reads the end of the log, waits until the run's cursor is at the request's previous position, and asks for its latest snapshot or a later one. That covers a lagging node, and a run whose requests go to different nodes.
- **Lookups.** One message for each bucket returns each key's version and a 64-bit digest of its values. The replica reads them on a merge thread, between two merges. NULLs do not enter the digest, so the two nodes may have different versions of the schema.
- **Deletes** win between equal versions, and are no conflict. Otherwise a file with a row and its delete could never be loaded twice.
- **Erased values** differ from the file's, so they are a conflict. During an erasure replicas may disagree on that; only `replace` writes in either case.
- **Lost replies.** The run's cursor shows which requests committed, but not their counts. The summary lists those rows separately, instead of storing counts in the log.
- **Older nodes** would ignore the header and write every row. A run therefore starts with an empty request, whose reply must have the counts.

### The fence

A node can pause between its comparison and its commit. Meanwhile the user kills the load, runs it again elsewhere, and corrects a row; the old commit would then revert that correction.

A load id made from the command would not fence a renamed file, and one id for each table would forbid parallel loads. So each run has a random id, and its first request moves one more cursor of the table.
Every commit expects that cursor where it was before the comparison, and is otherwise compared again. This needed no new rule in the log.

The first version let such a commit wait 3 s for the fence, like any request whose cursor is behind. Of eight loads that started together, some then got 503. A moved fence now fails the commit at once.

What remains is a write of the same key and version between a running load's comparison and its commit. The two are concurrent, and the later commit wins.

### Earlier lakes

Entries of feature level 3 still depend on the only writers and on the separate limit of file cursors, which `lake.migration.LoadHistory` keeps. The step to level 4 drops both, and the cursors that identified files. The Bloom filter never decided an entry, so it is not read.

## Cost

A rerun reads and sends its files from the start, and each request waits for the merge of the one before it.

## Tests

`LoadModelTest` compares a cluster with a model after each random load, and also each load's counts or failing line. `LoadServiceTest` covers the fence and early requests, and `CursorsTest` level 3.
