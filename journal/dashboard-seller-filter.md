# A seller's page showed all sellers' revenue

**Found by** an independent model tester of the dashboard, in Chromium.

**How it showed.** After the nodes had restarted without a secret, the page titled "Seller 42" had the whole marketplace's figures.

**Cause.** The page left the filter to the node, and a node without a secret ignores tokens.

**Fix.** Every query and download repeats the token's filter.

**Test.** `DashboardRecoveryTest.sellerSeesOnlyItsRowsOnANodeThatIgnoresTokens`.

**Cost.** None.
