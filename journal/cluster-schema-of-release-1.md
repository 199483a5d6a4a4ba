# Release 1's `cluster` command was refused after the upgrade

**Found by** an independent model tester of the operator's tools.

**How it showed.** `cluster --dir D --schema examples/marketplace.sql`, from release 1's README, exited with 2 on its own lake.

**Cause.** The example gained two `GRANT` statements, and the command compared the text.

**Fix.** It compares the statements other than `GRANT`, and then the granted views. Release 1 granted all of them.

**Test.** `CommandLineTest.clusterAcceptsTheExampleForALakeOfRelease1`.

**Cost.** None.
