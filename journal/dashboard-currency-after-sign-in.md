# The currency was lost with an expired token, and kept for another seller

**Found by** an independent model tester of the dashboard, in Chromium.

**How it showed.** After an expiry, JPY became USD. After signing out and pressing Back, the next seller got the last one's currency.

**Cause.** The currency was removed from the current history entry at any sign-out.

**Fix.** It is removed at sign-in instead, unless the same caller returns after an expiry.

**Test.** `DashboardRecoveryTest.currencyOutlastsATokenAndNotItsSeller`.

**Cost.** None.
