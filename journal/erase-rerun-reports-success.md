# A repeated `erase` reported success while the old files remained

**Found by** an independent model tester of the operator's tools.

**Symptom.** With `--where` on the erased column, a second command printed `Erased … of 0 rows` at once. It did so while a pin kept the replaced files, and when it was repeated to remove what release 2 had left.

**Cause.** The rewritten events no longer match, so the command started no erasure and waited for none.

**Fix.** A command that matches no row waits for a running erasure. The changelog says to repeat an erasure of release 2 by key.
Starting an erasure without keys was rejected: every request for an absent person would rewrite the whole key index.

**Test.** `ErasePartsTest.rerunThatMatchesNoRowWaitsForTheDeletionOfTheReplacedFiles`.
