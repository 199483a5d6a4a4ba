# HAProxy timed out valid scans

**Found by** an independent model check of the documents against the product.

**Symptom.** A scan of over 1.5 s succeeded without `min_snapshot`, and got 504 with it.

**Cause.** The configuration took every page, and every read with `min_snapshot`, for a tile. A node lets a scan run for 10 s, and only the node can tell the two apart.

**Fix.** After two timeouts of 1.5 s, HAProxy sends the request a third time with the long timeout. A retry cannot change its timeout, so the attempts pass through two internal sockets. A page that
does not fit HAProxy's buffer cannot be repeated, and gets the long timeout at once. One long timeout for all was rejected: tiles on a paused node would wait for it.

**Test.** `LoadBalancerTest.repeatsATileThatTimesOutAndWaitsForAScan`.

**Cost.** A scan that took 2.3 s as a slow read took 5.1 s with `min_snapshot`. Each tile passes through HAProxy twice; the processor time of that was not measured.
