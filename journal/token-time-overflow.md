# A token's times overflowed

**Found by** an independent model tester of the HTTP API.

**Symptom.** Tokens with `nbf` in nanoseconds, or a hugely negative `exp`, were accepted.

**Cause.** The JWT library multiplies seconds by 1,000 without a check for overflow.

**Fix.** A token whose `exp` or `nbf` is 9 × 10^15 or more from zero gets 401.

**Test.** `TokenAuthenticatorTest.refusesInvalidClaims`.
