# HAProxy did not repeat the dashboard's live pages

**Found by** an independent model tester of the operator's tools, in a browser.

**Symptom.** While one node of three was paused, 4 of 15 pages failed after the browser's timeout of 8 s.

**Cause.** A live page had `"tag":null`. HAProxy takes a body with that name for a slow read, which it does not repeat.

**Fix.** The dashboard omits the field. The Java client already did.

**Test.** `DashboardTest.livePageNamesNoTagOrSnapshot`.
