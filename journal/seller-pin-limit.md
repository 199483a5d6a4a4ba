# A few sellers can take all pinned snapshots of their role (open)

**Found by** a model's review of the manual against its promises.

**How it showed.** 16 sellers with 4 pins each hold all 64 snapshots, and another seller's pin of a new snapshot gets 429.

**Cause.** The limit bounds the memory of the role, and is not divided among its principals.

**Fix.** None yet. A share for each of 60,000 sellers would not bound the memory, and giving a new pin an already pinned snapshot could move a session backward.

**Test.** `PinLimitsTest`, expected to fail.
