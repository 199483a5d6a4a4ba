# Debezium: many updates of an ordinary primary key stop the partition

Suspected in a model's review of [the deferrable keys](debezium-deferrable-keys.md), and shown on real PostgreSQL with the example connector and `REPLICA IDENTITY FULL`. `SET id = id + 11` on 100 even keys stopped the partition after 65. A skip continues, and loses nothing.

**Cause.** No record shows whether a key is `DEFERRABLE`. The cursor has the last 64 new keys and the range of all, so a delete in that range may be of a displaced row.

**Not fixed.** An exact answer needs every new key of the transaction, and the cursor is written with each commit. Using only the range of the forgotten keys was rejected by reasoning: it passes short shifts alone.

**Test.** `DebeziumKeyTest.appliesManyMovesToUnusedKeysBetweenTheOldOnes` is expected to fail.
