# A history beyond the machines' memory

**Questions.** One machine of 125 GiB keeps the state of 80M events in its page cache, and its disk has no room for 400M. So it cannot say:

1. Whether the normalized workload holds 20,000 tiles/s and 87,000 events/s on at least 400M events, when the key index, the operators and the rollups exceed the memory that the heaps leave.
2. How much more processor time a tile and an event take there than on 80M, on the same machines.
3. What a hot seller, a killed node and a node with an empty disk cost at that size.

A machine has about 24 GB of free disk. At 82M events one replica of the index has 73 bytes an event, the rollups 1.7 GB, and the lake 19 GB.
So the smallest cluster with room for 500M has five machines that ingest and merge, three that serve, six for MinIO, and one for the generator.

**Answers.** The peak held for 10 minutes on 556M to 609M events, with no tile refused. **Visibility misses 1 s at p99**, as it does on 80M with this store.
A tile takes 6% more processor time, and an event 20% more. A hot seller costs nothing. A killed merge node delays commits by up to 19 s, which **misses 3 s**.
The cluster had 58 vCPUs for 100 minutes. All 1,062,455 checked answers equalled the model, and so did every group at 546M and at 629M events, 144M in the end.

## Method

Nodes have 4 vCPUs, 16 GiB and `-Xms8g -Xmx8g -XX:+AlwaysPreTouch`, which leaves 6 to 6.8 GB of page cache. MinIO has no parity, and 3 vCPUs on each machine. It stripes every object over all six.
The network is a tunnel in user space, and the host took up to 59% of single machines. Tiles use plain HTTP/1.1 and an admin's token.

```sh
bin/snaproll init --lake "$LAKE" --schema examples/normalized.sql --buckets 15 --replaced-file-grace 3m
JAVA_OPTS='-Xmx24g -Dsnaproll.bench.retry-seconds=840' bin/snaproll bench --workload normalized --url SERVERS --ingest-url MERGERS \
  --history-events 400000000 --query-rate 20000 --warm-up 90s --duration 600s
```

That command is the equivalent of the hold, and was not run. To keep one lake across builds and faults, the runs used an uncommitted main class with the benchmark's generator, tiles, model and checks, whose loads could be paused. It differs in three ways:

- It sends nothing to a node that fails `/health/ready?scope=requests`, which it checks twice a second. Unlike HAProxy it retries no tile, and gives a returning node its whole share at once.
- Its hot seller has 30% of the new orders, but not of the history. That seller always has 30% of the pages.
- The lake got 400M events over 400 days, and all later ones, 227M in the end, on the last day.

The 80M are a second lake on the same machines, because the first 80M of a longer history leave the days of the tiles empty. Every figure is from one run.

**The model** had an array for each group and two hash maps for each seller's day, and needed tens of GB at 80M. With one flat table for each day, and lists for small groups, it held 400M in 11 GB.
Its one thread checks about 330 of the 720 samples a second at that size, and drops the others once 50,000 wait.

## Where the time goes

At 20,000 tiles/s and 87,000 events/s, after a warm-up of about 90 s. The 80M ran on 7f7637cf, and the others on 15ae855e, which differs in one change of the scan pool. A steady stream has requests in place of phases.

