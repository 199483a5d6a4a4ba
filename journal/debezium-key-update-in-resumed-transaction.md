# Debezium: a second restart in one MySQL transaction lost a row

Found by an independent model tester, on real MySQL with GTIDs. The connector restarted twice in one transaction, the second time within a key update. The lake had 9,999 of 10,000 rows, without a stop.

**Cause.** [The check of omitted creates](debezium-restart-in-key-update.md) tracked only deletes that are known to be new. The changes of a run that resumes a transaction of 32 changes or more may also be repeats.

**Fix.** It tracks those too, because they are applied like new ones.

**Test.** `SplitUpdatesTest.checksTheUpdateOfARunThatResumesALongMySqlTransaction`.

**Cost.** If such a run repeats a complete update and ends at its delete, the partition may stop although the topic has the create.
