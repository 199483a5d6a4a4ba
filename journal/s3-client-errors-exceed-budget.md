# Refused credentials bypassed the failure budget

**Found by** an independent tester.

**Symptom.** While S3 answered `400 ExpiredToken` or `403 AccessDenied`, a node sent it hundreds of failing requests a second, against the documented 12.

**Cause.** `S3Attempts` listed the failures: no response, 429 and 5xx. Every other status refilled the budget.

**Fix.** It lists the answers instead: 2xx, 404, 409, 412 and 416.

**Test.** `S3StoreFaultTest.callersThatRepeatRefusedOperationsStayWithinTheBudget`, with both statuses.
