# Debezium: deleted rows in a new lake under message.key.columns

Found by an independent model tester, on real PostgreSQL with `message.key.columns=seller,id` and a compacted topic whose key was widened. A new lake had 30 rows and the source 20, without a stop.

**Cause.** [The check](debezium-compaction-after-key-type-change.md) gave one encoding to every record key with a column outside the primary key.

**Fix.** A key with a schema has that schema's encoding. Without one, NULL would look like another type, so such keys still have one encoding.

**Test.** `DeleteRetentionTest.stopsAFirstReadAtAnExpiredGapBeforeANewTypeOfOtherKeyColumns`.
