# A backup that met a full disk keeps its files until one succeeds (open)

**Found by** an independent tester of the operator's tools.

**Symptom.** After one `backup` failed on a full disk, later ones of 16 MB failed on 24 MiB. The previous backup stayed restorable.

**Cause.** The failed run had copied small files, which the lake then packed. Obsolete files are deleted only after a success.

**Why it is open.** No fix was built. Deleting them first was rejected by reasoning: they look exactly like the files of an overlapping or paused run, which would then complete without them and replace the last whole backup.
A safe fix needs a marker in the target that fences older runs, which changes the backup's format, and release 2's command would ignore it.

**Test.** `FullBackupTargetTest`, which is expected to fail.
