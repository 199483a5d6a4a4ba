# `erase` and `verify` took a copy for the cluster's lake

**Found by** an independent tester of the core.

**Symptom.** `erase --lake COPY --url ORIGINAL` erased the copy's matches in the original, missed the newer ones, and exited with 0. `verify` stored a false mismatch.

**Cause.** Both compared only the lake id, which a copy keeps.

**Fix.** Both compare a snapshot's commit time with the node's. `erase` also requires that the lake has a commit which the node made during the check. Looking for `verify`'s pin in the lake would be simpler,
but would refuse a replica that lags and has the snapshot.

**Tests.** `CopiedLakeContract`, `VerifyCommandTest.nodeOfADivergedCopyIsAnError`.

**Cost.** At most two empty commits, so `erase --dry-run` needs a lake that can be written. A copy from before a clock correction is refused too, as a second tester found; the error now names the commit time.
