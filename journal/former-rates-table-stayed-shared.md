# A former table of exchange rates stayed shared

**Found by** an independent tester, before the release of `SHARING`.

**Symptom.** `fx_rates` gained `owner_id` and `margin` after a plain `GRANT`. A replacement of the view that summed `margin` was accepted, and seller 1 read seller 2's.

**Cause.** The grant recorded the table as if `SHARING` had named it, and the replacement inherited that.

**Fix.** The exemption belongs to one query. A `REFRESH` keeps it, and another query is judged by the present columns.

**Test.** `SharedTableGrantTest.replacementDoesNotInheritAFormerTableOfExchangeRates`.
