# Isolation was checked for one guessed dimension

An independent tester found three faults in the first fix of [a grant that outlives its conditions](grant-outlives-its-conditions.md):

- After a rebuild, all sellers got 403 on a correct view that only its second dimension, `shop_id`, isolates. That fix had introduced this.
- With `WITH ROWS BY region`, `ALTER TABLE products ADD seller_id` was accepted, and a `seller_id` token read another seller's cost.
- While an unrelated `offers` table existed, `products` could gain the key of a seller's table, with the same leak.

**Cause.** A read accepts a token of any dimension that isolates the view, but `GrantedIsolation` guessed one, and refused all tokens or none. It also detected a new key by comparing the isolation before and after, and `offers` made both false.

**Fix.** The defect lists every dimension whose isolation has ended, whatever the grant. `ReadableViews` compares it with the dimension of the token's filter, which is now part of the query's `ViewAccess` and so of the keys by which subscriptions share a refusal. A new key is detected directly, by `SellerTables.hasNewParent`. A view that a rebuild of release 4 closed is only reported, since its plan already refuses the tokens.

Refusing DDL for every dimension was rejected: `ADD currency` to a child table would be refused for any view that groups by `currency`. So the grant's likely dimensions still decide which DDL is refused and what `verify` reports, and a wrong guess there costs a 403, not a leak.

**Tests.** Three cases of `ViewDependencyTest`, and `ViewDefectReadTest.refusesOnlyTheTokensWhoseDimensionNoLongerIsolatesAView`. `RandomDdlTest` had one dimension; it now has two, and a seller's table whose key `products` may gain.

**Cost.** One small object for each query, which was not timed. No format changes.
