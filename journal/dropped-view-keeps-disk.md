# Failed, dropped and replaced views kept their index space

**Found by** two independent testers.

**Symptom.** An index of 15 MiB had 98 MiB after a join was created, refreshed twice and dropped. After a backfill had failed at the disk's reserve, events stayed refused.

**Cause.** Only a size-tiered compaction removed arrangements and a backfill's sums. It needs four to seven times as many new bytes, and free space for twice its inputs.

**Fix.** A bucket flushes after a schema change even without events, because a run may omit only what has ended by its last snapshot. `DeadEntries` then samples the start of each older run, which is random because runs are ordered by hash,
and compacts the newest runs if a tenth of them is unused. The estimate also sizes the output's directory, and the free space that it needs.

Deriving the affected runs from the history would have rewritten every stage for each drop, however small the view. Counting exactly would read all runs again at each restart.

**Test.** `JoinRecoveryTest.dropFreesTheJoinStateWithoutFurtherEvents`.

**Cost.** One flush for each bucket and schema change, and a read of up to 4 MiB of each run after it and after a restart. The lake keeps the old runs until two later checkpoints exist. Runs whose remaining entries exceed 256 GiB are not compacted.
