# Reads and writes while the views catch up

## A restore that writers outran

**Problem.** One node ingests and merges 100 views, and four writers saturate it. Its only reader restarts, and answers nothing for over 90 s. A shard without a replica did not count for backpressure, and a restore was published only within 1 s of the log's end.

| option | verdict |
| --- | --- |
| Count the restore in the admission window | Rejected without a run: the window holds all writes beyond 1.5 s, so an hour's backlog would refuse them for many minutes. |
| Admit one row for every two replayed (`CatchUpBudget`) | Chosen. The backlog at worst takes twice as long. Before the shards are loaded, the merge sets the pace. |
| Publish the checkpoint at once, always | Rejected: beside a current peer, the node would only forward reads and lose its parallel replay. |
| Publish when no other node has later figures | Chosen. The shards must be level and retained, and the process 1 s old. |

With both changes the first tile came 15 and 6 s after the restart, on a heavily loaded machine. In a third run, at a load average of over 200 on 32 cores, tiles were refused before the restart. The changes were not measured separately.
In [the drills](connection-storm.md), publication came a few seconds before readiness at most, and few sessions gained: their tokens are later than the checkpoint.

**Staleness.** A checkpoint was superseded before the process started, and log time is only a lower bound of real time. Such an answer reports "no bound", and any `max_staleness_ms` refuses it.
A bound from a peer's observations, or from a stored monotonic clock, was not built.

## The last merged snapshot expired

**Problem.** With all merge nodes down, the leader's proofs of life expired the snapshot of the shards, and every tile was refused after the retention.

| option | verdict |
| --- | --- |
| Answer at an expired snapshot | Rejected: the next read with `snapshot=`, as in a SQL transaction, would get 410. |
| An ownerless pin | Rejected: it needs renewals, and does not cover the snapshots that a catch-up passes. |
| `limit_expiry` in each entry that would expire it | Chosen. It adds no state, so a new leader needs only the heartbeats. One that hears no merge or serving node expires nothing. |

Tiles were answered throughout an outage of 80 s, against 62 s before.
