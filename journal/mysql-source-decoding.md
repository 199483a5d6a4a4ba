# Decoding MySQL's binlog, without a JDBC driver

## The driver

| option | verdict |
| --- | --- |
| MySQL Connector/J | GPL-2.0 with an exception for free software; those who embed snaproll in a closed product could not use it. |
| MariaDB Connector/J 4.0.0 | LGPL-2.1, which allows shipping it with conditions. Its TLS properties differ from those in users' URLs, and the binlog would still need TLS code of its own. |
| The login of `mysql-binlog-connector-java` (Apache-2.0), and the text protocol | **Chosen.** Reading a result takes about 40 lines. Queries and dumps cannot differ in protection, and the copy gets the same bytes as the stream. |

## The library

Version 0.42.1 provides the login, the commands, GTID sets and GTID events. I read its other decoders, and do not use them:

- It collects all events of a compressed transaction in a list, so the transaction must fit the heap.
- It decodes enum labels without their character set.
- It turns a zero date into NULL and 2^64 − 1 into −1, and its JSON text is not the server's, which a copy reads.

`MySqlValuesTest` compares our decoders with the server's text for 2,000 random values of each type. Tables of character sets come from the server, because its latin1 is neither ISO 8859-1 nor Java's windows-1252.

## Statements

A search for the names of mapped tables is not enough: a statement can write through a view, trigger or function. So any write in statement format stops the source, and DDL must match a list of harmless forms.
Seen on MySQL 9.6:

- `REORGANIZE PARTITION` of a list silently deletes the rows whose values the new lists omit. Of ranges it is the usual way to add a partition, and is allowed.
- A version comment that the server skipped is logged without its `!`, so the remaining ones are code.
- Row events carry a flag if the server logs cascades. Checking that, not only the setting, also catches a period of `innodb_native_foreign_keys=ON` while no node was connected.

`MODIFY` of a mapped column starts a copy. Proving that it only widens the type would need the earlier type, which the position does not hold; stopping, the first design, needed an operator for every new enum label.

The first list of harmless DDL was wrong in two ways:

- `ADD FOREIGN KEY`, `ADD CHECK` and `PARTITION BY` use `ALGORITHM=COPY`, which recomputes stored columns in the session of the DDL. `DATE(ts)` moved by a day under another time zone, and 2027-02-31 became the zero date.
  With `old_alter_table`, which the log does not show, even `OPTIMIZE` does this. So only a named algorithm proves DDL on such a table harmless, and any other starts a copy.
- The event of a prepared statement has the `sql_mode` and character set at `EXECUTE`, not those under which it was parsed. A statement is therefore also read under the other quoting rules, and in every character set that a client can use. If one of these readings is harmful, a copy starts.
  UTF-8 and Latin-1 alone missed a `TRUNCATE` in all eight sets that were tried. Matching any non-ASCII name instead would have copied at each DDL in a database with Chinese table names.

## A wrong guess about savepoints

I expected the log to keep the rows that `ROLLBACK TO` undoes if the transaction also wrote a non-transactional table, and built a buffer that spilled to disk for all rows after a savepoint.
With row format and GTIDs, MySQL 9.6 removed the undone rows in every case that I tried: MyISAM and MEMORY tables, temporary tables, and triggers. I deleted the buffer. A logged `ROLLBACK TO` after rows of a mapped table stops the source.


## A failed statement that used a temporary table

If a statement fails after its function or trigger has created or dropped a temporary table, the undone rows stay in the log. On 9.6, a function that only drops one suffices, as does a trigger.

| option | verdict |
| --- | --- |
| Recognize the events | They have the flags of committed ones. The transaction ends with `COMMIT` instead of an Xid event, but only if no other statement of it succeeded. |
| Compare each old row with the lake | Finds the difference only when that row changes again. |
| Read every changed row back | Any transaction could be affected, so the database would get a lookup for each change. Not built. |
| Refuse a server that has such a program | **Chosen.** It costs the privileges `SHOW_ROUTINE` and `TRIGGER`. |

Procedures with temporary tables are common, and the `sys` schema has seven, so only those count that a function or trigger can reach. A program can be created, used and dropped while no node reads, so its `CREATE` in the log starts a copy.

## MySQL 8.0

One run of the connector's tests on 8.0.33, without a vector column, passed 170 of 174. Two expect cascades, which it refused as it should, and one uses a tagged GTID, which that version lacks.
The fourth inserts an emoji into a column of the server's default character set; the stream and the copy both had `?`.
