# A committed write threw an exception that means "nothing was written"

**Found by** an independent model tester of SQL and the Java client.

**Symptom.** The first response was lost, and the token supplier failed before the second attempt. The caller got the supplier's exception, without the
idempotency key.

**Cause.** `Nodes` converted only a `SnaprollException`. An acknowledgement that could not be parsed escaped in the same way.

**Fix.** Any exception after an attempt that may have had an effect becomes a `CommitUnknownException`.

**Tests.** `ClientFailureTest.aFailedTokenSupplierLeavesTheOutcomeUnknownOnlyAfterAnAttempt` and `anUnreadableAcknowledgementLeavesTheOutcomeUnknown`.
