# A proxy's page was saved as the CSV file

**Found by** an independent model tester of the dashboard, in Chromium.

**How it showed.** A 200 with HTML became the download. On a phone, the message of a failed download was off the screen.

**Cause.** Only the status was checked, and the message had one position, above the tiles.

**Fix.** Every response must have the expected media type. The message stands below its button while that is visible, and a failure is scrolled into view. The first version hid it during a reload of the tiles, which `DashboardSelectionTest` caught.

**Test.** `DashboardRecoveryTest.pageOfAProxyIsNotSavedAndTheMessageIsOnScreen`.

**Cost.** None.
