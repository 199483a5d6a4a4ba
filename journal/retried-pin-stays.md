# A retried pin request left a pin that no client knew

An independent tester's requests for a pin and a tag timed out on a paused node, and committed later. The retry created a second pin, so the first held its snapshot until it expired, and the retry of the tag got 409.

**Cause.** Each attempt drew its own pin id, and chose its own newest snapshot. Both routes ignored `Idempotency-Key`.

**Fix.** With that header a pin's id is a digest of the principal, the key and the requested snapshot, and from feature level 5 a repeat does not move the pin. The Java client sends the header.
A tag request first commits its key without events, and tags the snapshot that the log answers to every attempt. Pins do not use that way, because sellers could then fill the lake's table of keys.

**Test.** `ChangedSchemaRequestTest`.

**Cost and limit.** A keyed tag takes two entries. An attempt without a key, or one that arrives after the client has deleted its pin, still leaves a pin until its `ttl_seconds` end.

**A defect of this fix.** An independent tester resumed a paused node after the client had renewed the pin. The late attempt set the expiry back, and the reader lost its snapshot. A repeated creation now keeps the later expiry (`LakeStateTest.lateAttemptOfAPinKeepsItsRenewal`).
