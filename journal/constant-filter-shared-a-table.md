# A filter on a constant shared a table without `SHARING`

**Found by** an independent tester.

**Symptom.** `listings JOIN products USING (sku) WHERE seller_id = 1` was granted without `SHARING`, and seller 1 read the cost of seller 2's product.

**Cause.** The constant completed the key of `listings`, so `products` seemed to name one listing, and counted as its child.

**Fix.** `SellerIsolation` also reports a child that no chain of whole keys ties to a seller's row, so the grant must share it. Plans do not change.

**Test.** `SharedTableGrantTest.filterOnAConstantSharesNoTable`.

**Cost.** A child needs `SHARING` even where the filter does keep the sellers apart, as when two subqueries filter by the same constant.
