# Proving that nodes share one store

A node that was started on a backup found the members' addresses in the copied log, joined them and later led them. It appended to
the copy, the others acknowledged its pushed entries, and the events were missing from the original. The greeting compared only the
lake id, which is copied with the lake.

The problem has two parts: two processes start on different stores, or one process's store changes under it.

## Between processes

| option | verdict |
| --- | --- |
| Compare the paths or URIs | One store has many names, and one name can mean two stores. |
| One side reads the other's fresh object | A replica that is kept current passes in one direction. |
| The leader checks each referenced file, and a proposer reads the entry back | Two more round trips for each commit, and a write to the wrong leader itself still passes. |
| **Each side reads the other's fresh object, once for each pair of incarnations** | Chosen: one write for each process and one read for each ordered pair, and nothing for a commit. |

A miss is final only after the writer has found its challenge still in place, because cleanup deletes old ones. The reader records a
miss in its own store. If that record reaches the writer's store, the writer is on a live replica, and exits.

## Within a process

| option | verdict |
| --- | --- |
| Repeat the challenges as a lease | Commits within the lease are lost, and a single node has no peer. |
| Check that the previous log entry exists | A copy of an idle lake has it. |
| A follower confirms each entry before it is pushed | A paused follower stalls commits, and two nodes cannot tell which of them moved. |
| An open multipart upload, which replication omits | Checks cost as much as a PUT, and a cloned volume has it. |
| A fingerprint: the root's device and inode, or the time and replica label of `config` | Finds copies of objects, however current. A clone of a volume can keep it. |
| A sentinel object that is replaced every second | Finds clones and rollbacks. A fast replica has it. |

The last two are used together. Only they were built; the other verdicts come from reasoning.

A check must begin after its request was routed. One that starts together with a PUT can reach the original while the PUT's retry
reaches the copy. A check after the PUT would add a round trip to a commit's three. So it starts when an attempt has taken the last
byte of the body, and runs while S3 stores the object. For a log entry it runs beside the read of the boundary, which follows the
append anyway. Each check is two requests at the price of a GET: a calculated 16% more on the bill, with the sentinels.

Sentinels get new names instead of new content, because a late attempt of an earlier write could restore old content, and a
versioned bucket would collect 86,400 versions of one object a day.

## What remains

- On S3 the writes in flight at the switch reach the copy. They are not acknowledged.
- An endpoint that sends concurrent requests to different stores can pass a check on one and write to the other. No S3 request
  is conditional on another object.
- A clone that keeps the fingerprint and has the newest sentinel is not recognized.
- The replica label was tested by adding the header at a proxy, not with real bucket replication.
