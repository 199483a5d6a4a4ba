# A few sellers could take all pinned snapshots of their role

**Found by** a model's review of the manual against its promises.

**How it showed.** 16 sellers with 4 pins each held all 64 snapshots, and another seller's pin of a new snapshot got 429. Four analysts could do the same.

**Cause.** The limit bounds the memory of the role, and was not divided among its principals.

**Fix.** From feature level 3, the role's limit applies only to a principal that already has a pin. A first pin has the admins' limit of 1,000 snapshots, so excluding a seller takes about 950 others with unexpired pins.
Two ideas were dropped: a share for each of 60,000 sellers would not bound the memory, and giving a new pin an already pinned snapshot could move a session backward.

**Test.** `PinLimitsTest`.

**Cost.** Sellers and analysts can each hold as many snapshots as admins, with their segments in the lake.
