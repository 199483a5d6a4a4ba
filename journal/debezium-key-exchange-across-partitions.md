# Debezium: DEFERRABLE keys under message.key.columns

An independent model tester's lead, confirmed on real PostgreSQL. 20 rows exchanged their primary keys in pairs, on three partitions. With the seller as the record key,
7 were lost without a stop. With the seller and the id, a partition stopped.

## Cause

The row that arrives at a key and the row that leaves it have different record keys, so no partition sees both. The delete has the later position, and won.

## Fix

The delete of a changed primary key gets the lowest version that wins over earlier transactions and over its own row's upserts, which are in its partition (`OldKeyVersions`).
It therefore loses to another row's arrival in the same transaction. It keeps its position's version if its old row may lack the record key, or if the transaction has changed the key's type.
A create also counts as a move whenever its header has another primary key.

Stopping was rejected by reasoning: within one partition, these records equal those of any ordinary key change.
`DebeziumKeyTest.exchangesPrimaryKeysUnderRecordKeysOfDifferentPartitions` shows it.

## What remains

The cursor first kept the versions of 64 upserts, and a larger transaction still lost a row. It now keeps up to 1,000, and the range of all their keys.
A changed key outside that range has had no upsert; one inside it that may have been evicted stops the partition (`stopsAtAChangedPrimaryKeyAmongTheUpsertsThatItHasEvicted`), also if it is not `DEFERRABLE`.

Without schemas, a default in the old row cannot be told from a logged record key, so the delete keeps its position.
