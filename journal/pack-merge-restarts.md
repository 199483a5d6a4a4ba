# Each new maintainer restarted a large pack merge

**Found by** a scale run ([dense-scale.md](dense-scale.md)), whose fix caused it.

**Cause.** A merge of gigabytes slowed the store until the leader, and with it the maintainer, changed. The former maintainer cancelled its merge, and the next began it again, so the load might never end.

**Fix.** Heartbeats carry the base snapshot of a node's merge. It continues whoever maintains; the maintainer starts no other, and keeps the orphan boundary below it. If a partition has let two begin, the later one stops.
Its reads also pass the limit of [empty-readers-stop-commits.md](empty-readers-stop-commits.md). The run of 8 GB was not repeated.

**Test.** `MaintenanceTest.packMergeSurvivesAChangeOfTheMaintainerAndIsNotRepeated`.
