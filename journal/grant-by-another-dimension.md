# A grant showed other sellers' values through a joined table

**Found by** independent testers, in release 4 too.

**Symptom.** `costs` joins `orders` and `products`, and a `seller_id=1` token read seller 2's cost:

- `products` had its seller in `owner_id`.
- The view was granted `WITH ROWS BY region`, after `listings`, whose key `products` has, had gained `seller_id`.
- The token got 403, and the tying column was then renamed. A snapshot from before the tie was readable too.

**Cause.** A table counted as public unless a column name tied it to sellers. Each read derived that again, from the names at its own snapshot.

**What failed.** Earlier fixes each added a case to that inference ([a later column](grant-outlives-its-conditions.md), [each dimension](isolation-for-each-dimension.md), [a rebuild](rebuild-closes-granted-view.md)).

**Fix.** A `ViewGrant` has the ids of the tables that it shares, and the dimensions that it has closed. `Schema.permitsSellerRead` reads the newest grant, and nothing else decides a seller's read. A table is shared only if `SHARING` names it. Both sets follow from the stored DDL, so no file changes.

Column names can no longer open anything. They still close a dimension, at the `GRANT` and at table DDL, and it stays closed until the next `GRANT`. That check remains because the grants of release 4 name no tables, and a shared table can gain `seller_id` later.

| alternative | why not |
| --- | --- |
| Name every shared table | `examples/normalized.sql` and its users' schemas join exchange rates with a plain `GRANT`. |
| Exempt any table with one value for each key | `product_costs (sku, cost)` has that shape. The exemption needs a key of currencies and times, which names no seller. |
| Open only the stated dimension | It refuses tokens of a second dimension, although the proof covers them. |
| Close the joins of release 4's grants at the upgrade | A product's category cannot be told from its cost, so harmless tiles would end. |

**Open.** For that last reason, a grant of release 4 shares what it did until it is granted again. The changelog has that step.

**Tests.** `SharedTableGrantTest`, `GrantByRegionTest`, `SellerIndependenceTest.grantShowsNoValueOfARowThatNamesItsSellerInAnotherColumn`, `RandomDdlTest`.

**Cost.** A new grant of such a join needs `SHARING`, and so feature level 5. A replay binds each granted join once for each `GRANT`. A tile makes no more lookups than before.