| | 80M of history, for 120 s | 556M to 609M, for 601 s |
| --- | --- | --- |
| Tiles refused or failed; events/s | 0; 87,032 | 0; 86,975 |
| Page p50; p99, ms | 5.8; 39 | 5.8; 54 |
| Send to visible p50; p99, ms | 569; 1,272 | 518; 1,465 |
| The acknowledgement in it | 457; 1,107 | 375; 1,111 |
| A tile, µs; [its limit](large-history.md#the-limit) | 90; 19.6 | 95; 19.6 |
| An event on all eight nodes, µs; the limit for three | 79; 6 | 95; 6, and 3 for the disk |
| Of that: the serving nodes; the buckets' threads; the rest of the merge nodes | 25; 24; 30 | 25; 42; 28 |
| A serving node's cores: user; kernel; disk wait; idle; taken by the host, % | 25 to 36; 19 to 23; 0; 39 to 46; 1 to 15 | 24 to 37; 19 to 24; 0; 26 to 53; 2 to 27 |
| A merge node's | 16 to 30; 6 to 15; 0; 49 to 77; 0 to 6 | 18 to 35; 12 to 22; 1 to 3; 39 to 67; 1 to 3 |
| Index of a merge node; its disk reads a second | 3.1 GB; 0 to 430 | 17.5 GB; 7,300 to 8,400 |
| Rollups of a serving node: heap; segments | 2.2 GB; 1.7 GB | 2.3 GB; 5.3 GB |
| A write to the store; an append to the log, mean ms | 60 to 104; 111 | 53 to 78; 95 |

An event's time is the nodes' in a later step of 55 s without tiles, and a tile's what the serving nodes took beyond that. Neither includes the tunnel. The limits were counted for faster processors.
The step of 80M still packed its history, which took about 2 µs an event.

**The machines mostly waited.** Three quarters of the time until an event is visible pass before its acknowledgement: for its group's turn, its files and the log. The busiest MinIO machine was 25% idle.
The pages' tail probably follows the serving machine that the host delayed most; latency was not recorded by node. The merge nodes' spread is that of their processors, and of the maintenance on one.
An event costs more because it makes 0.45 disk reads: half of the amendments are of any order, and look up its row and its joins.

| also at that size | result |
| --- | --- |
| A hot seller, for 120 s | None refused; page p99 21 ms; visible p99 1,146 ms. The nodes took 8% less processor time |
| 45,000 tiles/s, for 45 s | None refused; page p99 888 ms, while the host took 34% of one serving machine |
| The warm-ups, after a restart of all nodes or the load | 3,426 tiles were refused in the first 15 s at 550M, and 4,900 at 80M |
| State at 629M | Index and operators: 72 bytes an event in each replica. Lake: 15 GB of events, 46 GB of index, 5.5 GB of rollups |

## Loading

The 402M events took 1,540 s, on the code before this round's changes to the buckets.

| events so far | events/s | index of a node ÷ page cache | disk reads for an event | buckets, µs an event |
| --- | --- | --- | --- | --- |
| 37M | 464,000 | 0.2 | 0 | 18 |
| 228M | 295,000 | 1 | 0 | 26 |
| 328M | 248,000 | 1.5 | 0.15 | 34 |

Applying the changes took 2.3 to 3.3 µs an event on each serving node throughout. Two of the five merge nodes ended the load 60 and 106 s behind; the other replica of each bucket kept the views current.

## Faults at the peak

At 500M to 550M events, on c104b758 and a few later commits, with [the fix of the readahead](segment-readahead.md). None changed the leader.

| fault | tiles | events | recovery |
| --- | --- | --- | --- |
| A merge node is killed, and stays away | None refused or failed | 78,000/s; visible p99 3 to 10 s, at worst 19 s, for 90 s | The survivors downloaded 15 GB in 100 s, and were current after 135 s |
| It returns with an empty disk | None refused or failed | The full rate; visible p99 up to 3.8 s | Ready 253 s after it listened, of which the download of 15 GB took 240 s |
| The serving node that relays to the others is killed | 5,695 failed, which is its share of 0.9 s | The full rate; visible p99 1.9 s | |
| It returns with an empty disk | **31,415 refused in the 25 s after it was ready** | The full rate; visible p99 up to 2.3 s | Ready 75 s after it listened, of which the download of 4.9 GB took 54 s |
| All eight are killed without load, at 446M and on an earlier build | | | The seven with whole disks were ready after 19 to 20 s |

## The limits that it found

| limit | measurement | state |
| --- | --- | --- |
| A lost merge machine stopped the commits | At 430M, acknowledgements took up to 95 s, and the leader changed 29 times in 5 minutes. Survivors and the replacement made 250 to 400 lookups a second in the lake, for each of which MinIO read a stripe of 1 MiB | [Reduced](restore-at-size.md) to the delays above |
| Segments beyond the page cache filled the disk's bandwidth | 45 to 66% of a node's tiles were refused | [Fixed](segment-readahead.md) |
| A restarted serving node replayed the change log twice more | At 250M, for 100 to 170 s after it was ready | [Fixed](restore-at-size.md) |
| Polls of the log delay its appends on this MinIO | Below | Open: `LogPollContentionTest` |
| The survivors' downloads slow the store | Reads from 25 to 150 ms, other writes from 50 to 300 ms | Open |
| A cold serving node is ready before it can take a third of the peak | The refusals above. Its compiler took 0.8 cores | Open |
| A merge of packs ends with each change of the maintainer | Five were cancelled in 7 minutes, around the lost machine | Not pursued |

**Polls.** While the survivors downloaded, an append took 1 to 5 s, and other writes 0.3 s. Every node polls the key of the next log entry, the leader almost without a pause, and MinIO locks a key on all its machines.
On the idle store, two clients that read an absent key in a loop delayed a write of that key by 4.5 s, and eight by 7.3 s, which was about as long as they read. Other keys took 0.05 to 0.09 s.
So the slower the store, the longer each poll holds the lock, and the more followers poll for lack of news from the leader. That this is the whole delay of the appends was not shown.

| option | why it was not built |
| --- | --- |
| The leader does not poll during its append | Its followers then lack evidence of freshness, and poll ten times as often |
| Polls are spaced by a multiple of their duration | `staleness_ms` grows by that factor on every store |
| A poll lists the keys after the last entry | The likeliest fix, if a listing takes no lock. It costs more than a read on S3, and changes the proof of freshness |

## Not measured

- 1.5 billion events. At 250,000 a second they load in 100 minutes, and the two replicas of their index need about 220 GB.
- Nodes with all roles, where compactions and segments share one page cache. The serving nodes' segments fitted theirs, except in the test of the readahead.
- A hot seller's history, faults behind HAProxy, and `verify`.
