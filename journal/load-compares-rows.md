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
  The first version had no test of that, and parsed absent counts as zeros: against a release 3 node it reverted a correction, and reported 0 written rows.

### The fence

A node can pause between its comparison and its commit. Meanwhile the user kills the load, runs it again elsewhere, and corrects a row; the old commit would then revert that correction.

A load id made from the command would not fence a renamed file, and one id for each table would forbid parallel loads. So each run has a random id, and its first request moves one more cursor of the table.
Every commit expects that cursor where it was before the comparison, and is otherwise compared again. This needed no new rule in the log.

The first version let such a commit wait 3 s for the fence, like any request whose cursor is behind. Of eight loads that started together, some then got 503. A moved fence now fails the commit at once.

Comparing again does not protect against `replace`, which then writes the row anyway; nor can a node tell how long a request has waited in its socket. With a paused node, a killed load reverted a correction that
followed its rerun, which release 3's `--reload` did not. Only the sender can show that it is still there. So under `replace` it reads the fence and names it in each request; after another load's start it gets 409, reads
the fence again and resends. `fail` and `keep` do not pay that round trip, since their new comparison is safe.

That left a write of the same key and version between a running load's comparison and its commit, which [conditional commits](conditional-commits.md) cover.

### Earlier lakes

Entries of feature level 3 still depend on the only writers and on the separate limit of file cursors, which `lake.migration.LoadHistory` keeps. The step to level 4 drops both, and the cursors that identified files. The Bloom filter never decided an entry, so it is not read.

## Cost

A rerun reads and sends its files from the start, and each request waits for the merge of the one before it.

A CSV of 4,000,000 orders with random UUIDs went into one new node, and then again, with the releases alternating. The times are seconds of the whole command. Other work kept the 32 cores at a load of 55 to 208, so they are noisy.

| lake | release 3 | compared rows | release 3, rerun | compared rows, rerun |
| --- | --- | --- | --- | --- |
| Local directory | 13.8, 16.4, 18.1 | 13.7, 19.0, 11.9 | 4.3, 5.3, 5.1 | 8.3, 11.5, 7.9 |
| 15 to 70 ms for each operation | 30.9, 33.2, 31.5 | 32.3, 48.1, 31.8 | 4.2, 4.5, 4.2 | 19.7, 21.1, 18.1 |

The 48.1 s ran at the highest load. The expectation was a first load of half the speed, and the plan was to look up a request's keys while its predecessor commits. The medians do not show that loss, perhaps because the passes that hashed each file are gone, so that was not built.
A rerun takes two to five times as long as one that skipped its file: each request still commits its position. An index that exceeds the memory was not measured.

The rewritings of a CSV and a JSON Lines sample, 77 and 54, showed no misread, with and without a mapping option. Text is compared by its bytes, so another Unicode normalization is a conflict.

## Tests

`LoadModelTest` compares a cluster with a model after each random load, and also each load's counts or failing line. `LoadServiceTest` covers the fence and early requests, and `CursorsTest` level 3. Without the minimum snapshot and the fence, those two tests of `LoadServiceTest` fail.

Three of the testers' scripts for earlier defects relied on the old default, in which a later file replaced rows of an equal version, or a rerun after a correction exited with 0. They pass with only `--on-conflict` added.
