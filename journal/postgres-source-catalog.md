# What DDL does to a PostgreSQL source

## The problem

Logical decoding reports row changes and `TRUNCATE`, and nothing else. Through Debezium, a truncated partition, an attached table and `ALTER COLUMN ... USING` left a source
that summed to 15,001 beside a lake that summed to 201, without a stop. The missing facts are in the catalog, which can only be read as it is now, not as it was at a position of the log.

## Options

| option | verdict |
| --- | --- |
| An event trigger that logs DDL as a message | Exact, but it needs a superuser. Built only for `ATTACH PARTITION`; see below. |
| One hash of the catalog; stop at any difference | A prototype did this. It is safe, but `VACUUM FULL`, `SET DEFAULT`, `ADD COLUMN` and each new partition need an operator. |
| A digest for each table, and a rule for each difference | **Chosen.** |

The catalog is newer than the stream, so a harmful change stops the source early, which the guarantee allows. A harmless one is adopted early, which changes no row.
The digest has the `xmin` of catalog rows where a change could be undone before the next check: enum labels, partition links and the publication.

## The catalog can also be older than the stream

A commit record is in the log before other sessions see the transaction; with a synchronous standby, for any length of time. The first idea was to wait for the DDL's lock with
`LOCK TABLE ... IN ACCESS SHARE MODE`. It is wrong: `ALTER PUBLICATION`, `ALTER TYPE ... RENAME VALUE` and `DETACH CONCURRENTLY` take no conflicting lock, and yet change how later transactions
are decoded. Waiting for every stronger lock in `pg_locks` would stall the source for the hours of a `CREATE INDEX CONCURRENTLY`.

The check therefore takes no lock. It repeats until its snapshot sees every transaction that the stream has read, and until no running transaction has set `xmax` on a publication, enum or partition row.
`PostgresHistoryTest.waitsForDdlThatIsLoggedButNotVisible` holds that window open with an absent synchronous standby.

## `VACUUM FULL` or a rewrite

Both give the table a new file. Only a rewrite of values also replaces the column's row in `pg_attribute`, even with `USING` to the same type. Both together stop the source; either alone does not.

The first version had two faults here. It took a new file of any one partition for a rewrite, and so stopped at `VACUUM FULL` of one partition beside a column's `GRANT`; a rewriting `ALTER COLUMN` replaces them all.
And it read only the parent's columns, but `SET EXPRESSION` can rewrite a generated column of a single partition. Each partition's digest now has the OIDs of those expressions.

That leaves `SET UNLOGGED`, unlogged writes and `SET LOGGED`, which look exactly like `VACUUM FULL`. PostgreSQL refuses `SET UNLOGGED` for a table that a publication names, but not for its partitions.

| option | verdict |
| --- | --- |
| Compare the TOAST table's OID | Tables of fixed-width columns have none. |
| Name the partitions in the streamed publication | It would go on publishing a detached partition, so under `keep` an archive job's deletes would reach the lake. |
| A second publication that names them and publishes nothing | **Chosen.** |

`publish_via_partition_root` is off, because with it the truncation of a partition is not published.

## New partitions

The catalog does not say whether a table was empty when it was attached. Equal `xmin` of the table and its link proves nothing, since one transaction can create, fill and attach it.
Comparing its row count with the log's inserts misses an update while it was detached. A full copy would be right, but a daily partition would then cost a daily copy, and under `keep` a decision.

So the partition is always read from an MVCC snapshot, and the log contributes only the transactions that the snapshot does not see. That needs no slot and blocks no writer.
The stream holds back until a marker that was written after the snapshot. A new partition restarts the stream, so that this exists only on the path that opens one.

## What an independent test found

| difference without a stop | fix |
| --- | --- |
| The copy read by name, and a statement resolves names in the current catalog, not in its snapshot. Rotating a partition's name during a copy lost its rows. | Each task locks the relation, and compares the OID and the column numbers before and after. |
| Under `keep`, a partition that moved to another mapped table went on feeding the first. | It stops the source. |
| A type that was changed and changed back without a rewrite | The Relation message's types are compared. |

## Names that were changed and changed back

The log has no column numbers and no label OIDs. Two fixes tried to infer them, and a second test defeated both in six cases.

| option | verdict |
| --- | --- |
| Check each column's index against a range | Insufficient. A generated column, or a `DROP COLUMN` in the same transaction, widened the range enough to admit a neighbor. |
| Copy if a label's `xmin` follows the transaction that used its name | Wrong. Transaction ids are not in commit order, and one transaction can use a label and rename it. |
| Copy at each new version of a mapped column or each new label | Right, but `SET DEFAULT` would cost a copy, and under `keep` a decision. |
| Copy while a version is newer than the slot's `catalog_xmin` | Rejected unbuilt: another slot can hold that back for a new slot too, so the copy would repeat. |
| Prove the name, or else copy | **Chosen.** |

Each rename replaces a catalog row, and the digest records an LSN after the last such change. A later transaction knew the present names. In an earlier one, a column's name is proved if
only one index is possible for it, and a label's if it is the only new one of its type. Anything else causes a copy, whose digest starts without that LSN.

## A partition that is attached and detached between two checks

Without a change of its rows it leaves nothing in the catalog or the log, so no rule over the digest can find it. A source with a partitioned table therefore requires an event trigger.

| option | verdict |
| --- | --- |
| Log all partitions at each DDL, and compare them with the position | `pg_partition_tree` would lock every partition inside the user's DDL. It also misses a known partition that is detached, changed, attached and detached again. |
| Log only the links that the transaction wrote | **Chosen.** `ATTACH` already holds those locks, and other DDL logs nothing. |

At the next check, a logged partition that is still attached is covered by the digest. The rows of any other are out of reach, so the source stops, or copies again under `resync`.
The `xmin` of the trigger and of its function are in the position's hash, which reveals a trigger that was disabled and enabled again. The function catches its own errors and logs an empty message, which causes a copy.

The first trigger fired only at `ALTER TABLE` of a parent. A second test created an unlogged partition, filled it and dropped it, and the source went on; so it did with `SET UNLOGGED` of a new partition, and within `CREATE SCHEMA`.
The trigger now fires at all DDL, and also logs a partition that is unlogged or foreign.

`event_triggers = off` for the server, the database or a role is in the catalog, and stops the source. In one superuser's session, or in single-user mode, it leaves nothing: the link is deleted, the table may be dropped, and pgoutput decodes no catalog change. The manual makes that a requirement.

## `DROP EXPRESSION` before PostgreSQL 18

A generated column is not published there, so `DROP EXPRESSION` shifts the later indexes by one. On version 17, a swap of two names before it gave the lake the wrong column, and without a swap it stopped the source for no reason.
The catalog does not say that a column was generated, so each one that was altered since the slot's oldest transaction may be absent from a message. That alone would make `SET DEFAULT` cost a copy.
But a message that has as many columns as are possible lacks none, which proves every index.

## Another numeric type

`ALTER COLUMN ... TYPE bigint` cannot be told from the same with `USING`, so it starts a copy, as `MODIFY` does in MySQL. Causes to stop are checked first, or that copy would delete the rows of a dropped partition against the policy.
