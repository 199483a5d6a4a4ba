# A history beyond the machines' memory

**Questions.** One machine of 125 GiB keeps the state of 80M events in its page cache, and its disk has no room for 400M. So it cannot say:

1. Whether the normalized workload holds 20,000 tiles/s and 87,000 events/s on at least 400M events, when the key index, the operators and the rollups exceed the memory that the heaps leave.
2. How much more processor time a tile and an event take there than on 80M, on the same machines.
3. What a hot seller, a killed node and a node with an empty disk cost at that size.

A machine has about 24 GB of free disk. At 82M events one replica of the index has 73 bytes an event, the rollups 1.7 GB, and the lake 19 GB.
So the smallest cluster with room for 500M has five machines that ingest and merge, three that serve, six for MinIO, and one for the generator.

**Answers.** @ANSWERS@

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
- The lake got 400M events over 400 days, and all later ones, @LIVE@ in the end, on the last day.

The 80M are a second lake on the same machines, because the first 80M of a longer history leave the days of the tiles empty. Every figure is from one run.

**The model** had an array for each group and two hash maps for each seller's day, and needed tens of GB at 80M. With one flat table for each day, and lists for small groups, it held 400M in 11 GB.
Its one thread checks about 330 of the 720 samples a second at that size, and drops the others once 50,000 wait.

## Where the time goes

@TABLE@

## Loading

The 402M events took 1,540 s, on the code before this round's changes to the buckets.

| events so far | events/s | index of a node ÷ page cache | disk reads for an event | buckets, µs an event |
| --- | --- | --- | --- | --- |
| 37M | 464,000 | 0.2 | 0 | 18 |
| 228M | 295,000 | 1 | 0 | 26 |
| 328M | 248,000 | 1.5 | 0.15 | 34 |

Applying the changes took 2.3 to 3.3 µs an event on each serving node throughout. Two of the five merge nodes ended the load 60 and 106 s behind; the other replica of each bucket kept the views current.

## Faults at the peak

At 500M to 550M events, on c104b758 with [the fix of the readahead](segment-readahead.md). None changed the leader.

| fault | tiles | events | recovery |
| --- | --- | --- | --- |
| A merge node is killed, and stays away | None refused or failed | 78,000/s; visible p99 3 to 10 s, at worst 19 s, for 90 s | The survivors downloaded 15 GB in 100 s, and were current after 135 s |
| It returns with an empty disk | None refused or failed | The full rate; visible p99 1.4 to 3.8 s in the first minute | Ready 253 s after it listened, of which the download of 15 GB took 240 s |
| The serving node that relays to the others is killed | 5,695 failed, which is its share of 0.9 s | The full rate; visible p99 1.9 s | |
| It returns with an empty disk | **31,415 refused in the 25 s after it was ready** | The full rate; visible p99 up to 2.3 s | Ready 75 s after it listened, of which the download of 4.9 GB took 54 s |
| All eight are killed without load, at 446M and on an earlier build | | | The seven with whole disks were ready after 19 to 20 s |

## The limits that it found

| limit | measurement | state |
| --- | --- | --- |
| A lost merge machine stopped the commits | At 430M, acknowledgements took up to 95 s, and the leader changed almost 30 times in 5 minutes. Survivors and the replacement made 250 to 400 lookups a second in the lake, for each of which MinIO read a stripe of 1 MiB | [Fixed](restore-at-size.md) |
| Segments beyond the page cache filled the disk's bandwidth | 45 to 66% of a node's tiles were refused | [Fixed](segment-readahead.md) |
| A restarted serving node replayed the change log twice more | At 250M, for 100 to 170 s after it was ready | [Fixed](restore-at-size.md) |
| Polls of the log delay its appends on this MinIO | Below | Open: `LogPollContentionTest` |
| The survivors' downloads slow the store | Reads from 25 to 150 ms, other writes from 50 to 300 ms | Open |
| A cold serving node is ready before it can take a third of the peak | The refusals above. Its compiler took 0.8 cores | Open |
| A merge of packs ends with each change of the maintainer | Four were cancelled in 7 minutes, around the lost machine | Not pursued |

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
