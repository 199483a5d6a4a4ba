# `erase` reported success for a column that does not exist

**Found by** an independent tester of the operator's tools.

**Symptom.** If no row matched, `erase --columns typo` printed "Erased [typo] of 0 rows" and exited with 0.

**Cause and fix.** Only the node checked the names, and it got no request. The command now looks them up first.

**Test.** `EraseTest.commandRefusesAnUnknownColumnAlthoughNoRowMatches`.
