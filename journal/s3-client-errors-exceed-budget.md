# Refused credentials bypassed the failure budget

**Found by** an independent tester.

**Symptom.** While S3 answered `400 ExpiredToken` or `403 AccessDenied`, a node sent it hundreds of failing requests a second, against the documented 12.

**Cause.** `S3Attempts` listed the failures: no response, 429 and 5xx. Every other status refilled the budget.

**Fix.** It lists the answers instead: 2xx, 409, 412, 416, and a 404 whose body names a missing key. The first version took every 404 for an answer, and a second tester answered with `NoSuchBucket`.

**Test.** `S3StoreFaultTest.callersThatRepeatRefusedOperationsStayWithinTheBudget`, with these statuses.
