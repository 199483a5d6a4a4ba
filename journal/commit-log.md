# The commit log and failover

The problem: order commits from many nodes with nothing but an object store, survive any pause, and never acknowledge
or serve what a power loss can undo. The options below were weighed by reasoning; only figures marked as measured were timed.

## Put-if-absent in a directory

`Files.move` replaces its target, so it cannot fence. The candidates were a hard link and the rename of a non-empty
directory. The link needs two fsyncs against three, leaves plain files, and has no "emptied directory" hazard during
cleanup. It needs a file system with hard links, so every node probes the primitive at start-up.

## Who tells a proposer its outcome

1. The leader replies. Then a lost reply, a deposed leader and a timed-out write each need their own handling.
2. The proposer applies the log and finds its own proposal there. Chosen: "unknown" is then simply "not seen yet", and the
   only recovery is to send again. The state machine remembers proposal ids back to the orphan boundary, and refuses older ones.

The cost is that entries hold commands, not results: which requests were accepted follows from the rules of `LakeState`,
which are therefore part of the stored format.

## Expiry

1. Explicit expiry entries, decided by the leader's wall clock. A forward jump would expire snapshots and, worse,
   idempotency keys, and a retry would commit twice.
2. No entries; each node expires by its own clock. A lagging node could miss a pin and answer 410 for a pinned snapshot.
3. Each entry carries a log time that advances with the leaders' monotonic clocks, and expiry is a function of it. Chosen.
   An idle lake gets one empty entry per retention period.

A first sketch advanced the log time from the moment when the previous entry was seen. That loses the write latency of
every entry, so on a slow, busy store the clock would almost stand still. The next version kept each node's largest
offset, and the [simulation](simulation.md) showed that it expires snapshots early. Now only the writer counts its write, up to
an allowance that is added to the retention.

## Staleness

1. The leader's heartbeat says "N is the newest". A node that resumes after a pause reads old heartbeats from its socket
   buffer and believes itself fresh; a deposed leader says so wrongly.
2. Each node polls the store for entry N+1 and notes its own monotonic time from before the read. Chosen. It costs ten
   reads and listings a second per node, and a follower's `staleness_ms` moves between 0 and about 100. [Later](cluster-size.md)
   the leader took over most of these polls.

## Leadership

Any node can reach the lake while cut off from its peers, so "claim when the leader is silent" makes the two sides depose
each other forever. "Claim only with a majority" leaves a sole survivor unable to write. The rule chosen has both: a
majority claims at once; anyone else waits for a log that stands still, and a leader that misses a member keeps it moving.

## Placement

Placement is only a goal. Routing uses what nodes announce in their heartbeats, and a node drops a replica when it sees
its successors serve it. That avoids a handover protocol in the log, and is safe because any replica is a function of the log.
