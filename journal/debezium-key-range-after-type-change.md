# Debezium: a false stop after a change of the key's type

Found by an independent model tester of the connectors, on real programs. After `ALTER id TYPE bigint` from `numeric(12)`, a plain update stopped the partition.
It was a regression of [the check of an update's key](debezium-key-update-outside-identity.md).

## Cause

`KnownKeys` compared the records' encodings: Base64 before the change, and a number after it.

## Fix

It compares the values that the lake stores, so the check also stays in force after such a change. `DebeziumSettingsTest.comparesKeysByValueAfterAChangeOfTheirType` shows both.

Another model tester found that this still kept the padding of a `CHAR(n)` (`comparesKeysWithoutThePaddingOfAChar`). With a `VARCHAR` key in the lake, the same `ALTER` made a row count twice.
That stays open: PostgreSQL decodes no change for a table's rewrite, so no record has the old and the new key (`followsAnAlterTableThatRewritesTheKeys`, an expected failure).
