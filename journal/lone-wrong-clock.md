# A lone node with a wrong clock tags days early (open)

**Found by** the design review in [commit-clock.md](commit-clock.md).

**Symptom.** A single node that starts with its clock two days ahead tags those days, and `as_of` uses the wrong times until the clock is corrected.

**Why it has no fix.** The node has the same lake, wall clock and monotonic clock as one that was down for two days, where those tags are right. A directory lake has no other clock. After the
correction, a day that ended during the error could be tagged by a rebuild. That was rejected as automatic, because a rebuild may merge all events again; `as_of` does it on request.

**Test.** `CommitClockTest.singleNodeThatStartsAheadTagsNoFutureDay`, expected to fail.
