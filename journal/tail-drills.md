# Every tail drill at full size

This continues [restart.md](restart.md). All runs are the production workload with 87,000 events/s through HAProxy 2.6. A fault lasts 12 s and starts
0.25 s after a commit of 200,000 events. The targets are 0.01% failed tiles, page p99 of 100 ms, and 3 s from send to visible.

- "The box" is an idle guest with 32 vCPUs, at 80,000 tiles/s: half of the median passing rate of HTTP/1.1 before this work. HAProxy has 10 cores.
- "The machines" are three virtual machines of 4 cores at 20,000 tiles/s. MinIO has a fourth, and HAProxy and the generators share 8 cores of a fifth. That one is
  5 to 6 cores busy without a fault and over 7 with a flood, so no higher rate was tried.

**Few faults now fail a tile, but no row meets all of its targets in every run.** Two series also had a HAProxy setting that turned out to be a regression.

## Changes

Except for the buffer size, these were measured only together.

| finding | change | afterwards |
| --- | --- | --- |
| A wiped node took no tiles until its key buckets were current. | `/health/ready?scope=requests` ignores them. A rolling restart keeps the plain check. | Alone, nothing on the machines: its shards then took 65 s. |
| That node also downloaded its index, merged lazily and packed the lake, with MinIO saturated. | Shards come first, the replay waits for a short download, and a restoring follower is the last choice for maintenance. | Takes tiles after 23 to 37 s instead of 79. **Its buckets took 79 and 204 s**, against 63 to 73 in restart.md; a restart of all nodes interrupted both, and the third. |
| The worst second of most faults was the 12th, when the survivors opened the removed node's buckets. | They await the download, and stop if the owner returns first. | Not isolated. |
| After 5 s of a lake outage, every tile left the inline path (192 of 927 event loop samples). After 10 s HAProxy moved all traffic to another backend. | A stale node reads inline unless a peer is ahead, and shared staleness passes the new check. | Seconds 5 to 11: up to 516 ms before, up to 115 after. |
| Producers uploaded each open request again twice a second in that outage. | A refusal waits up to 4 s. | Alone, no gain: 268 ms. |
| Abandoned 50 ms attempts of scans took 0.4 to 0.8 cores at normal priority. | 5 ms for an owner who recently ran a long one. | 0.1 to 0.25 cores, on the machines. |
| Beside scans, the event loops waited for a processor 0.7 to 3 times as long as they ran. | Long scans share a budget: half a core on a busy node. | Analysts finish about half as much. |
| The first export deoptimized `QueryEndpoints`, `Exchange` and `ResponseBuffers`; C2 then took a core for 3 s. | The warm-up includes exports. | The first analysts' drill of a process is still worse than the second. |
| A slowed node became ready four times in 12 s, and lost its writes each time. | One that lags again within 5 s stays out for 5 s, if a majority is fresh. | Not isolated. |
| HAProxy closed unused pooled connections after 10 s, once with a 408 for a tile. | That timeout is 10 minutes. | |

## What failed

**Buffers of 128 KiB in HAProxy.** The large commit once took 3.1 s without a fault while other events took 0.1 s, and the guess was an upload that advances by 16 KiB in each
iteration. The larger buffers made it no faster. HAProxy took 8.2 to 9.9 cores instead of 6.7 on the box, and 2.5 instead of 1.9 on the machines, with 1.4 GB instead of 0.3.
It probably copies the whole buffer of each request that it may retry. The setting was reverted only after series B2 and M2.

**100 connections to each node of release 1.** Without a limit, and with those buffers, HAProxy answered almost nothing while the nodes were idle. With it, over a third of the tiles
failed without a fault. Reverted too, so **release 1's failure rates below describe that configuration, not release 1**.

**A node that HAProxy cannot connect to.** In M2, from its first second of load to its end, HAProxy reported failed connections to one idle node about once a second, while that node's checks passed. The other two
carried the tiles, and about 0.1% took 1 s. Pausing a node under a small local load did not reproduce it. The cause is unknown.

## The box

B1 has the readiness check, the stop of substitutes and the delayed refusal, and ends 8 s after readiness. B2 has all changes and the large buffers: three runs, until 27 s after readiness.
B3 is the final configuration, until 10 s after readiness; its vCPUs waited 121 s for the host, against 3 to 32 s in the others. No tile failed in any drill of this table.

