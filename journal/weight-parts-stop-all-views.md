# One large amount behind a join of many equal rows stopped all views

**Found by** an independent tester, in plan version 2 before its release.

**Symptom.** 200,000 equal rows in a self-join, then a join by primary key with `SUM(cents)`. After one event with 9e17 cents, events got 429 and other views 503, also after `DROP` and a restart.

**Cause.** A change holds sums of 64 bits, so a weight of 4e10 took 4e9 changes. Only a join of many to many counted these parts, but version 2 passes weights of up to 2^40 to any later operator.

**Fix.** Every operator of version 2 has a limit of 2^23 parts in a snapshot and bucket, beyond which its views fail. A row's parts are counted after the first, so the excess is never emitted.
A bucket that does not publish took each weight whole, and so would not have stored the failure. It now counts the same parts.

**Test.** `WeightPartsTest`.

**Cost.** One read of the index when an operator starts. Such a view fails although its sum would fit 128 bits; changes with wider sums would need a new format.
