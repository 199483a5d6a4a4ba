# A read of a deleted tag blamed its view

**Found by** the simulation with rebuilds.

**Symptom.** A read at a tag got 404 with `view=orders_daily was dropped, replaced or renamed`, although the view existed both at the tag and now.

**Cause.** The query was parsed with the tag's schema. The tag was deleted while the node confirmed the end of the log, so the former view was checked against the newest snapshot.

**Fix.** Without the tag that check is skipped, and the selection of the snapshot reports the tag.

**Test.** `TagScenarioTest.readWhoseTagIsDeletedAfterItWasParsedNamesTheTag`.
