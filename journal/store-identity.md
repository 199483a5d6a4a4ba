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

## Cost

The checks and sentinels were 58% of an idle cluster's bill. Three changes were measured together:

- **The leader's sentinel served all nodes**, which saved five requests a second, or $14 a month, for each further node. It was [withdrawn](#announced-sentinels), so add a calculated 12 requests a second and $30 to the columns "after".
- **A derived write does not wait for its check**, and those within 0.5 s share one. The original may then lack the object, which is regenerated like any lost one. The copy can receive such writes for that long.
- **A write has at most two checks**, however many attempts it takes.

Three nodes, MinIO behind a proxy that adds 15 to 40 ms, one run of 90 to 120 s each, at load averages of 39 to 102:

| ingest requests/s | requests/s before | of them for identity | after | of them for identity | bill before | for identity | after | for identity |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 66 | 40 | 60 | 33 | $120 | $69 | $97 | $44 |
| 1 | 135 | 73 | 123 | 57 | $364 | $102 | $341 | $70 |
| 10 | 229 | 112 | 197 | 84 | $676 | $145 | $612 | $97 |
| 50 | 350 | 192 | 350 | 174 | $1,298 | $228 | $1,304 | $190 |

The last row has 12.8 commits a second against 10.3 before. In an idle cluster identity is still 55% of the requests: each of 12 polls a second is two reads and a check of two. These options were not built:

| option | calculated gain when idle | why not |
| --- | --- | --- |
| Check a poll that finds nothing only once a second | 18 requests/s | `staleness_ms` would rest on an unchecked store. |
| One request: the time and replica label of the sentinel | 15 requests/s | The time has whole seconds, so a replica that is copied within the second passes. |
| Renew less often while idle | $11 | An older clone would pass, and split the cluster at the next commit. |
| Keep the sentinel in `boundary/last`, which each poll reads anyway | 15 requests/s | Sound, and the next step. It needs a new format, and a second mechanism for directories. |

## Announced sentinels

A follower took each sentinel that the leader announced in place of its own. I assumed that an announcement is fresh. A delayed one replaced a newer own sentinel, and a clone that was ten renewals old passed.
Sentinels of two writers have no order.

| option | verdict |
| --- | --- |
| Adopt a sentinel only if the store lacked it after the last own renewal | It orders them, but a delay that grows slowly still ages the sentinel without a bound. |
| Remove the announcements | A follower that resumes on a clone would stay there, and lose events until its restart. |
| **Each node renews its own, and must also find the last announced one once** | Chosen: an announcement can only fail a check. It costs a follower one more read a second. |

## A clone that is taken during a pause

It has the node's last sentinel, so it passed until an announcement arrived. In one run on MinIO, a leader resumed on a clone that was 5 s old.
It appended one entry to the clone. It then proposed a file that only the clone had to its successor, and acknowledged two events 0.15 s after it had resumed.

| option | verdict |
| --- | --- |
| A proposal names its check's sentinel, and the leader reads the files unless that one is recent | It does not cover a former leader's own appends. |
| After a gap in its renewals, a node waits for the next announcement | Each pause would last up to a second longer, and all nodes could wait for each other. |
| After a gap, the peers write an object, which the node must find | The node's own sentinel is then still one that the clone has, so a switch just after the challenge passes. |
| **After a gap, the node writes a sentinel, which the peers must find** | Chosen: one write, and one read and one check for each peer. The challenge then is the node's sentinel. |

These details each closed a hole of my first draft:

- The challenge has a random name. A renewal repeats its number until it is confirmed, so the original and the clone could both have it.
- One peer without a gap suffices. Peers with a gap may be on the same clone, so all of them must find it.
- Reading a log entry waits too. An append that was in flight reaches the clone, and the node's follower would apply it while the append itself still waits.
- A node that the peers have refused stays refused when they fall silent. Otherwise two nodes on two stores would both continue.
- Silence ends the gap after ten requests, not after a time, which a second pause would use up. Waiting forever would stop the last survivor, which cannot tell a clone from the original by any means.

The announcements stay: they stop a node that passed by silence, once it hears the leader again.

**Throttling.** I feared that challenges would feed an overload, since a throttled store delays the renewals. They therefore share the spaced checks. Three nodes on a store that accepts 30 requests a second sent 2.7 requests for each accepted one, in two runs with the challenges and two without.
`ThrottledClusterTest` sees 1.3, because its nodes renew no sentinels, so that a check is one request.

**A slow store.** That throttled store refused requests quickly, and one that is slow did feed itself. With [five empty readers](empty-readers-stop-commits.md) on a link of 0.7 MB/s, every renewal outlasted the 4 s, and so did the challenge that followed. Each write of a commit then waited for a new challenge.
A sentinel now lasts for ten of its own requests, between 4 and 20 s. The request time is the shorter of its write and its read-back, so one pause does not extend it. The longest time between commits, at load averages of 130 to 380:

| release 3 | a fixed 4 s | ten requests |
| --- | --- | --- |
| 6.9 s | 15.5, 14.6 and 19.5 s | 4.8 and 4.7 s |

In all of them the leadership moved about 20 times in 100 s, because each leader finds the lake too slow. That is open.

## What remains

- On S3 the writes in flight at the switch reach the copy. They are not acknowledged.
- An endpoint that sends concurrent requests to different stores can pass a check on one and write to the other. No S3 request
  is conditional on another object.
- A clone that keeps the fingerprint is not recognized if it is under 4 s old (on a slow store, up to 20 s) and [has the node's last append](clone-lacks-last-append.md), or if it was taken during a gap and no peer answers.
- The replica label was tested by adding the header at a proxy, not with real bucket replication.
