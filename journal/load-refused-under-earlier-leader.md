# An upgraded node refused loads while release 4 led

An independent tester upgraded a follower, and `load` through it failed after a minute of 503s. The manual lets two releases run together for any time.

**Cause.** A leader of release 4 cannot check a [conditional commit](conditional-commits.md), so the first version refused it. Sending it without the condition would have kept the defect that it fixes.

**Fix.** The node takes the leadership when it has such a proposal, and then proposes to itself. It first wrote the claim itself, and a second tester showed that a busy leader on MinIO wins that race for over a minute. It now sends the claim to the leader as a proposal.

**Test.** `MixedReleaseLoadTest`.

**Cost.** One change of the leader during an upgrade.
