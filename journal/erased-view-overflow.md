# A replay stopped on an erased value

**Found by** two independent model testers, of the core and of the operator's tools.

**Symptom.** A view of the first schema read a `NOT NULL` time zone column. After it was dropped and the column erased, a past tag or a rebuild stopped every
merge node with `unknown time zone`, and again at each restart.

**Cause.** A replay evaluates each snapshot's views on the rewritten events. It tolerated an overflow only in `droppedViewIds`, which lists no view of the first schema.

**Fix.** `ErasedViews` derives the views that may see erased values from the schemas and the erasures, so existing lakes need no migration. An overflow in any other
ready view still stops the node, now also in a dropped one.

**Test.** `ErasedViewsTest.replaySurvivesAnOverflowOnAnErasedValue`.

**Cost.** None.
