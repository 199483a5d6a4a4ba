# The unit check takes some factors for rates, and a rate for a tax (open)

**Found by** an independent tester of SQL, in one run on each release.

**Symptoms.**
- Under `GROUP BY currency`, `SUM(net_cents * rate) - SUM(refund_cents)` with a joined rate subtracts yen from US cents. Release 2 refused it.
- `SUM(x * CASE WHEN currency IN ('USD', 'JPY') THEN -1 ELSE 0 END)` adds dollars to yen, as in release 2. The tester found the same for products of conditions and for a nested or coalesced `CASE` of 0 and 1.

**Causes, by reading.** `UnitChecker.evaluateCall` repeats a refused addition with `keepsRowUnits`, so that a joined tax rate is accepted. A factor that mentions the unit, and is no indicator that `CaseBranch` knows, counts as a rate.

**Why it is open.** No fix was built for these two statements. A joined tax and a joined exchange rate have the same form, so refusing the first statement also refuses correct ones.

**Tests.** The expected failures of `SqlKnownIssuesTest`.
