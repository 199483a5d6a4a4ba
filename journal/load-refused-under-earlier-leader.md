# An upgraded node refused loads while release 4 led

An independent tester upgraded a follower, and `load` through it failed after a minute of 503s. The manual lets two releases run together for any time.

**Cause.** A leader of release 4 cannot check a [conditional commit](conditional-commits.md), so the first version refused it. Sending it without the condition would have kept the defect that it fixes.

**Fix.** The node claims the leadership when it has such a proposal, and then proposes to itself.

**Test.** `MixedReleaseLoadTest`.

**Cost.** One change of the leader during an upgrade. A claim competes with the leader's appends, so on a busy lake it may take several attempts, during which `load` retries.
