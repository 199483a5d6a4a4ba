# An erased value stayed in a failed view's error

**Found by** an independent model tester of the operator's tools.

**How it showed.** `schema` printed `overflows INTEGER for phone=491701234567` after the phone number was erased.

**Cause.** The text is stored in the state and in the key index, and no erasure knew of it.

**Fix.** Every erasure removes the values from all such texts. Keeping those of other columns would need the compiler in the log's rules.

The first version knew only the text of an overflow. Another tester found the values in that of an unknown time zone. Any text is now cut where its values begin.
A third saw, by reading, that the shortened entry of the key index kept its old length prefix, so that a bucket could not report it (`ErasedViewsTest.overflowEntryStaysReadableWithoutItsValues`).

**Tests.** `EraseTest.valueLeavesDroppedViewsFailureTextsAndFormerRolesOnAQuietLake` and `ViewExpressionTest.failureOfAnUnknownZoneLosesItsValuesToAnErasure`.
