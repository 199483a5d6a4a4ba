# Debezium: a delete of a zero key stopped after the upgrade

Found by an independent model tester, on real PostgreSQL. Order lines were numbered from 0, and after the upgrade from release 2 an ordinary delete stopped all three partitions.

**Cause.** A zero in a delete's key [may be a placeholder](debezium-deferrable-keys.md) unless an earlier row has had one. Cursors of formats 1 and 2 do not record that.

**Fix.** Before its first new record, such a partition fetches its last 1,000 offsets again for their keys. It first fetches from the cursor, so that the leader epoch is still validated there.
Accepting every zero after an upgrade was rejected, because deletes under another replica identity would again go to the wrong key.

**Test.** `DebeziumKeyTest.recoversTheZeroKeysBeforeACursorOfFormat2`.

**Cost.** If those offsets have expired or have no such key, the partition still stops once, for a confirmation.
