# The loser of two restores left a pack that no erasure deleted

An independent model tester of the operator's tools ran two restores to one location, erased a value, and found it in a file of the refused restore.

## Cause

A restore named its packs by its own first snapshot id. The loser's was above the lake's ids, and cleanup deletes only files below the orphan boundary.

## Fix

The packs are named by the backup's last snapshot and a random id, so the loser's are ordinary orphans.

Test: `LocationTest.eventFilesOfAnOvertakenRestoreAreBelowTheOrphanBoundary`.
