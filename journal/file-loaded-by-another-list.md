# A file was sent again under another list of paths

An independent model tester of `load` ran `load a`, `load b`, corrected a row of `b`, and ran `load a b`. The correction was reverted, with exit code 0.
A glob that gained a first file or lost its oldest did the same, and so did adding the option that an error in a later file asked for.

## Cause

Only the command and its first rows were compared with earlier loads.

## Fix

Each chunk's commit also sets a cursor of its file, named by the path, size, modification time and `--set` values. `LoadedFiles` skips such rows where they continue a rerun.
Elsewhere it refuses them, unless the earlier load is the table's only writer and its later files are sent again too.
Without that last condition, another independent model tester reverted `b`'s corrections by `load a b` and `load a`; `LoadCommandTest` had expected that.

Test: `Release2LoadTest.sendsNoFileAgainUnderAnotherListOfPaths`, `sendsNoFileAgainAfterAnOptionIsAdded` and `CursorsTest.letsNoFileDisplaceOrRefuseALoad`.

## Cost

Two request headers, one status request for each file to send, and up to 10,000 more cursors in the log's state.
Loading an unchanged file with other options needs `--reload` if the table has had other writes.
A changed file in another list is a new load. [Grown files](grown-file-loaded-again.md) and [those of earlier releases](legacy-file-loaded-again.md) needed further fixes.
