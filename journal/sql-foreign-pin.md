# A request relied on another caller's pin

**Found by** an independent model tester of SQL.

**Symptom.** A long statement or CSV export with `snapshot=S` got 410 if another caller's pin of S ended during it.

**Cause.** `RequestPin` created no pin if anybody held the snapshot.

**Fix.** It relies only on a tag, or on a pin that the caller created explicitly. Such a long request now uses one of the caller's pins.

**Test.** `LongReadTest.aRequestPinsASnapshotThatAnotherPrincipalHasPinned`.
