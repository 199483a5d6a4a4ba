# The Java client made different idempotency keys equal

**Found by** an independent model tester of SQL and the Java client.

**Symptom.** `é1` and `è1` were both sent as `?1`, so the second write got 422, or was skipped if it had the same rows.

**Cause.** `HttpClient` writes a header in ASCII, and trims it.

**Fix.** A key that a header cannot hold unchanged is sent as a digest of its characters. Any other key is sent as before.

**Tests.** `SnaprollClientTest.distinguishesIdempotencyKeysThatAHeaderCannotHold`.
