# Restarting on a full lake

A node probed put-if-absent at start-up, and exited when the probe could not write. Dropping the probe would let a store that ignores
the condition corrupt the log, so a failed probe is now repeated before each conditional write until it passes.

That is not enough. A new process has a new incarnation, which it cannot add to the log, so peers would keep asking the dead one for changes,
and the last changes are usually not yet in the lake. Derived data is the same in any process, so routing now takes the live process with the
member's node id. Leadership and commits still use the log's members.

On a full tmpfs this served reads after one node of three restarted, and after all did. On a read-only mount it did not: peers admit each other
by writing an empty object. The first attempt was to serve the older snapshot that the lake's change log reaches. It failed, because a node
cannot bound the staleness of a snapshot that was superseded before it started, and refuses it. Such a node now merges the missing buckets itself.
[restart-on-read-only-lake.md](restart-on-read-only-lake.md) continues this.