| drill | page p99, ms: B1 | B2 | B3 | worst second: B1 | B2 | B3 | visible, s: B1 | B2 | B3 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `kill-leader` | | 334, 247, 97 | 20 | | 625, 466, 437 | 65 | | 4.0, 1.8, 2.4 | 2.2 |
| `pause-leader` | 92 | 174, 53, 120 | 40 | 1,556 | 1,505, 1,513, 1,550 | 79 | 2.2 | 2.7, 3.3, 2.3 | 1.9 |
| `cut-off-leader` | 48 | 901, 214, 121 | 216 | 113 | 962, 287, 374 | 379 | 1.8 | 6.7, 4.4, 4.6 | 2.7 |
| `cut-off-follower` | 38 | | | 116 | | | 1.0 | | |
| `slow-leader` | | 182, 97, 38 | 579 | | 753, 507, 404 | 745 | | 5.6, 6.2, 3.1 | 2.2 |
| `wipe-follower` | 35 | 331, 33, 73 | | 186 | 690, 204, 326 | | 1.1 | 2.3, 1.7, 4.0 | |
| `old-tag` | 87 | 1,439, 102, 174 | 49 | 139 | 1,475, 140, 328 | 100 | 2.0 | 28.6, 1.7, 3.1 | 1.8 |
| `analysts` | 399 | 1,374, 438, 772 | 272 | 709 | 1,424, 460, 841 | 327 | 1.5 | 2.4, 1.5, 1.5 | 1.9 |
| `analysts` again | | 1,985, 102, 86 | 183 | | 2,044, 133, 105 | 263 | | 22.8, 6.5, 5.7 | 1.9 |
| `lake-unreachable` | 268 | 210, 66, 108 | 44 | 516 | 273, 132, 218 | 115 | 15.8 | 14.2, 15.2, 15.0 | 13.4 |

| seconds from the process's start | current | ready | failed after the first readiness | release 1, once |
| --- | --- | --- | --- | --- |
| `kill-leader`: B2; B3 | 12.8, 11.0, 9.3; 7.8 | 24, 21, 26; 19 | | 22.4; 24.5 |
| `wipe-follower`: B2 | 14.4, 9.6, 11.2 | 43, 34, 35 | | |
| `restart-all`: B2 | 18.4, 15.3, 15.6 | 19, 16, 16 | 157,000, 300,000, 177,000 | 35.7; 36.3; 173,000 |
| `cold-start`: B2 | 25.7, 24.2 | 41, 24 | 63,000, 7,500 | |

"Ready" includes the key buckets, which now yield to tiles; it was 16.5 s after a kill, and 27 s after B1's wipe. A killed node had full speed after 25 to 34 s, of which 15 s are HAProxy's slow start.
A tag's first read took 86 to 203 ms, and the slowest of six tile types 275 to 636 ms; the peak memory grew by at most 0.14 GiB. The tag was minutes old, not a month.

A time limit ended the first run of B2 in `cold-start`, before its final check. In the other runs the final state equalled the model, and no sampled answer differed in any.
Release 1 failed 57% to 73% of the tiles in seven other drills, and about half in its warm-ups.

## The machines

M1 is one run with the first half of the changes, and M2 three with all. Both have the large buffers, and cover 44 s from the fault. M3 has the final configuration and covers 60 s.

| drill | failed, % | page p99, ms | worst second | visible, s |
| --- | --- | --- | --- | --- |
| No fault: M1 | 0 | 77 | 178 | 2.0 |
| Leader paused: M1; M2 | 0; 0, 0, 0 | 76; 126, 237, 797 | 1,527; 1,005, 1,102, 1,543 | 2.5; 7.0, 4.4, 3.7 |
| Leader cut off: M1; M2 | 0; 0, 0.0003, 0 | 74; 160, 261, 58 | 201; 1,071, 1,115, 1,009 | 3.3; 5.2, 2.9, 3.0 |
| Leader slowed: M1; M2 | 0; 0, 0, 0 | 185; 614, 240, 517 | 279; 1,115, 1,107, 1,130 | 2.6; 7.0, 3.7, 5.9 |
| Old tag: M1; M2 | 0; 0, 0, 0 | 130; 124, 231, 224 | 223; 1,028, 1,017, 1,035 | 3.9; 1.6, 1.7, 1.8 |
| Analysts for 45 s: M1; M2 | 0; 0, 0.06, 0 | 317; 582, 1,709, 614 | 458; 1,221, failed, 1,299 | 9.6; 6.8, 45, 45 |
| Lake hangs: M1; M2 | 0; 0, 0, 0 | 765; 412, 813, 236 | 1,079; 1,171, 1,375, 1,060 | 20; 15, 26, 16 |
| Leader killed: M3 | 0; 50† | 77; failed† | 622; failed† | 4.1; 124† |
| Leader wiped: M1; M3 | 0; 0, 0.29†, 0.05† | 102; 77, 2,122†, 796† | 634; 543, failed†, failed† | 2.3; 3.7, 10.5†, 11.6† |

