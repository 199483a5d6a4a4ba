# Conditional commits of compared loads

## The problem

A compared load read each key's version, and committed some hundred milliseconds later. A correction in between [was reverted](load-reverted-concurrent-correction.md), and a `DROP TABLE` in between [went unnoticed](load-compared-with-dropped-table.md).
The log cannot decide by keys, because they are in the files.

## Options

| option | result |
| --- | --- |
| A load's rows lose ties in the merge | The event files, the recompute and every Iceberg reader would need a new rule. Not built. |
| Commit, and then write the reverted corrections again | Wrong at the snapshots in between, and for good after a crash. Not built. |
| Hashes of the keys in every commit | At 8 bytes a key, 8 MB/s of log at a million events a second, on every node and in the manifests. Not built. |
| A log rule: refuse the commit if the table had a write since the comparison | Never commits beside a stream, and needs a feature level, so loads would be refused until `snaproll upgrade`. Not built. |
| The same with a lock on the table for the whole comparison | Writers would wait for the merge and for the write of each chunk's file. Not built. |
| The leader checks the condition, and briefly reserves the table after a failure | Chosen. |

## Design

The leader's append is a put-if-absent of the next id, so a condition that it evaluates on its state is exact, whoever else believes that it leads. The condition is therefore in the message and not in the entry, and no format changes.
It is "no entry after snapshot S has a file of this table, or changes the schema". It can only turn false, so the proposer learns of the failure from its own log, and the leader still never replies.

A failed proposal reserves the table at the leader. The node reads the event files since S, applies the events of its keys to the versions that it looked up, and proposes the same file again, or a new one if the selection has changed.
The files of its own earlier chunks are known to have other keys, and are not read. A reservation lasts 0.5 s at most, and up to 2 s after further failures, so that a slow store does not starve the load.

A chunk that writes nothing has only the condition on the schema, so a rerun delays no writer.

A leader of release 4 ignores the new message type. So an upgraded node [takes the leadership](load-refused-under-earlier-leader.md) at its first compared load.

## Cost

Three nodes on a local directory, 1,600,000 rows, release 4 and this change alternating. Other work kept the 32 cores at a load of 130 to 210, so differences of a third are noise.

| | release 4 | conditional commits |
| --- | --- | --- |
| One load, s | 11.7, 12.7, 12.2 | 11.9, 8.4, 10.5 |
| Four loads of one table, s | 14.9, 15.7, 12.1 | 13.1, 9.2, 11.1 |
| One load beside three writers of 5,000 to 9,000 events/s in all, s | 15.0, 13.5, 11.2 | 17.1, 11.3, 12.6 |
| Those writers' median, ms | 99, 87, 72 | 106, 67, 64 |
| Their 99th percentile, ms | 223, 278, 174 | 278, 162, 178 |

With 15 to 70 ms for each operation of the store, 800,000 rows, writers of about 23,000 events/s, and a load of 90 to 210:

| | release 4 | conditional commits |
| --- | --- | --- |
| One load, s | 9.7, 7.2, 6.7 | 8.6, 6.8, 6.4 |
| Four loads of one table, s | 11.6, 6.9, 5.7 | 10.4, 7.9, 7.6 |
| One load beside the writers, s | 10.8, 8.2, 7.7 | 18.2, 16.4, 16.9 |
| The writers' median, ms | 289, 251, 237 | 274, 250, 254 |

So on such a store a load beside a stream takes twice as long. The commits of parallel loads of one table are serial: eight loads of small files took 37 s instead of 20 on a slow MinIO.
A stream at the peak rate was not measured. A chunk decodes every event that its table receives during its comparison.
