# How a source commits

## Problem

A Debezium topic lacks facts that a right table needs: transaction boundaries, truncates, and whether the database still has the history that the topic came from.
A source reads the database's log instead. The lake then has to make one promise, whichever node reads and however it fails: every readable snapshot equals the database after one transaction.

## Design

- **One writer.** The log refuses any commit to a source's tables that lacks the source's epoch and commit count. Rows and position are one entry.
- **Epochs instead of leases.** Every attempt begins with `acquire`, which ends the previous epoch. No timeout affects correctness. A failed attempt releases the source with its error,
  so a node that reaches the database takes over from one that does not, and every node can report the error.
- **The version is a counter** above the table's highest version. A log position would not survive a resync against a restored database, whose positions go backward.
- **Netting by rows, not by order.** A removal cancels an equal row that the group added, and otherwise removes the lake's row.

## Options

| question | rejected | why |
| --- | --- | --- |
| Fence | Compare the position's text, as cursors do | Parts of a copy do not move the position, so a paused owner's parts would pass. A position also has up to 16 KB, and would be in each entry twice. |
| Netting | Apply deletes and upserts in order | `UPDATE t SET id = id + 1` with a deferrable key deletes the row that it has just written. With that rule, 2 of the 6 seeds of `SourceFaultTest` fail. |
| Lag | The owner broadcasts it | A second protocol, and nothing to show when no owner runs. The log has it for the price of one entry in 5 s on an idle source, which the slot needs anyway. |
| Omitted values | Stop, or require `REPLICA IDENTITY FULL` | Any table with long text would need it. The key index has the value, so the source looks it up. Only an omitted value whose key also changes costs a copy: its old row may be in another spilled partition, or already overwritten by an interrupted attempt. |
| A stopped source | Keep its slot | Every stop ends in a new copy, so the slot would only fill the database's disk. |
| A restored lake | Continue on the original's slot | The original may still run, and the two would evict each other. Resource names derive from the lake's id, so PostgreSQL's connector finds no slot and stops. |
| Erasure | Remember erased keys, and mask them in later copies | The state would grow without bound, and the table would differ from its database by design. Instead `erase` is refused until the current row lacks the value. |

An erasure still removes a value that the database gives one of its keys while it runs, as it does for any writer. Closing that needs the source to pause for the rewrite of the key index, which was not built.

## Measurements

One machine of 32 cores at a load average of about 100 from other work, so these are lower bounds. Three nodes with 1 GB of heap, a directory lake, PostgreSQL 18 without `fsync`, the table and view of [the guide](../docs/sources.md).

| work | result |
| --- | --- |
| First copy of 3,000,000 rows | about 5.5 s (1 run) |
| A backlog of 1,500,000 inserts in transactions of 100 | 177,000, 184,000 and 197,000 rows/s |
| `verify --source` of 7,500,000 rows | 21 s (1 run) |
| `source resync` of them, without a difference | 27 s, and no event written (1 run) |

The target for the backlog was 250,000 rows/s. In a sample of 2 s, PostgreSQL's WAL sender used 91% of a core, and the node's receiving, decoding and committing threads 26%, 22% and 13%.
So the sender is the limit here, and the three small arrays that each change allocates in the node were left alone.