† M3 had a fault every 64 s, which a cold start outlasts. This kill came directly after one, and these wipes 64 s later. The generator missed another kill.
A pause in M3 is omitted, because HAProxy was restarted during it.

Writers kept their rate beside the analysts. One export finished in four runs. A tag's first read took 165, 168, 30 and 39 ms, and the slowest type 1,932 ms beside M1's wiped node, then 612, 160 and 79.

| M3, seconds from the process's start | current | takes tiles | failed after that, within the 60 s | release 1, once |
| --- | --- | --- | --- | --- |
| One node with its disk | 15.9, 13.7 | 22.7, 21.5 | | |
| One wiped node | 15.9, 19, 30 | 23, 26, 37 | | Ready after 31 |
| All with their disks | 15.8, 15.3, 16.9 | 22, 22, 23 | 198,000, 5,500, 50,000 | |
| All wiped | 45, 56, over 63 | 51, 62, over 63 | 18,000 in the first | Ready after 45 to 53 |
| Power loss on all nodes, on a new lake | 17.6, 19.6 | 25, 27 | 46,000, 42,000 | |

Commits stopped for 23 s in each power loss; MinIO kept its power. Afterwards 8,291 sampled answers and the final state equalled the model.

M1's 13,168 sampled answers and its final state equalled the model. So did M2's 26,916 samples; its final check was cut short. M3 ended with a power loss during the third cold start,
after which its producer gave up. Its 16,162 samples before that cold start equalled the model, and its final state was not compared.

**The first load of a new cluster** failed 755 tiles in M1, and most tiles for 12 to 20 s in M2 and M3, all with the large buffers. Without them it failed 19,600, in 4 s. In M3 HAProxy made 3,500 connections for writes in that minute, because each
failed check aborts them. On the box it failed 2,462, 1,177, 1,271, 0 and 0 of the first 800,000. The generator is cold too.

## The misses

| row | profile | roofline | attempts |
| --- | --- | --- | --- |
| Visible in 3 s | The slowest request is usually the large commit. It takes 1.0 to 3.1 s without a fault. On the machines 1.4 of its 2.0 s precede the acknowledgement. | HAProxy's checks and the failover each need 1.1 to 1.3 s, and the commit may then start again: 3.3 s on the machines. | Larger buffers; keeping a flapping node out. Untried: parsing one body in parallel. |
| Page p99 with one node down | Without a fault the machines have 40 to 80 ms. Their tunnels take half a core at high priority, and a survivor's event loops wait 0.6 to 1.0 cores for the 0.6 that they run. B3's slow and cut-off drills have no profile. | Two nodes at half of three nodes' rate are 75% busy. | Postponing the substitutes' replay; stopping substitutes; keeping a flapping node out. |
| Restart in 5 and 10 s | 51 processor seconds until current: compilers 17.6, merge 7.0, store 4.0, checkpoints 4.0, replay 3.8. | 3 s without compilation; C2 needs 40 to 50 processor seconds ([restart.md](restart.md)). | Those of restart.md; replaying the buckets at low priority once the shards serve. |
| Restart of all in 15 s, then no failed tile | 67 processor seconds until ready, 27 of them compilers. In the next 31 s: HTTP 24, compilers 21. The clients' machine is saturated. | The same. A cold start also moves 0.6 GB of shards to each node and looks up keys in the lake; MinIO was 3.4 to 3.7 of 4 cores busy, and the nodes half idle. | Those of restart.md; shards before the index, which applies only while another replica is current. |
| Analysts | Of one node's samples in 16 s: C2 809, HTTP 718, long scans 715, short scans 218, CSV 183. HAProxy takes 9.4 of its 10 cores on the box. | The flood doubles the tiles, to the cluster's highest passing rate and beyond HAProxy's. | The 5 ms limit; the budget; exports in the warm-up. Untried: a limit for each token in HAProxy. |
