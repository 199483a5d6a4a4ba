# A grant by one dimension opens a view by the others

**Found by** an independent tester. **Open**, and in release 4 too.

**Symptom.** `costs` joins `orders` and `products`, and is granted `WITH ROWS BY region`. A `seller_id=1` token reads seller 2's cost in two cases:

- `listings`, whose key `products` has, gained `seller_id` after the view was created. A plain `GRANT` is refused then, but this one is accepted.
- `products` is tied to sellers, so the token gets 403, and the tying column or key is then renamed. A snapshot from before a rename that made the tie is readable too.

**Cause,** by reading. A grant opens every dimension that the stored plan isolates, while `GrantCompiler` checks only the stated one against today's tables. `GrantedIsolation` recognizes a tie by a column's declared and present names, and a read takes the defect from its own snapshot's schema.

**What failed.** Earlier fixes each added a case to the inference from column names ([a later column](grant-outlives-its-conditions.md), [each dimension](isolation-for-each-dimension.md), [a rebuild](rebuild-closes-granted-view.md)). The next one should change the design: a grant that stores the dimensions which it opens would not depend on later names.

**Tests.** `GrantByRegionTest`, as expected failures. The earlier snapshot has none.
